package larkspur.engine.messaging;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.transactions.Failures;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.Slot;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.Batch;
import larkspur.engine.v1.Delivery;
import larkspur.engine.v1.FailedEvent;
import larkspur.engine.v1.Receipt;
import larkspur.engine.v1.SagaMessage;
import larkspur.platform.FileAbsent;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Message;
import larkspur.spi.Recoverable;
import larkspur.spi.Service;
import larkspur.spi.Table;
import larkspur.spi.UnreadableException;
import larkspur.spi.WorkTable;
import larkspur.spi.v1.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Hands each event to the service exactly once. It remembers one number for each sender, the last batch taken, and writes it
 * in the same entry as the work. An event that fails is set aside in that entry too, so it holds up no other.
 */
public final class Inbox {
    /** Events that wait for another try, keyed by when it is due. */
    private static final Table<FailedEvent> FAILED = new Table<>('F', FailedEvent.getDefaultInstance());

    public static final WorkTable<?> WORK =
            WorkTable.of("deferred event", FAILED, (_, row) -> row.getEvent().getSubject());

    private static final int TRIES = 3;
    private static final int FIRST_WAIT_MILLIS = 1000;
    private static final int MOST_DOUBLINGS = 5;

    /** Each deferral writes the event anew, and a whole backlog may be deferred. So it waits a share of what it has waited already. */
    private static final int WAITED_PER_DEFERRAL = 3;

    private static final int RETRIES_AT_A_TIME = 200;
    private static final int RETRY_BYTES_AT_A_TIME = 256 << 10;

    private final ServiceStore store;
    private final LeaderRouter router;
    private final Service service;
    private final @Nullable Recoverable recovery;
    private final FailedOutcomes failedOutcomes;
    private final RetryIndex retries;
    private boolean mayHaveFailed = true;

    public Inbox(ServiceStore store, LeaderRouter router) {
        this.store = store;
        this.router = router;
        this.service = store.service();
        this.recovery = service.recovery().orElse(null);
        this.failedOutcomes = new FailedOutcomes(store.rows());
        this.retries = new RetryIndex(store.rows(), FAILED);
    }

    /** Takes a batch from another Raft group, and acknowledges it once it has committed here. */
    public void receive(int fromNode, Delivery delivery) {
        // If the predecessor was lost, or died with a leader, moving the mark past it would skip it for good.
        if (!store.fence().isWorking()
                || delivery.getTimeline() < store.header().recoveredIn()
                || delivery.getPredecessor() > markOf(delivery.getSenderNumber())) {
            turnDown(router, fromNode, store.id(), delivery);
            return;
        }
        Batch batch = delivery.getBatch();
        long mark = take(
                delivery.getSenderNumber(),
                batch.getSequence(),
                batch.getEventsList().stream().map(this::open).toList());
        StoreId origin = new StoreId(delivery.getSender(), store.id().shard());
        SagaMessage.Builder receipt = SagaMessage.newBuilder()
                .setReceipt(receiptOf(store.id(), delivery).setMark(mark).setTimeline(delivery.getTimeline()));
        store.whenCommitted(
                () -> store.world().backupWait().then(store.id(), () -> router.send(fromNode, origin, receipt)));
    }

    /** Handles a batch, unless it is a repeat, and returns the sender's mark. Every earlier batch must have been offered first. */
    long take(int sender, long sequence, List<Message> events) {
        long mark = markOf(sender);
        if (sequence <= mark) {
            return mark;
        }
        for (Message event : events) {
            handle(event, 0);
        }
        store.header().mark(sender, sequence);
        return sequence;
    }

    long markOf(int sender) {
        return store.header().markOf(sender);
    }

    private Message open(Envelope event) {
        return new Message(store.slots().of(event.getSubject()), event);
    }

    public static void turnDown(LeaderRouter router, int fromNode, StoreId subscriber, Delivery delivery) {
        StoreId origin = new StoreId(delivery.getSender(), subscriber.shard());
        router.send(fromNode, origin, SagaMessage.newBuilder().setReceipt(receiptOf(subscriber, delivery)));
    }

    void handle(Message given, int earlierFailures) {
        Message event = given.about(store.slots().current((Slot) given.subject()));
        if (recovery != null && event.isSuperseded()) {
            return;
        }
        if (recovery != null && recovery.isOutcome(event)) {
            takeOutcome(recovery, event);
        } else if (failedOutcomes.has(event.subject().key())) {
            defer(event);
        } else {
            RuntimeException failure = store.attempt(tx -> {
                service.onEvent(tx, event);
                store.world()
                        .drill()
                        .onEvent(store.id().service(), event.subject().key());
            });
            if (failure instanceof FileAbsent) {
                defer(event);
            } else if (failure != null) {
                setAside(event, earlierFailures, failure);
            }
        }
    }

