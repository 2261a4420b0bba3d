package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import larkspur.spi.Layout;
import larkspur.spi.RecordReader;

/** The slots of releases 0.2.0 and 0.3.0. Each is two rows under one number: its body, and a record of all its states and calls. */
public final class OldSlotRows {
    /** The first bytes of the two rows' keys. */
    public static final byte RECORDS = (byte) 250;

    public static final byte BODIES = (byte) 251;

    private final Store store;

    /** By the subject's key. */
    private final Map<ByteString, ByteString> numbers = new HashMap<>();

    OldSlotRows(Store store) {
        this.store = store;
    }

    void recover(IntFunction<Layout<Object>> layouts, Slot.PinReader pins, Consumer<Slot> found) {
        store.scan(Bytes.ofByte(RECORDS), Bytes.ofByte(BODIES), (key, row) -> {
            ByteString number = ByteString.copyFrom(key.substring(1).toByteArray());
            // A body is the same in both formats, and names its record's.
            RecordReader body = new RecordReader(
                    Objects.requireNonNull(store.get(Bytes.ofByte(BODIES).concat(number)), "a slot has no body"), 1);
            RecordReader in = new RecordReader(row, SlotFormat.readFormat(body));
            Slot slot = new Slot(body.bytes());
            slot.learn(body.bytes(), body.text());
            slot.held = in.count();
            slot.loaded = in.count();
            slot.states = Slot.newStates();
            for (int service = in.count() - 1; service >= 0; service = in.count() - 1) {
                slot.states[service] = layouts.apply(service).read(in);
            }
            for (int service = in.count() - 1; service >= 0; service = in.count() - 1) {
                slot.add(pins.read(service, slot, in));
            }
            numbers.put(slot.key(), number);
            found.accept(slot);
            return true;
        });
    }

    /** Deletes the slot's rows, if it has any. The same entry must log or spill it. */
    void delete(Slot slot) {
        ByteString number = numbers.isEmpty() ? null : numbers.remove(slot.key());
        if (number != null) {
            store.delete(Bytes.ofByte(BODIES).concat(number));
            store.delete(Bytes.ofByte(RECORDS).concat(number));
        }
    }
}
