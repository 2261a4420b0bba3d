package larkspur.saga;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.function.BiPredicate;
import larkspur.replication.Store;
import larkspur.rules.Rows;
import org.jspecify.annotations.Nullable;

/** One service's tables in a Raft group. It can name no other service's. */
record StoreRows(Store store, int service) implements Rows {
    @Override
    public @Nullable ByteString get(ByteString key) {
        return store.get(stored(key));
    }

    @Override
    public void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor) {
        store.scan(stored(from), stored(to), (key, value) -> visitor.test(startingWith(from.byteAt(0), key), value));
    }

    @Override
    public void insert(ByteString key, ByteString value) {
        store.insert(stored(key), value);
    }

    @Override
    public void put(ByteString key, ByteString value) {
        store.put(stored(key), value);
    }

    @Override
    public void delete(ByteString key) {
        store.delete(stored(key));
    }

    @Override
    public void deleteRange(ByteString from, ByteString to) {
        store.deleteRange(stored(from), stored(to));
    }

    private ByteString stored(ByteString key) {
        return startingWith(TableByte.of(service, (char) key.byteAt(0)), key);
    }

    private static ByteString startingWith(byte first, ByteString key) {
        byte[] bytes = key.toByteArray();
        bytes[0] = first;
        return UnsafeByteOperations.unsafeWrap(bytes);
    }
}
