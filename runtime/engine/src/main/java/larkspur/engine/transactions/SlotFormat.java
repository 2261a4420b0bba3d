package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.function.IntFunction;
import larkspur.spi.Layout;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;

/** The items of a {@link SlotLog}: a slot's image, its changes and its end. The last two name the slot by how many images ago it began. */
final class SlotFormat {
    static final int IMAGE = 0;

    /** From this format on, the head of an image or a change is followed by the length of its fields. */
    static final int FIRST_WITH_LENGTHS = 5;

    private final IntFunction<Layout<Object>> layouts;
    private final RecordWriter fields = new RecordWriter();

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

    /** A row's second byte is its format. Format 3 had bits in the first, of which the lowest was always set. */
    static RecordWriter beginRow(RecordWriter out) {
        return out.flag(true).number(RecordReader.FORMAT);
    }

    /** Returns a reader that is at the row's first item. */
    static RecordReader readRow(ByteString row) {
        RecordReader in = new RecordReader(row, readFormat(new RecordReader(row.substring(1))));
        in.skip(in.format() == 3 ? 1 : 2);
        return in;
    }

    void writeImage(Slot slot, RecordWriter out) {
        fields.clear().bytes(slot.key()).flag(slot.hasBodyRow);
        fields.bytes(slot.hasBodyRow ? ByteString.EMPTY : slot.body()).text(slot.traceparent());
        int present = 0;
        for (int service = 0; service < TableByte.MOST_SERVICES; service++) {
            present |= slot.states[service] == null ? 0 : 1 << service;
        }
        writeContents(slot, present, false, fields);
        out.number(IMAGE).nested(fields);
    }

    void writeChange(Slot slot, long imagesAgo, RecordWriter out) {
        writeContents(slot, slot.replaced, true, fields.clear());
        out.number(2 * imagesAgo).nested(fields);
    }

    void writeEnd(long imagesAgo, RecordWriter out) {
        out.number(2 * imagesAgo + 1);
    }

    Slot readImage(RecordReader in, Slot.PinReader pins) {
        Slot slot = new Slot(in.bytes());
        slot.hasBodyRow = in.flag();
        slot.learn(in.bytes(), in.text());
        slot.inOlderFormat = in.format() < RecordReader.FORMAT;
        readContents(slot, in, pins);
        return slot;
    }

    private void writeContents(Slot slot, int replaced, boolean asChanges, RecordWriter out) {
        int removed = 0;
        for (int rest = replaced; rest != 0; rest &= rest - 1) {
            removed |= slot.states[Integer.numberOfTrailingZeros(rest)] == null ? Integer.lowestOneBit(rest) : 0;
        }
        out.number(pair(slot.held, slot.loaded)).number(pair(replaced, removed));
        for (int rest = replaced & ~removed; rest != 0; rest &= rest - 1) {
            int service = Integer.numberOfTrailingZeros(rest);
            layouts.apply(service)
                    .writeChange(
                            asChanges ? slot.sealedState(service) : null,
                            Objects.requireNonNull(slot.states[service]),
                            out);
        }
        for (Slot.Pin pin = slot.pins; pin != null; pin = pin.next) {
            pin.write(out.number(pin.service + 1L));
        }
        out.number(0);
    }

    void readContents(Slot slot, RecordReader in, Slot.PinReader pins) {
        boolean paired = in.format() >= 4;
        int heldAndLoaded = in.count();
        slot.held = heldAndLoaded & Slot.ALL_SERVICES;
        slot.loaded = paired ? secondOf(heldAndLoaded) : in.count();
        slot.states = slot.states.clone();
        int replacedAndRemoved = in.count();
        for (int rest = replacedAndRemoved & Slot.ALL_SERVICES; rest != 0; rest &= rest - 1) {
            int service = Integer.numberOfTrailingZeros(rest);
            boolean present = paired ? (secondOf(replacedAndRemoved) & 1 << service) == 0 : in.flag();
            slot.states[service] = present ? layouts.apply(service).readChange(slot.states[service], in) : null;
        }
        slot.pins = null;
        for (int service = in.count() - 1; service >= 0; service = in.count() - 1) {
            slot.add(pins.read(service, slot, in));
        }
    }

    /** Two sets of services in one number, which takes one byte while the second is empty. */
    private static int pair(int first, int second) {
        return first | second << TableByte.MOST_SERVICES;
    }

    private static int secondOf(int pair) {
        return pair >>> TableByte.MOST_SERVICES;
    }
}
