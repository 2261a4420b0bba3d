package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import larkspur.spi.Layout;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import larkspur.spi.Rows;
import org.jspecify.annotations.Nullable;

/**
 * The subjects that a group's leader has in memory. They reach the log only when an entry is sealed, however many transactions
 * have changed them.
 *
 * <p>A slot with a call in flight is logged as two rows under a small number: its body, once, and one record of all its states and
 * calls. Any other is spilled to each service's own rows, and forgotten. So slots are bounded as calls in flight are, in number and
 * in bytes, and a backlog costs only disk. Replicas store these rows like any others, and the next leader reads them back.
 */
public final class Slots {
    /** The first bytes of the two rows' keys. No {@link TableByte} is this high. */
    public static final byte RECORDS = (byte) 250;

    public static final byte BODIES = (byte) 251;

    /** A spill may write the body in a row of intake's, one of payment's and a task. */
    private static final int MOST_COPIES = 3;

    private static final int RECORD_BYTES = 128;

    /** One service's side of the slots. */
    record Tenant(Layout<Object> layout, Rows rows) {}

    private final Store store;
    private final Runnable requestSeal;
    private final @Nullable Tenant[] tenants = new Tenant[TableByte.MOST_SERVICES];
    private final Map<ByteString, Slot> byKey = new HashMap<>();
    private final List<Slot> changed = new ArrayList<>();
    private final RecordWriter record = new RecordWriter();
    private final ByteBuffer rowKey = ByteBuffer.allocate(1 + Integer.BYTES);
    private final ByteString rowKeyView = UnsafeByteOperations.unsafeWrap(rowKey.array());

    /** The number that was freed last is used first, since its rows' places are still in the CPU's cache. */
    private int[] free = new int[16];

    private int freeCount;
    private int nextNumber;
    private long unsealedBytes;

    Slots(Store store, Runnable requestSeal) {
        this.store = store;
        this.requestSeal = requestSeal;
    }

    @SuppressWarnings("unchecked") // A service's place holds only states of its own layout.
    void admit(int service, Layout<?> layout, Rows rows) {
        tenants[service] = new Tenant((Layout<Object>) layout, rows);
    }

    /** The slot that is listed for this key, or else a new one, which is listed only once something is written to it. */
    public Slot of(ByteString key) {
        Slot listed = byKey.get(key);
        return listed != null ? listed : new Slot(key);
    }

    /**
     * The slot from which a service reads its state. A read of its row gets one of its own, since a listed slot would keep the body
     * for as long as its calls take, and they were let through without it.
     */
    Slot toRead(ByteString key, int service) {
        Slot slot = of(key);
        return slot.listed && !slot.holds(service) ? new Slot(key) : slot;
    }

    /** A service's state of the subject, outside any transaction. It must not be changed. */
    public @Nullable Object peek(Slot slot, int service) {
        Tenant tenant = tenants[service];
        return tenant == null || slot.holds(service)
                ? slot.states[service]
                : tenant.layout.load(tenant.rows, new Slot(slot.key()));
    }

    /** The slot to use now for one that may have been spilled, or never listed, since it was obtained. */
    public Slot current(Slot slot) {
        Slot listed = slot.listed ? slot : byKey.getOrDefault(slot.key(), slot);
        listed.learn(slot.body(), slot.traceparent());
        return listed;
    }

    /** Has the subject's slot logged or spilled with this entry, and returns it. */
    public Slot change(Slot given) {
        Slot slot = current(given);
        if (!slot.listed) {
            slot.listed = true;
            byKey.put(slot.key(), slot);
        }
        if (slot.unsealedBytes == 0) {
            changed.add(slot);
            requestSeal.run();
        }
        // The body may have been learnt since the entry's first change, as when intake hears of a capture that had
        // waited.
        long bytes = RECORD_BYTES + (long) MOST_COPIES * slot.body().size();
        unsealedBytes += bytes - slot.unsealedBytes;
        slot.unsealedBytes = bytes;
        return slot;
    }

    /** Returns the slot that has the pin. */
    public Slot pin(Slot given, Slot.Pin pin) {
        Slot slot = change(given);
        pin.next = slot.pins;
        slot.pins = pin;
        return slot;
    }

    public void unpin(Slot slot, Slot.Pin pin) {
        change(slot);
        if (pin.equals(slot.pins)) {
            slot.pins = pin.next;
        }
        for (Slot.Pin each = slot.pins; each != null; each = each.next) {
            if (pin.equals(each.next)) {
                each.next = pin.next;
            }
        }
        pin.next = null;
    }

    /** One service's calls in flight. */
    public List<Slot.Pin> pinsOf(int service) {
        List<Slot.Pin> pins = new ArrayList<>();
        for (Slot slot : byKey.values()) {
            for (Slot.Pin pin = slot.pins; pin != null; pin = pin.next) {
                if (pin.service == service) {
                    pins.add(pin);
                }
            }
        }
        return pins;
    }

