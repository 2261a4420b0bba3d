package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P10;
import static larkspur.verify.checks.Promise.P11;

import java.time.Duration;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;

/** P10 and P11: an order that waits says so, and is stuck neither long before its budget ends nor long after. */
final class Waiting {
    /** Status may be this far behind. */
    private static final Duration LAG = Duration.ofSeconds(3);

    /** An order reads {@code delayed} after this long without news, as from a step that has no majority. */
    private static final Duration DELAY = Duration.ofSeconds(10);

    private static final Duration SILENCE = DELAY.plus(LAG);

    /** A wait is shortened by up to 40%. */
    private static final double SHORTEST_JITTER = 0.6;

    private static final Duration LONGEST_BACK_OFF = Duration.ofSeconds(60);

    private Waiting() {}

    static void check(OrderEvidence order, Terms terms, Findings findings) {
        for (State state : order.states()) {
            if (state.first().isFinal()) {
                continue;
            }
            findings.count(P10, 1);
            if (state.order().getAttempt() < 1 && !state.first().hasUnknownAttempt()) {
                findings.flag(P10, order, "no attempt is shown: " + Words.of(state.first()));
            } else if (state.order().getReason().isEmpty()
                    && (state.first().is("stuck")
                            || isSilent(state, terms)
                            || isBlockedOnPayment(order, state.last(), terms))) {
                findings.flag(P10, order, "it is held up, but gives no reason: " + Words.of(state.last()));
            } else if (isAheadOfSchedule(order, state.first(), terms)) {
                findings.flag(P10, order, "the back-off allows no such attempt yet: " + Words.of(state.first()));
            } else if (isDelayedWithoutCause(order, state.first(), terms)) {
                findings.flag(
                        P10,
                        order,
                        "nothing that was done to the cluster explains its delay: " + Words.of(state.first()));
            }
            if (waitsForProvider(state)) {
                terms.budgets()
                        .during(earliestMicros(order), state.first().sentMicros())
                        .ifPresent(budget -> checkBudget(order, state, budget, terms, findings));
            }
        }
    }

    /** {@link OpenWaits} judges an order that stands at a wait. */
    private static boolean isSilent(State state, Terms terms) {
        return !state.first().hasOpenWait()
                && terms.before(
                        state.first().answeredMicros() + micros(SILENCE),
                        state.last().sentMicros());
    }

    /** A node's clock counts the delay, and only a record of the faults shows that nobody set it. */
    private static boolean isDelayedWithoutCause(OrderEvidence order, Sighting sighting, Terms terms) {
        if (!sighting.order().getReason().equals("delayed") || sighting.isParkedByRecovery()) {
            return false;
        }
        long from = earliestMicros(order);
        long until = sighting.answeredMicros();
        return (terms.faults().areRecorded(from, until) && terms.before(until, from + micros(DELAY)))
                || (terms.faults().wasAllWell(from, until, micros(LONGEST_BACK_OFF))
                        && order.calls().stream().noneMatch(call -> wasSlow(call, until)));
    }

    /** The simulators' delays have a long tail. */
    private static boolean wasSlow(Call call, long untilMicros) {
        return call.getReceivedMicros() < untilMicros
                && call.getAnsweredMicros() - call.getReceivedMicros() > micros(LAG);
    }

    private static boolean isAheadOfSchedule(OrderEvidence order, Sighting sighting, Terms terms) {
        long failingMicros = leastFailingMicros(sighting.order().getAttempt());
        return terms.before(sighting.answeredMicros() + micros(LAG), earliestMicros(order) + failingMicros);
    }

    /** The next attempt is shown as soon as the one before it has failed. */
    private static long leastFailingMicros(int attempt) {
        long micros = 0;
        for (int failed = 0; failed < attempt - 2; failed++) {
            micros += Math.min(1_000_000L << Math.min(failed, 6), micros(LONGEST_BACK_OFF));
        }
        return (long) (SHORTEST_JITTER * micros);
    }

    /** A node's clock may be ahead, so a request is better evidence than {@code accepted_at}. */
    private static long earliestMicros(OrderEvidence order) {
        Origin origin = order.origin();
        return origin == null
                ? order.acceptedMicros()
                : Math.min(order.acceptedMicros(), origin.intent().firstSentMicros());
    }

    private static boolean isBlockedOnPayment(OrderEvidence order, Sighting sighting, Terms terms) {
        if (!sighting.is("pending")
                || sighting.stepsDone() != 0
                || terms.recoveries().cameAfter(order, sighting)) {
            return false;
        }
        boolean refused = false;
        for (Call call : order.calls("authorize")) {
            if (call.getResult().equals("refused")) {
                boolean heard = terms.faults().wereNodesWell(call.getReceivedMicros(), sighting.answeredMicros());
                refused |=
                        terms.before(call.getExecutedMicros() + micros(heard ? LAG : SILENCE), sighting.sentMicros());
            } else if (!terms.before(sighting.answeredMicros(), call.getReceivedMicros())) {
                return false;
            }
        }
        return refused;
    }

    private static void checkBudget(OrderEvidence order, State state, Duration budget, Terms terms, Findings findings) {
        findings.count(P11, 1);
        if (state.first().is("stuck")) {
            long dueMicros = Math.max(
                    order.acceptedMicros() + micros(budget) / 2, earliestMicros(order) + micros(budget.minus(LAG)));
            if (terms.before(state.first().answeredMicros(), dueMicros)) {
                findings.flag(P11, order, "stuck before its retry budget had passed: " + Words.of(state.first()));
            }
            return;
        }
        // The attempt counts the same time as the budget. One round is left for the last try.
        if (state.first().is("pending")
                && leastFailingMicros(state.order().getAttempt() - 1) > micros(budget.plus(LAG))) {
            findings.flag(P11, order, "its attempt lies beyond its retry budget: " + Words.of(state.first()));
            return;
        }
        // Waiting for a turn at a healthy provider spends no budget, so only a rising attempt shows that it still
        // failed.
        for (State earlier : order.states()) {
            long overdueMicros = earlier.first().answeredMicros()
                    + micros(budget.plus(LONGEST_BACK_OFF).multipliedBy(2));
            if (waitsForProvider(earlier)
                    && isSameSpell(earlier, state, terms)
                    && order.states().stream()
                            .anyMatch(between -> isSameSpell(between, state, terms)
                                    && terms.before(
                                            overdueMicros, between.last().sentMicros()))) {
                findings.flag(
                        P11,
                        order,
                        "still retrying after twice its budget: %s, and %s"
                                .formatted(Words.of(earlier.first()), Words.of(state.last())));
                return;
            }
        }
    }

    /** Whether both are in one step of one replay, with a further attempt between them. */
    private static boolean isSameSpell(State earlier, State later, Terms terms) {
        return !terms.recoveries().separate(earlier.first(), later.first())
                && earlier.order().getReplays() == later.order().getReplays()
                && earlier.order().getStep().equals(later.order().getStep())
                && earlier.order().getAttempt() < later.order().getAttempt();
    }

    private static boolean waitsForProvider(State state) {
        return state.order().getReason().endsWith("_unavailable");
    }

    private static long micros(Duration duration) {
        return duration.toNanos() / 1_000;
    }
}
