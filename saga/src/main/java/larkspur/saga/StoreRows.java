package larkspur.saga;

import com.google.protobuf.ByteString;
import java.util.function.BiPredicate;
import larkspur.replication.Store;
import larkspur.rules.Rows;
import org.jspecify.annotations.Nullable;

/** Lets the runtime keep its own tables in a store, outside any service's transaction but in the same entry. */
record StoreRows(Store store) implements Rows {
    @Override
    public @Nullable ByteString get(ByteString key) {
        return store.get(key);
    }

    @Override
    public void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor) {
        store.scan(from, to, visitor);
    }

    @Override
    public void insert(ByteString key, ByteString value) {
        store.insert(key, value);
    }

    @Override
    public void put(ByteString key, ByteString value) {
        store.put(key, value);
    }

    @Override
    public void delete(ByteString key) {
        store.delete(key);
    }

    @Override
    public void deleteRange(ByteString from, ByteString to) {
        store.deleteRange(from, to);
    }
}
