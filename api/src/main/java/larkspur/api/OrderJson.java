package larkspur.api;

import java.util.Locale;
import larkspur.events.v1.Address;
import larkspur.events.v1.Line;
import larkspur.intake.v1.HistoryEntry;
import larkspur.intake.v1.Order;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/** Writes an order's fields. Every request of a shopper ends here, so their names are encoded only once. */
final class OrderJson {
    private enum Field {
        ID,
        CUSTOMER,
        VERSION,
        STATUS,
        STEP,
        REPLAYS,
        ATTEMPT,
        NEXT_ATTEMPT_AT,
        HOLD,
        CHARGE,
        TOTAL,
        CURRENCY,
        ACCEPTED_AT,
        SKU,
        QUANTITY,
        UNIT_PRICE,
        NAME,
        LINE1,
        LINE2,
        CITY,
        REGION,
        POSTAL_CODE,
        COUNTRY,
        OUTCOME,
        AT;

        @SuppressWarnings("ImmutableEnumChecker") // It only caches its own bytes.
        private final SerializedString encoded = new SerializedString(name().toLowerCase(Locale.ROOT));

        JsonGenerator of(JsonGenerator json) {
            return json.writeName(encoded);
        }
    }

    private OrderJson() {}

    static void write(JsonGenerator json, Order order) {
        Field.ID.of(json).writeString(order.getId());
        Field.CUSTOMER.of(json).writeString(order.getCustomer());
        Field.VERSION.of(json).writeNumber(order.getVersion());
        Field.STATUS.of(json).writeString(Json.encoded(order.getStatus()));
        Field.STEP.of(json).writeString(Json.encoded(order.getStep()));
        Field.REPLAYS.of(json).writeNumber(order.getReplays());
        Field.ATTEMPT.of(json).writeNumber(order.getAttempt());
        Json.time(Field.NEXT_ATTEMPT_AT.of(json), order.getNextAttemptAt());
        Json.reason(json, order.getReason());
        Field.HOLD.of(json).writeString(Json.encoded(order.getHold()));
        Field.CHARGE.of(json).writeString(Json.encoded(order.getCharge()));
        Json.text(json, "tracking_number", order.getTrackingNumber());
        Field.TOTAL.of(json).writeNumber(order.getTotal());
        Field.CURRENCY.of(json).writeString(order.getBasket().getCurrency());
        Json.time(Field.ACCEPTED_AT.of(json), order.getAcceptedAt());
        Json.objects(json, "lines", order.getBasket().getLinesList(), OrderJson::line);
        Json.object(json, "ship_to", order.getBasket().getShipTo(), OrderJson::address);
        Json.objects(json, "history", order.getHistoryList(), OrderJson::historyEntry);
    }

    private static void line(JsonGenerator json, Line line) {
        Field.SKU.of(json).writeString(line.getSku());
        Field.QUANTITY.of(json).writeNumber(line.getQuantity());
        Field.UNIT_PRICE.of(json).writeNumber(line.getUnitPrice());
    }

    /** The optional parts are left out rather than null, so that the address equals the one that was sent. */
    private static void address(JsonGenerator json, Address address) {
        Field.NAME.of(json).writeString(address.getName());
        Field.LINE1.of(json).writeString(address.getLine1());
        if (!address.getLine2().isEmpty()) {
            Field.LINE2.of(json).writeString(address.getLine2());
        }
        Field.CITY.of(json).writeString(address.getCity());
        if (!address.getRegion().isEmpty()) {
            Field.REGION.of(json).writeString(address.getRegion());
        }
        Field.POSTAL_CODE.of(json).writeString(address.getPostalCode());
        Field.COUNTRY.of(json).writeString(address.getCountry());
    }

    private static void historyEntry(JsonGenerator json, HistoryEntry entry) {
        Field.STEP.of(json).writeString(Json.encoded(entry.getStep()));
        Field.OUTCOME.of(json).writeString(Json.encoded(entry.getOutcome()));
        Json.time(Field.AT.of(json), entry.getAt());
    }
}
