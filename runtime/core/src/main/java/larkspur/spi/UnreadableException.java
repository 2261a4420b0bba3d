package larkspur.spi;

/** Bytes that can't be decoded. Trying again would not help. */
public final class UnreadableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnreadableException(String message) {
        super(message);
    }
}
