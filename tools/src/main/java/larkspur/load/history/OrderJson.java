package larkspur.load.history;

import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenRefund;
import larkspur.load.v1.SeenShipment;
import larkspur.load.v1.SeenWait;
import larkspur.load.v1.Units;
import larkspur.platform.Durations;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the API's orders into the history's form, streaming, since a load reads 100,000 a second. Unknown fields are
 * skipped, and what can't be read throws a {@code JacksonException}.
 */
public final class OrderJson {
    /** The wait that is shown only once the warehouse has reserved a part. It is the last of an order's, and no part of its contents. */
    public static final String SHORTAGE = "shortage";

    private static final Set<String> FINAL_STATUSES = Set.of("confirmed", "rejected", "cancelled");
    private static final Set<String> FINAL_OUTCOMES =
            Set.of("booked", "declined", "out_of_stock", "undeliverable", "cancelled");

    private OrderJson() {}

    public static boolean isFinal(SeenOrder order) {
        return FINAL_STATUSES.contains(order.getStatus());
    }

    /** Its total before any amendment. */
    public static long placedTotal(SeenOrder order) {
        return order.hasAmended() ? order.getOriginalTotal() : order.getTotal();
    }

    public static long digest(Contents contents) {
        byte[] bytes = contents.toByteArray();
        CRC32 high = new CRC32();
        CRC32C low = new CRC32C();
        high.update(bytes);
        low.update(bytes);
        return high.getValue() << 32 | low.getValue();
    }

    /** What an erasure leaves of them. */
    public static Contents erased(Contents contents) {
        Contents.Builder rest = contents.toBuilder().clearShipTo().clearMetadata();
        rest.getLinesBuilderList().forEach(Contents.Line.Builder::clearMetadata);
        return rest.build();
    }

    public static SeenOrder order(byte[] json) {
        try (JsonParser in = open(json)) {
            return order(in);
        }
    }

    public static SeenRefund refund(byte[] json) {
        try (JsonParser in = open(json)) {
            return refund(in);
        }
    }

    private static SeenRefund refund(JsonParser in) {
        SeenRefund.Builder refund = SeenRefund.newBuilder();
        while (nextField(in)) {
            switch (in.currentName()) {
                case "id" -> refund.setId(text(in));
                case "amount" -> refund.setAmount(in.getLongValue());
                case "status" -> refund.setStatus(text(in));
                case "lines" -> refund.addAllLines(units(in));
                default -> in.skipChildren();
            }
        }
        return refund.build();
    }

    /** Adds a page's orders and its cursor to the exchange. */
    public static void page(byte[] json, Exchange.Builder into) {
        try (JsonParser in = open(json)) {
            while (nextField(in)) {
                switch (in.currentName()) {
                    case "orders" -> {
                        while (in.nextToken() == JsonToken.START_OBJECT) {
                            into.addOrders(order(in));
                        }
                    }
                    case "next_cursor" -> into.setNextCursor(text(in));
                    default -> in.skipChildren();
                }
            }
        }
    }

    private static JsonParser open(byte[] json) {
        JsonParser in = JsonMapper.shared().createParser(json);
        if (in.nextToken() != JsonToken.START_OBJECT) {
            throw new StreamReadException(in, "Expected a JSON object");
        }
        return in;
    }

