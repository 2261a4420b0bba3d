package larkspur.storage;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The ranges in which a file hides the rows of older files. Its own rows within them were written later. */
final class DeletedRanges {
    /** From each range's start to its end. No two overlap. */
    private final NavigableMap<Key, Key> ranges = new TreeMap<>();

    boolean isEmpty() {
        return ranges.isEmpty();
    }

    void add(Effect range) {
        Key from = range.key();
        Key to = Key.of(range.value());
        Key start = endOf(from) == null ? from : ranges.floorKey(from);
        Key end = Objects.requireNonNullElse(endOf(to), to);
        ranges.subMap(start, end).clear();
        ranges.put(start, end);
    }

    /** The end of the range that holds the key, if one does. */
    @Nullable
    Key endOf(Key key) {
        Map.Entry<Key, Key> range = ranges.floorEntry(key);
        return range != null && key.isBefore(range.getValue()) ? range.getValue() : null;
    }

    /** Whether a range reaches any key from the first to the last. */
    boolean overlaps(Key first, Key last) {
        Map.Entry<Key, Key> range = ranges.floorEntry(last);
        return range != null && first.isBefore(range.getValue());
    }

    List<Effect> effects() {
        return ranges.entrySet().stream()
                .map(range -> new Effect(
                        Effect.Kind.DELETE_RANGE,
                        range.getKey(),
                        range.getValue().toByteString()))
                .toList();
    }
}
