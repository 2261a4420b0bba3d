package larkspur.replication;

import java.time.Duration;

/**
 * The beat that all a node's Raft timers share. Timeouts count pulses and not time, so a long collection or a busy loop
 * costs one pulse and starts no election. It also puts all groups' heartbeats into the same packets.
 */
final class Pulse {
    static final int PER_SECOND = 16;
    static final Duration PERIOD = Duration.ofSeconds(1).dividedBy(PER_SECOND);

    private static final int PER_HEARTBEAT = 4;

    private long count;

    long now() {
        return count;
    }

    void advance() {
        count++;
    }

    /** True four times a second, which is also when lost requests are repeated. */
    boolean isHeartbeat() {
        return count % PER_HEARTBEAT == 0;
    }
}
