package larkspur.storage;

import com.google.protobuf.ByteString;
import larkspur.platform.StorageFailure;
import larkspur.storage.Effect.Kind;

/** Steps through encoded effects where they lie, and says where the current one's key and value are. */
public final class EffectReader extends KeyView {
    private int end;

    private byte kindNumber;
    int effectAt;
    int valueAt;
    int valueEnd;

    @SuppressWarnings("ReferenceEquality")
    EffectReader over(byte[] bytes, int from, int to) {
        // As in Undo, the collector's barrier is spared.
        if (this.bytes != bytes) {
            this.bytes = bytes;
        }
        this.valueEnd = from;
        this.end = to;
        return this;
    }

    boolean next() {
        if (!nextWithoutHash()) {
            return false;
        }
        hash = Key.hash(bytes, keyAt, keyEnd);
        return true;
    }

    boolean nextWithoutHash() {
        if (valueEnd == end) {
            return false;
        }
        effectAt = valueEnd;
        kindNumber = bytes[valueEnd++];
        readField();
        keyAt = valueAt;
        keyEnd = valueEnd;
        readField();
        return true;
    }

    Kind kind() {
        return Kind.of(kindNumber);
    }

    private void readField() {
        int length = 0;
        int at = valueEnd;
        byte digit = -1;
        for (int shift = 0; digit < 0 && at < end; shift += 7) {
            digit = bytes[at++];
            length |= (digit & 0x7F) << shift;
        }
        if (digit < 0 || length < 0 || length > end - at) {
            throw new StorageFailure("A log entry ends in the middle of an effect");
        }
        valueAt = at;
        valueEnd = at + length;
    }

    /** A copy, so that it does not keep its whole entry in the heap. */
    public Effect effect() {
        return new Effect(kind(), toKey(), value());
    }

    ByteString value() {
        return ByteString.copyFrom(bytes, valueAt, valueEnd - valueAt);
    }
}
