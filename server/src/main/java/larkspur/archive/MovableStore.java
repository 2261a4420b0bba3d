package larkspur.archive;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The store that the cluster's settings name at the moment of each call. To its users a change is like another folder being mounted, for
 * which they must allow anyway. A store is opened by the first thread that uses it, since a bucket's client is too slow to make on the loop.
 */
final class MovableStore implements ObjectStore {
    private record Opened(StoreAddress address, ObjectStore store) {}

    private final Function<StoreAddress, ObjectStore> open;
    private volatile StoreAddress address = StoreAddress.NONE;
    private @Nullable Opened opened;

    MovableStore(Function<StoreAddress, ObjectStore> open) {
        this.open = open;
    }

    void moveTo(StoreAddress next) {
        address = next;
    }

    synchronized ObjectStore current() throws IOException {
        StoreAddress wanted = address;
        if (wanted.equals(StoreAddress.NONE)) {
            throw new IOException("the cluster's settings name no --archive");
        }
        if (opened == null || !opened.address.equals(wanted)) {
            opened = new Opened(wanted, open.apply(wanted));
        }
        return opened.store;
    }

    boolean isNamed() {
        return !address.equals(StoreAddress.NONE);
    }

    @Override
    public void put(String name, byte[] bytes) throws IOException {
        current().put(name, bytes);
    }

    @Override
    public Upload beginUpload(String name) throws IOException {
        return current().beginUpload(name);
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        return current().read(name, offset, length);
    }

    @Override
    public String identityOf(String name) throws IOException {
        return current().identityOf(name);
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return current().list(folder);
    }

    @Override
    public List<String> children(String folder) throws IOException {
        return current().children(folder);
    }

    @Override
    public void cancelUploads(String folder) throws IOException {
        current().cancelUploads(folder);
    }

    @Override
    public void delete(List<String> names) throws IOException {
        current().delete(names);
    }

    @Override
    public String toString() {
        return address.toString();
    }
}
