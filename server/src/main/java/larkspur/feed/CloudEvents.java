package larkspur.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ethlo.time.ITU;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import larkspur.events.BasketJson;
import larkspur.events.JsonBuffer;
import larkspur.events.LinesJson;
import larkspur.events.OrderRef;
import larkspur.events.Steps;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedEvent.Kind;
import larkspur.intake.v1.Wait;
import larkspur.spi.TraceContext;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Writes an event in the JSON format of CloudEvents 1.0. The same event always gives the same bytes. */
final class CloudEvents {
    static final String CONTENT_TYPE = "application/cloudevents+json; charset=UTF-8";

    private static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();
    private static final Map<Kind, String> TYPES = new EnumMap<>(Kind.class);
    private static final Set<Kind> REPEATABLE =
            EnumSet.of(Kind.ORDER_STUCK, Kind.ORDER_REPLAYED, Kind.PAYMENT_CAPTURE_FAILED);
    private static final int USUAL_BYTES = 512;
    private static final byte[] CURRENCY = JsonBuffer.fragment(",'currency':");
    private static final byte[] LINES = JsonBuffer.fragment(",'lines':");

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
                    .writeStringProperty("id", id + "." + idWithinOrder(event))
                    .writeStringProperty("source", "/larkspur/orders")
                    .writeStringProperty("type", type)
                    .writeStringProperty("subject", id)
                    .writeStringProperty("time", time(event.getAt()))
                    .writeNumberProperty("ordersequence", event.getSequence());
            writeIfAny(json, "traceparent", TraceContext.parentIn(event.getTraceparent()));
            writeIfAny(json, "tracestate", TraceContext.stateIn(event.getTraceparent()));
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

    /** Recovery may tell an event again under a higher number. One that happens only once for an order keeps its id all the same. */
    private static String idWithinOrder(FeedEvent event) {
        if (event.hasRefund()) {
            return name(event.getKind()) + "." + event.getRefund().getId();
        }
        if (event.hasShipment()) {
            return name(event.getKind()) + "."
                    + HexFormat.of().toHexDigits(event.getShipment().getKeyDigest());
        }
        if (event.hasWait()) {
            return name(event.getKind()) + "." + event.getWait().getTerms().getName()
                    + (event.getWait().getOpening() == 0
                            ? ""
                            : "." + event.getWait().getOpening());
        }
        if (!event.getOccasion().isEmpty()) {
            return name(event.getKind()) + "." + event.getOccasion();
        }
        return event.getIdByKind() && !REPEATABLE.contains(event.getKind())
                ? name(event.getKind())
                : Integer.toString(event.getSequence());
    }

    private static void writeDetails(JsonGenerator json, FeedEvent event) {
        writeIfAny(json, "reference", event.getReference());
        writeIfAny(json, "by", event.getBy());
        if (event.hasRefund()) {
            json.writeStringProperty("refund", event.getRefund().getId())
                    .writeNumberProperty("amount", event.getRefund().getAmount());
            writeIfAny(json, "provider_reference", event.getRefund().getProviderReference());
            writeRaw(
                    json,
                    LinesJson.linesField(new JsonBuffer(), event.getRefund().getLinesList()));
        }
        if (event.hasShipment()) {
            json.writeStringProperty("carrier", event.getShipment().getCarrier())
                    .writeStringProperty("tracking_number", event.getShipment().getTrackingNumber());
            writeRaw(
                    json,
                    LinesJson.linesField(new JsonBuffer(), event.getShipment().getLinesList()));
        }
        if (event.hasWait()) {
            Wait wait = event.getWait();
            json.writeStringProperty("wait", wait.getTerms().getName())
                    .writeStringProperty("before", Steps.waitsAt(wait.getTerms().getBefore()));
            writeIfAny(json, "until", wait.getUntil() == 0 ? "" : time(wait.getUntil()));
            writeIfAny(json, "by", wait.getEnd().getBy());
            writeIfAny(json, "needs", wait.getNeeds() == Wait.Need.NOTHING ? "" : name(wait.getNeeds()));
            writeIfAny(json, "payment_reference", wait.getPaymentReference());
            writeIfAny(json, "decline_code", wait.getDeclineCode());
            writeRaw(json, LinesJson.shortField(new JsonBuffer(), wait.getShortLines()));
        }
        if (event.hasStep()) {
            json.writeStringProperty("step", name(event.getStep()));
        }
        if (event.getReason() != Reason.NO_REASON) {
            json.writeStringProperty("reason", name(event.getReason()));
        }
        writeIfAny(json, "tracking_number", event.getTrackingNumber());
        writeIfAny(json, "payment_reference", event.getPaymentReference());
        if (event.getReason() == Reason.OUT_OF_STOCK) {
            writeRaw(json, LinesJson.shortField(new JsonBuffer(), event.getDeclineCode()));
        } else {
            writeIfAny(json, "decline_code", event.getDeclineCode());
        }
        if (!event.getBasket().isEmpty()) {
            json.writeNumberProperty("total", event.getTotal()).writeRaw(fieldsOf(event.getBasket()));
        }
    }

    /** Each with the comma before it. */
    private static String fieldsOf(ByteString encoded) {
        JsonBuffer json = new JsonBuffer();
        BasketJson basket = new BasketJson(json);
        basket.read(encoded);
        json.raw(CURRENCY);
        basket.currency();
        json.raw(LINES);
        basket.lines(true);
        basket.adjustmentsField();
        basket.metadataField();
        basket.privateMetadataField();
        return new String(json.toByteArray(), UTF_8);
    }

    private static void writeRaw(JsonGenerator json, JsonBuffer fields) {
        json.writeRaw(new String(fields.toByteArray(), UTF_8));
    }

    private static String time(long millis) {
        return ITU.formatUtcMilli(Instant.ofEpochMilli(millis).atOffset(ZoneOffset.UTC));
    }

    private static void writeIfAny(JsonGenerator json, String name, String text) {
        if (!text.isEmpty()) {
            json.writeStringProperty(name, text);
        }
    }

    private static String name(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
