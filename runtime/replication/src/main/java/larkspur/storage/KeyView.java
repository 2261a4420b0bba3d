package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/** Where a key lies in some buffer, and its hash. One is used again and again, where a {@link Key} would be a new copy. */
class KeyView {
    byte[] bytes = {};
    int keyAt;
    int keyEnd;
    int hash;

    static KeyView of(Key key) {
        KeyView view = new KeyView();
        view.bytes = key.bytes();
        view.keyEnd = view.bytes.length;
        view.hash = key.hashCode();
        return view;
    }

    final int table() {
        return Byte.toUnsignedInt(bytes[keyAt]);
    }

    final int compareTo(Key other) {
        return Arrays.compareUnsigned(bytes, keyAt, keyEnd, other.bytes(), 0, other.bytes().length);
    }

    final int compareTo(KeyView other) {
        return Arrays.compareUnsigned(bytes, keyAt, keyEnd, other.bytes, other.keyAt, other.keyEnd);
    }

    final Key toKey() {
        return new Key(Arrays.copyOfRange(bytes, keyAt, keyEnd));
    }

    /** The key without its table's byte. */
    final ByteString keyInTable() {
        return ByteString.copyFrom(bytes, keyAt + 1, keyEnd - keyAt - 1);
    }

    /** A view of its own buffer. */
    static final class Probe extends KeyView {
        KeyView at(ByteString key) {
            Key.requireTable(key.size());
            keyEnd = key.size();
            if (keyEnd > bytes.length) {
                bytes = new byte[keyEnd];
            }
            key.copyTo(bytes, 0);
            hash = Key.hash(bytes, 0, keyEnd);
            return this;
        }
    }
}
