package larkspur.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import larkspur.platform.Durations;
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
        @Nullable Checkout payment,
        @Nullable OnShortage onShortage) {

    /** How long the order waits for its shopper if the warehouse has only a part of it, as in {@code 10m}. */
    public record OnShortage(String timeout) {}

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
        this(
                lines,
                currency,
                paymentToken,
                shipTo,
                adjustments,
                metadata,
                List.of(),
                null,
                Map.of(),
                List.of(),
                null,
                null);
    }

    public NewOrder withAdjustments(Adjustment... all) {
        return with(copy -> copy.adjustments = List.of(all));
    }

    public NewOrder withMetadata(Map<String, String> all) {
        return with(copy -> copy.metadata = all);
    }

    public NewOrder withClaims(Claim... all) {
        return with(copy -> copy.claims = List.of(all));
    }

    /** Your own number for the order, which the feed and the providers get too. */
    public NewOrder withReference(String number) {
        return with(copy -> copy.reference = number);
    }

    /** Metadata that neither the customer nor a provider sees. */
    public NewOrder withPrivateMetadata(Map<String, String> all) {
        return with(copy -> copy.privateMetadata = all);
    }

    public NewOrder withWaits(WaitTerms... all) {
        return with(copy -> copy.waits = List.of(all));
    }

    public NewOrder withPayment(Checkout checkout) {
        return with(copy -> copy.payment = checkout);
    }

    /** If some goods are lacking, the order is not rejected. It opens the wait {@code shortage}, which an {@link Amendment} passes. */
    public NewOrder withOnShortage(Duration timeout) {
        return with(copy -> copy.onShortage = new OnShortage(Durations.text(timeout)));
    }

    /** Leaves out the payment token. */
    @Override
    public String toString() {
        return "NewOrder[lines=%s, currency=%s, shipTo=%s, adjustments=%s, metadata=%s, waits=%s]"
                .formatted(lines, currency, shipTo, adjustments, metadata, waits);
    }

    private NewOrder with(Consumer<Options> change) {
        Options copy = new Options();
        change.accept(copy);
        return new NewOrder(
                lines,
                currency,
                paymentToken,
                shipTo,
                copy.adjustments,
                copy.metadata,
                copy.claims,
                copy.reference,
                copy.privateMetadata,
                copy.waits,
                copy.payment,
                copy.onShortage);
    }

    /** A copy of the order's optional parts. */
    private final class Options {
        List<Adjustment> adjustments = NewOrder.this.adjustments;
        Map<String, String> metadata = NewOrder.this.metadata;
        List<Claim> claims = NewOrder.this.claims;

        @Nullable
        String reference = NewOrder.this.reference;

        Map<String, String> privateMetadata = NewOrder.this.privateMetadata;
        List<WaitTerms> waits = NewOrder.this.waits;

        @Nullable
        Checkout payment = NewOrder.this.payment;

        @Nullable
        OnShortage onShortage = NewOrder.this.onShortage;
    }
}