    private static SeenOrder order(JsonParser in) {
        SeenOrder.Builder order = SeenOrder.newBuilder();
        Contents.Builder contents = Contents.newBuilder();
        Set<String> awaitingNotes = Set.of();
        while (nextField(in)) {
            switch (in.currentName()) {
                case "id" -> order.setId(text(in));
                case "customer" -> order.setCustomer(text(in));
                case "version" -> order.setVersion(in.getLongValue());
                case "status" -> order.setStatus(text(in));
                case "step" -> order.setStep(text(in));
                case "replays" -> order.setReplays(in.getIntValue());
                case "recorded_replays" -> order.setReplays(in.getIntValue()).setMayLackReplays(true);
                case "attempt" -> order.setAttempt(in.getIntValue());
                case "next_attempt_at" -> order.setNextAttemptMicros(micros(in, text(in)));
                case "reason" -> order.setReason(text(in));
                case "hold" -> order.setHold(text(in));
                case "charge" -> order.setCharge(text(in));
                case "tracking_number" -> order.setTrackingNumber(text(in));
                case "awaits_dispatch" -> order.setAwaitsDispatch(in.getBooleanValue());
                case "payment_reference" -> order.setPaymentReference(text(in));
                case "decline_code" -> order.setDeclineCode(text(in));
                case "short" -> order.addAllShortLines(units(in));
                case "total" -> order.setTotal(in.getLongValue());
                case "original_total" ->
                    order.setOriginalTotal(in.getLongValue()).setAmended(Contents.getDefaultInstance());
                case "amount_refunded" -> order.setAmountRefunded(in.getLongValue());
                case "refunds" -> {
                    while (in.nextToken() == JsonToken.START_OBJECT) {
                        order.addRefunds(refund(in));
                    }
                }
                case "pending_changes" -> awaitingNotes = refundsAmong(in);
                case "shipments" -> {
                    while (in.nextToken() == JsonToken.START_OBJECT) {
                        order.addShipments(shipment(in));
                    }
                }
                case "waits" -> {
                    while (in.nextToken() == JsonToken.START_OBJECT) {
                        Contents.Wait.Builder terms = Contents.Wait.newBuilder();
                        SeenWait.Builder wait = SeenWait.newBuilder();
                        readWait(in, terms, wait);
                        if (wait.getName().equals("payment")) {
                            order.setPaymentWait(wait);
                        } else {
                            order.addWaits(wait);
                            if (!wait.getName().equals(SHORTAGE)) {
                                contents.addWaits(terms);
                            }
                        }
                    }
                }
                case "accepted_at" -> order.setAcceptedMicros(micros(in, text(in)));
                case "history" -> order.setFinalMicros(finalMicros(in));
                case "currency" -> contents.setCurrency(text(in));
                case "ship_to" -> contents.setShipTo(address(in));
                case "metadata" -> contents.putAllMetadata(metadata(in));
                case "adjustments" -> {
                    while (in.nextToken() == JsonToken.START_OBJECT) {
                        contents.addAdjustments(adjustment(in));
                    }
                }
                case "lines" -> {
                    while (in.nextToken() == JsonToken.START_OBJECT) {
                        contents.addLines(line(in));
                    }
                }
                default -> in.skipChildren();
            }
        }
        for (int index = 0; index < order.getRefundsCount(); index++) {
            order.getRefundsBuilder(index)
                    .setAwaitsNote(
                            awaitingNotes.contains(order.getRefunds(index).getId()));
        }
        Contents shown = contents.build();
        if (order.hasAmended()) {
            order.setAmended(shown);
        }
        return order.setBasketLost(shown.getLinesCount() == 0)
                .setErased(!shown.hasShipTo() && shown.getLinesCount() > 0 && shown.equals(erased(shown)))
                .setContentsDigest(digest(shown))
                .build();
    }

    private static Set<String> refundsAmong(JsonParser changes) {
        Set<String> ids = new HashSet<>();
        while (changes.nextToken() == JsonToken.START_OBJECT) {
            while (nextField(changes)) {
                if (changes.currentName().equals("refund")) {
                    ids.add(text(changes));
                }
                changes.skipChildren();
            }
        }
        return ids;
    }

    private static void readWait(JsonParser in, Contents.Wait.Builder terms, SeenWait.Builder wait) {
        while (nextField(in)) {
            switch (in.currentName()) {
                case "name" -> wait.setName(terms.setName(text(in)).getName());
                case "before" -> terms.setBefore(text(in));
                case "timeout" ->
                    terms.setTimeoutMillis(Durations.parse(text(in)).toMillis());
                case "then" -> terms.setThen(text(in));
                case "state" -> wait.setState(text(in));
                case "until" -> wait.setUntilMicros(micros(in, text(in)));
                case "ended_at" -> wait.setEndedMicros(micros(in, text(in)));
                case "by" -> wait.setBy(text(in));
                case "needs" -> wait.setNeeds(text(in));
                case "tries_left" -> wait.setTriesLeft(in.getIntValue());
                default -> in.skipChildren();
            }
        }
    }

