package larkspur.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A refund that says what it is for. The amount is in minor units, and is never worked out from the lines. */
public record NewRefund(
        long amount, List<LineUnits> lines, @Nullable String reason, Map<String, String> metadata) {
    public NewRefund {
        lines = List.copyOf(lines);
        metadata = Map.copyOf(metadata);
    }
}
