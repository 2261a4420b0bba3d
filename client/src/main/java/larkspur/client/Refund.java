package larkspur.client;

/** Money that goes back to an order's card, as one answer showed it. The amount is in minor units. */
public record Refund(String id, long amount, Status status) {
    /** A pending refund counts toward the order's total, and a failed one does not. */
    public enum Status {
        PENDING,
        REFUNDED,
        FAILED
    }
}
