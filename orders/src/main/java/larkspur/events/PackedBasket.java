package larkspur.events;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Checkout;
import larkspur.events.v1.Claim;
import larkspur.events.v1.Claims;
import larkspur.events.v1.Line;
import larkspur.events.v1.Step;
import larkspur.events.v1.WaitTerms;
import larkspur.spi.Bytes;
import larkspur.spi.UnreadableException;
import org.jspecify.annotations.Nullable;

/**
 * The one reader of an encoded {@link Basket}. It only finds where each value lies, since reads, calls and the feed just copy them into
 * JSON, and decoding would first make some thirty objects. It reads one basket after another, so it is for one thread.
 */
public final class PackedBasket {
    /** Takes a text as UTF-8. */
    public interface Sink {
        void accept(byte[] bytes, int offset, int length);
    }

    /** The texts that a basket has once. Those of the address are kept under their fields' numbers. */
    enum Text {
        CURRENCY(0),
        NAME(Address.NAME_FIELD_NUMBER),
        LINE1(Address.LINE1_FIELD_NUMBER),
        LINE2(Address.LINE2_FIELD_NUMBER),
        CITY(Address.CITY_FIELD_NUMBER),
        REGION(Address.REGION_FIELD_NUMBER),
        POSTAL_CODE(Address.POSTAL_CODE_FIELD_NUMBER),
        COUNTRY(Address.COUNTRY_FIELD_NUMBER),
        PHONE(Address.PHONE_FIELD_NUMBER),
        EMAIL(Address.EMAIL_FIELD_NUMBER),
        ADJUSTMENTS(LAST_OF_ADDRESS + 1),
        METADATA(LAST_OF_ADDRESS + 2),
        CHECKOUT(LAST_OF_ADDRESS + 3),
        CLAIMS(LAST_OF_ADDRESS + 4),
        REFERENCE(LAST_OF_ADDRESS + 5),
        PRIVATE_METADATA(LAST_OF_ADDRESS + 6),
        LAST_WAIT(LAST_OF_ADDRESS + 7);

        private final int slot;

        Text(int slot) {
            this.slot = slot;
        }
    }

    private static final int TYPE_BITS = 3;
    private static final int LINES = Basket.LINES_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int CURRENCY = Basket.CURRENCY_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int SHIP_TO = Basket.SHIP_TO_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int ADJUSTMENTS = Basket.ADJUSTMENTS_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int METADATA = Basket.METADATA_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int CHECKOUT = Basket.CHECKOUT_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int CLAIMS = Basket.CLAIMS_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int REFERENCE = Basket.REFERENCE_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int PRIVATE_METADATA =
            Basket.PRIVATE_METADATA_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int WAITS = Basket.WAITS_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int SKU = Line.SKU_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
    private static final int QUANTITY = Line.QUANTITY_FIELD_NUMBER << TYPE_BITS | WIRETYPE_VARINT;
    private static final int UNIT_PRICE = Line.UNIT_PRICE_FIELD_NUMBER << TYPE_BITS | WIRETYPE_VARINT;
    private static final int LINE_METADATA = Line.METADATA_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;

    private static final int LAST_OF_ADDRESS = Address.EMAIL_FIELD_NUMBER;
    private static final int TEXTS = Text.values().length;
    private static final int SLOTS_OF_LINE = 4;
    private static final int USUAL_LINES = 2;
    private static final byte[] NO_BYTES = {};

    private byte[] bytes = NO_BYTES;
    /** Each text, then each line's SKU, quantity, unit price and metadata. A text is its offset and its length, in 32 bits each. */
    private long[] slots = new long[TEXTS + USUAL_LINES * SLOTS_OF_LINE];

    private int lines;
    private int at;

    /** Orders in flight share it, which saves each of them two objects. */
    private String lastCurrency = "";

    public static PackedBasket of(ByteString encoded) {
        return new PackedBasket().read(encoded);
    }

