package larkspur.verify.evidence;

/** An order's steps in their order, with the providers' words for each. */
public enum Step {
    PAYMENT("payment", "authorization", "authorize", "void", "declined", "payment_declined"),
    STOCK("stock", "reservation", "reserve", "release", "out_of_stock", "out_of_stock"),
    SHIPPING("shipping", "booking", "book", "unbook", "undeliverable", "undeliverable");

    public final String word;
    public final String effect;
    public final String operation;
    public final String undo;
    /** The provider's result when it says no. */
    public final String refusal;
    /** The order's reason when the provider has said no. */
    public final String reason;

    Step(String word, String effect, String operation, String undo, String refusal, String reason) {
        this.word = word;
        this.effect = effect;
        this.operation = operation;
        this.undo = undo;
        this.refusal = refusal;
        this.reason = reason;
    }
}
