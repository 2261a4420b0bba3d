package larkspur.intake.orders;

import larkspur.spi.v1.OutageClock;

/** What its step's outage clock showed when an open order was last counted. */
record OutageReading(long downMillis, long unnoticedMillis, long changes) {
    static final OutageReading NONE = new OutageReading(0, 0, 0);

    static OutageReading of(OutageClock clock) {
        boolean neverRan = changesOf(clock) == 0 && clock.getDownMillis() == 0 && clock.getUnnoticedMillis() == 0;
        return neverRan ? NONE : new OutageReading(clock.getDownMillis(), clock.getUnnoticedMillis(), changesOf(clock));
    }

    /** Those of the step, and intake's own. */
    static long changesOf(OutageClock clock) {
        return clock.getChanges() + clock.getStallChanges();
    }
}
