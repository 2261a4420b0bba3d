package larkspur.simulation;

import java.util.List;
import java.util.Set;
import larkspur.load.v1.Exchange;
import larkspur.simulators.v1.Call;

/**
 * An operator who dismisses a capture or an undo settles it by other means, so that order's card is never touched again, in any
 * history.
 *
 * @param answers the dismissals that were answered 202
 */
record Dismissals(List<Exchange> answers, List<Call> calls) {
    /** Returns what is broken, in words. */
    List<String> judge() {
        return answers.stream()
                .flatMap(dismissal -> calls.stream()
                        .filter(call ->
                                call.getOrder().equals(dismissal.getRead().getOrderId())
                                        && call.getExecuted()
                                        && Set.of("authorize", "capture").contains(call.getOperation())
                                        && call.getExecutedMicros() > dismissal.getAnsweredMicros()))
                .map(call -> "P3 (Never charged twice): order %s was dismissed, and then got a %s"
                        .formatted(call.getOrder(), call.getOperation()))
                .toList();
    }
}
