package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P13;

import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.Effect;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;
import larkspur.verify.evidence.Step;

/** P13: a replay gets a stuck order moving, and does nothing to a final one. */
final class Replays {
    private Replays() {}

    static void check(OrderEvidence order, Terms terms, Unreached unreached, Findings findings) {
        Sighting end = order.end();
        if (end == null) {
            return;
        }
        findings.count(P13, 1);
        if (end.is("stuck")) {
            checkStillStuck(order, end, terms, unreached, findings);
        }
        checkChargedUnasked(order, terms, findings);
        for (State state : order.states()) {
            Sighting settled = state.first();
            if (!settled.isFinal() || end.order().getReplays() <= state.order().getReplays()) {
                continue;
            }
            // A parked capture or undo may be replayed, and then the count may rise while the status stays.
            if (!end.is(state.order().getStatus())) {
                findings.flag(
                        P13,
                        order,
                        "a replay changed a final order: %s, and it ended %s"
                                .formatted(Words.of(settled), Words.of(end.order())));
                return;
            }
            for (Effect effect : order.effects()) {
                if (terms.before(settled.answeredMicros(), effect.fromMicros())
                        && !isOwedHold(order, settled, effect)) {
                    findings.flag(
                            P13,
                            order,
                            "%s, and a replay then caused %s".formatted(Words.of(settled), Words.of(effect.made())));
                    return;
                }
            }
        }
    }

    /** A restore loses the record of earlier replays, so each timeline's calls are held against the answers of that same timeline. */
    private static void checkChargedUnasked(OrderEvidence order, Terms terms, Findings findings) {
        for (State state : order.states()) {
            if (!state.order().getMayLackReplays() || state.order().getReplays() > 0) {
                continue;
            }
            Optional<Call> unasked = Stream.concat(
                            order.executed("authorize").stream(), order.executed("capture").stream())
                    .filter(call -> Recoveries.timelineOf(call).orElse(0) == Recoveries.timelineIn(state.order())
                            && terms.before(
                                    call.getExecutedMicros(), state.last().sentMicros()))
                    .findFirst();
            if (unasked.isPresent()) {
                findings.flag(
                        P13, order, "after a recovery it got %s, with no replay".formatted(Words.of(unasked.get())));
                return;
            }
        }
    }

    /** A confirmed order whose capture found no hold is still to be paid for. */
    private static boolean isOwedHold(OrderEvidence order, Sighting settled, Effect effect) {
        return settled.is("confirmed")
                && effect.step() == Step.PAYMENT
                && order.calls("capture").stream()
                        .anyMatch(capture -> capture.getResult().equals("no_hold")
                                && capture.getSeq() < effect.made().getSeq())
                && order.executed("capture").stream()
                        .allMatch(capture -> capture.getSeq() > effect.made().getSeq());
    }

    private static void checkStillStuck(
            OrderEvidence order, Sighting end, Terms terms, Unreached unreached, Findings findings) {
        Sighting since = order.states().stream()
                .map(State::first)
                .filter(first -> first.is("stuck")
                        && first.order().getReplays() == end.order().getReplays()
                        && !terms.recoveries().separate(first, end))
                .min(Comparator.comparingLong(Sighting::answeredMicros))
                .orElse(end);
        for (long replayMicros : terms.replayAllMicros()) {
            if (terms.before(since.answeredMicros(), replayMicros)) {
                findings.flag(P13, order, Words.of(since) + Unreached.missedBy(replayMicros));
                return;
            }
        }
        unreached.stuck(order, since);
        if (end.order().getReplays() > 0 && !terms.allowStuck()) {
            findings.flag(P13, order, "it was replayed, and is stuck again: " + Words.of(end.order()));
        }
    }
}
