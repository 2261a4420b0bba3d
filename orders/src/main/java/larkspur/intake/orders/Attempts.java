package larkspur.intake.orders;

import static larkspur.intake.orders.OutageReading.changesOf;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import larkspur.events.OrderEvent.OutageTicked;
import larkspur.events.OrderEvent.StepDelayed;
import larkspur.events.Steps;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.tables.Tables;
import larkspur.platform.Feature;
import larkspur.spi.Backoff;
import larkspur.spi.Cell;
import larkspur.spi.Transaction;
import larkspur.spi.v1.OutageClock;

/**
 * Derives a waiting order's attempt, next attempt, reason and version. An order keeps the reading of its step's outage
 * clock from its last change, and has been failing for as long as that clock has run since. So millions of orders wait
 * without a write, and since the clock is committed and only runs forward, so does what readers see.
 */
public final class Attempts {
    /** A running outage clock is never this late. One that is has stood still, as while all nodes were down. */
    private static final long TICK_SLACK_MILLIS = 2000;

    /** Time for a call that leaves when it is due to fail, and for its news to come. */
    private static final long NEWS_SLACK_MILLIS = 1000;

    /** A step that has calls to try again tells of its clock every second. One that is quiet for this long is making no attempts. */
    private static final long QUIET_MILLIS = 2500;

    /** A change of the clock takes the place of the version that a delayed order gains when it blames a provider again, and must pass it. */
    private static final int VERSIONS_IN_A_CHANGE = 2;

    private Attempts() {}

    public static void tick(Transaction tx, OutageTicked tick) {
        OutageClock now = tick.clock();
        OutageClock known = clock(tx, tick.step());
        if (now.getChanges() >= known.getChanges() && now.getDownMillis() >= known.getDownMillis()) {
            boolean stalled = known.getStalled() && (!now.getDown() || tx.isStalled());
            long added = (now.getChanges() - known.getChanges()) * (VERSIONS_IN_A_CHANGE - 1)
                    + (stalled == known.getStalled() ? 0 : VERSIONS_IN_A_CHANGE);
            OutageClock.Builder next = heard(tx, now, known).toBuilder()
                    .setStalled(stalled)
                    .setStallChanges(known.getStallChanges() + added);
            noteLateness(tx, known, next);
            clockOf(tick.step()).set(tx, next.build());
        }
    }

    /**
     * Ticks that were held up, as by a cut link, come all at once when the step is first heard again. An old date alone proves nothing,
     * since the step's node may have another time of day.
     */
    private static void noteLateness(Transaction tx, OutageClock known, OutageClock.Builder next) {
        next.setLateFrom(known.getLateFrom()).setLateTo(known.getLateTo()).setLateUntil(known.getLateUntil());
        long ran = next.getDownMillis() - known.getDownMillis();
        long toldAt = next.getOrigin() + next.getDownMillis();
        boolean held = ran > 0
                && toldAt < tx.wallMillis() - TICK_SLACK_MILLIS
                && tx.elapsedMillis() - next.getHeardSince() <= QUIET_MILLIS;
        if (!held || !Feature.LATE_OUTAGES.isOnAt(tx.clusterVersion())) {
            return;
        }
        if (known.getLateTo() != 0 && known.getLateTo() == known.getDownMillis()) {
            next.setLateTo(next.getDownMillis()).setLateUntil(Math.max(known.getLateUntil(), toldAt));
        } else if (ran > 2 * (tx.elapsedMillis() - known.getHeardAt()) || ran > TICK_SLACK_MILLIS) {
            next.setLateFrom(known.getDownMillis())
                    .setLateTo(next.getDownMillis())
                    .setLateUntil(toldAt);
        }
        // It moves the next attempt of each order that has missed it.
        if (next.getLateTo() != known.getLateTo()) {
            next.setStallChanges(next.getStallChanges() + VERSIONS_IN_A_CHANGE);
        }
    }

    /** Has all orders that wait in this one's step read as delayed, by one small write. They blame a provider again once it fails again. */
    static void noteStall(Transaction tx, OrderState order) {
        OutageClock clock = clock(tx, countedStep(order));
        if (!clock.getStalled() || !isBehind(tx, order)) {
            OutageClock.Builder next =
                    clock.toBuilder().setStalled(true).setStallChanges(clock.getStallChanges() + VERSIONS_IN_A_CHANGE);
            clockOf(countedStep(order)).set(tx, next.build());
        }
    }

