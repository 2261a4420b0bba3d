package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import larkspur.replication.Store;
import larkspur.spi.Layout;
import larkspur.spi.Rows;
import org.jspecify.annotations.Nullable;

/**
 * The subjects that a group's leader has in memory. They reach the log only when an entry is sealed, however many transactions
 * have changed them.
 *
 * <p>A slot with a call in flight goes to the {@link SlotLog}. Any other is spilled to each service's own rows, and forgotten. So slots
 * are bounded as calls in flight are, in number and in bytes, and a backlog costs only disk.
 */
public final class Slots {
    /** A spill may write the body in a row of intake's, one of payment's and a task. */
    private static final int MOST_COPIES = 3;

    private static final int RECORD_BYTES = 128;

    /** One service's side of the slots. */
    record Tenant(Layout<Object> layout, Rows rows) {}

    private final Runnable requestSeal;
    private final @Nullable Tenant[] tenants = new Tenant[TableByte.MOST_SERVICES];
    private final SlotIndex byKey = new SlotIndex();

    /** A new list for each entry, since a store into an old object costs the collector's barrier. */
    private List<Slot> changed = new ArrayList<>();

    private final SlotLog log;
    private final OldSlotRows oldRows;
    private long unsealedBytes;

    Slots(Store store, Runnable requestSeal) {
        this.requestSeal = requestSeal;
        this.log = new SlotLog(store, this::layoutOf);
        this.oldRows = new OldSlotRows(store);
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
        if (slot.listed) {
            return slot;
        }
        Slot listed = byKey.get(slot.key());
        if (listed == null) {
            return slot;
        }
        listed.learn(slot.body(), slot.traceparent());
        return listed;
    }

    /** Has the subject's slot logged or spilled with this entry, and returns it. */
    public Slot change(Slot given) {
        Slot slot = current(given);
        if (!slot.listed) {
            slot.states = Slot.newStates();
            list(slot);
        }
        if (slot.unsealedBytes == 0) {
            changed.add(slot);
            requestSeal.run();
        }
        // The body may have been learnt since the entry's first change, as when intake hears of a capture that had
        // waited.
        int bytes = RECORD_BYTES + MOST_COPIES * slot.bodyBytes();
        unsealedBytes += bytes - slot.unsealedBytes;
        slot.unsealedBytes = bytes;
        return slot;
    }

    /** Returns the slot that has the pin. */
    public Slot pin(Slot given, Slot.Pin pin) {
        Slot slot = change(given);
        slot.add(pin);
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
        for (Slot slot : byKey.all()) {
            for (Slot.Pin pin = slot.pins; pin != null; pin = pin.next) {
                if (pin.service == service) {
                    pins.add(pin);
                }
            }
        }
        return pins;
    }

    /** An upper bound on what sealing the entry will write. */
    long unsealedBytes() {
        return unsealedBytes;
    }

    void seal() {
        if (changed.isEmpty()) {
            return;
        }
        for (Slot slot : changed) {
            oldRows.delete(slot);
            if (slot.pins != null) {
                log.write(slot);
            }
            slot.noteSealed();
        }
        for (Slot slot : changed) {
            if (slot.pins == null) {
                spill(slot);
            }
        }
        log.seal();
        changed = new ArrayList<>(2 * changed.size());
        unsealedBytes = 0;
    }

    /** Reads the slots that earlier leaders have logged. */
    public void recover(Slot.PinReader pins) {
        oldRows.recover(this::layoutOf, pins, this::list);
        log.recover(pins, this::list);
    }

    private void list(Slot slot) {
        slot.listed = true;
        byKey.add(slot);
    }

    private void spill(Slot slot) {
        for (int service = 0; service < tenants.length; service++) {
            Tenant tenant = tenants[service];
            if (tenant != null && slot.holds(service)) {
                tenant.layout.store(tenant.rows, slot, slot.states[service], (slot.loaded & 1 << service) != 0);
            }
        }
        log.end(slot);
        byKey.remove(slot);
        slot.states = Slot.NO_STATES;
        slot.listed = false;
        slot.held = 0;
        slot.loaded = 0;
    }

    private Layout<Object> layoutOf(int service) {
        return Objects.requireNonNull(tenants[service], "a slot holds the state of a service that keeps none").layout;
    }
}
