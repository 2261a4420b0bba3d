package larkspur.storage;

import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a long job to a part of a core. On a node of one core the scheduler would give it half, which leaves a busy loop too
 * little. A low priority would not do either, since an overloaded loop would then starve the job that it waits for.
 */
final class Pace {
    private static final int STEPS_BETWEEN_LOOKS = 128;
    private static final long WORK_NANOS = 1_000_000;

    private final long restNanos;
    private long restedAtNanos = System.nanoTime();
    private int steps;

    /** A third of a core. */
    Pace() {
        this(3);
    }

    /** One part in so many of a core. */
    Pace(int parts) {
        restNanos = (parts - 1) * WORK_NANOS;
    }

    /** Call it after each small step, such as a row. */
    void step() {
        if (++steps % STEPS_BETWEEN_LOOKS == 0) {
            stride();
        }
    }

    /** Call it after each step that takes a good part of a millisecond. */
    void stride() {
        if (System.nanoTime() - restedAtNanos > WORK_NANOS) {
            LockSupport.parkNanos(restNanos);
            restedAtNanos = System.nanoTime();
        }
    }
}
