package larkspur.spi;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * A table of outstanding work whose keys don't begin with a bucket, so that a split must read each of its rows. The health report
 * also watches how long work stays in it.
 *
 * @param kind what operators call a piece of this work, such as "stock check"
 * @param subjectsOf takes a row's key and the row
 * @param remainder what is left of a row of which only some subjects are kept
 */
public record WorkTable<M>(
        String kind,
        Table<M> table,
        BiFunction<ByteString, M, List<ByteString>> subjectsOf,
        BiFunction<M, Predicate<ByteString>, Optional<M>> remainder) {

    /** For rows that have one subject each. */
    public static <M> WorkTable<M> of(String kind, Table<M> table, BiFunction<ByteString, M, ByteString> subjectOf) {
        return new WorkTable<>(
                kind, table, (key, row) -> List.of(subjectOf.apply(key, row)), (_, _) -> Optional.empty());
    }

    public List<ByteString> subjectsIn(ByteString key, ByteString encoded) {
        return subjectsOf.apply(key, table.lenient().decode(encoded));
    }

    /** Takes the subjects that fail the test out of a stored row, and returns the others. */
    public List<ByteString> retain(Rows rows, ByteString key, ByteString encoded, Predicate<ByteString> test) {
        M row = table.lenient().decode(encoded);
        List<ByteString> all = subjectsOf.apply(key, row);
        List<ByteString> kept = all.stream().filter(test).toList();
        if (kept.size() < all.size()) {
            remainder
                    .apply(row, Set.copyOf(kept)::contains)
                    .ifPresentOrElse(rest -> table.put(rows, key, rest), () -> table.delete(rows, key));
        }
        return kept;
    }
}