    private static OutageClock heard(Transaction tx, OutageClock now, OutageClock known) {
        boolean unbroken = tx.elapsedMillis() - known.getHeardAt() <= QUIET_MILLIS;
        return now.toBuilder()
                .setHeardAt(Math.max(1, tx.elapsedMillis()))
                .setHeardSince(unbroken ? known.getHeardSince() : tx.elapsedMillis())
                .build();
    }

    /** For how long the step of an order that waits for a provider has told nothing, or 0 if that isn't known. */
    static long quietMillis(Transaction tx, OrderState order) {
        if (!order.isMoving()) {
            return 0;
        }
        OutageClock clock = clock(tx, countedStep(order));
        boolean owesNews = clock.getDown() || order.retries.failingSince() != 0;
        return owesNews && clock.getHeardAt() != 0 ? tx.elapsedMillis() - clock.getHeardAt() : 0;
    }

    /** The provider that keeps these steps from answering, or no reason if none of them tells of failing calls. */
    static Reason blameAmong(Transaction tx, List<Step> steps) {
        Reason blame = Reason.NO_REASON;
        for (Step step : steps) {
            OutageClock clock = clock(tx, step);
            if (clock.getHeardAt() != 0 && tx.elapsedMillis() - clock.getHeardAt() <= QUIET_MILLIS) {
                if (clock.getDown()) {
                    return blameOf(step, clock.getElsewhere());
                }
                blame = blame == Reason.NO_REASON ? Steps.unavailable(step) : blame;
            }
        }
        return blame;
    }

    public static boolean isDown(Transaction tx, Step step) {
        return clock(tx, step).getDown();
    }

    /** For how long the order's step has been down since the order began what it is doing. */
    static long downMillis(Transaction tx, OrderState order) {
        return clock(tx, countedStep(order)).getDownMillis() - order.outage.downMillis();
    }

    private static Reason blameOf(Step step, boolean elsewhere) {
        return elsewhere ? Steps.unavailableElsewhere(step) : Steps.unavailable(step);
    }

    /** The state as readers see it now. */
    static OrderState settled(Transaction tx, ByteString key, OrderState order) {
        if (!isBehind(tx, order)) {
            return order;
        }
        OrderState settled = order.clone();
        settle(tx, key, settled);
        return settled;
    }

    static int current(ByteString key, OrderState settled) {
        long failing = settled.retries.failingMillis();
        return failing == 0 ? 1 : Backoff.of(key).attemptAt(failing);
    }

    /** Writes into the state what readers may already have derived from it. */
    private static void settle(Transaction tx, ByteString key, OrderState order) {
        OutageClock clock = clock(tx, countedStep(order));
        Backoff backoff = Backoff.of(key);
        long failing = failingMillis(order, clock);
        long rounds = (long) backoff.attemptAt(failing) - backoff.attemptAt(order.retries.failingMillis());
        order.version += rounds + changesOf(clock) - order.outage.changes();
        // An order that has found its step quiet blames no provider until the clock runs again.
        boolean blameless = order.reason == Reason.DELAYED && changesOf(clock) == order.outage.changes();
        boolean wasOver = !clock.getDown()
                && clock.getLateTo() == clock.getDownMillis()
                && clock.getLateTo() > order.outage.downMillis()
                && clock.getLateUntil() < order.countedAt;
        if (!wasOver && (!blameless || clock.getDownMillis() != order.outage.downMillis())) {
            order.version += blameless ? 1 : 0;
            order.reason = blameOf(countedStep(order), clock.getElsewhere());
        }
        if (clock.getStalled()) {
            order.reason = Reason.DELAYED;
        }
        long due = Math.min(backoff.nextAttemptAt(failing), mostFailingMillis(order, clock));
        long next = clock.getOrigin() + due - failingMillisAt(0, order, clock);
        boolean ahead = clock.getDown()
                && !clock.getStalled()
                && due > order.retries.failingMillis()
                && next > order.countedAt - TICK_SLACK_MILLIS;
        order.retries = order.retries.counted(failing, ahead ? next : 0);
        countNow(tx, order, clock);
    }

