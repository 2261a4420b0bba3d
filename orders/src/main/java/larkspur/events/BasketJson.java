package larkspur.events;

import static larkspur.events.JsonBuffer.fragment;

import com.google.protobuf.ByteString;
import larkspur.events.PackedBasket.Text;

/** Writes the parts of an encoded basket as JSON values, in the one form that customers and providers both see. For one thread. */
public final class BasketJson {
    private static final byte[] NULL = fragment("null");
    private static final byte[] SKU = fragment("{'sku':");
    private static final byte[] QUANTITY = fragment(",'quantity':");
    private static final byte[] UNIT_PRICE = fragment(",'unit_price':");

    /** An optional part is left out rather than null, so that the address equals the one that was sent. */
    @SuppressWarnings("ArrayRecordComponent")
    private record AddressPart(byte[] before, Text text, boolean optional) {}

    private static final AddressPart[] ADDRESS = {
        new AddressPart(fragment("{'name':"), Text.NAME, false),
        new AddressPart(fragment(",'line1':"), Text.LINE1, false),
        new AddressPart(fragment(",'line2':"), Text.LINE2, true),
        new AddressPart(fragment(",'city':"), Text.CITY, false),
        new AddressPart(fragment(",'region':"), Text.REGION, true),
        new AddressPart(fragment(",'postal_code':"), Text.POSTAL_CODE, false),
        new AddressPart(fragment(",'country':"), Text.COUNTRY, false)
    };

    private final PackedBasket basket = new PackedBasket();
    private final JsonBuffer json;
    private final PackedBasket.Sink string;

    public BasketJson(JsonBuffer json) {
        this.json = json;
        this.string = json::string;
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
            json.raw('}');
        }
        json.raw(']');
    }

    public void address() {
        if (basket.lines() == 0) {
            // A restore has lost the basket.
            json.raw(NULL);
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
