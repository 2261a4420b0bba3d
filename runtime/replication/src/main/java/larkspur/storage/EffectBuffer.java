package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/** Encoded effects, gathered behind an entry's version. It is used again and again, so it is usually in the CPU's cache. */
final class EffectBuffer {
    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 1;
    private static final int MOST_FRAMING_BYTES = 11;
    private static final int MOST_KEPT_BYTES = 1 << 20;

    private final EffectReader latest = new EffectReader();
    private byte[] bytes = {VERSION};
    private int end = HEADER_BYTES;

    /** Reads an entry, which must not be empty. */
    static EffectReader read(ByteString entry) {
        requireVersion(entry);
        return new EffectReader().over(entry.toByteArray(), HEADER_BYTES, entry.size());
    }

    private static void requireVersion(ByteString entry) {
        Versions.require("log entry", entry.byteAt(0), VERSION);
    }

    int sizeBytes() {
        return end - HEADER_BYTES;
    }

    /** Returns a reader of this one effect, which is good until the next is added. */
    EffectReader add(Effect.Kind kind, ByteString key, ByteString value) {
        reserve(MOST_FRAMING_BYTES + key.size() + value.size());
        int start = end;
        bytes[end++] = kind.number;
        addLength(key.size());
        copy(key);
        addLength(value.size());
        copy(value);
        return latest.over(bytes, start, end);
    }

    /** Adds the effects of an entry, which must not be empty. */
    void addAll(ByteString entry) {
        requireVersion(entry);
        reserve(entry.size());
        copy(entry.substring(HEADER_BYTES));
    }

    EffectReader read() {
        return new EffectReader().over(bytes, HEADER_BYTES, end);
    }

    ByteString toEntry() {
        return ByteString.copyFrom(bytes, 0, end);
    }

    void clear() {
        end = HEADER_BYTES;
        if (bytes.length > MOST_KEPT_BYTES) {
            bytes = new byte[] {VERSION};
        }
    }

    private void addLength(int length) {
        int rest = length;
        for (; rest > 0x7F; rest >>>= 7) {
            bytes[end++] = (byte) (rest | 0x80);
        }
        bytes[end++] = (byte) rest;
    }

    private void copy(ByteString source) {
        source.copyTo(bytes, end);
        end += source.size();
    }

    private void reserve(int more) {
        if (more > bytes.length - end) {
            bytes = Arrays.copyOf(bytes, Math.addExact(end + end / 2, more));
        }
    }
}
