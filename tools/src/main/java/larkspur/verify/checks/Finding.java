package larkspur.verify.checks;

import org.jspecify.annotations.Nullable;

/**
 * One case of a broken promise.
 *
 * @param order the id of the order at fault, or null if the case is about a key, a list or a sum
 */
public record Finding(Promise promise, @Nullable String order, String text) {}
