package larkspur.intake;

import java.util.List;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.events.Steps;
import larkspur.events.v1.OutageTicked;
import larkspur.events.v1.Step;
import larkspur.events.v1.StepDelayed;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.OrderRowOrBuilder;
import larkspur.intake.v1.Status;
import larkspur.rules.Backoff;
import larkspur.rules.Cell;
import larkspur.rules.Transaction;
import larkspur.rules.v1.OutageClock;

/**
 * Derives a waiting order's attempt, next attempt, reason and version. An order keeps the reading of its step's outage
 * clock from its last change, and has been failing for as long as that clock has run since. So millions of orders wait
 * without a write, and since the clock is committed and only runs forward, so does what readers see.
 */
final class Attempts {
    /** By step. */
    private static final List<Cell<OutageClock>> CLOCKS = Stream.of('p', 'q', 'r')
            .map(name -> new Cell<>(name, OutageClock.getDefaultInstance()))
            .toList();

    private Attempts() {}

    static void tick(Transaction tx, OutageTicked tick) {
        OutageClock now = tick.getClock();
        OutageClock known = clock(tx, tick.getStep());
        if (now.getChanges() >= known.getChanges() && now.getDownMillis() >= known.getDownMillis()) {
            clockOf(tick.getStep()).set(tx, now);
        }
    }

    static boolean isDown(Transaction tx, Step step) {
        return clock(tx, step).getDown();
    }

    /** The row as readers see it now. */
    static OrderRowOrBuilder settled(Transaction tx, OrderRef ref, OrderRow row) {
        if (!isBehind(tx, row)) {
            return row;
        }
        OrderRow.Builder settled = row.toBuilder();
        settle(tx, ref, settled);
        return settled;
    }

    static void show(OrderRef ref, OrderRowOrBuilder now, Order.Builder view) {
        OrderRow.Open open = now.getOpen();
        view.setVersion(now.getVersion())
                .setReason(now.getReason())
                .setNextAttemptAt(open.getNextAttemptAt())
                .setAttempt(
                        open.getFailingMillis() == 0 ? 1 : Backoff.of(ref.key()).attemptAt(open.getFailingMillis()));
    }

    /** Writes into the row what readers may already have derived from it. */
    static void settle(Transaction tx, OrderRef ref, OrderRow.Builder row) {
        if (!isBehind(tx, row)) {
            return;
        }
        OutageClock clock = clock(tx, row.getStep());
        OrderRow.Open open = row.getOpen();
        Backoff backoff = Backoff.of(ref.key());
        long failing = failingMillis(open, clock);
        long rounds = (long) backoff.attemptAt(failing) - backoff.attemptAt(open.getFailingMillis());
        row.setVersion(row.getVersion() + rounds + clock.getChanges() - open.getOutageChanges())
                .setReason(Steps.unavailable(row.getStep()))
                .setOpen(countedNow(tx, open, clock)
                        .setFailingMillis(failing)
                        .setNextAttemptAt(
                                clock.getDown()
                                        ? clock.getOrigin()
                                                + clock.getDownMillis()
                                                + backoff.nextAttemptAt(failing)
                                                - failing
                                        : 0));
    }

    /** The order has entered a step or a replay, and is at its first attempt. */
    static void restart(Transaction tx, OrderRow.Builder row) {
        OutageClock clock = clock(tx, row.getStep());
        row.clearReason()
                .setOpen(countedNow(tx, row.getOpen(), clock)
                        .clearFailingMillis()
                        .clearNextAttemptAt());
    }

    /** The order's own call has failed. */
    static void delay(Transaction tx, OrderRow.Builder row, StepDelayed delay) {
        row.setReason(Steps.unavailable(row.getStep()))
                .setOpen(row.getOpen().toBuilder()
                        .setCountedAt(tx.wallMillis())
                        .setFailingMillis(Math.max(row.getOpen().getFailingMillis(), delay.getFailingMillis()))
                        .setNextAttemptAt(delay.getNextAttemptAt()));
    }

    /** The clock ticks four times a second, but changes what a reader sees only when it starts, stops or ends a round. */
    static void awaitChange(Transaction tx, OrderRef ref, OrderRow row) {
        if (isMoving(row)) {
            OutageClock clock = clock(tx, row.getStep());
            long changes = clock.getChanges();
            long failing = failingMillis(row.getOpen(), clock);
            long nextRound = clock.getDownMillis() + Backoff.of(ref.key()).nextAttemptAt(failing) - failing;
            clockOf(row.getStep())
                    .awaitChange(tx, next -> next.getChanges() != changes || next.getDownMillis() >= nextRound);
        }
    }

    static boolean isMoving(OrderRowOrBuilder row) {
        return row.getStatus() == Status.PENDING || row.getStatus() == Status.REPLAYING;
    }

    private static long failingMillis(OrderRow.Open open, OutageClock clock) {
        // An outage is declared a few seconds after it began. The order has waited through as much of that as it was
        // here for.
        long unnoticed = Math.min(
                clock.getUnnoticedMillis() - open.getOutageUnnoticedMillis(),
                Math.max(0, clock.getNoticedAt() - open.getCountedAt()));
        return open.getFailingMillis() + unnoticed + clock.getDownMillis() - open.getOutageMillis();
    }

    private static OrderRow.Open.Builder countedNow(Transaction tx, OrderRow.Open open, OutageClock clock) {
        return open.toBuilder()
                .setOutageMillis(clock.getDownMillis())
                .setOutageUnnoticedMillis(clock.getUnnoticedMillis())
                .setOutageChanges(clock.getChanges())
                .setCountedAt(tx.wallMillis());
    }

    private static boolean isBehind(Transaction tx, OrderRowOrBuilder row) {
        if (!isMoving(row)) {
            return false;
        }
        OutageClock clock = clock(tx, row.getStep());
        return clock.getDown() || clock.getChanges() != row.getOpen().getOutageChanges();
    }

    private static OutageClock clock(Transaction tx, Step step) {
        return clockOf(step).get(tx);
    }

    private static Cell<OutageClock> clockOf(Step step) {
        return CLOCKS.get(step.getNumber());
    }
}
