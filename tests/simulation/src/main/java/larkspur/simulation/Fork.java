package larkspur.simulation;

/**
 * A start of nodes on a copy of their disks, after which the cluster has two histories.
 *
 * @param startMicros when the nodes started on the copy
 */
record Fork(Kind kind, long copyMicros, long startMicros) {
    enum Kind {
        /** The copy replaces the cluster, and {@code restore} has marked it. */
        RESTORE,
        /** The copy replaces the cluster or one service of it, and nothing marks it. */
        ROLLBACK,
        /** The copy runs as a second cluster for a while, and the first is kept. */
        TWIN
    }

    /** Whether the cluster that is kept has forgotten what it did at this time. */
    boolean forgets(long micros) {
        return kind != Kind.TWIN && copyMicros <= micros && micros < startMicros;
    }

    /** Whether a call that arrived at this time can have come from the history that is not kept. */
    boolean mayHaveSent(long micros) {
        return kind == Kind.TWIN
                ? startMicros <= micros
                : copyMicros <= micros && micros < startMicros + Wire.LATEST_ARRIVAL_MICROS;
    }
}
