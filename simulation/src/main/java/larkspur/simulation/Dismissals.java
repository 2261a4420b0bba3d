package larkspur.simulation;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import larkspur.load.v1.Exchange;
import larkspur.simulators.v1.Call;
import larkspur.verify.checks.Finding;
import larkspur.verify.checks.Promise;

/**
 * An operator who dismisses a capture or an undo settles it by other means, so the ledgers of that order stay short of it. In
 * return its card is never touched again, in any history.
 *
 * @param answers the dismissals that were answered 202
 * @param noted the orders for which payment has a dismissal's note
 */
record Dismissals(List<Exchange> answers, Set<String> noted, List<Call> calls) {
    static final String REASON = "dismissed";

    private static final Set<Promise> ALL_OR_NOTHING = Set.of(Promise.P16, Promise.P20);

    static Dismissals of(List<Exchange> answers, List<Call> calls) {
        return new Dismissals(
                answers,
                calls.stream()
                        .filter(call -> call.getReason().equals(REASON) && Providers.wasHeard(call))
                        .map(Call::getOrder)
                        .collect(toSet()),
                calls);
    }

    boolean explain(Finding finding) {
        return ALL_OR_NOTHING.contains(finding.promise()) && finding.order() != null && noted.contains(finding.order());
    }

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
