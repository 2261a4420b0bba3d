package larkspur.archive;

import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The stores that the cluster's settings name. They are opened by the first thread that uses them, since a bucket's client is too slow to make on the loop. */
final class MovableStore {
    /** @param backup has the second copies, unless it is {@link StoreAddress#NONE} */
    record Places(StoreAddress archive, StoreAddress backup) {
        boolean hasSecondCopies() {
            return !backup.equals(StoreAddress.NONE);
        }
    }

    private record Opened(Places places, ObjectStore store) {}

    private final Function<StoreAddress, ObjectStore> open;
    private final Function<StoreAddress, SecondCopies> openSecond;
    private volatile Places places = new Places(StoreAddress.NONE, StoreAddress.NONE);
    private @Nullable Opened opened;

    MovableStore(Function<StoreAddress, ObjectStore> open, Function<StoreAddress, SecondCopies> openSecond) {
        this.open = open;
        this.openSecond = openSecond;
    }

    void moveTo(Places next) {
        places = next;
    }

    Places places() {
        return places;
    }

    ObjectStore current() throws IOException {
        return at(places);
    }

    synchronized ObjectStore at(Places wanted) throws IOException {
        if (wanted.archive.equals(StoreAddress.NONE)) {
            throw new IOException("the cluster's settings name no --archive");
        }
        if (opened == null || !opened.places.equals(wanted)) {
            ObjectStore archive = open.apply(wanted.archive);
            opened = new Opened(
                    wanted,
                    wanted.hasSecondCopies() ? new MirroredStore(archive, openSecond.apply(wanted.backup)) : archive);
        }
        return opened.store;
    }
}
