package larkspur.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a shopper asks for. The cluster checks it, and names the field that is wrong.
 *
 * @param paymentToken may be null if the total is zero
 */
public record NewOrder(
        List<Line> lines,
        String currency,
        @Nullable String paymentToken,
        Address shipTo,
        List<Adjustment> adjustments,
        Map<String, String> metadata,
        List<Claim> claims) {
    public NewOrder {
        lines = List.copyOf(lines);
        adjustments = List.copyOf(adjustments);
        metadata = Map.copyOf(metadata);
        claims = List.copyOf(claims);
    }

    public NewOrder(List<Line> lines, String currency, @Nullable String paymentToken, Address shipTo) {
        this(lines, currency, paymentToken, shipTo, List.of(), Map.of());
    }

    public NewOrder(
            List<Line> lines,
            String currency,
            @Nullable String paymentToken,
            Address shipTo,
            List<Adjustment> adjustments,
            Map<String, String> metadata) {
        this(lines, currency, paymentToken, shipTo, adjustments, metadata, List.of());
    }

    public NewOrder withAdjustments(Adjustment... all) {
        return new NewOrder(lines, currency, paymentToken, shipTo, List.of(all), metadata, claims);
    }

    public NewOrder withMetadata(Map<String, String> all) {
        return new NewOrder(lines, currency, paymentToken, shipTo, adjustments, all, claims);
    }

    public NewOrder withClaims(Claim... all) {
        return new NewOrder(lines, currency, paymentToken, shipTo, adjustments, metadata, List.of(all));
    }

    /** Leaves out the payment token. */
    @Override
    public String toString() {
        return "NewOrder[lines=%s, currency=%s, shipTo=%s, adjustments=%s, metadata=%s]"
                .formatted(lines, currency, shipTo, adjustments, metadata);
    }
}