    public static String currency(ByteString encoded) {
        return textOf(encoded, CURRENCY);
    }

    /** Empty if the order has none. */
    public static String reference(ByteString encoded) {
        return textOf(encoded, REFERENCE);
    }

    /** It passes over the lines without reading or copying them. */
    private static String textOf(ByteString encoded, int wanted) {
        CodedInputStream in = encoded.newCodedInput();
        try {
            int tag = in.readTag();
            while (tag != 0 && tag != wanted) {
                in.skipField(tag);
                tag = in.readTag();
            }
            return tag == 0 ? "" : in.readString();
        } catch (IOException e) {
            throw new UnreadableException("can't be decoded: " + e.getMessage());
        }
    }

    /** False only for an order whose basket a restore has lost. Lines are the first field, so one byte tells. */
    public static boolean hasLines(ByteString encoded) {
        return !encoded.isEmpty() && encoded.byteAt(0) == LINES;
    }

    /** A bit for the place of each of the basket's waits that comes before this step. For a basket without waits it allocates nothing. */
    public static int waitsBefore(Step step, ByteString encoded) {
        List<WaitTerms> waits = waits(encoded);
        int places = 0;
        for (int place = 0; place < waits.size(); place++) {
            places |= waits.get(place).getBefore() == step ? 1 << place : 0;
        }
        return places;
    }

    /** The fields come in the order of their numbers, and each before the waits has a tag of one byte and then its length. */
    public static List<WaitTerms> waits(ByteString encoded) {
        int next = 0;
        while (next < encoded.size() && Byte.toUnsignedInt(encoded.byteAt(next)) < WAITS) {
            int length = 0;
            byte part = -1;
            for (int shift = 0; part < 0; shift += 7) {
                part = encoded.byteAt(++next);
                length |= (part & Byte.MAX_VALUE) << shift;
            }
            next += 1 + length;
        }
        return next < encoded.size() && encoded.byteAt(next) == WAITS
                ? Bytes.decode(Basket.parser(), encoded.substring(next)).getWaitsList()
                : List.of();
    }

    public static ByteString withoutAddress(ByteString encoded) {
        return Bytes.decode(Basket.parser(), encoded).toBuilder()
                .clearShipTo()
                .clearCheckout()
                .build()
                .toByteString();
    }

    /** Forgets the last basket. Throws {@link UnreadableException} if these bytes are none. */
    public PackedBasket read(ByteString encoded) {
        int end = encoded.size();
        if (bytes.length < end) {
            bytes = new byte[end];
        }
        encoded.copyTo(bytes, 0);
        Arrays.fill(slots, 0, firstSlot(lines), 0);
        lines = 0;
        for (at = 0; at < end; ) {
            int tag = (int) readNumber(end);
            long value = readValue(tag, end);
            switch (tag) {
                case LINES -> readLine(value);
                case SHIP_TO -> readAddress(value);
                case CURRENCY -> slots[Text.CURRENCY.slot] = value;
                case ADJUSTMENTS -> slots[Text.ADJUSTMENTS.slot] = value;
                case METADATA -> slots[Text.METADATA.slot] = value;
                case WAITS -> slots[Text.LAST_WAIT.slot] = value;
                case CHECKOUT -> slots[Text.CHECKOUT.slot] = value;
                case CLAIMS -> slots[Text.CLAIMS.slot] = value;
                case REFERENCE -> slots[Text.REFERENCE.slot] = value;
                case PRIVATE_METADATA -> slots[Text.PRIVATE_METADATA.slot] = value;
                default -> {}
            }
        }
        return this;
    }

    public boolean hasAddress() {
        return has(Text.NAME);
    }

    /** Null unless the order's shopper is there. */
    public @Nullable Checkout checkout() {
        return has(Text.CHECKOUT) ? Bytes.decode(Checkout.parser(), copyOf(Text.CHECKOUT)) : null;
    }

