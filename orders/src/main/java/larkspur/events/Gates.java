package larkspur.events;

import larkspur.events.v1.Step;
import larkspur.events.v1.WaitTerms;

/** Which steps intake starts itself, in place of the event of the step before. Intake and the steps must agree on this. */
public final class Gates {
    /** The wait that {@code on_shortage} adds to a basket, after all others. */
    public static final String SHORTAGE = "shortage";

    private Gates() {}

    /** A pass may amend the order, and only intake knows of that. So a wait also holds the warehouse's later steps, though only for a moment. */
    public static boolean holds(WaitTerms wait, Step step) {
        return wait.getBefore() == step || (wait.getBeforeValue() < step.getNumber() && step != Step.DONE);
    }

    public static boolean isShortage(WaitTerms wait) {
        return wait.getName().equals(SHORTAGE);
    }
}
