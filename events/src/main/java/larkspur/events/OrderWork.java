package larkspur.events;

import larkspur.events.v1.Event;
import larkspur.rules.Notice;
import larkspur.rules.Transaction;
import larkspur.rules.v1.Call;

/**
 * A transaction about one order, and the replay and the trace that its work belongs to.
 *
 * @param reconcile whether the providers may be ahead of this work, and so of the events that it publishes
 */
public record OrderWork(Transaction tx, OrderRef order, int replay, String traceparent, boolean reconcile) {
    public static OrderWork on(Transaction tx, Notice event) {
        return new OrderWork(tx, new OrderRef(event.subject()), event.replay(), event.traceparent(), event.reconcile());
    }

    public void publish(Event.Builder event) {
        tx.publish(Events.notice(event, order.key(), replay, traceparent, reconcile));
    }

    /** A call for this order, which the caller completes. */
    public Call.Builder newCall() {
        return Call.newBuilder()
                .setSubject(order.key())
                .setReplay(replay)
                .setReference(order.id())
                .setTraceparent(traceparent);
    }
}
