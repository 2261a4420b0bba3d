package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P12;
import static larkspur.verify.checks.Promise.P15;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.Effect;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;
import larkspur.verify.evidence.Step;
import org.jspecify.annotations.Nullable;

/**
 * P12 and P15: an answer may trail the ledgers, but never leads or contradicts them, and has caught up at the end. The
 * {@code hold} is judged against authorizations and the {@code charge} against captures, each on its own.
 */
final class Honesty {
    private static final long LEAST_MARGIN_MICROS = 3_000_000;
    private static final long MOST_MARGIN_MICROS = 3_600_000_000L;

    /** The pipeline reads the provider's clock from a header that has whole seconds, and that takes time to arrive. */
    private static final long DATE_ERROR_MICROS = 2_000_000;

    private Honesty() {}

    static void check(OrderEvidence order, Terms terms, Findings findings) {
        findings.count(P15, order.sightings().size());
        Set<SeenOrder> flagged = new HashSet<>();
        for (Sighting sighting : order.sightings()) {
            if (sighting.is("stuck")) {
                findings.count(P12, 1);
            }
            String denied = denied(order, sighting, terms);
            if (denied != null && flagged.add(sighting.order())) {
                findings.flag(sighting.is("stuck") ? P12 : P15, order, Words.of(sighting) + ", but " + denied);
            }
        }
        for (State state : order.states()) {
            String unfounded = unfounded(order, state.first(), terms);
            if (unfounded != null) {
                findings.flag(P15, order, Words.of(state.first()) + ", but no ledger had " + unfounded + " by then");
            }
        }
        Sighting end = order.end();
        if (end != null && isBehind(order, end)) {
            findings.flag(P15, order, "the ledgers are done with it, but it still shows " + Words.of(end.order()));
        }
    }

    /** What the sighting denies, although the ledger has it. */
    private static @Nullable String denied(OrderEvidence order, Sighting sighting, Terms terms) {
        SeenOrder seen = sighting.order();
        if (sighting.is("stuck") && !seen.getCharge().equals("uncharged")) {
            return "a stuck order must be uncharged";
        }
        for (Call call : order.calls()) {
            if (!call.getOperation().equals("capture")) {
                continue;
            }
            if (seen.getCharge().equals("uncharged") && terms.before(call.getReceivedMicros(), sighting.sentMicros())) {
                return "at " + Words.time(call.getReceivedMicros()) + " the provider had already received "
                        + Words.of(call);
            }
            if (call.getExecuted()
                    && seen.getCharge().equals("failed")
                    && terms.before(call.getExecutedMicros(), sighting.sentMicros())) {
                return "the card was charged by " + Words.of(call);
            }
        }
        if (!seen.getHold().equals("none")) {
            return null;
        }
        for (Effect hold : order.effects(Step.PAYMENT)) {
            if (terms.before(hold.fromMicros(), sighting.sentMicros())
                    && terms.before(sighting.answeredMicros(), hold.untilMicros())) {
                return Words.of(hold.made()) + " was live throughout";
            }
            if (terms.before(sighting.answeredMicros(), hold.fromMicros())
                    && (sighting.isFinal()
                            || (sighting.is("stuck") && isUnreplayedAt(order, sighting, hold.made(), terms)))) {
                return Words.of(hold.made()) + " executed later, with no replay between";
            }
        }
        return null;
    }

    /** Operators replay outside the history, so only a later answer with the same count shows that nobody did. A restore can lose a replay, so it must be of the same timeline. */
    private static boolean isUnreplayedAt(OrderEvidence order, Sighting since, Call call, Terms terms) {
        return order.states().stream()
                .anyMatch(state -> state.order().getReplays() == since.order().getReplays()
                        && !Recoveries.isLaterTimeline(state.order(), since.order())
                        && terms.before(call.getExecutedMicros(), state.last().sentMicros()));
    }

