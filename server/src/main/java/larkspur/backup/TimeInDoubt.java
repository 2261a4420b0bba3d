package larkspur.backup;

import java.io.IOException;

/** The backup can't show which of its segments are from before the time that a restore was given. */
public final class TimeInDoubt extends IOException {
    private static final long serialVersionUID = 1;

    /** Hears of each doubt. If it returns, the restore goes by the times that the backup has. Any thread may call it. */
    public interface Handler {
        Handler REFUSE = doubt -> {
            throw doubt;
        };

        void accept(TimeInDoubt doubt) throws TimeInDoubt;
    }

    private final long errorMillis;

    private TimeInDoubt(String message, long errorMillis) {
        super(message);
        this.errorMillis = errorMillis;
    }

    static TimeInDoubt byAnotherClock(long errorMillis) {
        return new TimeInDoubt(
                "The clocks of the nodes and the adapters disagreed near that time, or had jumped. By one of them, the restored state "
                        + (errorMillis < 0
                                        ? "lacks what happened up to %d s before"
                                        : "has what happened up to %d s after")
                                .formatted(Math.ceilDiv(Math.abs(errorMillis), 1000))
                        + " the time that you gave",
                errorMillis);
    }

    static TimeInDoubt unconfirmed(String chain) {
        return new TimeInDoubt(
                chain
                        + " was written while no provider confirmed its node's clock, so it is unknown which of its segments are from before that time",
                0);
    }

    /** By how much the state is later than that time, or if negative earlier, by a clock that was not followed. It is 0 if there was no other clock. */
    public long errorMillis() {
        return errorMillis;
    }
}
