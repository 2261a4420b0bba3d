package larkspur.saga;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import larkspur.rules.Bytes;
import larkspur.rules.Service;
import larkspur.rules.Table;
import larkspur.rules.v1.Envelope;
import larkspur.saga.v1.Batch;
import larkspur.saga.v1.OutboxBounds;
import larkspur.saga.v1.Receipt;

/**
 * A store's outgoing events. They are written in numbered batches, in the same entry as the work that made them, offered to
 * the relays once committed, and deleted when every subscriber has committed them.
 */
final class Outbox {
    private static final Table<Batch> BATCHES = new Table<>('O', Batch.getDefaultInstance());
    private static final Table<OutboxBounds> BOUNDS = new Table<>('B', OutboxBounds.getDefaultInstance());
    private static final int BATCH_BYTES = 64 << 10;
    private static final int TRIMS_AT_A_TIME = 1000;

    private final Reign reign;
    private final Map<String, Relay> relays = new LinkedHashMap<>();
    private final List<Envelope> unsealed = new ArrayList<>();
    private long trimmed;
    private long committed;
    private long last;

    Outbox(Reign reign, Post post, List<Service> subscribers) {
        this.reign = reign;
        OutboxBounds bounds = BOUNDS.getOrEmpty(reign.rows(), ByteString.EMPTY);
        trimmed = bounds.getTrimmed();
        last = bounds.getLast();
        committed = last;
        for (Service subscriber : subscribers) {
            relays.put(subscriber.name(), new Relay(reign, post, this, subscriber, trimmed));
        }
    }

    void add(Envelope event) {
        unsealed.add(event);
        reign.requestSeal();
    }

    void seal() {
        long bounds = trimmed + last;
        for (int next = 0; next < unsealed.size(); ) {
            Batch.Builder filling = Batch.newBuilder().setSequence(++last);
            for (int bytes = 0; bytes < BATCH_BYTES && next < unsealed.size(); next++) {
                filling.addEvents(unsealed.get(next));
                bytes += unsealed.get(next).getSerializedSize();
            }
            Batch batch = filling.build();
            BATCHES.insert(reign.rows(), Bytes.of(last), batch);
            reign.store().whenCommitted(() -> release(batch));
        }
        unsealed.clear();
        // Trimming rides along with other writes, so that it costs no entry of its own.
        if (reign.store().uncommittedBytes() > 0) {
            trim();
        }
        if (trimmed + last != bounds) {
            saveBounds();
        }
    }

    void acknowledge(Receipt receipt) {
        Relay relay = relays.get(receipt.getSubscriber());
        if (relay != null) {
            relay.acknowledge(receipt);
        }
    }

    void upkeep() {
        relays.values().forEach(Relay::upkeep);
        if (trim()) {
            saveBounds();
        }
    }

    long committed() {
        return committed;
    }

    Batch read(long sequence) {
        return Objects.requireNonNull(BATCHES.get(reign.rows(), Bytes.of(sequence)), "the outbox has lost a batch");
    }

    private void release(Batch batch) {
        committed = batch.getSequence();
        for (Relay relay : relays.values()) {
            relay.offer(batch);
        }
    }

    private boolean trim() {
        long floor = Math.min(committed, trimmed + TRIMS_AT_A_TIME);
        for (Relay relay : relays.values()) {
            floor = Math.min(floor, relay.settled());
        }
        boolean any = trimmed < floor;
        while (trimmed < floor) {
            BATCHES.delete(reign.rows(), Bytes.of(++trimmed));
        }
        return any;
    }

    private void saveBounds() {
        BOUNDS.put(
                reign.rows(),
                ByteString.EMPTY,
                OutboxBounds.newBuilder().setTrimmed(trimmed).setLast(last).build());
    }
}
