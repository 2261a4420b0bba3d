package larkspur.intake.waits;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt32Value;
import java.util.List;
import java.util.stream.LongStream;
import larkspur.events.Decision;
import larkspur.events.Holds;
import larkspur.events.OrderRef;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.changes.Notes;
import larkspur.intake.changes.Wishes;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Wish;
import larkspur.intake.recovery.UndecidedOrders;
import larkspur.intake.saga.Replays;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Pass;
import larkspur.intake.v1.Wait;
import larkspur.intake.v1.WaitList;
import larkspur.spi.Timer;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;

/**
 * What time does to a waiting order: its waits time out, and its hold is renewed before it expires. The list of open waits is read from the
 * timer, so an order's row there never moves toward the list's start, where a page could miss it. What comes due sooner gets a second row,
 * which is not listed.
 */
public final class Timeouts {
    /** Each row has the {@linkplain OpenWaits#namesIn names} of its order's open waits. */
    static final Timer<UInt32Value> TIMER = new Timer<>(Tables.WAIT_TIMEOUTS);

    private static final Pass BY_TIMEOUT = Pass.newBuilder().setBy("timeout").build();

    /** A provider whose holds last only seconds must not have the card authorized all the time. */
    private static final long LEAST_MILLIS_TO_A_RENEWAL = 60_000;

    /** An order whose next moment depends on an answer keeps a row for this long at a time, so that it stays listed. */
    private static final long LISTED_FOR_MILLIS = 30_000;

    private static final long PAUSE_FOR_A_RECOVERY_MILLIS = 1000;

    private Timeouts() {}

    /** Handles some that are due, so that a million at once leave the node's time to new orders. Returns whether to call it again sooner. */
    public static boolean fire(Transactions store, Backlogs backlogs) {
        int[] room = {0};
        int[] owed = {0};
        store.attempt(tx -> {
            room[0] = backlogs.roomForTimeouts(tx);
            owed[0] = Backlogs.timeoutsOwed(tx);
            return true;
        });
        return room[0] > 0
                && store.inSpareTime(spare -> {
                    int most = Math.min(Math.max(spare, owed[0]), room[0]);
                    return TIMER.fire(
                                    store,
                                    Transaction::elapsedMillis,
                                    most,
                                    (tx, key, _) -> onTimeout(tx, new OrderRef(key)))
                            && spare <= room[0];
                });
    }

    private static void onTimeout(Transaction tx, OrderRef ref) {
        if (UndecidedOrders.find(tx, ref) != null) {
            TIMER.set(tx, tx.elapsedMillis() + PAUSE_FOR_A_RECOVERY_MILLIS, ref.key(), OpenWaits.ANY_NAME);
            return;
        }
        StoredOrder.find(tx, ref).ifPresent(order -> {
            // Its row is gone, unless this one had been put off.
            Waits.changeList(
                    order, list -> list.getTimerMillis() <= tx.elapsedMillis() ? list.clearTimerMillis() : list);
            PaymentWaits.onTime(order);
            endDueWaits(order);
            long renewalDue = order.state().waits.getRenewalDueMillis();
            if (renewalDue != 0 && renewalDue <= tx.elapsedMillis()) {
                Waits.changeList(order, WaitList.Builder::clearRenewalDueMillis);
                beginRenewal(order);
            }
        });
    }

    /** The moment may have been worked out by a wrong clock. It is then worked out again. */
    private static void beginRenewal(StoredOrder order) {
        if (outlastsItsHold(order)
                && order.knowsProviderTime()
                && Holds.needsRenewal(order.state().holdExpiresAt, order.providerMillis())) {
            Waits.changeList(
                    order,
                    list -> list.setRenewalAwaitsNote(true)
                            .setRenewalNote(order.state().replays.count() + 1));
            askForRenewalNote(order, Step.PAYMENT);
        }
    }

    static void askForRenewalNote(StoredOrder order, Step step) {
        int note = order.state().waits.getRenewalNote();
        Notes.ask(
                order,
                Decision.RENEWAL,
                Notes.about(order)
                        .setNumber(note == 0 ? order.state().replays.count() : note - 1)
                        .setMayBeBooked(true)
                        .addSteps(step));
    }

