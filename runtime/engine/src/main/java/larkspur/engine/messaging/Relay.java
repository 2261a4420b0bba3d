package larkspur.engine.messaging;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.Batch;
import larkspur.engine.v1.Delivery;
import larkspur.engine.v1.Receipt;
import larkspur.engine.v1.SagaMessage;
import larkspur.replication.Stores.Leadership;
import larkspur.spi.Message;
import larkspur.spi.Service;
import org.jspecify.annotations.Nullable;

/**
 * Streams an outbox to one subscriber, in order and within a window of credit. It stores nothing: after any trouble it goes
 * back to the oldest batch that is not acknowledged, and the subscriber's mark drops what is repeated.
 *
 * <p>A batch goes to another Raft group only once it has committed. A neighbour, which shares the sender's log, may have it at
 * once, and needs no receipt: its mark can't commit without the batch, nor the batch's deletion without the mark.
 *
 * <p>The link between two leaders can fail while both groups are sound, and neither then has a reason to step down. So after each
 * silence the stream takes the next way: through one of the subscriber's followers, or directly again.
 */
public final class Relay {
    /** What may be unacknowledged, and so the most that a crash repeats. */
    private static final int CREDIT_BYTES = 512 << 10;

    private static final long PATIENCE_MILLIS = 500;
    private static final int READS_AT_A_TIME = 256;

    private record Sent(long sequence, int bytes) {}

    private final ServiceStore store;
    private final LeaderRouter router;
    private final Outbox outbox;
    private final @Nullable Inbox neighbour;
    private final StoreId subscriber;

    /** What the subscriber may be sent, and the cluster version for which that was worked out. */
    private final BitSet types = new BitSet();

    private final Deque<Sent> unacknowledged = new ArrayDeque<>();
    private int unacknowledgedBytes;
    /** The last batch that was sent or had nothing for this subscriber. */
    private long cursor;

    private final int subscriberNumber;

    private @Nullable Leadership target;
    /** The node that deliveries are sent to: the target, or a follower that passes them on. */
    private int firstHop;

    private long progressMillis;
    /** How much may be unacknowledged. After a time-out it starts again at one batch, since repeats would fill a link that is only slow. */
    private int creditBytes = CREDIT_BYTES;

    private boolean turnedDown;

    Relay(ServiceStore store, Outbox outbox, LeaderRouter router, Service subscriber, @Nullable Inbox neighbour) {
        this.store = store;
        this.router = router;
        this.outbox = outbox;
        this.neighbour = neighbour;
        this.subscriber = new StoreId(subscriber.name(), store.id().shard());
        // A neighbour must not wait while batches that were kept for another service are offered to it again.
        long taken = neighbour == null ? 0 : Math.min(neighbour.markOf(store.number()), outbox.last());
        this.cursor = Math.max(outbox.trimmed(), taken);
        this.subscriberNumber = subscriber.number();
        subscriber.reactsTo().forEach(types::set);
    }

    /** The subscriber needs no batch up to this one. */
    long settled() {
        return unacknowledged.isEmpty() ? cursor : unacknowledged.getFirst().sequence() - 1;
    }

    /** Takes a batch that has just been made or has just committed, which saves reading it back. */
    void offer(long sequence, List<Message> events) {
        if (sequence == cursor + 1 && mayAdvance()) {
            send(events);
        }
    }

    /** The outbox has been emptied. */
    void restart() {
        goBackTo(outbox.last());
    }

    private void goBackTo(long batch) {
        cursor = batch;
        unacknowledged.clear();
        unacknowledgedBytes = 0;
        turnedDown = false;
    }

    StoreId subscriber() {
        return subscriber;
    }

