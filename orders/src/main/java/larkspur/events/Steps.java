package larkspur.events;

import larkspur.events.v1.Event.KindCase;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;

/** What goes with each step. */
public final class Steps {
    private Steps() {}

    /** The service that does the step. Intake does the last, which is to record the outcome. */
    public static String service(Step step) {
        return switch (step) {
            case PAYMENT -> "payment";
            case STOCK -> "stock";
            case SHIPPING -> "shipping";
            case DONE, UNRECOGNIZED -> "intake";
        };
    }

    /** The word for the place of a wait that comes before the step. */
    public static String waitsAt(Step step) {
        return step == Step.DONE ? "confirm" : service(step);
    }

    /** The event by which intake replays the step's parked work. */
    public static KindCase replayedKind(Step step) {
        return switch (step) {
            case PAYMENT -> KindCase.PAYMENT_REPLAYED;
            case STOCK -> KindCase.STOCK_REPLAYED;
            case SHIPPING -> KindCase.SHIPPING_REPLAYED;
            case DONE, UNRECOGNIZED -> throw new IllegalArgumentException("intake sends itself no events");
        };
    }

    /** Why an order waits when the step's provider doesn't answer. */
    public static Reason unavailable(Step step) {
        return step == Step.PAYMENT ? Reason.PAYMENT_UNAVAILABLE : Reason.WAREHOUSE_UNAVAILABLE;
    }

    /** Why it waits when the step's calls need something of the other provider, which doesn't answer. */
    public static Reason unavailableElsewhere(Step step) {
        return step == Step.PAYMENT ? Reason.WAREHOUSE_UNAVAILABLE : Reason.PAYMENT_UNAVAILABLE;
    }
}
