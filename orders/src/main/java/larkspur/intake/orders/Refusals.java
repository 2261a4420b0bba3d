package larkspur.intake.orders;

import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;

/** Builds the reply that refuses a request. */
public final class Refusals {
    private Refusals() {}

    public static Reply.Builder of(Refusal refusal) {
        return Reply.newBuilder().setRefusal(refusal);
    }
}