    void acknowledge(Receipt receipt) {
        if (!receipt.hasMark()) {
            turnedDown = !unacknowledged.isEmpty();
            return;
        }
        if (receipt.getMark() > outbox.last()) {
            // Only a deposed leader hears of a batch that it has not made.
            return;
        }
        if (receipt.hasTimeline() && receipt.getTimeline() < store.header().recoveredIn()) {
            // The subscriber may have forgotten that mark since, and would then turn down every later batch.
            return;
        }
        // Even the receipt of a repeat shows that the link is working through what was sent.
        progressMillis = store.elapsedMillis();
        store.header().acknowledge(subscriberNumber, receipt.getMark());
        long mark = mark();
        while (!unacknowledged.isEmpty() && unacknowledged.getFirst().sequence() <= mark) {
            int bytes = unacknowledged.removeFirst().bytes();
            unacknowledgedBytes -= bytes;
            creditBytes = Math.min(CREDIT_BYTES, creditBytes + bytes);
        }
        // After a change of leader here, the subscriber may be far ahead of the oldest batch that is kept.
        cursor = Math.max(cursor, Math.min(mark, outbox.committed()));
        catchUp();
    }

    /** Returns false if the subscriber shares the sender's log, and still lacks a batch. */
    boolean serveIfNeighbour() {
        if (neighbour != null) {
            catchUp();
        }
        return neighbour == null || !mayAdvance();
    }

    void upkeep() {
        if (turnedDown || (!unacknowledged.isEmpty() && hasGoneAstray())) {
            router.doubt(subscriber);
            List<Integer> ways = router.replicasOf(subscriber);
            if (!turnedDown) {
                creditBytes = 1;
                firstHop = ways.get((ways.indexOf(firstHop) + 1) % ways.size());
            }
            goBackTo(settled());
        }
        catchUp();
    }

    /** A mark that the subscriber has committed. While nothing is unacknowledged, even an old one can be the next delivery's predecessor. */
    private long mark() {
        return store.header().acknowledgedBy(subscriberNumber);
    }

    private Delivery.Builder nextDelivery() {
        return Delivery.newBuilder()
                .setSender(store.id().service())
                .setPredecessor(
                        unacknowledged.isEmpty()
                                ? mark()
                                : unacknowledged.getLast().sequence())
                .setTimeline(store.fence().fence().timeline())
                .setSenderNumber(store.number());
    }

    private boolean hasGoneAstray() {
        return store.elapsedMillis() - progressMillis > PATIENCE_MILLIS
                || !router.leadership(subscriber).equals(target);
    }

    private void catchUp() {
        for (int reads = 0;
                reads < READS_AT_A_TIME
                        && mayAdvance()
                        && (neighbour == null || store.backpressure().hasRoom());
                reads++) {
            send(outbox.read(cursor + 1));
        }
    }

    private boolean mayAdvance() {
        return neighbour != null
                ? cursor < outbox.last()
                : cursor < outbox.committed()
                        && !turnedDown
                        && store.fence().isWorking()
                        && unacknowledgedBytes < creditBytes;
    }

    /** Sends the batch after the cursor, less what the subscriber doesn't react to. */
    private void send(List<Message> events) {
        cursor++;
        List<Message> wanted = wantedAmong(events);
        if (wanted.isEmpty()) {
            return;
        }
        if (neighbour != null) {
            neighbour.take(store.number(), cursor, wanted);
        } else {
            post(Outbox.batchOf(cursor, wanted));
        }
    }

    private List<Message> wantedAmong(List<Message> events) {
        if (events.size() == 1) {
            return types.get(events.getFirst().type()) ? events : List.of();
        }
        return events.stream().filter(event -> types.get(event.type())).toList();
    }

    private void post(Batch batch) {
        Leadership leader = target;
        if (leader == null || unacknowledged.isEmpty()) {
            leader = router.leadership(subscriber);
            if (!leader.equals(target)) {
                firstHop = leader.node();
                creditBytes = CREDIT_BYTES;
            }
            target = leader;
            progressMillis = store.elapsedMillis();
        }
        Delivery.Builder addressed = nextDelivery().setBatch(batch);
        Delivery delivery = (firstHop == leader.node() ? addressed : addressed.setPassTo(leader.node())).build();
        unacknowledged.addLast(new Sent(cursor, delivery.getSerializedSize()));
        unacknowledgedBytes += delivery.getSerializedSize();
        int hop = firstHop;
        store.world()
                .backupWait()
                .then(
                        store.id(),
                        () -> router.send(
                                hop, subscriber, SagaMessage.newBuilder().setDelivery(delivery)));
    }
}
