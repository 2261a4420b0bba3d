package larkspur.engine.messaging;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.transactions.Header;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.v1.Batch;
import larkspur.engine.v1.Receipt;
import larkspur.spi.Bytes;
import larkspur.spi.Message;
import larkspur.spi.Service;
import larkspur.spi.Table;
import larkspur.spi.WorkTable;
import larkspur.spi.v1.Envelope;

/**
 * A store's outgoing events. They are packed into numbered batches in the same entry as the work that made them, and kept until
 * every subscriber has taken them. So a batch that all take in that same entry leaves only its number and their marks.
 */
public final class Outbox {
    private static final Table<Batch> BATCHES = new Table<>('O', Batch.getDefaultInstance());

    /** A batch that a split leaves empty stays, since its number is still to be taken. */
    public static final WorkTable<?> WORK = new WorkTable<Batch>(
            "event",
            BATCHES,
            (_, batch) ->
                    batch.getEventsList().stream().map(Envelope::getSubject).toList(),
            (batch, kept) -> Optional.of(batch.toBuilder()
                    .clearEvents()
                    .addAllEvents(batch.getEventsList().stream()
                            .filter(event -> kept.test(event.getSubject()))
                            .toList())
                    .build()));

    private static final int BATCH_BYTES = 64 << 10;
    private static final int TRIMS_AT_A_TIME = 1000;

    private final ServiceStore store;
    private final Header header;
    private final LeaderRouter router;
    private final LocalDelivery local;
    private final ServiceRoster roster;
    private final List<Service> subscribers;
    private final List<Relay> relays = new ArrayList<>();
    private final List<Message> unpacked = new ArrayList<>();

    /** The inboxes that take each type of event, if all subscribers share this log. Otherwise empty. */
    private final List<Inbox[]> localRoutes = new ArrayList<>();

    private long committed;

    public Outbox(
            ServiceStore store,
            LeaderRouter router,
            LocalDelivery local,
            List<Service> subscribers,
            ServiceRoster roster) {
        this.roster = roster;
        this.local = local;
        this.store = store;
        this.header = store.header();
        this.router = router;
        this.subscribers = subscribers;
        this.committed = last();
    }

    /** Starts a relay to each subscriber. A neighbour is a subscriber in this store's Raft group, and its inbox is given by its name. */
    public void connect(Map<String, Inbox> neighbours) {
        for (Service subscriber : subscribers) {
            relays.add(new Relay(store, this, router, subscriber, neighbours.get(subscriber.name())));
        }
        if (subscribers.stream().allMatch(subscriber -> neighbours.containsKey(subscriber.name()))) {
            int lastType =
                    store.service().publishes().stream().max(Integer::compare).orElse(0);
            IntStream.rangeClosed(0, lastType)
                    .forEach(type -> localRoutes.add(subscribers.stream()
                            .filter(subscriber -> subscriber.reactsTo().contains(type))
                            .map(subscriber -> neighbours.get(subscriber.name()))
                            .toArray(Inbox[]::new)));
        }
    }

    /** Publishes an event. If every subscriber can take it in this Raft entry, it commits with their work, and so is never stored. Otherwise it joins the next batch. */
    public void add(Message event) {
        if (event.type() < localRoutes.size()
                && local.isOpen()
                && unpacked.isEmpty()
                && trimmed() == last()
                && !keepsForAnother()) {
            local.add(event, localRoutes.get(event.type()));
        } else {
            unpacked.add(event);
            store.requestSeal();
        }
    }

    /**
     * Makes batches of the events so far, and returns whether there were any.
     *
     * @param offering whether relays may hand them on within this entry
     */
    public boolean pack(boolean offering) {
        if (unpacked.isEmpty()) {
            return false;
        }
        List<Message> events = List.copyOf(unpacked);
        unpacked.clear();
        int start = 0;
        int bytes = 0;
        for (int end = 1; end <= events.size(); end++) {
            Envelope event = events.get(end - 1).envelope();
            bytes += event.getPayload().size() + event.getSubject().size();
            if (bytes >= BATCH_BYTES || end == events.size()) {
                addBatch(events.subList(start, end), offering);
                start = end;
                bytes = 0;
            }
        }
        return true;
    }

    public void acknowledge(Receipt receipt) {
        for (Relay relay : relays) {
            if (relay.subscriber().service().equals(receipt.getSubscriber())) {
                relay.acknowledge(receipt);
            }
        }
    }

    /** Hands some stored batches to the subscribers that share this store's log, and returns whether they have had all. */
    public boolean serveNeighbours() {
        boolean served = true;
        for (Relay relay : relays) {
            served &= relay.serveIfNeighbour();
        }
        return served;
    }

    public void upkeep() {
        roster.update(store.id().shard(), header);
        relays.forEach(Relay::upkeep);
        trim();
    }

    /** Deletes batches that no subscriber needs any more. */
    public void trim() {
        if (trimmed() == last()) {
            return;
        }
        long floor = Math.min(settled(), trimmed() + TRIMS_AT_A_TIME);
        for (long sequence = trimmed() + 1; sequence <= floor; sequence++) {
            BATCHES.delete(store.rows(), Bytes.of(sequence));
            header.trimTo(sequence);
        }
    }

    /** Drops all batches, whose work a recovery has taken, and numbers the next one after any that a subscriber may have had. */
    void restartAfter(long highestMark) {
        BATCHES.deleteAll(store.rows(), ByteString.EMPTY);
        header.emptyOutboxAt(Math.max(last(), highestMark));
        committed = last();
        relays.forEach(Relay::restart);
    }

    long last() {
        return header.lastBatch();
    }

    /** The last stored batch that has committed. */
    long committed() {
        return committed;
    }

    public List<Message> read(long sequence) {
        Batch batch =
                Objects.requireNonNull(BATCHES.get(store.rows(), Bytes.of(sequence)), "the outbox has lost a batch");

        boolean superseded = sequence <= header.superseded();
        return batch.getEventsList().stream()
                .map(event -> superseded && !event.getSubject().isEmpty()
                        ? event.toBuilder().setSuperseded(true).build()
                        : event)
                .map(event -> new Message(store.slots().of(event.getSubject()), event))
                .toList();
    }

    static Batch batchOf(long sequence, List<Message> events) {
        Batch.Builder batch = Batch.newBuilder().setSequence(sequence);
        events.forEach(event -> batch.addEvents(event.envelope()));
        return batch.build();
    }

    private void addBatch(List<Message> events, boolean offering) {
        long sequence = header.nextBatch();
        if (offering) {
            offer(sequence, events);
        }
        if (trimmed() == sequence - 1 && settled() == sequence) {
            header.trimTo(sequence);
            return;
        }
        BATCHES.insert(store.rows(), Bytes.of(sequence), batchOf(sequence, events));
        store.whenCommitted(() -> {
            committed = Math.max(committed, sequence);
            offer(sequence, events);
        });
    }

    private void offer(long sequence, List<Message> events) {
        for (Relay relay : relays) {
            relay.offer(sequence, events);
        }
    }

    /** Whether the shard has a service that this node lacks. It may subscribe to any event, so all are kept for the next leader that runs it. */
    private boolean keepsForAnother() {
        return !roster.runsAll(header.services());
    }

    private long settled() {
        long settled = keepsForAnother() ? trimmed() : last();
        for (Relay relay : relays) {
            settled = Math.min(settled, relay.settled());
        }
        return settled;
    }

    long trimmed() {
        return header.trimmed();
    }
}
