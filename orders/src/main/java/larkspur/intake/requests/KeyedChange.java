package larkspur.intake.requests;

import larkspur.intake.operator.ActionLog;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.UnlistedChanges;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
import larkspur.spi.Transaction;

/** Adds one thing to a confirmed order under the caller's key. Only the providers can tell whether a restore has lost that key. */
interface KeyedChange extends OrderChange {
    Request request();

    Verb verb();

    Reply.Builder answer(StoredOrder order);

    @Override
    default Reply.Builder answer(Transaction tx) {
        UnlistedChanges.askBeforeChange(tx, order());
        return ActionLog.recording(tx, request(), verb(), order(), OrderChange.onOrder(tx, order(), this::answer));
    }
}
