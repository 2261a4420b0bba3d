package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import larkspur.spi.Layout;
import larkspur.spi.RecordBuffer;
import larkspur.spi.RecordReader;
import org.jspecify.annotations.Nullable;

/** The items of a {@link SlotLog}: a slot's image, its changes and its end. The last two name the slot by how many images ago it began. */
final class SlotFormat {
    private static final int IMAGE = 0;

    private final IntFunction<Layout<Object>> layouts;
    private final RecordFields earlier = new RecordFields();
    private final RecordFields latest = new RecordFields();

    SlotFormat(IntFunction<Layout<Object>> layouts) {
        this.layouts = layouts;
    }

    static int readFormat(RecordReader in) {
        int format = in.count();
        if (format > RecordReader.FORMAT) {
            throw new IllegalStateException(
                    "a slot has format " + format + ", and this version reads only up to " + RecordReader.FORMAT);
        }
        return format;
    }

    void writeImage(Slot slot, RecordBuffer out) {
        out.number(IMAGE).bytes(slot.key()).bytes(slot.body()).text(slot.traceparent());
        writeContents(slot, Slot.NO_STATES, out);
    }

    void writeChange(Slot slot, long imagesAgo, RecordBuffer out) {
        writeContents(slot, slot.sealedStates, out.number(2 * imagesAgo));
    }

    void writeEnd(long imagesAgo, RecordBuffer out) {
        out.number(2 * imagesAgo + 1);
    }

    /** Call it after each entry. */
    void release() {
        earlier.release();
        latest.release();
    }

    @SuppressWarnings("ReferenceEquality") // A state is replaced, and never changed.
    private void writeContents(Slot slot, @Nullable Object[] before, RecordBuffer out) {
        int present = 0;
        int replaced = 0;
        for (int service = 0; service < before.length; service++) {
            Object state = slot.states[service];
            present |= state != null ? 1 << service : 0;
            replaced |= state != null && state != before[service] ? 1 << service : 0;
        }
        out.number(slot.held).number(slot.loaded).number(present).number(replaced);
        for (int rest = replaced; rest != 0; rest &= rest - 1) {
            int service = Integer.numberOfTrailingZeros(rest);
            fill(earlier, service, before[service]);
            fill(latest, service, slot.states[service]);
            latest.writeChangesSince(earlier, out);
        }
        for (Slot.Pin pin = slot.pins; pin != null; pin = pin.next) {
            pin.write(latest.clear());
            latest.writeChangesSince(earlier.clear(), out.number(pin.service + 1L));
        }
        out.number(0);
    }

    private void fill(RecordFields fields, int service, @Nullable Object state) {
        fields.clear();
        if (state != null) {
            layouts.apply(service).write(state, fields);
        }
    }

    /** Reads one item. The list has a place for each image so far, which is null once that slot has ended. */
    static void readItem(RecordReader in, int format, List<@Nullable Logged> images) {
        long head = in.number();
        if (head == IMAGE) {
            Logged image = new Logged(in.bytes(), format);
            image.slot.learn(in.bytes(), in.text());
            image.readContents(in);
            images.add(image);
            return;
        }
        long place = images.size() - head / 2;
        Logged image = place < 0 ? null : images.get((int) place);
        if (head % 2 == 0) {
            // A slot whose image has been deleted has ended since, so its change is only passed over.
            (image == null ? new Logged(ByteString.EMPTY, format) : image).readContents(in);
        } else if (image != null) {
            images.set((int) place, null);
        }
    }

    /** A slot as far as the log has been read. Its changes have the format of its image, since no leader adds to another's image. */
    static final class Logged {
        private record Call(int service, RecordFields fields) {}

        private final Slot slot;
        private final int format;
        private final @Nullable RecordFields[] states = new RecordFields[TableByte.MOST_SERVICES];
        private final List<Call> calls = new ArrayList<>();

        private Logged(ByteString key, int format) {
            this.slot = new Slot(key);
            this.format = format;
        }

        private void readContents(RecordReader in) {
            slot.held = in.count();
            slot.loaded = in.count();
            int present = in.count();
            int replaced = in.count();
            for (int service = 0; service < states.length; service++) {
                RecordFields state = states[service];
                if ((replaced & 1 << service) != 0) {
                    states[service] = (state == null ? new RecordFields() : state).applyChanges(in);
                } else if ((present & 1 << service) == 0) {
                    states[service] = null;
                }
            }
            calls.clear();
            for (int service = in.count() - 1; service >= 0; service = in.count() - 1) {
                calls.add(new Call(service, new RecordFields().applyChanges(in)));
            }
        }

        Slot decode(IntFunction<Layout<Object>> layouts, Slot.PinReader pins) {
            slot.states = new Object[states.length];
            for (int service = 0; service < states.length; service++) {
                RecordFields state = states[service];
                if (state != null) {
                    slot.states[service] = layouts.apply(service).read(state.reader(format));
                }
            }
            calls.forEach(call -> slot.add(pins.read(call.service, slot, call.fields.reader(format))));
            return slot;
        }
    }
}
