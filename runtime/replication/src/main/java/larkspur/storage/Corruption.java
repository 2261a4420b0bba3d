package larkspur.storage;

import larkspur.platform.StorageFailure;

/** Stored bytes are not what was written, or can't be read. Unlike other failures, this one is cured by a fresh copy from a peer. */
public final class Corruption extends StorageFailure {
    private static final long serialVersionUID = 1;

    public Corruption(String message) {
        super(message);
    }

    public Corruption(String message, Throwable cause) {
        super(message, cause);
    }

    /** The same, as the reason why a store that is on one node only refuses to start. */
    public Corruption withoutOtherCopy() {
        return new Corruption(getMessage() + ", and no peer has a copy. Nothing has been deleted."
                + " Put the missing files back, or restore the data folder from a backup");
    }
}
