package larkspur.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A refund that says what it is for. The amount is in minor units, and is never worked out from the lines.
 *
 * @param retryOf the ids of the {@linkplain Order#owedRefunds failed refunds} that it pays again. An empty list says that it is for
 *     something else, and null does not say
 */
public record NewRefund(
        long amount,
        List<LineUnits> lines,
        @Nullable String reason,
        Map<String, String> metadata,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> retryOf) {
    public NewRefund(long amount, List<LineUnits> lines, @Nullable String reason, Map<String, String> metadata) {
        this(amount, lines, reason, metadata, null);
    }

    public NewRefund {
        retryOf = retryOf == null ? null : List.copyOf(retryOf);
        lines = List.copyOf(lines);
        metadata = Map.copyOf(metadata);
    }
}
