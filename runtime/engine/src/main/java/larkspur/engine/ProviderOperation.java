package larkspur.engine;

/** An operation at one region of a provider, such as {@code refund} at region 0 of {@code payment}. */
public record ProviderOperation(String provider, int region, String operation) {}
