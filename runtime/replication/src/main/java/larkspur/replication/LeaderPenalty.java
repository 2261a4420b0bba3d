package larkspur.replication;

import java.time.Duration;

/**
 * How long this node would keep each write waiting if it led, for reasons that its load does not show. Replicas tell each other, so
 * that a node whose disk is full or crawls, or whose code is still cold, leaves the lead to its peers and only votes.
 */
final class LeaderPenalty {
    private static final int SLOW_MILLIS = 100;

    private static final int TIMES_SLOWER = 4;
    private static final int WARMING_UP_MILLIS = 10_000;
    private static final int FULL_DISK_MILLIS = 10 * WARMING_UP_MILLIS;

    /** Halves it in about 15 s. Each hand-over puts calls in doubt, so a disk that comes and goes must not lead in between. */
    private static final double LEFT_AFTER_A_SECOND = 0.955;

    private double diskMillis;
    private boolean warmingUp;

    /** Whether a leader should give way to a peer. If all are slow, none does. */
    static boolean isFarWorse(int millis, int peersMillis) {
        return millis > SLOW_MILLIS && millis > TIMES_SLOWER * peersMillis;
    }

    /** Whether a node should not be given the lead. It holds sooner than the above, so that the lead does not go to and fro. */
    static boolean isWorse(int millis, int leadersMillis) {
        return millis > SLOW_MILLIS / 2 && millis > TIMES_SLOWER / 2 * leadersMillis;
    }

    /** Whether it is that of a node which has no room, or has taken too long to make some. */
    static boolean isOfFullDisk(int millis) {
        return millis >= FULL_DISK_MILLIS;
    }

    void noteFullDisk() {
        diskMillis = FULL_DISK_MILLIS;
    }

    /**
     * @param diskFull whether work that can wait would, for as long as this node led
     * @param rowsFull the longest that any replica has been unable to apply, since its last checkpoint is still being written
     */
    void onSecond(boolean diskFull, Duration rowsFull) {
        // Whole seconds, since a busy node's rows are often full for a moment.
        double stallMillis = Math.min(1000.0 * rowsFull.toSeconds(), WARMING_UP_MILLIS);
        diskMillis = diskFull ? FULL_DISK_MILLIS : Math.max(stallMillis, diskMillis * LEFT_AFTER_A_SECOND);
    }

    void setWarmingUp(boolean cold) {
        warmingUp = cold;
    }

    int millis() {
        return warmingUp && !isOfFullDisk((int) diskMillis) ? WARMING_UP_MILLIS : (int) diskMillis;
    }
}
