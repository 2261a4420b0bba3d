package larkspur.load;

import larkspur.load.history.Micros;

/** The wall clock, read once and then advanced monotonically, so that a stepped clock can't reorder a history. */
public final class RunClock {
    private final long anchorMicros = Micros.now();
    private final long anchorNanos = System.nanoTime();

    public long micros() {
        return micros(System.nanoTime());
    }

    public long micros(long nanoTime) {
        return anchorMicros + (nanoTime - anchorNanos) / 1_000;
    }
}
