package larkspur.client;

/** One parcel of an order, as the warehouse reported it after its booking. */
public record Shipment(String carrier, String trackingNumber) {}
