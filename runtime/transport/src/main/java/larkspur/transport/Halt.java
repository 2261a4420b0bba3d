package larkspur.transport;

/** Ends the process at once, with no shutdown hooks. */
public final class Halt {
    private Halt() {}

    /** A node's log is written by another thread, and its last line says why it stops. */
    public static void with(int exitCode) {
        try {
            System.err.flush();
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }
}
