package larkspur.conformance;

import java.util.Locale;

/** The operations of both providers, each with the result that means that it took effect. */
enum Operation {
    AUTHORIZE("authorized"),
    CAPTURE("captured"),
    VOID("voided"),
    REFUND("refunded"),
    RESUME("authorized"),
    CHECK("in_stock"),
    RESERVE("reserved"),
    RELEASE("released"),
    BOOK("booked"),
    UNBOOK("unbooked"),
    DISPATCH("dispatched");

    final String success;

    Operation(String success) {
        this.success = success;
    }

    Operation undo() {
        return switch (this) {
            case AUTHORIZE -> VOID;
            case RESERVE -> RELEASE;
            case BOOK -> UNBOOK;
            default -> throw new IllegalStateException(this + " has no undo");
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