    /** Applies a recovery's outcome. If that fails it is retried and never parked, since a replay would act on the state that the outcome is to replace. */
    private void takeOutcome(Recoverable rules, Message outcome) {
        if (store.attempt(tx -> rules.onOutcome(tx, outcome)) == null) {
            failedOutcomes.remove(outcome.subject().key());
        } else {
            failedOutcomes.add(outcome.subject().key());
            defer(outcome);
        }
    }

    /** Handles an event that was set aside. */
    public void handleAgain(Envelope event, int earlierFailures) {
        handle(open(event), earlierFailures);
    }

    public void defer(Message event) {
        long now = store.elapsedMillis();
        long waited = event.deferredMillis(now);
        retryLater(
                event.setAside().toBuilder().setDeferredAt(now - waited).build(),
                0,
                Math.clamp(waited / WAITED_PER_DEFERRAL, FIRST_WAIT_MILLIS, FIRST_WAIT_MILLIS << MOST_DOUBLINGS));
    }

    public boolean isRetrying(ByteString subject, Set<Integer> types) {
        return retries.mayHave(subject, types);
    }

    private void setAside(Message event, int earlierFailures, RuntimeException failure) {
        int failures = earlierFailures + 1;
        boolean hopeless = failures >= TRIES || failure instanceof UnreadableException;
        // Operators replay by subject, so an event without one would stay parked for good.
        if (!(hopeless && !event.subject().key().isEmpty() && park(event, failure))) {
            retryLater(
                    event.setAside(), failures, (long) FIRST_WAIT_MILLIS << Math.min(earlierFailures, MOST_DOUBLINGS));
        }
    }

    private void retryLater(Envelope event, int failures, long mostMillis) {
        long due =
                store.elapsedMillis() + mostMillis / 2 + store.world().random().nextLong(mostMillis / 2);
        ByteString key = Bytes.of(due, store.world().random().nextLong());
        retries.added(key, event);
        FAILED.insert(
                store.rows(),
                key,
                FailedEvent.newBuilder().setEvent(event).setFailures(failures).build());
        mayHaveFailed = true;
    }

    /** Drops what is not {@link #WORK}, and belongs to the other half of a split. */
    public void divide(Half half) {
        failedOutcomes.divide(half);
    }

    /** Returns false, and parks nothing, if the service can't report the event. No operator would then know to replay it. */
    private boolean park(Message event, RuntimeException failure) {
        return store.attempt(tx -> {
                    tx.park(event);
                    service.onParked(tx, event, Failures.describe(failure));
                })
                == null;
    }

    /** Removes some of the events that wait for another try, but none without a subject. Returns where to go on. */
    public Optional<ByteString> dropFailed(ByteString from, Consumer<Message> onDropped) {
        SequencedMap<ByteString, Envelope> found = new LinkedHashMap<>();
        FAILED.scan(store.rows(), ByteString.EMPTY, from, (key, failed) -> {
            found.put(key, failed.getEvent());
            return found.size() < RETRIES_AT_A_TIME;
        });
        found.forEach((key, event) -> {
            if (!event.getSubject().isEmpty()) {
                FAILED.delete(store.rows(), key);
                retries.removed(key, event);
                onDropped.accept(open(event));
            }
        });
        return found.isEmpty()
                ? Optional.empty()
                : Optional.of(Bytes.next(found.lastEntry().getKey()));
    }

    /** Returns whether more are due. */
    public boolean retryFailed() {
        if (!mayHaveFailed) {
            return false;
        }
        mayHaveFailed = false;
        long now = store.elapsedMillis();
        Map<ByteString, FailedEvent> due = new LinkedHashMap<>();
        int[] bytes = {0};
        FAILED.scan(store.rows(), ByteString.EMPTY, ByteString.EMPTY, (key, failed) -> {
            mayHaveFailed = true;
            if (Bytes.longAt(key, 0) > now) {
                return false;
            }
            due.put(key, failed);
            bytes[0] += failed.getSerializedSize();
            return due.size() < RETRIES_AT_A_TIME && bytes[0] < RETRY_BYTES_AT_A_TIME;
        });
        due.forEach((key, failed) -> {
            FAILED.delete(store.rows(), key);
            retries.removed(key, failed.getEvent());
            handleAgain(failed.getEvent(), failed.getFailures());
        });
        return retries.readOn() || due.size() == RETRIES_AT_A_TIME || bytes[0] >= RETRY_BYTES_AT_A_TIME;
    }

    /** A receipt goes back through the node that passed the delivery on, if one did. */
    private static Receipt.Builder receiptOf(StoreId subscriber, Delivery delivery) {
        Receipt.Builder receipt = Receipt.newBuilder().setSubscriber(subscriber.service());
        return delivery.hasPassedFrom() ? receipt.setPassTo(delivery.getPassedFrom()) : receipt;
    }
}
