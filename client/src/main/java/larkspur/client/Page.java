package larkspur.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of a customer's orders, newest first.
 *
 * @param nextCursor null on the last page
 */
public record Page(List<Order> orders, @Nullable String nextCursor) {}
