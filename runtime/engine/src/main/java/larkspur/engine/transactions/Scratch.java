package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/** Room for one key on its way to a store, which copies it. It is good until the next. */
final class Scratch {
    private byte[] key = {};

    ByteString key(byte table, ByteString rest) {
        int size = 1 + rest.size();
        if (size > key.length) {
            key = new byte[size];
        }
        key[0] = table;
        rest.copyTo(key, 1);
        return UnsafeByteOperations.unsafeWrap(key, 0, size);
    }
}
