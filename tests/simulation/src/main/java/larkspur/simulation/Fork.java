package larkspur.simulation;

import java.util.List;
import larkspur.platform.Buckets;
import larkspur.platform.ShardRange;

/**
 * A start of nodes on a copy of their disks, after which the cluster has two histories.
 *
 * @param startMicros when the nodes started on the copy
 * @param exposed the shards at which the providers could tell the copy from the cluster, though nobody announced it. Known once the copy has stopped
 */
record Fork(Kind kind, long copyMicros, long startMicros, List<ShardRange> exposed) {
    Fork(Kind kind, long copyMicros, long startMicros) {
        this(kind, copyMicros, startMicros, List.of());
    }

    boolean isExposedFor(String customer) {
        return exposed.stream().anyMatch(range -> range.contains(Buckets.of(customer)));
    }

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
