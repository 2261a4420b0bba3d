package larkspur.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class OrderInputTest {
    private static final List<String> PIECES = List.of("a", "Z9", "x y", "\"", "\\", "é", "東", "😀");

    private final Random random = new Random(1);

    /** Earlier releases stored what the generated classes write, and a repeat is told by its bytes. */
    @Test
    void encodesABasketAsTheGeneratedClassesDoWhateverTheOrderOfItsFields() {
        OrderInput input = new OrderInput(new Features(() -> 6));
        for (int round = 0; round < 2000; round++) {
            Basket basket = randomBasket();

            byte[] body = JsonMapper.shared().writeValueAsBytes(bodyOf(basket));

            assertThat(input.read(new JsonInput(body)).getBasket()).isEqualTo(basket.toByteString());
        }
    }

    private Basket randomBasket() {
        Basket.Builder basket = Basket.newBuilder().setCurrency("EUR");
        for (int lines = random.nextInt(1, 6); lines > 0; lines--) {
            basket.addLines(Line.newBuilder()
                    .setSku(text())
                    .setQuantity(random.nextInt(1, 300))
                    .setUnitPrice(random.nextLong(1L << random.nextInt(40))));
        }
        return basket.setShipTo(Address.newBuilder()
                        .setName(text())
                        .setLine1(text())
                        .setCity(text())
                        .setCountry("DE")
                        .setLine2(random.nextBoolean() ? text() : "")
                        .setPostalCode(random.nextBoolean() ? text() : ""))
                .build();
    }

    private String text() {
        return PIECES.get(random.nextInt(PIECES.size())).repeat(random.nextInt(1, 80));
    }

    private Map<String, Object> bodyOf(Basket basket) {
        Address to = basket.getShipTo();
        List<?> lines = basket.getLinesList().stream()
                .map(line -> shuffled(Map.of(
                        "sku", line.getSku(), "quantity", line.getQuantity(), "unit_price", line.getUnitPrice())))
                .toList();
        Map<String, Object> address = shuffled(Map.of(
                "name", to.getName(),
                "line1", to.getLine1(),
                "line2", to.getLine2(),
                "city", to.getCity(),
                "postal_code", to.getPostalCode(),
                "country", to.getCountry()));
        return shuffled(Map.of("lines", lines, "ship_to", address, "currency", "eur", "payment_token", "tok"));
    }

    private Map<String, Object> shuffled(Map<String, Object> fields) {
        List<String> names = new ArrayList<>(new TreeSet<>(fields.keySet()));
        Collections.shuffle(names, random);
        Map<String, Object> object = new LinkedHashMap<>();
        names.forEach(name -> object.put(name, fields.get(name)));
        return object;
    }
}