    /** If one of them cancels the order, none is passed. */
    static void endDueWaits(StoredOrder order) {
        List<Wait> due = order.state().waits.getWaitsList().stream()
                .filter(wait ->
                        isRunning(wait) && wait.getDueMillis() <= order.tx().elapsedMillis())
                .toList();
        if (due.isEmpty() || !order.state().isUndecided()) {
            return;
        }
        if (due.stream().allMatch(wait -> wait.getTerms().getPassesAtTimeout())) {
            due.forEach(wait -> Passes.pass(order, wait, BY_TIMEOUT));
        } else {
            Waits.change(
                    order,
                    wait -> due.contains(wait) && !wait.getTerms().getPassesAtTimeout(),
                    wait -> wait.setEnd(BY_TIMEOUT));
            Wishes.make(order, new Wish(Decision.CANCELLED, List.of(), Reason.WAIT_TIMED_OUT));
        }
    }

    /** A provider has a note that the hold is about to be renewed. The order may have gone on meanwhile, even to its next renewal. */
    public static void renewalNoted(StoredOrder order, int note) {
        int awaited = order.state().waits.getRenewalNote();
        if (order.state().waits.getRenewalAwaitsNote() && (note == 0 || note >= awaited)) {
            Waits.changeList(order, list -> list.clearRenewalAwaitsNote().clearRenewalNote());
            if (outlastsItsHold(order)) {
                Replays.renew(order, List.of(), List.of());
            }
        }
    }

    /** Moves the order's row in the timer to the next moment at which something is due, and notes that in its list. */
    public static void follow(StoredOrder order, WaitList.Builder list) {
        OrderState state = order.state();
        long renewal = !outlastsItsHold(order) || list.getRenewalAwaitsNote()
                ? 0
                : list.getRenewalDueMillis() != 0 ? list.getRenewalDueMillis() : renewalDueMillis(order);
        LongStream timeouts = state.waits.getWaitsList().stream()
                .filter(wait -> state.isUndecided() && isRunning(wait))
                .mapToLong(Wait::getDueMillis);
        long next = LongStream.concat(timeouts, LongStream.of(renewal, PaymentWaits.dueMillis(order)))
                .filter(due -> due != 0)
                .min()
                .orElse(0);
        long present = list.getTimerMillis();
        UInt32Value names = OpenWaits.namesIn(state);
        boolean renews = state.isUnderWay() && (state.isRenewing() || list.getRenewalAwaitsNote());
        if (names.getValue() != 0 && (next == 0 || renews)) {
            long now = order.tx().elapsedMillis();
            long listed = present > now ? present : now + LISTED_FOR_MILLIS;
            next = next == 0 ? listed : Math.min(next, listed);
        }
        ByteString key = order.subject().key();
        long early = names.getValue() != 0 && next < present ? next : 0;
        next = early != 0 ? present : next;
        // A leader of release 0.6.0 may have put the first row in the second one's place.
        if (list.getEarlyTimerMillis() != 0 && list.getEarlyTimerMillis() != present) {
            TIMER.cancel(order.tx(), list.getEarlyTimerMillis(), key);
        }
        if (early != 0) {
            TIMER.set(order.tx(), early, key, UInt32Value.getDefaultInstance());
        }
        if (next != present && present != 0) {
            TIMER.cancel(order.tx(), present, key);
        }
        if (next != 0 && (next != present || !names.equals(OpenWaits.namesIn(order.before())))) {
            TIMER.set(order.tx(), next, key, names);
        }
        list.setRenewalDueMillis(renewal).setTimerMillis(next).setEarlyTimerMillis(early);
    }

    private static boolean isRunning(Wait wait) {
        return wait.getState() == Wait.State.OPEN && !wait.getAwaitsNote();
    }

    /** Whether a wait may go on after the order's hold has ended. A stuck order gets no new hold until it is replayed. */
    private static boolean outlastsItsHold(StoredOrder order) {
        OrderState state = order.state();
        if (!state.isUnderWay()
                || !state.isUndecided()
                || !state.isHeldBack()
                || state.isRenewing()
                || state.holdExpiresAt == 0) {
            return false;
        }
        long endMillis =
                order.tx().elapsedMillis() + Holds.latestDeadline(state.holdExpiresAt) - order.providerMillis();
        return state.waits.getWaitsList().stream()
                .anyMatch(wait -> isRunning(wait) && (wait.getDueMillis() > endMillis || !order.knowsProviderTime()));
    }

    private static long renewalDueMillis(StoredOrder order) {
        long now = order.providerMillis();
        long left = Holds.deadline(order.state().holdExpiresAt, now) - now;
        return order.tx().elapsedMillis() + Math.max(left, LEAST_MILLIS_TO_A_RENEWAL);
    }
}
