package larkspur.cli;

/** The cluster has its new keys, but some node has not confirmed them, and may still take the old ones. */
final class KeysUnconfirmed extends Failure {
    static final String CODE = "keys_unconfirmed";

    private static final long serialVersionUID = 1;

    KeysUnconfirmed(String message) {
        super(message);
    }
}
