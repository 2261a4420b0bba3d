package larkspur.intake.orders;

import larkspur.events.v1.Step;
import org.jspecify.annotations.Nullable;

/**
 * What the feed must know of a transaction, and can't tell from an order's states before and after it.
 *
 * @param reopened the state that a recovery has taken a final order back to, from which its events begin again
 * @param endedAt the step at which the order became final
 * @param repeatsStuck the news that it is stuck is sent again
 * @param dispatchNamedParcel its tracking number has come with its dispatch
 */
record FeedMarks(@Nullable OrderState reopened, Step endedAt, boolean repeatsStuck, boolean dispatchNamedParcel) {
    static final FeedMarks NONE = new FeedMarks(null, Step.PAYMENT, false, false);

    FeedMarks after(Fact fact, OrderState before, OrderState after) {
        return switch (fact) {
            case Fact.Reopened _ -> new FeedMarks(after, endedAt, repeatsStuck, dispatchNamedParcel);
            case Fact.Ending _ -> new FeedMarks(reopened, before.step, repeatsStuck, dispatchNamedParcel);
            case Fact.Dispatched _
            when !after.trackingNumber.equals(before.trackingNumber) ->
                new FeedMarks(reopened, endedAt, repeatsStuck, true);
            default -> this;
        };
    }

    FeedMarks repeatingStuck() {
        return new FeedMarks(reopened, endedAt, true, dispatchNamedParcel);
    }
}
