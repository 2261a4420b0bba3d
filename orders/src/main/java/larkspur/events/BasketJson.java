package larkspur.events;

import static larkspur.events.JsonBuffer.fragment;

import com.google.protobuf.ByteString;
import larkspur.events.PackedBasket.Text;
import larkspur.events.v1.Checkout;

/** Writes the parts of an encoded basket as JSON, in the one form that customers, providers and the feed all see. For one thread. */
public final class BasketJson {

    private static final byte[] SKU = fragment("{'sku':");
    private static final byte[] QUANTITY = fragment(",'quantity':");
    private static final byte[] UNIT_PRICE = fragment(",'unit_price':");
    private static final byte[] METADATA = fragment(",'metadata':");
    private static final byte[] PRIVATE_METADATA = fragment(",'private_metadata':");
    private static final byte[] REFERENCE = fragment(",'reference':");
    private static final byte[] ADJUSTMENTS = fragment(",'adjustments':");
    private static final byte[] INTERACTIVE = fragment(",'interactive':true");
    private static final byte[] PARTIAL = fragment(",'partial':true");
    private static final byte[] RETURN_URL = fragment(",'return_url':");

    /** An optional part is left out rather than null, so that the address equals the one that was sent. */
    @SuppressWarnings("ArrayRecordComponent")
    private record AddressPart(byte[] before, Text text, boolean optional) {}

    private static final AddressPart[] ADDRESS = {
        new AddressPart(fragment("{'name':"), Text.NAME, false),
        new AddressPart(fragment(",'line1':"), Text.LINE1, false),
        new AddressPart(fragment(",'line2':"), Text.LINE2, true),
        new AddressPart(fragment(",'city':"), Text.CITY, false),
        new AddressPart(fragment(",'region':"), Text.REGION, true),
        new AddressPart(fragment(",'postal_code':"), Text.POSTAL_CODE, true),
        new AddressPart(fragment(",'country':"), Text.COUNTRY, false),
        new AddressPart(fragment(",'phone':"), Text.PHONE, true),
        new AddressPart(fragment(",'email':"), Text.EMAIL, true)
    };

    private final PackedBasket basket = new PackedBasket();
    private final JsonBuffer json;
    private final PackedBasket.Sink string;
    private final PackedBasket.Sink raw;

    public BasketJson(JsonBuffer json) {
        this.json = json;
        this.string = json::string;
        this.raw = json::raw;
    }

    public ByteString claimsMemo() {
        return ClaimMemos.of(basket.claims());
    }

    /** Chooses the basket that the other methods write. See {@link PackedBasket#read}. */
    public void read(ByteString encoded) {
        basket.read(encoded);
    }

    public void currency() {
        basket.give(Text.CURRENCY, string);
    }

    public void skus() {
        json.raw('[');
        for (int i = 0; i < basket.lines(); i++) {
            json.beforeEntry(i);
            basket.sku(i, string);
        }
        json.raw(']');
    }

    public void lines(boolean priced) {
        json.raw('[');
        for (int i = 0; i < basket.lines(); i++) {
            json.beforeEntry(i).raw(SKU);
            basket.sku(i, string);
            json.raw(QUANTITY).number(basket.quantity(i));
            if (priced) {
                json.raw(UNIT_PRICE).number(basket.unitPrice(i));
            }
            if (basket.hasMetadata(i)) {
                json.raw(METADATA);
                basket.metadata(i, raw);
            }
            json.raw('}');
        }
        json.raw(']');
    }

    public boolean anyLineHasMetadata() {
        for (int i = 0; i < basket.lines(); i++) {
            if (basket.hasMetadata(i)) {
                return true;
            }
        }
        return false;
    }

    /** Writes the field with its comma and name, or nothing if the order has none. */
    public void adjustmentsField() {
        field(ADJUSTMENTS, Text.ADJUSTMENTS);
    }

    /** See {@link #adjustmentsField}. */
    public void metadataField() {
        field(METADATA, Text.METADATA);
    }

    /** What lets the warehouse reserve less than is asked, or nothing. */
    public void partialField() {
        if (basket.takesWhatIsInStock()) {
            json.raw(PARTIAL);
        }
    }

    /** What tells payment's provider that the shopper is there, or nothing. */
    public void interactiveFields() {
        Checkout checkout = basket.checkout();
        if (checkout != null) {
            json.raw(INTERACTIVE);
            if (!checkout.getReturnUrl().isEmpty()) {
                json.raw(RETURN_URL).string(checkout.getReturnUrl());
            }
        }
    }

    /** See {@link #adjustmentsField}. Neither customers nor providers may see it. */
    public void privateMetadataField() {
        field(PRIVATE_METADATA, Text.PRIVATE_METADATA);
    }

    /** See {@link #adjustmentsField}. */
    public void referenceField() {
        if (basket.has(Text.REFERENCE)) {
            json.raw(REFERENCE);
            basket.give(Text.REFERENCE, string);
        }
    }

    private void field(byte[] name, Text value) {
        if (basket.has(value)) {
            json.raw(name);
            basket.give(value, raw);
        }
    }

    /** Null if the basket has no address, as when a restore has lost it. */
    public void address() {
        if (!basket.has(Text.NAME)) {
            json.nullValue();
            return;
        }
        for (AddressPart part : ADDRESS) {
            if (!part.optional() || basket.has(part.text())) {
                json.raw(part.before());
                basket.give(part.text(), string);
            }
        }
        json.raw('}');
    }
}
