package larkspur.replication;

import java.time.Duration;
import larkspur.platform.Loop;

/**
 * The beat that all a node's Raft timers share. Timeouts count pulses and not time, so a long collection costs two pulses
 * and starts no election. It also puts all groups' heartbeats into the same packets.
 */
final class Pulse {
    static final int PER_SECOND = 16;
    static final Duration PERIOD = Duration.ofSeconds(1).dividedBy(PER_SECOND);

    private static final int PER_HEARTBEAT = 4;

    /** More would let a slow node's election time out before the votes can be back. */
    private static final int MOST_AT_ONCE = 2;

    private long count;
    private long dueNanos;

    /** Calls the task after each pulse. A late pulse does not put off the next, or a slow disk would stretch every timeout. */
    void start(Loop loop, Runnable task) {
        dueNanos = loop.nanoTime() + PERIOD.toNanos();
        loop.schedule(PERIOD, () -> beat(loop, task));
    }

    private void beat(Loop loop, Runnable task) {
        long nowNanos = loop.nanoTime();
        long owed = 1 + (nowNanos - dueNanos) / PERIOD.toNanos();
        dueNanos += owed * PERIOD.toNanos();
        loop.schedule(Duration.ofNanos(dueNanos - nowNanos), () -> beat(loop, task));
        for (long i = 0; i < Math.min(owed, MOST_AT_ONCE); i++) {
            count++;
            task.run();
        }
    }

    long now() {
        return count;
    }

    /** True four times a second, which is also when lost requests are repeated. */
    boolean isHeartbeat() {
        return count % PER_HEARTBEAT == 0;
    }
}
