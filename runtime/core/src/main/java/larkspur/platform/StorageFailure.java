package larkspur.platform;

/**
 * The disk failed, or holds what this version can't use. The node must halt: after a failed write or sync nobody knows what
 * is durable. It is an {@link Error} so that code which parks a failing message does not catch it.
 */
public class StorageFailure extends Error {
    private static final long serialVersionUID = 1;

    public StorageFailure(String message) {
        super(message);
    }

    public StorageFailure(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
