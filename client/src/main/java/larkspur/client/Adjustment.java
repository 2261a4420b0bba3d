package larkspur.client;

import org.jspecify.annotations.Nullable;

/** An amount in minor units that is added to an order's total. That of a discount is negative. */
public record Adjustment(Kind kind, long amount, @Nullable String label) {
    /** What it is for. */
    public enum Kind {
        TAX,
        SHIPPING,
        FEE,
        DISCOUNT
    }

    public Adjustment(Kind kind, long amount) {
        this(kind, amount, null);
    }
}
