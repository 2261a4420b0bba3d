package larkspur.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Says which prefixes of a sealed file have a row in each minute. It follows the file's rows as a table of its own. A row's key is the
 * minute since 1970 (4 bytes), and its value the prefixes in order, each as a varint of its distance from the one before.
 */
final class MinuteIndex {
    /** No service's table has this number. */
    static final int TABLE = 0xFF;

    private static final long MILLIS_IN_A_MINUTE = 60_000;
    private static final long LOW_HALF = 0xFFFF_FFFFL;

    /** Each has a minute in the high half, and a prefix in the low. */
    private final LongStream.Builder entries = LongStream.builder();

    void add(KeyView row, long millis) {
        entries.add((long) minuteOf(millis) << Integer.SIZE | prefixOf(row));
    }

    void writeTo(SortedFileWriter writer) {
        long[] sorted = entries.build().sorted().distinct().toArray();
        for (int start = 0, end; start < sorted.length; start = end) {
            int minute = (int) (sorted[start] >>> Integer.SIZE);
            end = start;
            while (end < sorted.length && sorted[end] >>> Integer.SIZE == minute) {
                end++;
            }
            writer.add(new Effect(Effect.Kind.INSERT, keyOf(TABLE, minute), encode(sorted, start, end)));
        }
    }

    private static ByteString encode(long[] sorted, int start, int end) {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes, 0);
        try {
            for (int at = start; at < end; at++) {
                out.writeUInt64NoTag(at == start ? sorted[at] & LOW_HALF : sorted[at] - sorted[at - 1]);
            }
            out.flush();
        } catch (IOException e) {
            throw new AssertionError("an array can't fail to be written", e);
        }
        return bytes.toByteString();
    }

    /** The prefixes that have a row in a minute of the span, in order. */
    static long[] read(SortedFile file, Span span, BlockPool blocks) {
        Key from = keyOf(TABLE, minuteOf(span.firstMillis()));
        FileCursor minutes = new FileCursor(file, 0, keyOf(TABLE, minuteOf(span.lastMillis()) + 1L), blocks);
        LongStream.Builder prefixes = LongStream.builder();
        try {
            for (boolean more = minutes.seek(from, from.head(), OptionalLong.empty()); more; more = minutes.next()) {
                CodedInputStream in = minutes.row().value().newCodedInput();
                for (long prefix = 0; !in.isAtEnd(); ) {
                    prefix += in.readUInt64();
                    prefixes.add(prefix);
                }
            }
        } catch (IOException e) {
            throw new Corruption("The index of minutes in " + file.name + " can't be read", e);
        } finally {
            minutes.release();
        }
        return prefixes.build().sorted().distinct().toArray();
    }

    /** The place of the first of the prefixes that is not below this one. */
    static int placeOf(long[] prefixes, long prefix) {
        int found = Arrays.binarySearch(prefixes, prefix);
        return found >= 0 ? found : -found - 1;
    }

    /** The four bytes after the table's. */
    static long prefixOf(KeyView row) {
        return prefixIn(Key.head(row.bytes, row.keyAt, row.keyEnd));
    }

    static long prefixIn(long head) {
        return head >>> (Long.SIZE - Byte.SIZE * Key.PREFIX_BYTES) & LOW_HALF;
    }

    static Key keyOf(int table, long prefix) {
        return new Key(ByteBuffer.allocate(Key.PREFIX_BYTES)
                .put((byte) table)
                .putInt((int) prefix)
                .array());
    }

    private static int minuteOf(long millis) {
        return Math.clamp(millis / MILLIS_IN_A_MINUTE, 0, Integer.MAX_VALUE);
    }
}
