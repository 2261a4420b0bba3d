package larkspur.engine;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import larkspur.engine.calls.OldestWork;
import larkspur.spi.Timer;
import larkspur.spi.Transaction;

/** How far behind a store's timers are. A timer is watched from the first time that it fires, so a new one needs no word here. */
final class TimerAges {
    /** A timeout that throws is put off, and so is never overdue. It counts as failing until it has not thrown for this long. */
    private static final long FAILING_FOR_MILLIS = 3 * Timer.PAUSE_AFTER_A_FAILURE_MILLIS;

    private final Map<Timer<?>, ToLongFunction<Transaction>> clocks = new LinkedHashMap<>();

    /** These are on the store's elapsed time. */
    private long caughtUpMillis;

    private long failingSinceMillis;
    private long failingUntilMillis;

    TimerAges(long nowMillis) {
        caughtUpMillis = nowMillis;
    }

    void watch(Timer<?> timer, ToLongFunction<Transaction> clock) {
        clocks.put(timer, clock);
    }

    void threw(long nowMillis) {
        failingSinceMillis = nowMillis < failingUntilMillis ? failingSinceMillis : nowMillis;
        failingUntilMillis = nowMillis + FAILING_FOR_MILLIS;
    }

    Optional<OldestWork> look(Transaction tx) {
        long now = tx.elapsedMillis();
        long overdue = clocks.entrySet().stream()
                .mapToLong(
                        each -> each.getKey().overdueMillis(tx, each.getValue().applyAsLong(tx)))
                .max()
                .orElse(0);
        caughtUpMillis = overdue == 0 ? now : caughtUpMillis;
        boolean failing = now < failingUntilMillis;
        // A timer's own clock may have jumped.
        long age = Math.max(Math.min(overdue, now - caughtUpMillis), failing ? now - failingSinceMillis : 0);
        String error = failing ? "its rule threw, and the node's log says why" : "";
        return age == 0 ? Optional.empty() : Optional.of(new OldestWork(OldestWork.TIMEOUT, false, false, age, error));
    }
}
