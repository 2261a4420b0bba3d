package larkspur.engine.messaging;

import java.util.ArrayDeque;
import java.util.Queue;
import larkspur.spi.Message;

/**
 * Hands events to the services that share their sender's log, right after the transaction that made them. That could wait for the
 * seal, but by then they would have left the CPU's cache, and the commit would wait for their handlers.
 */
public final class LocalDelivery {
    /** How long a chain of events, each made by the last one's handler, may grow in one entry. The rest is stored and relayed later. */
    public static final int MOST_ROUNDS = 8;

    @SuppressWarnings("ArrayRecordComponent") // It is only carried, and never compared.
    private record Handed(Message event, Inbox[] subscribers) {}

    private final Queue<Handed> queue = new ArrayDeque<>();
    private int round;

    boolean isOpen() {
        return round < MOST_ROUNDS;
    }

    void add(Message event, Inbox[] subscribers) {
        queue.add(new Handed(event, subscribers));
    }

    /** Delivers what has been added, and what that adds in turn. */
    public void drain() {
        for (; !queue.isEmpty(); round++) {
            for (int left = queue.size(); left > 0; left--) {
                Handed next = queue.remove();
                for (Inbox subscriber : next.subscribers) {
                    subscriber.handle(next.event, 0);
                }
            }
        }
        round = 0;
    }
}
