package larkspur.api;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Currency;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.api.JsonInput.Shape;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.intake.v1.PlaceOrder;

/** Reads a new order. Bodies that mean the same give equal messages, so intake can tell a repeat by comparing them. */
final class OrderInput {
    private static final int MAX_LINES = 100;
    private static final int MAX_QUANTITY = 1_000_000;

    private static final Shape ORDER = Shape.requiring("lines", "currency", "payment_token", "ship_to");
    private static final Shape LINE = Shape.requiring("sku", "quantity", "unit_price");
    private static final Shape ADDRESS =
            Shape.requiring("name", "line1", "city", "postal_code", "country").allowing("line2", "region");

    private static final Set<String> CURRENCIES =
            Currency.availableCurrencies().map(Currency::getCurrencyCode).collect(toUnmodifiableSet());
    /** Carriers use XK for Kosovo, which has no code of ISO's. */
    private static final Set<String> COUNTRIES =
            Stream.concat(Stream.of(Locale.getISOCountries()), Stream.of("XK")).collect(toUnmodifiableSet());

    private OrderInput() {}

    static PlaceOrder.Builder read(JsonInput in) {
        PlaceOrder.Builder order = PlaceOrder.newBuilder();
        Basket.Builder basket = Basket.newBuilder();
        in.document(ORDER, field -> {
            switch (field) {
                case "lines" -> in.array(MAX_LINES, () -> basket.addLines(line(in)));
                case "currency" -> basket.setCurrency(code(in, CURRENCIES, "an ISO 4217 code, such as USD"));
                case "payment_token" -> order.setPaymentToken(in.text());
                case "ship_to" -> basket.setShipTo(address(in));
                default -> throw new IllegalStateException(field);
            }
        });
        order.setBasket(basket);
        checkTotal(order.getBasket());
        return order;
    }

    private static Line line(JsonInput in) {
        Line.Builder line = Line.newBuilder();
        in.object(LINE, field -> {
            switch (field) {
                case "sku" -> line.setSku(in.text());
                case "quantity" -> line.setQuantity((int) in.integer(1, MAX_QUANTITY));
                case "unit_price" -> line.setUnitPrice(in.integer(0, JsonInput.MAX_SAFE_INTEGER));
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
                case "postal_code" -> address.setPostalCode(in.text());
                case "country" ->
                    address.setCountry(code(in, COUNTRIES, "an ISO 3166-1 alpha-2 code, such as US or GB"));
                default -> throw new IllegalStateException(field);
            }
        });
        return address.build();
    }

    private static String code(JsonInput in, Set<String> known, String wanted) {
        String code = in.text().strip().toUpperCase(Locale.ROOT);
        if (!known.contains(code)) {
            throw in.invalid("must be " + wanted);
        }
        return code;
    }

    private static void checkTotal(Basket basket) {
        long room = JsonInput.MAX_SAFE_INTEGER;
        for (Line line : basket.getLinesList()) {
            if (line.getUnitPrice() > room / line.getQuantity()) {
                throw Problem.invalid(
                        "lines",
                        "must have a total (quantity times unit_price) of at most " + JsonInput.MAX_SAFE_INTEGER);
            }
            room -= line.getUnitPrice() * line.getQuantity();
        }
    }
}
