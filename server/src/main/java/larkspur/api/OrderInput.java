package larkspur.api;

import static java.util.stream.Collectors.toUnmodifiableSet;
import static larkspur.api.JsonInput.MAX_SAFE_INTEGER;

import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.api.JsonInput.Shape;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.intake.v1.PlaceOrder;

/**
 * Checks a new order, and encodes its basket once and for all. Bodies that mean the same give the same bytes, in every release, so
 * intake can tell a repeat by comparing them.
 */
final class OrderInput {
    private static final int MAX_LINES = 1000;
    private static final int MAX_QUANTITY = 1_000_000;

    private static final Shape ORDER =
            Shape.requiring("lines", "currency", "ship_to").allowing("payment_token", "adjustments", "metadata");
    private static final Shape LINE =
            Shape.requiring("sku", "quantity", "unit_price").allowing("metadata");
    private static final Shape ADDRESS = Shape.requiring("name", "line1", "city", "country")
            .allowing("postal_code", "line2", "region", "phone", "email");

    /** Carriers use XK for Kosovo, which has no code of ISO's. */
    private static final Set<String> COUNTRIES =
            Stream.concat(Stream.of(Locale.getISOCountries()), Stream.of("XK")).collect(toUnmodifiableSet());

    private OrderInput() {}

    /** An order in a currency that is no longer in use is marked {@code repeat_only}. */
    static PlaceOrder.Builder read(JsonInput in) {
        PlaceOrder.Builder order = PlaceOrder.newBuilder();
        Basket.Builder contents = Basket.newBuilder();
        in.document(ORDER, field -> {
            switch (field) {
                case "lines" -> in.array(MAX_LINES, () -> contents.addLines(line(in)));
                case "currency" -> contents.setCurrency(code(in, Currencies.KNOWN, Currencies.RULE));
                case "payment_token" -> order.setPaymentToken(in.textOrEmpty());
                case "ship_to" -> contents.setShipTo(address(in));
                case "adjustments" -> {
                    AdjustmentsInput adjustments = new AdjustmentsInput(in);
                    contents.setAdjustments(adjustments.json());
                    order.setAdjustedBy(adjustments.sum());
                }
                case "metadata" -> contents.setMetadata(MetadataInput.read(in));
                default -> throw new IllegalStateException(field);
            }
        });
        Basket basket = contents.build();
        if (total(basket, order.getAdjustedBy()) > 0 && order.getPaymentToken().isEmpty()) {
            throw Problem.invalid("payment_token", "is missing or blank, and only a total of zero needs none");
        }
        return order.setBasket(basket.toByteString()).setRepeatOnly(!Currencies.isInUse(basket.getCurrency()));
    }

    private static Line line(JsonInput in) {
        Line.Builder line = Line.newBuilder();
        in.object(LINE, field -> {
            switch (field) {
                case "sku" -> line.setSku(in.text());
                case "quantity" -> line.setQuantity((int) in.integer(1, MAX_QUANTITY));
                case "unit_price" -> line.setUnitPrice(in.integer(0, MAX_SAFE_INTEGER));
                case "metadata" -> line.setMetadata(MetadataInput.read(in));
                default -> throw new IllegalStateException(field);
            }
        });
        return line.build();
    }

    private static Address address(JsonInput in) {
        Address.Builder address = Address.newBuilder();
        in.object(ADDRESS, field -> {
            switch (field) {
                case "name" -> address.setName(in.text());
                case "line1" -> address.setLine1(in.text());
                case "line2" -> address.setLine2(in.textOrEmpty());
                case "city" -> address.setCity(in.text());
                case "region" -> address.setRegion(in.textOrEmpty());
                case "postal_code" -> address.setPostalCode(in.textOrEmpty());
                case "country" ->
                    address.setCountry(code(in, COUNTRIES, "must be an ISO 3166-1 alpha-2 code, such as US or GB"));
                case "phone" -> address.setPhone(in.textOrEmpty());
                case "email" -> address.setEmail(in.textOrEmpty());
                default -> throw new IllegalStateException(field);
            }
        });
        return address.build();
    }

    private static String code(JsonInput in, Set<String> known, String rule) {
        String code = in.text().strip().toUpperCase(Locale.ROOT);
        if (!known.contains(code)) {
            throw in.invalid(rule);
        }
        return code;
    }

    private static long total(Basket basket, long adjustedBy) {
        long lines = 0;
        for (Line line : basket.getLinesList()) {
            if (line.getUnitPrice() > (MAX_SAFE_INTEGER - lines) / line.getQuantity()) {
                throw Problem.invalid(
                        "lines", "must have a total (quantity times unit_price) of at most " + MAX_SAFE_INTEGER);
            }
            lines += line.getUnitPrice() * line.getQuantity();
        }
        long total = lines + adjustedBy;
        if (total < 0 || total > MAX_SAFE_INTEGER) {
            throw Problem.invalid(
                    "adjustments", "must leave a total from 0 to " + MAX_SAFE_INTEGER + ", and make it " + total);
        }
        return total;
    }
}
