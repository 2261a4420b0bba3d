package larkspur.directory;

import larkspur.platform.Disk;

/** A mark, which outlasts restarts, that a node began on an empty folder and has yet to get all its replicas back. */
final class Rebuilding {
    private static final String FOLDER = "rebuilding";

    private final Disk disk;
    private boolean marked;

    Rebuilding(Disk disk, boolean folderIsEmpty) {
        this.disk = disk;
        if (folderIsEmpty) {
            try (Disk.File file = disk.open(FOLDER + "/mark")) {
                file.sync();
            }
        }
        marked = !disk.list(FOLDER).isEmpty();
    }

    boolean isMarked() {
        return marked;
    }

    void end() {
        if (marked) {
            marked = false;
            disk.delete(FOLDER);
        }
    }
}
