package larkspur.events;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Arrays;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.spi.UnreadableException;

/**
 * An encoded {@link Basket}, read in place. Each read of an order and each call to a provider only copies its texts into JSON,
 * and decoding would first make some thirty objects of them. It reads one basket after another, so it is for one thread.
 */
public final class PackedBasket {
    /** Takes a text as UTF-8. */
    public interface Sink {
        void accept(byte[] bytes, int offset, int length);
    }

    /** The texts that a basket has once. */
    public enum Text {
        CURRENCY(0),
        NAME(Address.NAME_FIELD_NUMBER),
        LINE1(Address.LINE1_FIELD_NUMBER),
        LINE2(Address.LINE2_FIELD_NUMBER),
        CITY(Address.CITY_FIELD_NUMBER),
        REGION(Address.REGION_FIELD_NUMBER),
        POSTAL_CODE(Address.POSTAL_CODE_FIELD_NUMBER),
        COUNTRY(Address.COUNTRY_FIELD_NUMBER);

        private final int slot;

        Text(int slot) {
            this.slot = slot;
        }
    }

    private static final int TYPE_BITS = 3;
    private static final int LINES = Basket.LINES_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int CURRENCY = Basket.CURRENCY_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int SHIP_TO = Basket.SHIP_TO_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int SKU = Line.SKU_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int QUANTITY = Line.QUANTITY_FIELD_NUMBER << TYPE_BITS | WIRETYPE_VARINT;
    private static final int UNIT_PRICE = Line.UNIT_PRICE_FIELD_NUMBER << TYPE_BITS | WIRETYPE_VARINT;

    private static final int TEXTS = Text.values().length;
    private static final int SLOTS_OF_LINE = 3;
    private static final int USUAL_LINES = 2;

    private byte[] bytes = {};
    /** Each text, then each line's SKU, quantity and unit price. A text is its offset and its length, in 32 bits each. */
    private long[] slots = new long[TEXTS + USUAL_LINES * SLOTS_OF_LINE];

    private int lines;

    /** Forgets the last basket. Throws {@link UnreadableException} if these bytes are none. */
    public PackedBasket read(ByteString encoded) {
        if (bytes.length < encoded.size()) {
            bytes = new byte[encoded.size()];
        }
        encoded.copyTo(bytes, 0);
        Arrays.fill(slots, 0, firstSlot(lines), 0);
        lines = 0;
        CodedInputStream in = CodedInputStream.newInstance(bytes, 0, encoded.size());
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                switch (tag) {
                    case LINES -> readLine(in);
                    case CURRENCY -> slots[Text.CURRENCY.slot] = readText(in);
                    case SHIP_TO -> readAddress(in);
                    default -> in.skipField(tag);
                }
            }
        } catch (IOException e) {
            throw unreadable(e);
        }
        return this;
    }

    /** The currency alone, for which nothing else need be copied. */
    public static String currency(ByteString encoded) {
        CodedInputStream in = encoded.newCodedInput();
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                if (tag == CURRENCY) {
                    return in.readString();
                }
                in.skipField(tag);
            }
        } catch (IOException e) {
            throw unreadable(e);
        }
        return "";
    }

    /** False only for an order whose basket a restore has lost. Lines are the first field, so one byte tells. */
    public static boolean hasLines(ByteString encoded) {
        return !encoded.isEmpty() && encoded.byteAt(0) == LINES;
    }

    /** The sum of the lines, for which nothing need be copied or kept. */
    public static long total(ByteString encoded) {
        CodedInputStream in = encoded.newCodedInput();
        long total = 0;
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                if (tag == LINES) {
                    total = Math.addExact(total, readAmount(in));
                } else {
                    in.skipField(tag);
                }
            }
        } catch (IOException e) {
            throw unreadable(e);
        }
        return total;
    }

    public int lines() {
        return lines;
    }

    public void sku(int line, Sink sink) {
        give(slots[firstSlot(line)], sink);
    }

    public long quantity(int line) {
        return slots[firstSlot(line) + 1];
    }

    public long unitPrice(int line) {
        return slots[firstSlot(line) + 2];
    }

    public String currency() {
        long text = slots[Text.CURRENCY.slot];
        return new String(bytes, offset(text), length(text), UTF_8);
    }

    public boolean has(Text text) {
        return length(slots[text.slot]) > 0;
    }

    public void give(Text text, Sink sink) {
        give(slots[text.slot], sink);
    }

    private void give(long text, Sink sink) {
        sink.accept(bytes, offset(text), length(text));
    }

    private void readLine(CodedInputStream in) throws IOException {
        int first = firstSlot(lines++);
        if (first == slots.length) {
            slots = Arrays.copyOf(slots, firstSlot(2 * lines));
        }
        int outer = in.pushLimit(in.readRawVarint32());
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (tag) {
                case SKU -> slots[first] = readText(in);
                case QUANTITY -> slots[first + 1] = in.readUInt32();
                case UNIT_PRICE -> slots[first + 2] = in.readUInt64();
                default -> in.skipField(tag);
            }
        }
        in.popLimit(outer);
    }

    private void readAddress(CodedInputStream in) throws IOException {
        int outer = in.pushLimit(in.readRawVarint32());
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            int field = tag >>> TYPE_BITS;
            if (field < TEXTS && tag == (field << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED)) {
                slots[field] = readText(in);
            } else {
                in.skipField(tag);
            }
        }
        in.popLimit(outer);
    }

    private static long readAmount(CodedInputStream in) throws IOException {
        long quantity = 0;
        long unitPrice = 0;
        int outer = in.pushLimit(in.readRawVarint32());
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (tag) {
                case QUANTITY -> quantity = in.readUInt32();
                case UNIT_PRICE -> unitPrice = in.readUInt64();
                default -> in.skipField(tag);
            }
        }
        in.popLimit(outer);
        return Math.multiplyExact(quantity, unitPrice);
    }

    private static UnreadableException unreadable(IOException e) {
        return new UnreadableException("can't be decoded: " + e.getMessage());
    }

    private static long readText(CodedInputStream in) throws IOException {
        int length = in.readRawVarint32();
        long offset = in.getTotalBytesRead();
        in.skipRawBytes(length);
        return offset << Integer.SIZE | length;
    }

    private static int firstSlot(int line) {
        return TEXTS + line * SLOTS_OF_LINE;
    }

    private static int offset(long text) {
        return (int) (text >>> Integer.SIZE);
    }

    private static int length(long text) {
        return (int) text;
    }
}
