package larkspur.storage;

import larkspur.platform.StorageFailure;

/** A file could not be made or written for want of room. A new file that nothing names yet can be deleted, and written later. */
public final class DiskFull extends StorageFailure {
    private static final long serialVersionUID = 1;

    public DiskFull(String message) {
        super(message);
    }
}
