package larkspur.api;

import larkspur.events.v1.Address;
import larkspur.events.v1.Line;
import larkspur.intake.v1.HistoryEntry;
import larkspur.intake.v1.Order;
import tools.jackson.core.JsonGenerator;

/** Writes an order's fields. */
final class OrderJson {
    private OrderJson() {}

    static void write(JsonGenerator json, Order order) {
        json.writeStringProperty("id", order.getId())
                .writeStringProperty("customer", order.getCustomer())
                .writeNumberProperty("version", order.getVersion())
                .writeStringProperty("status", Json.name(order.getStatus()))
                .writeStringProperty("step", Json.name(order.getStep()))
                .writeNumberProperty("replays", order.getReplays())
                .writeNumberProperty("attempt", order.getAttempt());
        Json.time(json, "next_attempt_at", order.getNextAttemptAt());
        Json.reason(json, order.getReason());
        json.writeStringProperty("hold", Json.name(order.getHold()))
                .writeStringProperty("charge", Json.name(order.getCharge()));
        Json.text(json, "tracking_number", order.getTrackingNumber());
        json.writeNumberProperty("total", order.getTotal())
                .writeStringProperty("currency", order.getBasket().getCurrency());
        Json.time(json, "accepted_at", order.getAcceptedAt());
        Json.objects(json, "lines", order.getBasket().getLinesList(), OrderJson::line);
        Json.object(json, "ship_to", order.getBasket().getShipTo(), OrderJson::address);
        Json.objects(json, "history", order.getHistoryList(), OrderJson::historyEntry);
    }

    private static void line(JsonGenerator json, Line line) {
        json.writeStringProperty("sku", line.getSku())
                .writeNumberProperty("quantity", line.getQuantity())
                .writeNumberProperty("unit_price", line.getUnitPrice());
    }

    /** The optional parts are left out rather than null, so that the address equals the one that was sent. */
    private static void address(JsonGenerator json, Address address) {
        json.writeStringProperty("name", address.getName()).writeStringProperty("line1", address.getLine1());
        if (!address.getLine2().isEmpty()) {
            json.writeStringProperty("line2", address.getLine2());
        }
        json.writeStringProperty("city", address.getCity());
        if (!address.getRegion().isEmpty()) {
            json.writeStringProperty("region", address.getRegion());
        }
        json.writeStringProperty("postal_code", address.getPostalCode())
                .writeStringProperty("country", address.getCountry());
    }

    private static void historyEntry(JsonGenerator json, HistoryEntry entry) {
        json.writeStringProperty("step", Json.name(entry.getStep()))
                .writeStringProperty("outcome", Json.name(entry.getOutcome()));
        Json.time(json, "at", entry.getAt());
    }
}
