package larkspur.archive;

import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The store that the cluster's settings name. It is opened by the first thread that uses it, since a bucket's client is too slow to make on the loop. */
final class MovableStore {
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

    StoreAddress address() {
        return address;
    }

    ObjectStore current() throws IOException {
        return at(address);
    }

    synchronized ObjectStore at(StoreAddress wanted) throws IOException {
        if (wanted.equals(StoreAddress.NONE)) {
            throw new IOException("the cluster's settings name no --archive");
        }
        if (opened == null || !opened.address.equals(wanted)) {
            opened = new Opened(wanted, open.apply(wanted));
        }
        return opened.store;
    }
}
