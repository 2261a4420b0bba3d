package larkspur.events;

import larkspur.spi.Message;
import larkspur.spi.Subject;
import larkspur.spi.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * A transaction about one order, and the replay that its work belongs to.
 *
 * @param cause the event that is being handled, if any
 */
public record OrderWork(
        Transaction tx,
        Subject subject,
        int replay,
        @Nullable Message cause) {
    public OrderWork(Transaction tx, Subject subject, int replay) {
        this(tx, subject, replay, null);
    }

    public static OrderWork on(Transaction tx, Message event) {
        return new OrderWork(tx, event.subject(), event.replay(), event);
    }

    public OrderRef order() {
        return new OrderRef(subject.key());
    }

    public void publish(OrderEvent event) {
        tx.publish(new Message(subject, replay, event));
    }
}
