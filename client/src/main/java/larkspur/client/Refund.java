package larkspur.client;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Money that goes back to an order's card, as one answer showed it. The amount is in minor units. */
public record Refund(
        String id,
        long amount,
        Status status,
        List<LineUnits> lines,
        @Nullable Instant requestedAt,
        @Nullable Instant settledAt,
        @Nullable String providerReference,
        @Nullable String reason,
        Map<String, String> metadata) {
    /** A pending refund counts toward the order's total, and a failed one does not. */
    public enum Status {
        PENDING,
        REFUNDED,
        FAILED
    }
}
