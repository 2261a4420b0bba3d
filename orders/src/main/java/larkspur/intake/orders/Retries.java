package larkspur.intake.orders;

/**
 * How an open order's present step has been failing. {@link Attempts} derives what readers see from it.
 *
 * @param failingMillis the time spent failing in this step and replay, as of the order's {@link OutageReading}
 * @param failingSince on the store's elapsed time, or 0 unless a call of the order's own has failed in this step
 * @param nextAttemptAt the time of day, or 0 if none is known
 * @param countsOnPayment the order's reading is of payment's outage clock, whatever its step
 */
public record Retries(long failingMillis, long failingSince, long nextAttemptAt, boolean countsOnPayment) {
    static final Retries NONE = new Retries(0, 0, 0, false);

    Retries counted(long millis, long nextAttempt) {
        return new Retries(millis, failingSince, nextAttempt, countsOnPayment);
    }

    public Retries withoutNextAttempt() {
        return counted(failingMillis, 0);
    }
}
