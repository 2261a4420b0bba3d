package larkspur.cli;

import java.time.Duration;

/** Paces a loop that polls until a time limit. */
final class Deadline {
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final long endNanos;

    Deadline(Duration limit) {
        endNanos = System.nanoTime() + limit.toNanos();
    }

    boolean hasPassed() {
        return System.nanoTime() - endNanos >= 0;
    }

    /** Waits a moment, or returns false if the time is up. */
    boolean pause() throws InterruptedException {
        if (hasPassed()) {
            return false;
        }
        Thread.sleep(PAUSE);
        return true;
    }
}
