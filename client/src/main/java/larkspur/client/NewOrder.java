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
        List<Claim> claims,
        @Nullable String reference,
        Map<String, String> privateMetadata,
        List<WaitTerms> waits,
        @Nullable Checkout payment) {
    public NewOrder {
        lines = List.copyOf(lines);
        adjustments = List.copyOf(adjustments);
        metadata = Map.copyOf(metadata);
        claims = List.copyOf(claims);
        privateMetadata = Map.copyOf(privateMetadata);
        waits = List.copyOf(waits);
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
        this(lines, currency, paymentToken, shipTo, adjustments, metadata, List.of(), null, Map.of(), List.of(), null);
    }

    public NewOrder withAdjustments(Adjustment... all) {
        return new NewOrder(
                lines,
                currency,
                paymentToken,
                shipTo,
                List.of(all),
                metadata,
                claims,
                reference,
                privateMetadata,
                waits,
                payment);
    }

    public NewOrder withMetadata(Map<String, String> all) {
        return new NewOrder(
                lines,
                currency,
                paymentToken,
                shipTo,
                adjustments,
                all,
                claims,
                reference,
                privateMetadata,
                waits,
                payment);
    }

    public NewOrder withClaims(Claim... all) {
        return new NewOrder(
                lines,
                currency,
                paymentToken,
                shipTo,
                adjustments,
                metadata,
                List.of(all),
                reference,
                privateMetadata,
                waits,
                payment);
    }

    /** Your own number for the order, which the feed and the providers get too. */
    public NewOrder withReference(String number) {
        return new NewOrder(
                lines,
                currency,
                paymentToken,
                shipTo,
                adjustments,
                metadata,
                claims,
                number,
                privateMetadata,
                waits,
                payment);
    }

    /** Metadata that neither the customer nor a provider sees. */
    public NewOrder withPrivateMetadata(Map<String, String> all) {
        return new NewOrder(
                lines, currency, paymentToken, shipTo, adjustments, metadata, claims, reference, all, waits, payment);
    }

    public NewOrder withWaits(WaitTerms... all) {
        return new NewOrder(
                lines,
                currency,
                paymentToken,
                shipTo,
                adjustments,
                metadata,
                claims,
                reference,
                privateMetadata,
                List.of(all),
                payment);
    }

    public NewOrder withPayment(Checkout checkout) {
        return new NewOrder(
                lines,
                currency,
                paymentToken,
                shipTo,
                adjustments,
                metadata,
                claims,
                reference,
                privateMetadata,
                waits,
                checkout);
    }

    /** Leaves out the payment token. */
    @Override
    public String toString() {
        return "NewOrder[lines=%s, currency=%s, shipTo=%s, adjustments=%s, metadata=%s, waits=%s]"
                .formatted(lines, currency, shipTo, adjustments, metadata, waits);
    }
}
