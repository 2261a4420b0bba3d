package larkspur.client;

import java.time.Instant;

/** Units that count toward a limit for each customer until that time. A rejection or a cancellation gives them back. */
public record Claim(String name, int quantity, int limit, Instant until) {}
