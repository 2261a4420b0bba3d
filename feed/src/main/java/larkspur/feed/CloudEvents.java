package larkspur.feed;

import com.ethlo.time.ITU;
import java.io.ByteArrayOutputStream;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import larkspur.events.OrderRef;
import larkspur.events.v1.Line;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedEvent.Kind;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Reads and writes an event in the JSON format of CloudEvents 1.0. The same event always gives the same bytes. */
final class CloudEvents {
    static final String CONTENT_TYPE = "application/cloudevents+json; charset=UTF-8";

    private static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();
    private static final Map<Kind, String> TYPES = new EnumMap<>(Kind.class);
    private static final int USUAL_BYTES = 512;

    static {
        Arrays.stream(Kind.values())
                .filter(kind -> kind != Kind.UNRECOGNIZED)
                .forEach(kind -> TYPES.put(kind, "larkspur." + name(kind).replaceFirst("_", ".") + ".v1"));
    }

    private CloudEvents() {}

    static byte[] write(FeedEvent event) {
        String type = TYPES.get(event.getKind());
        if (type == null) {
            throw new IllegalStateException(
                    "an event of kind " + event.getKindValue() + " needs a later version of this node");
        }
        OrderRef order = new OrderRef(event.getOrder());
        String id = order.id();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(USUAL_BYTES);
        try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), bytes)) {
            json.writeStartObject()
                    .writeStringProperty("specversion", "1.0")
                    .writeStringProperty("id", id + "." + event.getSequence())
                    .writeStringProperty("source", "/larkspur/orders")
                    .writeStringProperty("type", type)
                    .writeStringProperty("subject", id)
                    .writeStringProperty(
                            "time",
                            ITU.formatUtcMilli(
                                    Instant.ofEpochMilli(event.getAt()).atOffset(ZoneOffset.UTC)))
                    .writeNumberProperty("ordersequence", event.getSequence());
            if (!event.getTraceparent().isEmpty()) {
                json.writeStringProperty("traceparent", event.getTraceparent());
            }
            json.writeStringProperty("datacontenttype", "application/json")
                    .writeObjectPropertyStart("data")
                    .writeStringProperty("order", id)
                    .writeStringProperty("customer", order.customer())
                    .writeNumberProperty("version", event.getVersion());
            writeDetails(json, event);
            json.writeEndObject().writeEndObject();
        }
        return bytes.toByteArray();
    }

    /** The kind, order, sequence, time and version of an event. Empty for anything else that a topic may hold. */
    static Optional<FeedEvent> read(byte[] bytes) {
        Map<String, String> fields = new HashMap<>();
        try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), bytes)) {
            for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
                if (token.isScalarValue()) {
                    fields.put(json.currentName(), json.getString());
                }
            }
            Optional<Kind> kind = TYPES.keySet().stream()
                    .filter(each -> Objects.equals(TYPES.get(each), fields.get("type")))
                    .findAny();
            Optional<OrderRef> order =
                    OrderRef.parse(fields.getOrDefault("customer", ""), fields.getOrDefault("subject", ""));
            if (kind.isEmpty() || order.isEmpty()) {
                return Optional.empty();
            }
            return Optional.of(FeedEvent.newBuilder()
                    .setKind(kind.get())
                    .setOrder(order.get().key())
                    .setSequence(Integer.parseInt(fields.getOrDefault("ordersequence", "")))
                    .setAt(Instant.parse(fields.getOrDefault("time", "")).toEpochMilli())
                    .setVersion(Long.parseLong(fields.getOrDefault("version", "")))
                    .build());
        } catch (JacksonException | NumberFormatException | DateTimeException _) {
            return Optional.empty();
        }
    }

    private static void writeDetails(JsonGenerator json, FeedEvent event) {
        if (event.hasStep()) {
            json.writeStringProperty("step", name(event.getStep()));
        }
        if (event.getReason() != Reason.NO_REASON) {
            json.writeStringProperty("reason", name(event.getReason()));
        }
        if (!event.getTrackingNumber().isEmpty()) {
            json.writeStringProperty("tracking_number", event.getTrackingNumber());
        }
        if (event.hasBasket()) {
            json.writeNumberProperty("total", event.getTotal())
                    .writeStringProperty("currency", event.getBasket().getCurrency())
                    .writeArrayPropertyStart("lines");
            for (Line line : event.getBasket().getLinesList()) {
                json.writeStartObject()
                        .writeStringProperty("sku", line.getSku())
                        .writeNumberProperty("quantity", line.getQuantity())
                        .writeNumberProperty("unit_price", line.getUnitPrice())
                        .writeEndObject();
            }
            json.writeEndArray();
        }
    }

    private static String name(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