    /** No less than the seal will write. */
    long unsealedBytes() {
        return unsealedBytes;
    }

    void seal() {
        for (Slot slot : changed) {
            slot.unsealedBytes = 0;
            if (slot.pins == null) {
                spill(slot);
            } else {
                log(slot);
            }
        }
        changed.clear();
        unsealedBytes = 0;
    }

    private void log(Slot slot) {
        if (slot.number == Slot.UNLOGGED) {
            slot.number = freeCount > 0 ? free[--freeCount] : nextNumber++;
            store.insert(keyOf(BODIES, slot), bodyOf(slot));
            store.insert(keyOf(RECORDS, slot), recordOf(slot));
            return;
        }
        if (slot.loggedBytes != slot.constantBytes()) {
            store.put(keyOf(BODIES, slot), bodyOf(slot));
        }
        store.put(keyOf(RECORDS, slot), recordOf(slot));
    }

    private void spill(Slot slot) {
        for (int service = 0; service < tenants.length; service++) {
            Tenant tenant = tenants[service];
            if (tenant != null && slot.holds(service)) {
                tenant.layout.store(tenant.rows, slot, slot.states[service], (slot.loaded & 1 << service) != 0);
                slot.states[service] = null;
            }
        }
        if (slot.number != Slot.UNLOGGED) {
            store.delete(keyOf(BODIES, slot));
            store.delete(keyOf(RECORDS, slot));
            release(slot.number);
        }
        byKey.remove(slot.key());
        slot.listed = false;
        slot.held = 0;
        slot.loaded = 0;
        slot.number = Slot.UNLOGGED;
    }

    private ByteString bodyOf(Slot slot) {
        slot.loggedBytes = slot.constantBytes();
        return record.clear()
                .number(RecordReader.FORMAT)
                .bytes(slot.key())
                .bytes(slot.body())
                .text(slot.traceparent())
                .view();
    }

    private ByteString recordOf(Slot slot) {
        record.clear().number(slot.held).number(slot.loaded);
        for (int service = 0; service < tenants.length; service++) {
            Object state = slot.states[service];
            if (state != null) {
                tenantOf(service).layout.write(state, record.number(service + 1L));
            }
        }
        record.number(0);
        for (Slot.Pin pin = slot.pins; pin != null; pin = pin.next) {
            pin.write(record.number(pin.service + 1L));
        }
        return record.number(0).view();
    }

    /** Reads the slots that earlier leaders have logged. Each service's reader makes a pin of a call's record. */
    public void recover(IntFunction<BiFunction<Slot, RecordReader, Slot.Pin>> pinReaders) {
        store.scan(Bytes.ofByte(RECORDS), Bytes.ofByte(BODIES), (key, row) -> {
            int number = key.asReadOnlyByteBuffer().slice().getInt(1);
            RecordReader body = new RecordReader(Objects.requireNonNull(
                    store.get(Bytes.ofByte(BODIES).concat(key.substring(1))), "a slot has no body"));
            int format = body.count();
            Slot slot = readBody(body, format);
            RecordReader in = new RecordReader(row, format);
            slot.held = in.count();
            slot.loaded = in.count();
            for (int service = in.count() - 1; service >= 0; service = in.count() - 1) {
                slot.states[service] = tenantOf(service).layout.read(in);
            }
            for (int service = in.count() - 1; service >= 0; service = in.count() - 1) {
                Slot.Pin pin = pinReaders.apply(service).apply(slot, in);
                pin.next = slot.pins;
                slot.pins = pin;
            }
            while (nextNumber < number) {
                release(nextNumber++);
            }
            slot.number = nextNumber++;
            slot.listed = true;
            byKey.put(slot.key(), slot);
            return true;
        });
    }

    private static Slot readBody(RecordReader in, int format) {
        if (format > RecordReader.FORMAT) {
            throw new IllegalStateException(
                    "a slot has format " + format + ", and this version reads only up to " + RecordReader.FORMAT);
        }
        Slot slot = new Slot(in.bytes());
        slot.learn(in.bytes(), in.text());
        // The body names the record's format, so an older one is written again together with the next record.
        slot.loggedBytes = format == RecordReader.FORMAT ? slot.constantBytes() : -1;
        return slot;
    }

    private void release(int number) {
        if (freeCount == free.length) {
            free = Arrays.copyOf(free, 2 * freeCount);
        }
        free[freeCount++] = number;
    }

    private Tenant tenantOf(int service) {
        return Objects.requireNonNull(tenants[service], "a slot holds the state of a service that keeps none");
    }

    /** Good until the next call. */
    private ByteString keyOf(byte table, Slot slot) {
        rowKey.put(0, table).putInt(1, slot.number);
        return rowKeyView;
    }
}
