package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import larkspur.spi.RecordReader;
import org.jspecify.annotations.Nullable;

/** Rebuilds slots from the rows of a {@link SlotLog}. Most of its items are of slots that have ended, so it decodes only those of the others. */
final class SlotReplay {
    private record Item(ByteString fields, int format) {}

    private final SlotFormat format;
    private final Slot.PinReader pins;

    /** A place for each image so far, which is null once that slot has ended. */
    private final List<@Nullable History> histories = new ArrayList<>();

    SlotReplay(SlotFormat format, Slot.PinReader pins) {
        this.format = format;
        this.pins = pins;
    }

    void read(ByteString row) {
        RecordReader in = SlotFormat.readRow(row);
        while (in.hasMore()) {
            readItem(in);
        }
    }

    int images() {
        return histories.size();
    }

    /** Call it once for each image, after the last row. It returns null if that slot has ended. */
    @Nullable
    Slot slotOf(int image) {
        History history = histories.get(image);
        return history == null ? null : history.finish();
    }

    private void readItem(RecordReader in) {
        long head = in.number();
        if (head == SlotFormat.IMAGE) {
            History history = new History(null);
            histories.add(history);
            history.take(in);
            return;
        }
        long place = histories.size() - head / 2;
        History history = place < 0 ? null : histories.get((int) place);
        if (head % 2 == 0) {
            // A slot whose image has been deleted has ended since, so its change is only passed over.
            (history == null ? new History(new Slot(ByteString.EMPTY)) : history).take(in);
        } else if (history != null) {
            histories.set((int) place, null);
        }
    }

    /** One slot's image and changes. */
    private final class History {
        private final List<Item> undecoded = new ArrayList<>();
        private @Nullable Slot slot;

        History(@Nullable Slot slot) {
            this.slot = slot;
        }

        void take(RecordReader in) {
            if (in.format() < SlotFormat.FIRST_WITH_LENGTHS) {
                decode(in);
            } else {
                undecoded.add(new Item(in.bytes(), in.format()));
            }
        }

        @Nullable
        Slot finish() {
            for (Item item : undecoded) {
                decode(new RecordReader(item.fields, item.format));
            }
            return slot;
        }

        private void decode(RecordReader in) {
            if (slot == null) {
                slot = format.readImage(in, pins);
            } else {
                format.readContents(slot, in, pins);
            }
        }
    }
}
