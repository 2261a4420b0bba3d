package larkspur.saga;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import larkspur.replication.StoreId;
import larkspur.replication.Stores.Leadership;
import larkspur.rules.Service;
import larkspur.rules.v1.Envelope;
import larkspur.saga.v1.Batch;
import larkspur.saga.v1.Delivery;
import larkspur.saga.v1.Receipt;
import larkspur.saga.v1.SagaMessage;
import org.jspecify.annotations.Nullable;

/**
 * Streams an outbox to one subscriber, in order and within a window of credit. It stores nothing: after any trouble it goes
 * back to the oldest batch that is not acknowledged, and the subscriber's mark drops what is repeated.
 */
final class Relay {
    /** What may be unacknowledged, and so the most that a crash repeats. */
    private static final int CREDIT_BYTES = 512 << 10;

    private static final long PATIENCE_MILLIS = 500;
    private static final int READS_AT_A_TIME = 256;

    private record Sent(long sequence, int bytes) {}

    private final Reign reign;
    private final Post post;
    private final Outbox outbox;
    private final StoreId subscriber;
    private final BitSet types = new BitSet();
    private final Deque<Sent> unacknowledged = new ArrayDeque<>();
    private int unacknowledgedBytes;
    /** The last batch that was sent or had nothing for this subscriber. */
    private long cursor;
    /** A mark that the subscriber has committed. Any, even 0, is a true predecessor of a batch with nothing owed before it. */
    private long mark;

    private @Nullable Leadership target;
    private long progressMillis;
    private boolean turnedDown;

    Relay(Reign reign, Post post, Outbox outbox, Service subscriber, long trimmed) {
        this.reign = reign;
        this.post = post;
        this.outbox = outbox;
        this.subscriber = new StoreId(subscriber.name(), reign.id().shard());
        this.cursor = trimmed;
        subscriber.reactsTo().forEach(types::set);
    }

    /** The subscriber needs no batch up to this one. */
    long settled() {
        return unacknowledged.isEmpty() ? cursor : unacknowledged.getFirst().sequence() - 1;
    }

    /** Takes a batch that has just committed, which saves reading it back. */
    void offer(Batch batch) {
        if (batch.getSequence() == cursor + 1 && hasCredit()) {
            send(batch);
        }
    }

    void acknowledge(Receipt receipt) {
        if (!receipt.hasMark()) {
            turnedDown = !unacknowledged.isEmpty();
            return;
        }
        mark = Math.max(mark, receipt.getMark());
        while (!unacknowledged.isEmpty() && unacknowledged.getFirst().sequence() <= mark) {
            unacknowledgedBytes -= unacknowledged.removeFirst().bytes();
            progressMillis = reign.elapsedMillis();
        }
        // After a change of leader here, the subscriber may be far ahead of the oldest batch that is kept.
        cursor = Math.max(cursor, Math.min(mark, outbox.committed()));
        catchUp();
    }

    void upkeep() {
        if (turnedDown || (!unacknowledged.isEmpty() && hasGoneAstray())) {
            post.doubt(subscriber);
            cursor = settled();
            unacknowledged.clear();
            unacknowledgedBytes = 0;
            turnedDown = false;
        }
        catchUp();
    }

    private boolean hasGoneAstray() {
        return reign.elapsedMillis() - progressMillis > PATIENCE_MILLIS
                || !post.leadership(subscriber).equals(target);
    }

    private void catchUp() {
        for (int reads = 0; reads < READS_AT_A_TIME && cursor < outbox.committed() && hasCredit(); reads++) {
            send(outbox.read(cursor + 1));
        }
    }

    private boolean hasCredit() {
        return !turnedDown && unacknowledgedBytes < CREDIT_BYTES;
    }

    private void send(Batch batch) {
        cursor = batch.getSequence();
        Batch.Builder wanted = Batch.newBuilder().setSequence(cursor);
        for (Envelope event : batch.getEventsList()) {
            if (types.get(event.getType())) {
                wanted.addEvents(event);
            }
        }
        if (wanted.getEventsCount() == 0) {
            return;
        }
        Leadership leader = target;
        if (leader == null || unacknowledged.isEmpty()) {
            leader = post.leadership(subscriber);
            target = leader;
            progressMillis = reign.elapsedMillis();
        }
        Delivery delivery = Delivery.newBuilder()
                .setSender(reign.id().service())
                .setPredecessor(
                        unacknowledged.isEmpty()
                                ? mark
                                : unacknowledged.getLast().sequence())
                .setBatch(wanted)
                .build();
        unacknowledged.addLast(new Sent(cursor, delivery.getSerializedSize()));
        unacknowledgedBytes += delivery.getSerializedSize();
        post.send(leader.node(), subscriber, SagaMessage.newBuilder().setDelivery(delivery));
    }
}
