package larkspur.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A refund that says what it is for. The amount is in minor units, and is never worked out from the lines.
 *
 * @param retryOf the ids of the failed refunds that it pays again
 */
public record NewRefund(
        long amount,
        List<LineUnits> lines,
        @Nullable String reason,
        Map<String, String> metadata,
        List<String> retryOf) {
    public NewRefund(long amount, List<LineUnits> lines, @Nullable String reason, Map<String, String> metadata) {
        this(amount, lines, reason, metadata, List.of());
    }

    public NewRefund {
        retryOf = List.copyOf(retryOf);
        lines = List.copyOf(lines);
        metadata = Map.copyOf(metadata);
    }
}
