package larkspur.spi;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import larkspur.platform.ShardRange;

/**
 * One of the two shards that a split has made. Both begin with all the rows, and each drops what belongs to the other. A subject's key
 * begins with the two bytes of its bucket.
 *
 * @param whole the range before the split
 * @param isChild whether this is the new shard, which owns the upper half
 */
public record Half(ShardRange whole, boolean isChild) {
    /** After every key that begins with a bucket. */
    private static final ByteString END = Bytes.of(-1, -1);

    /** What has no subject belongs to both. */
    public boolean owns(ByteString subject) {
        return subject.size() < Short.BYTES || goesToChild(subject) == isChild;
    }

    public boolean goesToChild(ByteString subject) {
        return subject.size() >= Short.BYTES && Bytes.compare(subject, boundary()) >= 0;
    }

    /** Drops the other half's rows whose keys are this prefix and then a bucket. It reads none, so the table may be of any size. */
    public void dropByBucket(Rows rows, Table<?> table, ByteString prefix) {
        table.deleteRange(
                rows,
                prefix.concat(isChild ? ByteString.EMPTY : boundary()),
                prefix.concat(isChild ? boundary() : END));
    }

    /**
     * Reads every row with this prefix, and drops the other half's.
     *
     * @return the subjects of all of them
     */
    public <M extends MessageLite> List<ByteString> dropBySubject(
            Rows rows, Table<M> table, ByteString prefix, BiFunction<ByteString, M, ByteString> subjectOf) {
        Map<ByteString, ByteString> subjects = new LinkedHashMap<>();
        table.lenient().scan(rows, prefix, prefix, (key, row) -> {
            subjects.put(key, subjectOf.apply(key, row));
            return true;
        });
        subjects.forEach((key, subject) -> {
            if (!owns(subject)) {
                table.delete(rows, key);
            }
        });
        return List.copyOf(subjects.values());
    }

    private ByteString boundary() {
        return Bytes.of(whole.upperHalf().first()).substring(Long.BYTES - Short.BYTES);
    }
}
