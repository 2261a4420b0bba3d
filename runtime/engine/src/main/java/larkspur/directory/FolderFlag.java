package larkspur.directory;

import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A fact about a data folder that outlasts restarts. It holds while its file is in a folder of its name. */
record FolderFlag(Disk disk, String folder) {
    private static final Logger LOG = LoggerFactory.getLogger(FolderFlag.class);
    private static final String FILE = "mark";

    /** The node began on an empty folder, and has yet to get all its replicas back. */
    static FolderFlag rebuilding(Disk disk) {
        return new FolderFlag(disk, "rebuilding");
    }

    /** The node lost its map, and has yet to learn that the one which it was given is safe to go by. */
    static FolderFlag onHold(Disk disk) {
        return new FolderFlag(disk, "on-hold");
    }

    /** A folder has been marked as restored, and no directory has worked since. */
    static FolderFlag restoring(Disk disk) {
        return new FolderFlag(disk, "restoring");
    }

    /** See {@link SoleWitness}. */
    static FolderFlag onePeer(Disk disk) {
        return new FolderFlag(disk, "one-peer");
    }

    void set() {
        try (Disk.File file = disk.open(folder + "/" + FILE)) {
            file.sync();
        }
    }

    boolean isSet() {
        return has(FILE);
    }

    /** Whether an operator has put the word beside the mark that ends a wait. */
    boolean isReleased() {
        return has("release");
    }

    private boolean has(String name) {
        return disk.list(folder).contains(name);
    }

    /** Deletes what an operator has put there after the mark had gone. False if it stays, as in a folder of root's. */
    boolean sweep() {
        try {
            if (!isSet() && !disk.list(folder).isEmpty()) {
                clear();
            }
            return true;
        } catch (StorageFailure e) {
            LOG.warn("Delete {}/ in the data folder, which is left over. {}", folder, e.getMessage());
            return false;
        }
    }

    void clear() {
        disk.delete(folder);
    }
}
