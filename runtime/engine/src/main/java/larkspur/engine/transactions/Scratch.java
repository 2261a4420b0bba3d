package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;

/** Room for one key and one value on their way to a store, which copies them. Each is good until the next of its kind. */
final class Scratch {
    private byte[] key = {};
    private byte[] value = {};

    ByteString key(byte table, ByteString rest) {
        int size = 1 + rest.size();
        key = roomFor(size, key);
        key[0] = table;
        rest.copyTo(key, 1);
        return UnsafeByteOperations.unsafeWrap(key, 0, size);
    }

    ByteString value(MessageLite row) {
        int size = row.getSerializedSize();
        if (size == 0) {
            return ByteString.EMPTY;
        }
        value = roomFor(size, value);
        try {
            row.writeTo(CodedOutputStream.newInstance(value, 0, size));
        } catch (IOException e) {
            throw new AssertionError("a row is larger than it says", e);
        }
        return UnsafeByteOperations.unsafeWrap(value, 0, size);
    }

    private static byte[] roomFor(int size, byte[] old) {
        return size <= old.length ? old : new byte[size];
    }
}
