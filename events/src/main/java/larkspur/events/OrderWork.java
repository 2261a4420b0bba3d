package larkspur.events;

import larkspur.rules.Message;
import larkspur.rules.Subject;
import larkspur.rules.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * A transaction about one order, and the replay that its work belongs to.
 *
 * @param reconcile whether the providers may be ahead of this work, and so of the events that it publishes
 * @param cause the event that is being handled, if any
 */
public record OrderWork(
        Transaction tx,
        Subject subject,
        int replay,
        boolean reconcile,
        @Nullable Message cause) {
    public OrderWork(Transaction tx, Subject subject, int replay, boolean reconcile) {
        this(tx, subject, replay, reconcile, null);
    }

    public static OrderWork on(Transaction tx, Message event) {
        return new OrderWork(tx, event.subject(), event.replay(), event.reconcile(), event);
    }

    public OrderRef order() {
        return new OrderRef(subject.key());
    }

    public void publish(OrderEvent event) {
        tx.publish(new Message(subject, replay, reconcile, event));
    }
}
