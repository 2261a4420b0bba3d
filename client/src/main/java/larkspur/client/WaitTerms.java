package larkspur.client;

import java.time.Duration;
import larkspur.platform.Durations;

/**
 * A point at which an order waits until {@link OrderClient#pass} is called. docs/waits.md has the rules.
 *
 * @param timeout counts from the moment at which the order gets there, as in {@code 30m} or {@code 14d}
 * @param then what happens if nobody has passed it by then
 */
public record WaitTerms(String name, Before before, String timeout, Then then) {
    /** What the order waits before. */
    public enum Before {
        PAYMENT,
        STOCK,
        SHIPPING,
        CONFIRM
    }

    /** What a timeout does. */
    public enum Then {
        PASS,
        CANCEL
    }

    public static WaitTerms of(String name, Before before, Duration timeout, Then then) {
        return new WaitTerms(name, before, Durations.text(timeout), then);
    }
}
