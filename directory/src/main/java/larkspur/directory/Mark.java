package larkspur.directory;

import larkspur.platform.Disk;

/** A fact about a data folder that outlasts restarts. It holds while a folder of its name has anything in it. */
record Mark(Disk disk, String folder) {
    /** The node began on an empty folder, and has yet to get all its replicas back. */
    static Mark rebuilding(Disk disk) {
        return new Mark(disk, "rebuilding");
    }

    /** The node lost its map, and has yet to learn that the one which it was given is safe to go by. */
    static Mark onHold(Disk disk) {
        return new Mark(disk, "on-hold");
    }

    void set() {
        try (Disk.File file = disk.open(folder + "/mark")) {
            file.sync();
        }
    }

    boolean isSet() {
        return !disk.list(folder).isEmpty();
    }

    boolean has(String name) {
        return disk.list(folder).contains(name);
    }

    void clear() {
        disk.delete(folder);
    }
}