    /** Brings an open order's reason and attempts in line with what it has come to do. */
    static void follow(Transaction tx, OrderState before, OrderState order) {
        boolean anew = order.step != before.step || (order.isUnderWay() && !before.isUnderWay());
        if (anew) {
            order.retries = Retries.NONE;
            order.countedAt = 0;
        }
        Activity activity = Activity.of(order);
        if (activity instanceof Activity.Parked) {
            order.retries = order.retries.nextAttemptAt() == 0 ? order.retries : order.retries.withoutNextAttempt();
        } else if (anew || activity instanceof Activity.Waiting || !activity.equals(Activity.of(before))) {
            carryOn(order);
        }
        if (order.countedAt == 0) {
            begin(tx, order);
        }
    }

    /** The order has just begun what it is doing, so no earlier outage is its own. */
    static void begin(Transaction tx, OrderState order) {
        countNow(tx, order, clock(tx, countedStep(order)));
    }

    /** What has held the order up so far no longer does. Its attempt can't go back within a step. */
    private static void carryOn(OrderState order) {
        order.reason = Reason.NO_REASON;
        long failing = order.retries.failingMillis();
        order.retries =
                failing == 0 && !order.isRenewing() ? Retries.NONE : new Retries(failing, 0, 0, order.isRenewing());
        order.countedAt = 0;
    }

    /** The order's call is made anew, and it shows this reason until that has an answer. */
    public static void begin(StoredOrder order, Reason reason) {
        order.derive();
        order.change(state -> {
            carryOn(state);
            state.reason = reason;
        });
    }

    /** The step's provider has answered, so the order no longer waits for that one. An outage there still counts for all. */
    public static void stopBlaming(StoredOrder order, Step step) {
        Transaction tx = order.tx();
        order.derive();
        OrderState state = order.state();
        if (state.isMoving()
                && countedStep(state) == step
                && !clock(tx, step).getDown()
                && settled(tx, order.subject().key(), state).reason == Steps.unavailable(step)) {
            begin(order, Reason.NO_REASON);
        }
    }

    /** The order's own call has failed. */
    public static void delay(StoredOrder order, StepDelayed delay) {
        order.derive();
        order.change(state -> delay(order.tx(), state, delay));
    }

    private static void delay(Transaction tx, OrderState order, StepDelayed delay) {
        OutageClock clock = clock(tx, delay.step());
        boolean heardLately = clock.getHeardAt() != 0 && tx.elapsedMillis() - clock.getHeardAt() <= NEWS_SLACK_MILLIS;
        if (!heardLately) {
            clockOf(delay.step()).set(tx, heard(tx, clock, clock));
        }
        order.reason = blameOf(countedStep(order), delay.elsewhere());
        order.countedAt = tx.wallMillis();
        order.retries = new Retries(
                Math.max(order.retries.failingMillis(), delay.failingMillis()),
                Math.max(1, tx.elapsedMillis() - delay.failingMillis()),
                delay.nextAttemptAt(),
                order.retries.countsOnPayment());
    }

    /**
     * Once its own call has failed, an order's rounds go by although the gate may allow it no call and no outage clock runs. Returns
     * the time until one ends with no news, which may be past. No round counts while the step itself is quiet, or past the end of the
     * budget.
     */
    static OptionalLong millisUntilSilentRound(Transaction tx, ByteString key, OrderState order) {
        if (!order.isMoving() || order.retries.failingSince() == 0) {
            return OptionalLong.empty();
        }
        long roundEnds =
                Backoff.of(key).nextAttemptAt(settled(tx, key, order).retries.failingMillis());
        return roundEnds > budgetMillis(tx) || quietMillis(tx, order) > QUIET_MILLIS
                ? OptionalLong.empty()
                : OptionalLong.of(roundEnds + NEWS_SLACK_MILLIS - attendedMillis(tx, order));
    }

    static void countSilentRounds(Transaction tx, OrderState order) {
        order.retries = order.retries.counted(Math.min(attendedMillis(tx, order), budgetMillis(tx)), 0);
        countNow(tx, order, clock(tx, countedStep(order)));
    }