    /** What the sighting claims, although no provider had done or said it. */
    private static @Nullable String unfounded(OrderEvidence order, Sighting sighting, Terms terms) {
        SeenOrder seen = sighting.order();
        List<Call> byThen = order.calls().stream()
                .filter(call -> !terms.before(sighting.answeredMicros(), call.getExecutedMicros()))
                .toList();
        for (Step step : Step.values()) {
            boolean claimed = sighting.isFinal() ? sighting.is("confirmed") : sighting.isPast(step);
            claimed &= step != Step.PAYMENT || !order.isFree();
            claimed |= step == Step.PAYMENT && seen.getHold().equals("held");
            if (claimed
                    && !(step == Step.PAYMENT
                            ? hasResult(byThen, "authorized")
                            : hasExecuted(byThen, step.operation))) {
                return "its " + step.effect;
            }
            if (seen.getReason().equals(step.reason)
                    && !hasResult(byThen, step.refusal)
                    && !(step == Step.PAYMENT && byThen.stream().anyMatch(order::isUnmetChallenge))) {
                return "the result " + step.refusal;
            }
        }
        if (sighting.is("cancelled") && lacksNote(order, sighting, terms)) {
            return "a note of its cancellation";
        }
        if (sighting.blamesExpiredHold()
                && order.effects(Step.PAYMENT).stream().noneMatch(hold -> mayBeEnding(hold, sighting, terms))) {
            return "a hold near its end";
        }
        if (seen.getAwaitsDispatch() && !order.needsDispatch()) {
            return "a booking that awaits its dispatch";
        }
        if (sighting.is("confirmed")
                && !seen.getAwaitsDispatch()
                && order.needsDispatch()
                && !order.hasDismissedDispatch()
                && !hasExecuted(byThen, "dispatch")) {
            return "its dispatch";
        }
        if (seen.getCharge().equals("charged") && !hasExecuted(byThen, "capture")) {
            return "its capture";
        }
        if (seen.getCharge().equals("failed")
                && byThen.stream()
                        .noneMatch(call -> call.getReason().equals("dismissed")
                                || (call.getOperation().equals("capture")
                                        && !call.getExecuted()
                                        && !call.getResult().equals("fenced")))) {
            return "a capture that failed";
        }
        if (!seen.getTrackingNumber().isEmpty()
                && byThen.stream()
                        .noneMatch(call ->
                                call.getExecuted() && call.getTrackingNumber().equals(seen.getTrackingNumber()))) {
            return "the tracking number " + seen.getTrackingNumber();
        }
        return showsProvidersWords(seen, byThen, sighting.equals(order.end()))
                ? null
                : "the payment reference '%s' and the decline code '%s'"
                        .formatted(seen.getPaymentReference(), seen.getDeclineCode());
    }

    /**
     * A charged or declined order shows those of the authorization that decided it, and any other those of any one, or none. News of a
     * capture may overtake that of its hold, so a charged order needs its reference only at the end.
     */
    private static boolean showsProvidersWords(SeenOrder seen, List<Call> calls, boolean atEnd) {
        boolean charged = seen.getCharge().equals("charged");
        boolean declined = seen.getReason().equals(Step.PAYMENT.reason);
        boolean none =
                seen.getPaymentReference().isEmpty() && seen.getDeclineCode().isEmpty();
        if (none && !(charged && atEnd) && !declined) {
            return true;
        }
        return calls.stream()
                .filter(call -> call.getResult().equals("declined")
                        || call.getResult().equals("action_required")
                        || (!declined && call.getResult().equals("authorized")))
                .filter(call -> !charged
                        || calls.stream()
                                .anyMatch(capture -> capture.getExecuted()
                                        && capture.getOperation().equals("capture")
                                        && capture.getOf().equals(call.getKey())))
                // Releases up to 0.3.0 kept neither, and named no caller.
                .anyMatch(call -> (none && call.getCaller().isEmpty())
                        || (call.getPaymentReference().equals(seen.getPaymentReference())
                                && seen.getDeclineCode().equals(declined ? call.getDeclineCode() : "")));
    }

    /** Releases up to 0.3.0 left no notes, and named no caller in their calls. */
    private static boolean lacksNote(OrderEvidence order, Sighting sighting, Terms terms) {
        Set<Boolean> namesCaller = order.calls().stream()
                .filter(call -> !call.getOperation().equals("lookup"))
                .map(call -> !call.getCaller().isEmpty())
                .collect(Collectors.toSet());
        return namesCaller.equals(Set.of(true))
                && order.note("cancelled")
                        .filter(note -> !terms.before(sighting.answeredMicros(), note.getReceivedMicros()))
                        .isEmpty();
    }

    /** The manual's margin is a tenth of the life that is left. Not even the least margin covers a hold's first quarter. */
    private static boolean mayBeEnding(Effect hold, Sighting sighting, Terms terms) {
        long expires = hold.made().getExpiresMicros();
        long life = expires - hold.fromMicros();
        long margin = Math.clamp(life / 10, LEAST_MARGIN_MICROS, MOST_MARGIN_MICROS) + DATE_ERROR_MICROS;
        long aged = expires == 0 ? Long.MAX_VALUE : expires - Math.min(margin, life - life / 4);
        return !terms.before(sighting.answeredMicros(), Math.min(aged, hold.untilMicros()));
    }

    private static boolean isBehind(OrderEvidence order, Sighting end) {
        if (end.order().getAwaitsDispatch() && !order.executed("dispatch").isEmpty()) {
            return true;
        }
        if (end.is("confirmed")) {
            return !order.executed("capture").isEmpty()
                    && !(end.order().getCharge().equals("charged")
                            && end.order().getHold().equals("held"));
        }
        return end.isCalledOff()
                && !order.isDismissed()
                && !end.isAtRest()
                && order.liveAtEnd(Step.PAYMENT).isEmpty();
    }

    private static boolean hasExecuted(List<Call> calls, String operation) {
        return calls.stream()
                .anyMatch(call -> call.getExecuted() && call.getOperation().equals(operation));
    }

    private static boolean hasResult(List<Call> calls, String result) {
        return calls.stream().anyMatch(call -> call.getResult().equals(result));
    }
}
