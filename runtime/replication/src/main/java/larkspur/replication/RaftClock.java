package larkspur.replication;

import java.time.Duration;
import larkspur.platform.Loop;

/**
 * The beat that all a node's Raft timers share. Timeouts count pulses and not time, so a long collection costs two pulses
 * and starts no election. It also puts all groups' heartbeats into the same packets.
 */
final class RaftClock {
    static final int PER_SECOND = 16;
    static final Duration PERIOD = Duration.ofSeconds(1).dividedBy(PER_SECOND);

    /** See {@link #round}. */
    static final int PER_ROUND = 4 * PER_SECOND;

    private static final int PER_HEARTBEAT = 4;

    /** More would let a slow node's election time out before the votes can be back. */
    private static final int MOST_AT_ONCE = 2;

    /** A third of the timeout, so a node reads its sockets three times before it gives a peer up. */
    private static final int MOST_SILENCE_AT_ONCE = 6;

    private static final Duration MOST_LATENESS_COUNTED = PERIOD.multipliedBy(4);
    private static final int LATENESS_SMOOTHING = 8;

    private long count;
    private long elapsed;
    private long round;
    private long countedHalves;
    private long usualLatenessNanos;
    private long lastLatenessNanos;
    private long usualSyncNanos;
    private long dueNanos;
    private boolean heartbeatOwed;

    /** Calls the task after each pulse. A late pulse does not put off the next, or a slow disk would stretch every timeout. */
    void start(Loop loop, Runnable task) {
        dueNanos = loop.nanoTime() + PERIOD.toNanos();
        loop.schedule(PERIOD, () -> beat(loop, task));
    }

    private void beat(Loop loop, Runnable task) {
        long nowNanos = loop.nanoTime();
        long owed = 1 + (nowNanos - dueNanos) / PERIOD.toNanos();
        noteLateness(nowNanos - dueNanos);
        elapsed += owed;
        countedHalves += isStrained() ? Math.min(owed, 2 * MOST_SILENCE_AT_ONCE) : 2 * Math.min(owed, MOST_AT_ONCE);
        dueNanos += owed * PERIOD.toNanos();
        loop.schedule(Duration.ofNanos(dueNanos - nowNanos), () -> beat(loop, task));
        for (long i = 0; i < Math.min(owed, MOST_AT_ONCE); i++) {
            count++;
            // Peers count the pulses that this node has missed, so they must hear from it no less often for that.
            heartbeatOwed = owed > MOST_AT_ONCE;
            round = isHeartbeat() ? elapsed / PER_ROUND : round;
            task.run();
        }
    }

    private void noteLateness(long nanos) {
        lastLatenessNanos = nanos;
        usualLatenessNanos +=
                (Math.min(nanos, MOST_LATENESS_COUNTED.toNanos()) - usualLatenessNanos) / LATENESS_SMOOTHING;
    }

    /**
     * The clock by which a peer's silence is measured, in pulses. While this node is strained it runs at half the true speed:
     * the peers are mostly overloaded too, and an election would add to the work of all.
     */
    long silenceClock() {
        return countedHalves / 2;
    }

    /** Whether pulses keep coming a period late. One pause, however long, is not enough. */
    boolean isStrained() {
        return Math.max(usualLatenessNanos, usualSyncNanos) > PERIOD.toNanos();
    }

    /** Slow syncs hold up acknowledgements and votes as a late loop does, so they count as strain too. */
    void noteSync(Duration time) {
        usualSyncNanos +=
                (Math.min(time.toNanos(), MOST_LATENESS_COUNTED.toNanos()) - usualSyncNanos) / LATENESS_SMOOTHING;
    }

    /** How late the last pulse was, or the next already is. */
    long latenessNanos(long nowNanos) {
        return Math.max(lastLatenessNanos, nowNanos - dueNanos);
    }

    long now() {
        return count;
    }

    /** Rises at a heartbeat every four seconds, however many pulses a late loop has left out. */
    long round() {
        return round;
    }

    /** True once a second. */
    boolean isSecond() {
        return count % PER_SECOND == 0;
    }

    /** True four times a second and after a long wait, which is also when lost requests are repeated. */
    boolean isHeartbeat() {
        return count % PER_HEARTBEAT == 0 || heartbeatOwed;
    }
}
