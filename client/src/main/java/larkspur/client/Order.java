package larkspur.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An order as one answer showed it. docs/api.md describes each field. */
public record Order(
        String id,
        String customer,
        long version,
        Status status,
        Step step,
        @Nullable Integer replays,
        @Nullable Integer attempt,
        @Nullable Instant nextAttemptAt,
        @Nullable String reason,
        Hold hold,
        Charge charge,
        @Nullable String paymentReference,
        @Nullable String declineCode,
        @JsonProperty("short") List<ShortLine> shortLines,
        @Nullable String trackingNumber,
        boolean awaitsDispatch,
        long total,
        @Nullable Long originalTotal,
        String currency,
        Instant acceptedAt,
        List<Line> lines,
        List<Adjustment> adjustments,
        Map<String, String> metadata,
        @Nullable String reference,
        Map<String, String> privateMetadata,
        @Nullable Address shipTo,
        List<Shipment> shipments,
        List<Refund> refunds,
        List<OwedRefund> owedRefunds,
        List<Wait> waits,
        List<PendingChange> pendingChanges,
        List<Action> actions,
        List<Entry> history) {

    /** A stuck order is not final: it moves again if an operator replays or cancels it. */
    public enum Status {
        PENDING,
        STUCK,
        REPLAYING,
        CONFIRMED,
        REJECTED,
        CANCELLED
    }

    /** In the order in which they are taken. */
    public enum Step {
        PAYMENT,
        STOCK,
        SHIPPING,
        DONE
    }

    /** On the card. */
    public enum Hold {
        NONE,
        UNKNOWN,
        HELD
    }

    /** Only a confirmed order leaves {@code UNCHARGED}, and a free one never does. */
    public enum Charge {
        UNCHARGED,
        CHARGING,
        CHARGED,
        FAILED
    }

    /**
     * A change that takes effect by itself once a provider has a note of it.
     *
     * @param kind {@code cancellation}, {@code dismissal}, {@code pass}, {@code refund} or {@code shipment}
     * @param refund the id of one of the order's refunds
     * @param waitName the name of one of its waits
     */
    public record PendingChange(
            String kind,
            @Nullable String refund,
            @Nullable Shipment shipment,
            @JsonProperty("wait") @Nullable String waitName) {}

    /**
     * One of the waits that the order was placed with, or one of those named {@code payment} and {@code shortage}.
     *
     * @param until when it times out, once it has opened
     * @param by who has passed it, or {@code timeout}
     * @param needs of the wait {@code payment}: {@code action} or {@code payment_token}
     */
    public record Wait(
            String name,
            WaitTerms.Before before,
            String timeout,
            WaitTerms.Then then,
            State state,
            @Nullable Instant until,
            @Nullable Instant endedAt,
            @Nullable String by,
            @Nullable String note,
            @Nullable String needs,
            int triesLeft,
            @Nullable String declineCode) {
        /** A wait is closed if its order has ended before it was passed. */
        public enum State {
            AHEAD,
            OPEN,
            PASSED,
            CLOSED
        }
    }

    /**
     * A change that somebody has asked for.
     *
     * @param subject the refund's id, the shipment's tracking number or the wait's name
     */
    public record Action(
            String verb, Instant at, String by, @Nullable String subject) {}

    /** A refund that has failed, with the most that it still owes in minor units. */
    public record OwedRefund(String id, long amount) {}

    /** A line for which the warehouse lacked units, with those that it had. */
    public record ShortLine(int line, int available) {}

    /** Something that happened to the order. Its time is null if a restore has lost that. */
    public record Entry(Step step, String outcome, @Nullable Instant at) {}

    /** What has gone back to the card. Pending refunds are not in it. */
    public long amountRefunded() {
        return refunds.stream()
                .filter(refund -> refund.status() == Refund.Status.REFUNDED)
                .mapToLong(Refund::amount)
                .sum();
    }

    /** Its status will never change again, though its hold, its charge and {@link #awaitsDispatch} may. */
    public boolean isFinal() {
        return switch (status) {
            case CONFIRMED, REJECTED, CANCELLED -> true;
            case PENDING, STUCK, REPLAYING -> false;
        };
    }
}
