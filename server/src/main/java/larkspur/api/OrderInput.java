package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableSet;
import static larkspur.api.JsonInput.MAX_SAFE_INTEGER;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.api.JsonInput.Shape;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.events.v1.WaitTerms;
import larkspur.intake.v1.PlaceOrder;
import larkspur.platform.Feature;
import org.jspecify.annotations.Nullable;

/**
 * Checks a new order, and encodes its basket once and for all. Bodies that mean the same give the same bytes, in every release, so
 * intake can tell a repeat by comparing them. For one thread.
 */
final class OrderInput {
    static final int MAX_LINES = 1000;
    static final int MAX_QUANTITY = 1_000_000;

    private static final Shape ORDER = Shape.requiring("lines", "currency", "ship_to")
            .allowing(
                    "payment_token",
                    "adjustments",
                    "metadata",
                    "waits",
                    "claims",
                    "payment",
                    "reference",
                    "private_metadata",
                    "on_shortage");
    private static final Shape LINE =
            Shape.requiring("sku", "quantity", "unit_price").allowing("metadata");
    private static final Shape ADDRESS = Shape.requiring("name", "line1", "city", "country")
            .allowing("postal_code", "line2", "region", "phone", "email");

    /** Carriers use XK for Kosovo, which has no code of ISO's. */
    private static final Set<String> COUNTRIES =
            Stream.concat(Stream.of(Locale.getISOCountries()), Stream.of("XK")).collect(toUnmodifiableSet());

    /** Stands for any sum of lines that is too high. */
    private static final long TOO_HIGH = MAX_SAFE_INTEGER + 1;

    private final MessageEncoder basket = new MessageEncoder();
    /** A line or the address. */
    private final MessageEncoder part = new MessageEncoder();

    private final Features features;
    private String currency = "";
    private List<WaitTerms> waits = List.of();
    private @Nullable WaitTerms shortage;
    private long sumOfLines;
    private long quantity;
    private long unitPrice;

    OrderInput(Features features) {
        this.features = features;
    }

    /** An order in a currency that is no longer in use is marked {@code repeat_only}. */
    PlaceOrder.Builder read(JsonInput in) {
        PlaceOrder.Builder order = PlaceOrder.newBuilder();
        basket.clear();
        sumOfLines = 0;
        waits = List.of();
        shortage = null;
        in.document(ORDER, field -> {
            switch (field) {
                case "lines" -> in.array(MAX_LINES, () -> line(in));
                case "currency" -> currency = code(in, Currencies.KNOWN, Currencies.RULE);
                case "payment_token" -> order.setPaymentToken(in.textOrEmpty());
                case "ship_to" -> {
                    readAddress(in, part);
                    basket.message(Basket.SHIP_TO_FIELD_NUMBER, part);
                }
                case "adjustments" -> {
                    AdjustmentsInput adjustments = new AdjustmentsInput(in);
                    basket.bytes(
                            Basket.ADJUSTMENTS_FIELD_NUMBER, adjustments.json().toByteArray());
                    order.setAdjustedBy(adjustments.sum());
                }
                case "waits" -> {
                    waits = WaitsInput.read(in);
                    if (!waits.isEmpty()) {
                        features.require(Feature.WAITS, field);
                    }
                }
                case "on_shortage" -> {
                    features.require(Feature.AMENDMENTS, field);
                    shortage = WaitsInput.readShortage(in);
                }
                case "metadata" ->
                    basket.bytes(
                            Basket.METADATA_FIELD_NUMBER, MetadataInput.read(in).toByteArray());
                case "payment" ->
                    optional(Feature.CHECKOUT, field, Basket.CHECKOUT_FIELD_NUMBER, CheckoutInput.read(in));
                case "claims" -> optional(Feature.CLAIMS, field, Basket.CLAIMS_FIELD_NUMBER, ClaimsInput.read(in));
                case "reference" ->
                    optional(
                            Feature.REFERENCES,
                            field,
                            Basket.REFERENCE_FIELD_NUMBER,
                            ByteString.copyFromUtf8(in.textOrEmpty()));
                case "private_metadata" ->
                    optional(Feature.REFERENCES, field, Basket.PRIVATE_METADATA_FIELD_NUMBER, MetadataInput.read(in));
                default -> throw new IllegalStateException(field);
            }
        });
        if (total(order.getAdjustedBy()) > 0 && order.getPaymentToken().isEmpty()) {
            throw Problem.invalid("payment_token", "is missing or blank, and only a total of zero needs none");
        }
        for (int place = 0; place < waits.size(); place++) {
            basket.bytes(Basket.WAITS_FIELD_NUMBER, waits.get(place).toByteArray());
        }
        if (shortage != null) {
            basket.bytes(Basket.WAITS_FIELD_NUMBER, shortage.toByteArray());
        }
        basket.bytes(Basket.CURRENCY_FIELD_NUMBER, currency.getBytes(UTF_8));
        return order.setBasket(basket.toByteString()).setRepeatOnly(!Currencies.isInUse(currency));
    }

