package larkspur.transport;

/**
 * One process of a node.
 *
 * @param startedMillis by its own clock, which may be wrong. All that matters is that every peer sees the same order
 * @param id drawn at random
 */
record Incarnation(long startedMillis, long id) {
    /** Before the handshake. */
    static final Incarnation UNKNOWN = new Incarnation(0, 0);

    /** False for {@link #UNKNOWN}, which has no time. */
    boolean startedBefore(Incarnation other) {
        return startedMillis != 0
                && (startedMillis < other.startedMillis || (startedMillis == other.startedMillis && id < other.id));
    }
}
