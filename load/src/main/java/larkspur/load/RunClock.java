package larkspur.load;

import larkspur.load.history.Micros;

/** The wall clock, read once and then advanced monotonically, so that a stepped clock can't reorder a history. */
final class RunClock {
    private final long anchorMicros = Micros.now();
    private final long anchorNanos = System.nanoTime();

    long micros() {
        return anchorMicros + (System.nanoTime() - anchorNanos) / 1_000;
    }
}
