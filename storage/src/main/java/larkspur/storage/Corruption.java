package larkspur.storage;

import larkspur.platform.StorageFailure;

/** Stored bytes are not what was written. Unlike other failures, this one is cured by a fresh copy from a peer. */
public final class Corruption extends StorageFailure {
    private static final long serialVersionUID = 1;

    public Corruption(String message) {
        super(message);
    }
}
