package larkspur.client;

import java.time.Duration;
import larkspur.platform.Durations;
import org.jspecify.annotations.Nullable;

/**
 * Says that an order's shopper is there, so that its payment may wait for a challenge or for another card. docs/checkout.md has the rules.
 *
 * @param timeout of each such wait, as in {@code 30m}
 * @param tries how many cards may be tried
 */
public record Checkout(boolean interactive, @Nullable String returnUrl, String timeout, int tries) {
    public static Checkout of(@Nullable String returnUrl, Duration timeout, int tries) {
        return new Checkout(true, returnUrl, Durations.text(timeout), tries);
    }
}