    /** For how long the order has been failing, without a time in which its step was quiet. */
    private static long attendedMillis(Transaction tx, OrderState order) {
        long resumed = clock(tx, countedStep(order)).getHeardSince() - order.retries.failingMillis();
        return tx.elapsedMillis() - Math.max(order.retries.failingSince(), resumed);
    }

    public static void noteBudget(Transaction tx, Duration retryBudget) {
        if (budgetMillis(tx) != retryBudget.toMillis()) {
            Tables.TOTALS.set(
                    tx,
                    Tables.TOTALS.get(tx).toBuilder()
                            .setRetryBudgetMillis(retryBudget.toMillis())
                            .build());
        }
    }

    static long budgetMillis(Transaction tx) {
        return Tables.TOTALS.get(tx).getRetryBudgetMillis();
    }

    /** The clock ticks four times a second, but changes what a reader sees only when it starts, stops or ends a round. */
    static void awaitChange(Transaction tx, ByteString key, OrderState order) {
        if (order.isMoving()) {
            OutageClock clock = clock(tx, countedStep(order));
            long changes = changesOf(clock);
            long failing = failingMillis(order, clock);
            long nextRound = clock.getDownMillis() + Backoff.of(key).nextAttemptAt(failing) - failing;
            clockOf(countedStep(order))
                    .awaitChange(tx, next -> changesOf(next) != changes || next.getDownMillis() >= nextRound);
        }
    }

    /** Whether it shows a next attempt that is past, since it only waits for its turn or for that attempt's answer. */
    static boolean hasPassedNextAttempt(Transaction tx, ByteString key, OrderState order) {
        long next = settled(tx, key, order).retries.nextAttemptAt();
        return next != 0 && next <= tx.wallMillis() - (isBehind(tx, order) ? TICK_SLACK_MILLIS : 0);
    }

    private static Step countedStep(OrderState order) {
        return order.retries.countsOnPayment() ? Step.PAYMENT : order.step;
    }

    private static long failingMillis(OrderState order, OutageClock clock) {
        return Math.min(failingMillisAt(clock.getDownMillis(), order, clock), mostFailingMillis(order, clock));
    }

    /**
     * A step's last try comes at the end of the budget, so the clock counts no rounds past that. It keeps those from before the budget
     * changed, which readers may have seen.
     */
    private static long mostFailingMillis(OrderState order, OutageClock clock) {
        if (clock.getBudgetMillis() == 0) {
            return Long.MAX_VALUE;
        }
        long seen = clock.getBudgetSince() < order.outage.downMillis()
                ? order.retries.failingMillis()
                : failingMillisAt(clock.getBudgetSince(), order, clock);
        return Math.max(seen, clock.getBudgetMillis());
    }

    private static long failingMillisAt(long downMillis, OrderState order, OutageClock clock) {
        // An outage is declared a few seconds after it began. The order has waited through as much of that as it was
        // here for.
        long unnoticed = Math.min(
                clock.getUnnoticedMillis() - order.outage.unnoticedMillis(),
                Math.max(0, clock.getNoticedAt() - order.countedAt));
        return order.retries.failingMillis()
                + unnoticed
                + downMillis
                - order.outage.downMillis()
                - missedMillis(order, clock);
    }

    /** The part of an outage that was heard of after the order was counted, and had gone by before. One that was failing already was there for all of it. */
    private static long missedMillis(OrderState order, OutageClock clock) {
        if (order.retries.failingMillis() > NEWS_SLACK_MILLIS) {
            return 0;
        }
        long heardLate = clock.getLateTo() - Math.max(clock.getLateFrom(), order.outage.downMillis());
        return Math.max(0, heardLate - Math.max(0, clock.getLateUntil() - order.countedAt));
    }

    private static void countNow(Transaction tx, OrderState order, OutageClock clock) {
        order.outage = OutageReading.of(clock);
        order.countedAt = tx.wallMillis();
    }

    private static boolean isBehind(Transaction tx, OrderState order) {
        if (!order.isMoving()) {
            return false;
        }
        OutageClock clock = clock(tx, countedStep(order));
        return clock.getDown() || changesOf(clock) != order.outage.changes();
    }

    private static OutageClock clock(Transaction tx, Step step) {
        return clockOf(step).get(tx);
    }

    private static Cell<OutageClock> clockOf(Step step) {
        return Tables.OUTAGE_CLOCKS.get(step.getNumber());
    }
}