    /** Whether the order would rather have a part of its goods than none. */
    public boolean takesWhatIsInStock() {
        return has(Text.LAST_WAIT) && Gates.isShortage(Bytes.decode(WaitTerms.parser(), copyOf(Text.LAST_WAIT)));
    }

    public List<Claim> claims() {
        return has(Text.CLAIMS)
                ? Bytes.decode(Claims.parser(), copyOf(Text.CLAIMS)).getClaimsList()
                : List.of();
    }

    private ByteString copyOf(Text text) {
        return ByteString.copyFrom(bytes, offset(slots[text.slot]), length(slots[text.slot]));
    }

    public int lines() {
        return lines;
    }

    /** The total before any adjustments. */
    public long sumOfLines() {
        long sum = 0;
        for (int line = 0; line < lines; line++) {
            sum = Math.addExact(sum, Math.multiplyExact(quantity(line), unitPrice(line)));
        }
        return sum;
    }

    public String currency() {
        long text = slots[Text.CURRENCY.slot];
        String currency = new String(bytes, offset(text), length(text), UTF_8);
        if (!currency.equals(lastCurrency)) {
            lastCurrency = currency;
        }
        return lastCurrency;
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

    boolean hasMetadata(int line) {
        return length(slots[firstSlot(line) + 3]) > 0;
    }

    void metadata(int line, Sink sink) {
        give(slots[firstSlot(line) + 3], sink);
    }

    boolean has(Text text) {
        return length(slots[text.slot]) > 0;
    }

    void give(Text text, Sink sink) {
        give(slots[text.slot], sink);
    }

    private void give(long text, Sink sink) {
        sink.accept(bytes, offset(text), length(text));
    }

    private void readLine(long line) {
        int first = firstSlot(lines++);
        if (first == slots.length) {
            slots = Arrays.copyOf(slots, firstSlot(2 * lines));
        }
        int end = at;
        for (at = offset(line); at < end; ) {
            int tag = (int) readNumber(end);
            long value = readValue(tag, end);
            switch (tag) {
                case SKU -> slots[first] = value;
                case QUANTITY -> slots[first + 1] = value;
                case UNIT_PRICE -> slots[first + 2] = value;
                case LINE_METADATA -> slots[first + 3] = value;
                default -> {}
            }
        }
    }

    private void readAddress(long address) {
        int end = at;
        for (at = offset(address); at < end; ) {
            int tag = (int) readNumber(end);
            long value = readValue(tag, end);
            int field = tag >>> TYPE_BITS;
            if (field <= LAST_OF_ADDRESS && tag == (field << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED)) {
                slots[field] = value;
            }
        }
    }

    /** Moves past a field's value, and returns its number or where its bytes lie. A basket has fields of no other type. */
    private long readValue(int tag, int end) {
        int type = tag & ((1 << TYPE_BITS) - 1);
        if (tag == type || (type != WIRETYPE_VARINT && type != WIRETYPE_LENGTH_DELIMITED)) {
            throw new UnreadableException("can't be decoded: a basket has the tag " + tag);
        }
        long number = readNumber(end);
        if (type == WIRETYPE_VARINT) {
            return number;
        }
        if (number < 0 || number > end - at) {
            throw cutShort();
        }
        long offset = at;
        at += (int) number;
        return offset << Integer.SIZE | number;
    }

    /** A varint has seven bits in each byte, the lowest first, and the top bit is set in all but the last. */
    private long readNumber(int end) {
        long number = 0;
        for (int shift = 0; at < end && shift < Long.SIZE; shift += 7) {
            byte next = bytes[at++];
            number |= (long) (next & Byte.MAX_VALUE) << shift;
            if (next >= 0) {
                return number;
            }
        }
        throw cutShort();
    }

    private static UnreadableException cutShort() {
        return new UnreadableException("can't be decoded: a basket ends in the middle of a field");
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