    private static SeenShipment shipment(JsonParser in) {
        SeenShipment.Builder shipment = SeenShipment.newBuilder();
        while (nextField(in)) {
            switch (in.currentName()) {
                case "carrier" -> shipment.setCarrier(text(in));
                case "lines" -> shipment.addAllLines(units(in));
                case "tracking_number" -> shipment.setTrackingNumber(text(in));
                default -> in.skipChildren();
            }
        }
        return shipment.build();
    }

    private static List<Units> units(JsonParser in) {
        List<Units> all = new ArrayList<>();
        while (in.nextToken() == JsonToken.START_OBJECT) {
            Units.Builder units = Units.newBuilder();
            while (nextField(in)) {
                switch (in.currentName()) {
                    case "line" -> units.setLine(in.getIntValue());
                    case "quantity", "available" -> units.setQuantity(in.getIntValue());
                    default -> in.skipChildren();
                }
            }
            all.add(units.build());
        }
        return all;
    }

    private static Contents.Line line(JsonParser in) {
        Contents.Line.Builder line = Contents.Line.newBuilder();
        while (nextField(in)) {
            switch (in.currentName()) {
                case "sku" -> line.setSku(text(in));
                case "quantity" -> line.setQuantity(in.getIntValue());
                case "unit_price" -> line.setUnitPrice(in.getLongValue());
                case "metadata" -> line.putAllMetadata(metadata(in));
                default -> in.skipChildren();
            }
        }
        return line.build();
    }

    private static Contents.Adjustment adjustment(JsonParser in) {
        Contents.Adjustment.Builder adjustment = Contents.Adjustment.newBuilder();
        while (nextField(in)) {
            switch (in.currentName()) {
                case "kind" -> adjustment.setKind(text(in));
                case "amount" -> adjustment.setAmount(in.getLongValue());
                case "label" -> adjustment.setLabel(text(in));
                default -> in.skipChildren();
            }
        }
        return adjustment.build();
    }

    private static Map<String, String> metadata(JsonParser in) {
        Map<String, String> sorted = new TreeMap<>();
        while (nextField(in)) {
            sorted.put(in.currentName(), text(in));
        }
        return sorted;
    }

    private static Contents.Address address(JsonParser in) {
        Contents.Address.Builder address = Contents.Address.newBuilder();
        while (nextField(in)) {
            switch (in.currentName()) {
                case "name" -> address.setName(text(in));
                case "line1" -> address.setLine1(text(in));
                case "line2" -> address.setLine2(text(in));
                case "city" -> address.setCity(text(in));
                case "region" -> address.setRegion(text(in));
                case "postal_code" -> address.setPostalCode(text(in));
                case "country" -> address.setCountry(text(in));
                case "phone" -> address.setPhone(text(in));
                case "email" -> address.setEmail(text(in));
                default -> in.skipChildren();
            }
        }
        return address.build();
    }

    private static long finalMicros(JsonParser in) {
        long micros = 0;
        while (in.nextToken() == JsonToken.START_OBJECT) {
            String outcome = "";
            String at = "";
            while (nextField(in)) {
                switch (in.currentName()) {
                    case "outcome" -> outcome = text(in);
                    case "at" -> at = text(in);
                    default -> in.skipChildren();
                }
            }
            if (FINAL_OUTCOMES.contains(outcome) && !at.isEmpty()) {
                micros = Math.max(micros, micros(in, at));
            }
        }
        return micros;
    }

    /** Moves to the value of the object's next field that isn't null. */
    private static boolean nextField(JsonParser in) {
        while (in.nextName() != null) {
            if (in.nextToken() != JsonToken.VALUE_NULL) {
                return true;
            }
        }
        return false;
    }

    private static String text(JsonParser in) {
        if (!in.currentToken().isScalarValue()) {
            throw new StreamReadException(in, "Expected text in " + in.currentName());
        }
        return in.getString();
    }

    private static long micros(JsonParser in, String time) {
        try {
            return Micros.parse(time);
        } catch (DateTimeException e) {
            throw new StreamReadException(in, "Not an RFC 3339 time: " + time, e);
        }
    }
}
