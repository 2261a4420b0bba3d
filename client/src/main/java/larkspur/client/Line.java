package larkspur.client;

import java.util.Map;

/** So many of one item. The price is in minor units, such as cents. The metadata is your own, such as the seller, and providers get it. */
public record Line(String sku, int quantity, long unitPrice, Map<String, String> metadata) {
    public Line {
        metadata = Map.copyOf(metadata);
    }

    public Line(String sku, int quantity, long unitPrice) {
        this(sku, quantity, unitPrice, Map.of());
    }
}
