package larkspur.cli;

/** A command can't go on, for a reason that its user can act on. The message is shown as one line. */
sealed class Failure extends RuntimeException permits KeysUnconfirmed {
    private static final long serialVersionUID = 1;

    Failure(String message) {
        super(message);
    }

    Failure(String message, Throwable cause) {
        super(message, cause);
    }
}
