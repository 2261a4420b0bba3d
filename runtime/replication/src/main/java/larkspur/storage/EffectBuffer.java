package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/** Encoded effects, gathered behind an entry's version. It is used again and again, so it is usually in the CPU's cache. */
final class EffectBuffer {
    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 1;
    private static final int MOST_FRAMING_BYTES = 11;
    private static final int MOST_KEPT_BYTES = 1 << 20;

    private final EffectReader reader = new EffectReader();
    private byte[] bytes = {VERSION};
    private int end = HEADER_BYTES;

    int sizeBytes() {
        return end - HEADER_BYTES;
    }

    void add(Effect.Kind kind, ByteString key, ByteString value) {
        reserve(MOST_FRAMING_BYTES + key.size() + value.size());
        bytes[end++] = kind.number;
        addLength(key.size());
        copy(key);
        addLength(value.size());
        copy(value);
    }

    /** Holds this effect alone, and returns a reader that is at it. */
    EffectReader only(Effect effect) {
        clear();
        add(effect.kind(), effect.key().toByteString(), effect.value());
        readAfter(0).next();
        return reader;
    }

    /** Holds this entry alone, which must not be empty, and returns a reader of it. */
    EffectReader load(ByteString entry) {
        Versions.require("log entry", entry.byteAt(0), VERSION);
        clear();
        end = 0;
        reserve(entry.size());
        copy(entry);
        return readAfter(0);
    }

    /** Reads what has been added since the buffer had this size. The reader is good until the buffer is next used. */
    EffectReader readAfter(int sizeBytes) {
        return reader.over(bytes, HEADER_BYTES + sizeBytes, end);
    }

    ByteString toEntry() {
        return ByteString.copyFrom(bytes, 0, end);
    }

    void clear() {
        end = HEADER_BYTES;
        if (bytes.length > MOST_KEPT_BYTES) {
            bytes = new byte[] {VERSION};
            readAfter(0);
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
