package larkspur.intake.saga;

import java.util.Objects;
import larkspur.events.OrderWork;
import larkspur.events.Steps;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.WaitLists;
import larkspur.intake.waits.Passes;
import larkspur.spi.Message;

/** Puts off the news of a rejection while {@linkplain Passes#holdUpRejection a pass holds it up}. */
final class Rejections {
    private static final String ERROR =
            "no provider has taken the note of its pass, and a replay then shows how the order has ended";

    private Rejections() {}

    /** Returns whether the news has been set aside. After the retry budget it is kept for a replay, and the order is stuck. */
    static boolean putOff(OrderWork work, StoredOrder order, long budgetMillis) {
        if (!Passes.holdUpRejection(order)) {
            return false;
        }
        Message news = Objects.requireNonNull(work.cause());
        if (news.deferredMillis(order.tx().elapsedMillis()) < budgetMillis) {
            order.tx().defer(news);
        } else {
            Reason reason = Steps.unavailable(WaitLists.firstToNotePass(order.state(), Step.DONE));
            order.tx().park(news);
            DeadLetters.file(order, Step.DONE, reason, ERROR, false);
            OrderSaga.advance(order, new Fact.Stuck(reason));
        }
        return true;
    }
}
