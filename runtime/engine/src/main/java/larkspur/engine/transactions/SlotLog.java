package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import larkspur.engine.flow.Share;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import larkspur.spi.Layout;
import larkspur.spi.RecordWriter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group's slots in its store, as a log. All that an entry changes in any of them is one row, so a follower pays for a row and
 * not for each slot. The next leader reads the rows in order.
 *
 * <p>The oldest row is deleted once every slot that began in it has ended. A slot that keeps too many rows alive begins anew.
 */
public final class SlotLog {
    /** The first byte of the rows' keys. No {@link TableByte} is this high. */
    public static final byte TABLE = (byte) 252;

    /** Likewise for large bodies, by their subjects' keys. In the log, those of ended slots would take much room between the others. */
    public static final byte LARGE_BODIES = (byte) 253;

    /** A row is cut after this size, so that the storage's blocks stay small. */
    private static final int ROW_BYTES = 14 << 10;

    /** What the log may hold for each slot, besides twice its body. It lets a slot last a few times as long as most do. */
    private static final int ALLOWANCE_BYTES = 1536;

    /** @param images how many the log has had, up to the end of this row */
    private record Row(ByteString key, long images, int bytes) {}

    private final Store store;
    private final SlotFormat format;
    private final Queue<Row> rows = new ArrayDeque<>();
    private final RecordWriter openRow = new RecordWriter();

    /** A ring of the slots by the numbers of their images, from {@link #oldest} up to {@link #images}. Those that have ended are null. */
    private @Nullable Slot[] ring = new Slot[16];

    private long oldest;
    private long images;
    private long nextRow;
    private long storedBytes;
    private long allowedBytes = ROW_BYTES;
    private long bytesBeforeEntry;

    SlotLog(Store store, IntFunction<Layout<Object>> layouts) {
        this.store = store;
        this.format = new SlotFormat(layouts);
    }

    void write(Slot slot) {
        if (slot.image != Slot.UNLOGGED && !slot.inOlderFormat && slot.loggedBytes == slot.constantBytes()) {
            format.writeChange(slot, images - slot.image, nextItem());
        } else {
            beginAnew(slot);
        }
    }

    /** Does nothing if the slot is not in the log. */
    void end(Slot slot) {
        if (slot.hasBodyRow) {
            store.delete(bodyKeyOf(slot));
            slot.hasBodyRow = false;
        }
        endImage(slot);
    }

    private void endImage(Slot slot) {
        if (slot.image != Slot.UNLOGGED) {
            format.writeEnd(images - slot.image, nextItem());
            ring[placeOf(slot.image)] = null;
            allowedBytes -= allowanceOf(slot);
            slot.image = Slot.UNLOGGED;
            slot.inOlderFormat = false;
        }
    }

    /** Ends an entry, once every slot that it changes has been written. */
    void seal() {
        // Moving about as much as the entry has written keeps up with the log's growth, and bounds the entry.
        long mayMove = storedBytes + openRow.size() - bytesBeforeEntry;
        for (Slot slot = trim(); slot != null && storedBytes > allowedBytes && mayMove > 0; slot = trim()) {
            long before = storedBytes + openRow.size();
            beginAnew(slot);
            mayMove -= storedBytes + openRow.size() - before;
        }
        if (oldest < images && openRow.size() > 0) {
            storeRow();
        }
        openRow.clear();
        bytesBeforeEntry = storedBytes;
    }

    /** Reads what earlier leaders have written. */
    void recover(Slot.PinReader pins, Consumer<Slot> found) {
        SlotReplay replay = new SlotReplay(format, pins);
        store.scan(keyOf(0), keyOf(-1), (key, row) -> {
            replay.read(row);
            nextRow = Bytes.longAt(key, 1);
            rows.add(new Row(keyOf(nextRow++), replay.images(), row.size()));
            storedBytes += row.size();
            return true;
        });
        bytesBeforeEntry = storedBytes;
        for (int image = 0; image < replay.images(); image++) {
            Slot slot = replay.slotOf(image);
            if (slot != null && slot.hasBodyRow) {
                slot.learn(Objects.requireNonNull(store.get(bodyKeyOf(slot)), "a slot has no body"), "");
            }
            add(slot);
            if (slot != null) {
                found.accept(slot);
            }
        }
    }

    private void beginAnew(Slot slot) {
        if (slot.bodyBytes() > Share.ORDINARY_BYTES && !slot.hasBodyRow) {
            store.insert(bodyKeyOf(slot), slot.body());
            slot.hasBodyRow = true;
        }
        endImage(slot);
        format.writeImage(slot, nextItem());
        add(slot);
    }

    private void add(@Nullable Slot slot) {
        if (images - oldest == ring.length) {
            @Nullable Slot[] full = ring;
            ring = new Slot[2 * full.length];
            for (Slot each : full) {
                if (each != null) {
                    ring[placeOf(each.image)] = each;
                }
            }
        }
        if (slot != null) {
            slot.image = images;
            slot.loggedBytes = slot.constantBytes();
            allowedBytes += allowanceOf(slot);
        }
        ring[placeOf(images++)] = slot;
    }

    /** Deletes the rows that no slot needs, and returns the slot that keeps the next one. */
    private @Nullable Slot trim() {
        while (oldest < images && ring[placeOf(oldest)] == null) {
            oldest++;
        }
        while (!rows.isEmpty() && rows.element().images <= oldest) {
            Row row = rows.remove();
            store.delete(row.key);
            storedBytes -= row.bytes;
        }
        return ring[placeOf(oldest)];
    }

    private RecordWriter nextItem() {
        if (openRow.size() >= ROW_BYTES) {
            storeRow();
        }
        return openRow.size() == 0 ? SlotFormat.beginRow(openRow) : openRow;
    }

    private void storeRow() {
        Row row = new Row(keyOf(nextRow++), images, openRow.size());
        store.insert(row.key, openRow.view());
        rows.add(row);
        storedBytes += row.bytes;
        openRow.clear();
    }

    private int placeOf(long image) {
        return (int) image & (ring.length - 1);
    }

    private static long allowanceOf(Slot slot) {
        return ALLOWANCE_BYTES + 2L * Math.min(slot.loggedBytes, Share.ORDINARY_BYTES);
    }

    private static ByteString bodyKeyOf(Slot slot) {
        return Bytes.ofByte(LARGE_BODIES).concat(slot.key());
    }

    private static ByteString keyOf(long row) {
        return Bytes.ofByte(TABLE).concat(Bytes.of(row));
    }
}
