package larkspur.load;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import larkspur.load.v1.AskedClaim;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Place;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Writes the body of a new order. What is empty is left out. */
final class PlaceJson {
    private PlaceJson() {}

    static byte[] of(Place place) {
        Contents contents = place.getContents();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(512);
        try (JsonGenerator out = JsonMapper.shared().createGenerator(bytes)) {
            out.writeStartObject();
            lines(out, contents.getLinesList());
            adjustments(out, contents.getAdjustmentsList());
            metadata(out, contents.getMetadataMap());
            text(out, "currency", contents.getCurrency());
            text(out, "payment_token", place.getPaymentToken());
            address(out, contents.getShipTo());
            claims(out, place.getClaimsList());
            if (place.hasCheckout()) {
                out.writeObjectPropertyStart("payment")
                        .writeBooleanProperty("interactive", true)
                        .writeStringProperty("timeout", place.getCheckout().getTimeoutMillis() + "ms")
                        .writeNumberProperty("tries", place.getCheckout().getTries())
                        .writeEndObject();
            }
            waits(out, contents.getWaitsList());
            if (place.getShortageTimeoutMillis() != 0) {
                out.writeObjectPropertyStart("on_shortage")
                        .writeStringProperty("timeout", place.getShortageTimeoutMillis() + "ms")
                        .writeEndObject();
            }
            out.writeEndObject();
        }
        return bytes.toByteArray();
    }

    private static void lines(JsonGenerator out, List<Contents.Line> lines) {
        out.writeArrayPropertyStart("lines");
        for (Contents.Line line : lines) {
            out.writeStartObject()
                    .writeStringProperty("sku", line.getSku())
                    .writeNumberProperty("quantity", line.getQuantity())
                    .writeNumberProperty("unit_price", line.getUnitPrice());
            metadata(out, line.getMetadataMap());
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    private static void claims(JsonGenerator out, List<AskedClaim> claims) {
        if (!claims.isEmpty()) {
            out.writeArrayPropertyStart("claims");
            for (AskedClaim claim : claims) {
                out.writeStartObject()
                        .writeStringProperty("name", claim.getName())
                        .writeNumberProperty("quantity", claim.getQuantity())
                        .writeNumberProperty("limit", claim.getLimit())
                        .writeStringProperty(
                                "until",
                                Instant.ofEpochMilli(claim.getUntilMicros() / 1000)
                                        .toString())
                        .writeEndObject();
            }
            out.writeEndArray();
        }
    }

    private static void adjustments(JsonGenerator out, List<Contents.Adjustment> adjustments) {
        if (!adjustments.isEmpty()) {
            out.writeArrayPropertyStart("adjustments");
            for (Contents.Adjustment adjustment : adjustments) {
                out.writeStartObject()
                        .writeStringProperty("kind", adjustment.getKind())
                        .writeNumberProperty("amount", adjustment.getAmount());
                text(out, "label", adjustment.getLabel());
                out.writeEndObject();
            }
            out.writeEndArray();
        }
    }

    private static void waits(JsonGenerator out, List<Contents.Wait> waits) {
        if (!waits.isEmpty()) {
            out.writeArrayPropertyStart("waits");
            for (Contents.Wait wait : waits) {
                out.writeStartObject()
                        .writeStringProperty("name", wait.getName())
                        .writeStringProperty("before", wait.getBefore())
                        .writeStringProperty("timeout", wait.getTimeoutMillis() + "ms")
                        .writeStringProperty("then", wait.getThen())
                        .writeEndObject();
            }
            out.writeEndArray();
        }
    }

    private static void metadata(JsonGenerator out, Map<String, String> metadata) {
        if (!metadata.isEmpty()) {
            out.writeObjectPropertyStart("metadata");
            metadata.forEach(out::writeStringProperty);
            out.writeEndObject();
        }
    }

    private static void address(JsonGenerator out, Contents.Address address) {
        out.writeObjectPropertyStart("ship_to");
        text(out, "name", address.getName());
        text(out, "line1", address.getLine1());
        text(out, "city", address.getCity());
        text(out, "postal_code", address.getPostalCode());
        text(out, "country", address.getCountry());
        text(out, "line2", address.getLine2());
        text(out, "region", address.getRegion());
        text(out, "phone", address.getPhone());
        text(out, "email", address.getEmail());
        out.writeEndObject();
    }

    private static void text(JsonGenerator out, String name, String text) {
        if (!text.isEmpty()) {
            out.writeStringProperty(name, text);
        }
    }
}
