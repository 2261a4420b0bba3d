package larkspur.intake.orders;

import java.util.List;
import larkspur.events.Decision;
import larkspur.events.v1.Step;

/**
 * A decision that has been committed, and that waits for a provider's note. See {@link Wishes}.
 *
 * @param steps of a dismissal: those whose dead letters the operator has seen
 */
record Wish(Decision decision, List<Step> steps) {}
