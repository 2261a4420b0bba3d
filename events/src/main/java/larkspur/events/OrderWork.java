package larkspur.events;

import larkspur.events.v1.Event;
import larkspur.rules.Transaction;
import larkspur.rules.v1.Envelope;

/** A transaction about one order, and the replay and the trace that its work belongs to. */
public record OrderWork(Transaction tx, OrderRef order, int replay, String traceparent) {
    public static OrderWork on(Transaction tx, Envelope event) {
        return new OrderWork(tx, new OrderRef(event.getSubject()), event.getReplay(), event.getTraceparent());
    }

    public void publish(Event.Builder event) {
        tx.publish(Events.envelope(event)
                .setSubject(order.key())
                .setReplay(replay)
                .setTraceparent(traceparent)
                .build());
    }
}
