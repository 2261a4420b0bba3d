package larkspur.client;

/** So many of one item. The price is in minor units, such as cents. */
public record Line(String sku, int quantity, long unitPrice) {}
