package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/** Encoded effects, gathered behind an entry's version. It is used again and again, so it is usually in the CPU's cache. */
final class EffectBuffer {
    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 1;
    private static final int MOST_FRAMING_BYTES = 11;
    private static final int MOST_KEPT_BYTES = 1 << 20;

    private byte[] bytes = {VERSION};
    private int end = HEADER_BYTES;

    /** Reads an entry, which must not be empty. */
    static EffectReader read(ByteString entry) {
        requireVersion(entry);
        return new EffectReader(entry.toByteArray(), HEADER_BYTES, entry.size());
    }

    private static void requireVersion(ByteString entry) {
        Versions.require("log entry", entry.byteAt(0), VERSION);
    }

    int sizeBytes() {
        return end - HEADER_BYTES;
    }

    /** Returns a reader of this one effect. */
    EffectReader add(Effect effect) {
        reserve(MOST_FRAMING_BYTES + effect.sizeBytes());
        int start = end;
        byte[] key = effect.key().bytes();
        bytes[end++] = effect.kind().number;
        addLength(key.length);
        System.arraycopy(key, 0, bytes, end, key.length);
        end += key.length;
        addLength(effect.value().size());
        copy(effect.value());
        return new EffectReader(bytes, start, end);
    }

    /** Adds the effects of an entry, which must not be empty. */
    void addAll(ByteString entry) {
        requireVersion(entry);
        reserve(entry.size());
        copy(entry.substring(HEADER_BYTES));
    }

    EffectReader read() {
        return new EffectReader(bytes, HEADER_BYTES, end);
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