    private void optional(Feature feature, String field, int number, MessageLite part) {
        optional(feature, field, number, part.toByteString());
    }

    /** A part that asks for nothing is left out. */
    private void optional(Feature feature, String field, int number, ByteString part) {
        if (!part.isEmpty()) {
            features.require(feature, field);
            basket.bytes(number, part.toByteArray());
        }
    }

    private void line(JsonInput in) {
        part.clear();
        in.object(LINE, field -> {
            switch (field) {
                case "sku" -> in.text(part, Line.SKU_FIELD_NUMBER);
                case "quantity" -> quantity = in.integer(1, MAX_QUANTITY);
                case "unit_price" -> unitPrice = in.integer(0, MAX_SAFE_INTEGER);
                case "metadata" ->
                    part.bytes(
                            Line.METADATA_FIELD_NUMBER, MetadataInput.read(in).toByteArray());
                default -> throw new IllegalStateException(field);
            }
        });
        part.number(Line.QUANTITY_FIELD_NUMBER, quantity);
        part.number(Line.UNIT_PRICE_FIELD_NUMBER, unitPrice);
        basket.message(Basket.LINES_FIELD_NUMBER, part);
        sumOfLines = unitPrice > (TOO_HIGH - sumOfLines) / quantity ? TOO_HIGH : sumOfLines + unitPrice * quantity;
    }

    static void readAddress(JsonInput in, MessageEncoder part) {
        part.clear();
        in.object(ADDRESS, field -> {
            switch (field) {
                case "name" -> in.text(part, Address.NAME_FIELD_NUMBER);
                case "line1" -> in.text(part, Address.LINE1_FIELD_NUMBER);
                case "line2" -> in.textOrEmpty(part, Address.LINE2_FIELD_NUMBER);
                case "city" -> in.text(part, Address.CITY_FIELD_NUMBER);
                case "region" -> in.textOrEmpty(part, Address.REGION_FIELD_NUMBER);
                case "postal_code" -> in.textOrEmpty(part, Address.POSTAL_CODE_FIELD_NUMBER);
                case "country" ->
                    part.bytes(
                            Address.COUNTRY_FIELD_NUMBER,
                            code(in, COUNTRIES, "must be an ISO 3166-1 alpha-2 code, such as US or GB")
                                    .getBytes(UTF_8));
                case "phone" -> in.textOrEmpty(part, Address.PHONE_FIELD_NUMBER);
                case "email" -> in.textOrEmpty(part, Address.EMAIL_FIELD_NUMBER);
                default -> throw new IllegalStateException(field);
            }
        });
    }

    private static String code(JsonInput in, Set<String> known, String rule) {
        String code = in.text().strip().toUpperCase(Locale.ROOT);
        if (!known.contains(code)) {
            throw in.invalid(rule);
        }
        return code;
    }

    private long total(long adjustedBy) {
        if (sumOfLines == TOO_HIGH) {
            throw Problem.invalid(
                    "lines", "must have a total (quantity times unit_price) of at most " + MAX_SAFE_INTEGER);
        }
        long total = sumOfLines + adjustedBy;
        if (total < 0 || total > MAX_SAFE_INTEGER) {
            throw Problem.invalid(
                    "adjustments", "must leave a total from 0 to " + MAX_SAFE_INTEGER + ", and make it " + total);
        }
        return total;
    }
}
