package larkspur.engine.gate;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Asks the provider whether an operation works. Calls alone can't tell an outage from a sale whose one item fails, since both give
 * long runs of failures.
 */
final class HealthCheck {
    /** While calls keep failing, so that an outage which begins behind them is noticed about as fast as any other. */
    private static final long AGAIN_NANOS = 500_000_000;

    /** A check that hangs gives no answer, so good news must run out. */
    private static final long GOOD_FOR_NANOS = 2_000_000_000L;

    /** The other probes are real calls, which find the provider back even if it has no health check. */
    private static final int ONE_PROBE_IN = 3;

    private final Consumer<Consumer<Boolean>> ask;
    private final LongSupplier clock;
    private final LongConsumer onPassed;
    private long dueAt;
    private long goodUntil;
    private long asked;
    private long newestAnswered;
    private int probes;

    HealthCheck(Consumer<Consumer<Boolean>> ask, LongSupplier clock, LongConsumer onPassed) {
        this.ask = ask;
        this.clock = clock;
        this.onPassed = onPassed;
    }

    /** A run of calls has had no answer. Returns whether the provider has just said that the operation works. */
    boolean vouches(long now) {
        boolean good = now < goodUntil;
        if (!good || now >= dueAt) {
            check(now);
        }
        return good;
    }

    /** It is the operation's turn to be probed. Returns whether a check has taken that turn. */
    boolean takesProbe(long now) {
        if (++probes % ONE_PROBE_IN != 0) {
            return false;
        }
        check(now);
        return true;
    }

    private void check(long now) {
        dueAt = now + AGAIN_NANOS;
        long number = ++asked;
        ask.accept(passed -> {
            if (number > newestAnswered) {
                newestAnswered = number;
                long at = clock.getAsLong();
                goodUntil = passed ? at + GOOD_FOR_NANOS : 0;
                if (passed) {
                    onPassed.accept(at);
                }
            }
        });
    }
}
