package larkspur.saga;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import larkspur.rules.Bytes;
import larkspur.rules.Notice;
import larkspur.rules.Service;
import larkspur.rules.Table;
import larkspur.rules.v1.Envelope;
import larkspur.saga.v1.Batch;
import larkspur.saga.v1.Receipt;

/**
 * A store's outgoing events. They are packed into numbered batches in the same entry as the work that made them, and kept until
 * every subscriber has taken them. So a batch that all take in that same entry leaves only its number and their marks.
 */
final class Outbox {
    private static final Table<Batch> BATCHES = new Table<>('O', Batch.getDefaultInstance());
    private static final int BATCH_BYTES = 64 << 10;
    private static final int TRIMS_AT_A_TIME = 1000;

    private final Reign reign;
    private final Header header;
    private final Post post;
    private final List<Service> subscribers;
    private final List<Relay> relays = new ArrayList<>();
    private final List<Notice> unpacked = new ArrayList<>();
    private boolean allNeighbours;
    private long committed;

    Outbox(Reign reign, Post post, List<Service> subscribers) {
        this.reign = reign;
        this.header = reign.header();
        this.post = post;
        this.subscribers = subscribers;
        this.committed = last();
    }

    /** @param neighbours the services that share this store's log */
    void connect(List<Reign> neighbours) {
        for (Service subscriber : subscribers) {
            Inbox inbox = neighbours.stream()
                    .filter(other -> other.id().service().equals(subscriber.name()))
                    .map(Reign::inbox)
                    .findAny()
                    .orElse(null);
            relays.add(new Relay(reign, post, subscriber, inbox, trimmed()));
        }
        allNeighbours = relays.stream().allMatch(Relay::isToNeighbour);
    }

    void add(Notice event) {
        unpacked.add(event);
        reign.requestSeal();
    }

    /**
     * Makes batches of the events so far, and returns whether there were any.
     *
     * @param offering whether relays may hand them on within this entry
     */
    boolean pack(boolean offering) {
        if (unpacked.isEmpty()) {
            return false;
        }
        List<Notice> events = takeUnpacked();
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

    /** Makes a batch of the events so far, if every subscriber will take it at once. Returns whether it did. */
    boolean handOn() {
        if (unpacked.isEmpty() || !allNeighbours || trimmed() < last()) {
            return false;
        }
        addBatch(takeUnpacked(), true);
        return true;
    }

    private List<Notice> takeUnpacked() {
        List<Notice> events = List.copyOf(unpacked);
        unpacked.clear();
        return events;
    }

    void acknowledge(Receipt receipt) {
        for (Relay relay : relays) {
            if (relay.subscriber().service().equals(receipt.getSubscriber())) {
                relay.acknowledge(receipt);
            }
        }
    }

    void upkeep() {
        relays.forEach(Relay::upkeep);
        trim();
    }

    /** Deletes batches that no subscriber needs any more. */
    void trim() {
        if (trimmed() == last()) {
            return;
        }
        long floor = Math.min(settled(), trimmed() + TRIMS_AT_A_TIME);
        for (long sequence = trimmed() + 1; sequence <= floor; sequence++) {
            BATCHES.delete(reign.rows(), Bytes.of(sequence));
            header.change().getOutboxBuilder().setTrimmed(sequence);
        }
    }

    long last() {
        return header.read().getOutboxOrBuilder().getLast();
    }

    /** The last stored batch that has committed. */
    long committed() {
        return committed;
    }

    List<Notice> read(long sequence) {
        Batch batch =
                Objects.requireNonNull(BATCHES.get(reign.rows(), Bytes.of(sequence)), "the outbox has lost a batch");
        if (sequence > header.read().getOutboxOrBuilder().getReconcileUpTo()) {
            return open(batch);
        }
        return batch.getEventsList().stream()
                .map(event -> new Notice(event.toBuilder().setReconcile(true).build()))
                .toList();
    }

    static List<Notice> open(Batch batch) {
        return batch.getEventsList().stream().map(Notice::new).toList();
    }

    static Batch batchOf(long sequence, List<Notice> events) {
        Batch.Builder batch = Batch.newBuilder().setSequence(sequence);
        events.forEach(event -> batch.addEvents(event.envelope()));
        return batch.build();
    }

    private void addBatch(List<Notice> events, boolean offering) {
        long sequence = last() + 1;
        header.change().getOutboxBuilder().setLast(sequence);
        if (offering) {
            offer(sequence, events);
        }
        if (trimmed() == sequence - 1 && settled() == sequence) {
            header.change().getOutboxBuilder().setTrimmed(sequence);
            return;
        }
        BATCHES.insert(reign.rows(), Bytes.of(sequence), batchOf(sequence, events));
        reign.store().whenCommitted(() -> {
            committed = sequence;
            offer(sequence, events);
        });
    }

    private void offer(long sequence, List<Notice> events) {
        for (Relay relay : relays) {
            relay.offer(sequence, events);
        }
    }

    private long settled() {
        long settled = last();
        for (Relay relay : relays) {
            settled = Math.min(settled, relay.settled());
        }
        return settled;
    }

    private long trimmed() {
        return header.read().getOutboxOrBuilder().getTrimmed();
    }
}
