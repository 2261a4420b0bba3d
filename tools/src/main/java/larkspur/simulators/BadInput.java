package larkspur.simulators;

/** A request that can't be acted on. The message is for the caller. */
final class BadInput extends RuntimeException {
    private static final long serialVersionUID = 1L;

    BadInput(String message) {
        super(message, null, false, false);
    }
}
