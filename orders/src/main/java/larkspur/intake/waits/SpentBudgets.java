package larkspur.intake.waits;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import larkspur.events.Decision;
import larkspur.events.OrderRef;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.changes.Notes;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Attempts;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Unanswered;
import larkspur.intake.saga.OrderSaga;
import larkspur.intake.v1.SpentBudget;
import larkspur.intake.v1.Wait;
import larkspur.intake.v1.WaitList;
import larkspur.spi.Bytes;
import larkspur.spi.Timer.Timeout;
import larkspur.spi.Transaction;
import larkspur.spi.UnreadableException;

/**
 * Makes an order stuck that a note has kept in its wait for the whole retry budget. A recovery leaves a waiting order alone unless it has
 * a sign that the order may have read stuck, so one of these signs must exist first:
 *
 * <ul>
 *   <li>A provider has a note that says so. That note changes no outcome, so it needs only that provider's fence.
 *   <li>The time of the order's wait is up, or its renewal is due. Every earlier copy of the shard has that moment in its timer.
 * </ul>
 *
 * A pass or a cancellation that reaches no provider leaves no sign, so its order stays pending until then. See journal/stuck-in-a-wait.md.
 */
public final class SpentBudgets {
    private static final String ERROR = "no provider has taken the note by which it leaves its wait";
    private static final int ROWS_AT_A_TIME = 512;

    private SpentBudgets() {}

    /** The new notes are also the last try, since the awaited ones may be in their back-off, or wait for their turn at a provider that is back. */
    static void look(StoredOrder order, List<Step> asked) {
        SpentBudget spent = order.state().waits.getSpentBudget();
        // The provider that has answered may have just returned, and the other with it.
        boolean noted = spent.getNotedMillis() != 0
                && order.tx().elapsedMillis() - spent.getNotedMillis() >= Unanswered.LATE_MILLIS;
        boolean failing = spent.getFailed() || asked.stream().anyMatch(step -> Attempts.isDown(order.tx(), step));
        if (failing && (noted || isPastItsTimer(order))) {
            Reason reason = order.state().reason;
            DeadLetters.file(order, Step.DONE, reason, ERROR, false);
            OrderSaga.advance(order, new Fact.Stuck(reason));
        } else if (!order.state().waits.hasSpentBudget()) {
            Waits.changeList(order, list -> list.setSpentBudget(SpentBudget.getDefaultInstance()));
            Notes.ask(
                    order,
                    Decision.STUCK,
                    Notes.about(order).setNumber(order.state().version).addAllSteps(asked));
        }
    }

    public static void answered(StoredOrder order, boolean failed) {
        if (order.state().waits.hasSpentBudget()) {
            Waits.changeList(order, list -> {
                SpentBudget.Builder spent = list.getSpentBudgetBuilder().setFailed(failed);
                if (!failed) {
                    spent.setNotedMillis(Math.max(1, order.tx().elapsedMillis()));
                }
                return list;
            });
        }
    }

    /** A copy's timer lacks the waits whose passes were under way then, so one of those is not enough. */
    private static boolean isPastItsTimer(StoredOrder order) {
        WaitList list = order.state().waits;
        long past = order.tx().elapsedMillis() - Unanswered.LATE_MILLIS;
        List<Wait> open = list.getWaitsList().stream()
                .filter(wait -> wait.getState() == Wait.State.OPEN)
                .toList();
        List<Wait> due =
                open.stream().filter(wait -> wait.getDueMillis() <= past).toList();
        return list.getRenewalAwaitsNote()
                || due.stream().anyMatch(wait -> !wait.getAwaitsNote() || due.size() == open.size());
    }

    /**
     * For a recovery: visits some of the orders whose timeout or renewal has come by the time of day, though the shard's own time has not got
     * there. A lost history may have shown them stuck, since nothing says how short its retry budget was.
     *
     * @param visitor returns whether it has room for another
     * @return where to go on
     */
    public static Optional<ByteString> visitOverdue(Transaction tx, ByteString from, Predicate<StoredOrder> visitor) {
        List<Timeout<?>> rows = new ArrayList<>();
        Timeouts.TIMER.scan(tx, from, row -> rows.add(row) && rows.size() < ROWS_AT_A_TIME);
        for (Timeout<?> row : rows) {
            Optional<StoredOrder> order = findUnderWay(tx, new OrderRef(row.subject()));
            Optional<Wait> open = order.stream()
                    .flatMap(found -> found.state().waits.getWaitsList().stream())
                    .filter(wait -> wait.getState() == Wait.State.OPEN)
                    .findFirst();
            if (open.isPresent()) {
                // The shard's time only falls behind, so this row and all later ones are due no sooner than this.
                long dueAt =
                        row.dueMillis() + open.get().getUntil() - open.get().getDueMillis();
                if (tx.wallMillis() < dueAt) {
                    return Optional.empty();
                }
                if (!visitor.test(order.get())) {
                    return Optional.of(Bytes.next(row.place()));
                }
            }
        }
        return rows.size() < ROWS_AT_A_TIME
                ? Optional.empty()
                : Optional.of(Bytes.next(rows.getLast().place()));
    }

    private static Optional<StoredOrder> findUnderWay(Transaction tx, OrderRef ref) {
        try {
            return tx.range().contains(ref.bucket())
                    ? StoredOrder.find(tx, ref).filter(order -> order.state().isUnderWay())
                    : Optional.empty();
        } catch (UnreadableException _) {
            // It is shown to nobody.
            return Optional.empty();
        }
    }
}
