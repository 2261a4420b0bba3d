package larkspur.intake.waits;

import com.google.protobuf.Empty;
import java.time.Duration;
import java.util.List;
import larkspur.events.OrderEvent.ResumeWanted;
import larkspur.events.OrderRef;
import larkspur.events.v1.Step;
import larkspur.intake.orders.Activity;
import larkspur.intake.orders.Activity.AwaitingChallenge;
import larkspur.intake.orders.Activity.AwaitingNote;
import larkspur.intake.orders.Attempts;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Unanswered;
import larkspur.intake.orders.WaitLists;
import larkspur.intake.recovery.UndecidedOrders;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.WaitList;
import larkspur.platform.Feature;
import larkspur.spi.Timer;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;

/**
 * Keeps a provider from holding a waiting order up in silence. Its notes and its questions about a challenge are follow-ups, whose
 * failures the steps tell nobody of. So intake looks at each that stays unanswered:
 *
 * <ul>
 *   <li>The other provider is asked for the note too. The order then goes on, and meets the outage as any order does.
 *   <li>An order that is still held up gets its reason and attempts, and {@linkplain SpentBudgets becomes stuck} after the budget.
 *   <li>Payment gives up a challenge whose last try fails. If an outage leaves the question no turn for that try, intake gives it up.
 * </ul>
 */
public final class AwaitedAnswers {
    private static final Timer<Empty> TIMER = new Timer<>(Tables.AWAITED_ANSWERS);

    /** It leaves the other provider time to answer before the request of a pass stops waiting. */
    private static final long PATIENCE_MILLIS = 1000;

    private static final int RENEWAL_BIT = 1 << 30;
    private static final int AT_A_TIME = 100;

    private AwaitedAnswers() {}

    /** Returns whether more may be due. */
    public static boolean fire(Transactions store, Duration retryBudget) {
        return TIMER.fire(store, Transaction::elapsedMillis, AT_A_TIME, (tx, key, _) -> {
            OrderRef ref = new OrderRef(key);
            if (UndecidedOrders.has(tx, ref)) {
                TIMER.set(tx, tx.elapsedMillis() + PATIENCE_MILLIS, key, Empty.getDefaultInstance());
            } else {
                Attempts.noteBudget(tx, retryBudget);
                StoredOrder.find(tx, ref).ifPresent(AwaitedAnswers::look);
            }
        });
    }

    private static void look(StoredOrder order) {
        WaitList list = order.state().waits;
        if (list.getAnswerDueMillis() == 0
                || list.getAnswerDueMillis() > order.tx().elapsedMillis()) {
            return;
        }
        int notes = awaitedNotes(order.state());
        Waits.changeList(order, changed -> changed.clearAnswerDueMillis().setAskedBoth(notes));
        askTheOther(order, askedOfOne(order.state(), list.getAskedBoth()));
        switch (Activity.of(order.state())) {
            case AwaitingNote(Step first) -> {
                List<Step> asked = order.state().free ? List.of(first) : List.of(first, otherThan(first));
                Unanswered.count(order, asked);
                // A stuck order's challenge must have been voided, which only payment can do.
                if (Unanswered.hasSpentBudget(order) && !order.state().awaitsShopper()) {
                    SpentBudgets.look(order, asked);
                }
            }
            case AwaitingChallenge(int question) -> {
                Unanswered.count(order, List.of(Step.PAYMENT));
                if (Unanswered.hasMissedLastTry(order)) {
                    order.publish(new ResumeWanted(question, false, true));
                }
            }
            default -> {}
        }
    }

    /**
     * Another copy of the cluster may hold the first provider's fence, and get a note of its own there. A plain pass agrees with any such
     * note, and its order's next call needs that fence. Any other note needs both fences.
     */
    private static void askTheOther(StoredOrder order, int notes) {
        for (int place = 0; place < order.state().waits.getWaitsCount(); place++) {
            if ((notes >>> place & 1) != 0) {
                Step gate = order.state().waits.getWaits(place).getTerms().getBefore();
                boolean isPlain = gate != Step.DONE
                        && Amendments.pendingAt(order.state(), place).isEmpty();
                Passes.askForNote(order, place, otherThan(WaitLists.firstToNotePass(order.state(), gate)), !isPlain);
            }
        }
        if ((notes & RENEWAL_BIT) != 0) {
            Timeouts.askForRenewalNote(order, Step.SHIPPING);
        }
    }

    /** Moves the order's row in the timer to the next look, and notes that in its list. */
    public static void follow(StoredOrder order, WaitList.Builder list) {
        Transaction tx = order.tx();
        long present = list.getAnswerDueMillis();
        if (present == 0 && !Feature.AWAITED_ANSWERS.isOnAt(tx.clusterVersion())) {
            return;
        }
        OrderState state = order.state();
        Activity activity = Activity.of(state);
        boolean heldUp = activity instanceof AwaitingNote || activity instanceof AwaitingChallenge;
        boolean begins = heldUp && (list.getAskedMillis() == 0 || !activity.equals(Activity.of(order.before())));
        list.setAskedBoth(list.getAskedBoth() & awaitedNotes(state))
                .setAskedMillis(begins ? Math.max(1, tx.elapsedMillis()) : heldUp ? list.getAskedMillis() : 0);
        if (begins || !heldUp) {
            list.clearSpentBudget();
        }

        long next = 0;
        if (begins || askedOfOne(state, list.getAskedBoth()) != 0) {
            long soon = tx.elapsedMillis() + PATIENCE_MILLIS;
            next = present == 0 ? soon : Math.min(present, soon);
        } else if (heldUp && !list.getSpentBudget().equals(order.before().waits.getSpentBudget())) {
            next = tx.elapsedMillis() + (list.getSpentBudget().getFailed() ? 0 : Unanswered.LATE_MILLIS);
        } else if (heldUp) {
            next = present != 0 ? present : Unanswered.nextLookMillis(order);
        }
        if (next != present && present != 0) {
            TIMER.cancel(tx, present, order.subject().key());
        }
        if (next != present && next != 0) {
            TIMER.set(tx, next, order.subject().key(), Empty.getDefaultInstance());
        }
        list.setAnswerDueMillis(next);
    }

    /** The notes that the other provider could still be asked for. A free order makes no call to payment. */
    private static int askedOfOne(OrderState order, int askedBoth) {
        return order.free ? 0 : awaitedNotes(order) & ~askedBoth;
    }

    private static int awaitedNotes(OrderState order) {
        int notes = order.waits.getRenewalAwaitsNote() && !order.isFinal() ? RENEWAL_BIT : 0;
        for (int place = 0; place < order.waits.getWaitsCount(); place++) {
            notes |= order.waits.getWaits(place).getAwaitsNote() ? 1 << place : 0;
        }
        return notes;
    }

    private static Step otherThan(Step step) {
        return step == Step.PAYMENT ? Step.SHIPPING : Step.PAYMENT;
    }
}
