package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P10;
import static larkspur.verify.checks.Promise.P32;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenWait;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;

/** P10 and P32 for an order at an open wait: it gives a reason if a provider holds it up and none otherwise, and its timeout is not long in coming. */
record OpenWaits(OrderEvidence order, Origin origin, Terms terms) {
    private static final long SILENCE_MICROS = Duration.ofSeconds(13).toNanos() / 1000;
    private static final long AFTERMATH_MICROS = Duration.ofMinutes(1).toNanos() / 1000;
    private static final long FIRST_QUESTION_MICROS = Duration.ofSeconds(30).toNanos() / 1000;
    private static final long RENEWAL_MICROS = Duration.ofHours(1).toNanos() / 1000;

    /** The slowest pace of a shard's timeouts. */
    private static final long MICROS_A_TIMEOUT = 20_000;

    static void check(OrderEvidence order, Terms terms, Findings findings) {
        Origin origin = order.origin();
        if (origin == null) {
            return;
        }
        OpenWaits waits = new OpenWaits(order, origin, terms);
        for (State state : order.states()) {
            if (!state.first().hasOpenWait() || state.first().is("stuck")) {
                continue;
            }
            if (!state.order().getReason().isEmpty()) {
                if (!waits.mayAwaitAnAnswer(state.first())) {
                    findings.flag(P10, order, "it only waits, and yet gives a reason: " + Words.of(state.first()));
                }
            } else if (waits.isHeldUp(state)) {
                findings.flag(
                        P10,
                        order,
                        "a provider keeps it in its wait, but it gives no reason: " + Words.of(state.last()));
            } else if (waits.isOverdue(state.last())) {
                findings.flag(P32, order, "its wait is open long after its time: " + Words.of(state.last()));
            }
        }
    }

    /** Whether a note or a question can have been asked for by then. */
    private boolean mayAwaitAnAnswer(Sighting seen) {
        long by = seen.answeredMicros();
        List<String> open = openIn(seen).map(SeenWait::getName).toList();
        boolean challenged = openIn(seen).anyMatch(wait -> wait.getNeeds().equals("action"));
        long firstQuestion = origin.intent().firstSentMicros()
                + Math.min(
                        FIRST_QUESTION_MICROS,
                        1000 * (origin.request().getCheckout().getTimeoutMillis() - 1));
        return (challenged && !terms.before(by, firstQuestion))
                || order.changes().stream()
                        .filter(request -> !terms.before(by, request.getSentMicros()))
                        .map(Exchange::getRead)
                        .anyMatch(asked ->
                                asked.hasCancel() || (asked.hasWake() && challenged) || open.contains(asked.getPass()))
                || order.waits().stream()
                        .anyMatch(wait ->
                                open.contains(wait.getName()) && !terms.before(by, Waits.timeoutMicros(order, wait)))
                || (!order.waits().isEmpty()
                        && order.calls().stream()
                                .anyMatch(hold ->
                                        hold.getExpiresMicros() != 0 && hold.getExpiresMicros() < by + RENEWAL_MICROS));
    }

    /** Whether the providers have long refused the one thing that the order needs next. */
    private boolean isHeldUp(State state) {
        Sighting last = state.last();
        List<Call> needed = order.calls().stream()
                .filter(call -> isNeeded(call, last) && !terms.before(last.answeredMicros(), call.getReceivedMicros()))
                .toList();
        if (needed.isEmpty()
                || !needed.stream().allMatch(call -> call.getResult().equals("refused"))) {
            return false;
        }
        long since =
                Math.max(needed.getFirst().getReceivedMicros(), state.first().answeredMicros());
        return terms.before(since + SILENCE_MICROS, last.sentMicros())
                && terms.faults().wereNodesWell(needed.getFirst().getReceivedMicros(), last.answeredMicros());
    }

    private boolean isNeeded(Call call, Sighting seen) {
        List<SeenWait> open = openIn(seen).toList();
        return switch (call.getReason()) {
            case "passed" ->
                open.size() == 1
                        && call.getKey()
                                .contains(
                                        "-passed" + seen.order().getWaitsList().indexOf(open.getFirst()) + "-");
            case "renewal" -> call.getKey().contains("-renewal" + seen.order().getReplays() + "-");
            default ->
                call.getOperation().equals("resume")
                        && open.getFirst().getNeeds().equals("action");
        };
    }

    /** Every order of the run may have been due before it. */
    private boolean isOverdue(Sighting seen) {
        Terms.BacklogLimit counts = terms.backlogLimit();
        return counts != null
                && terms.faults().wasAllWell(origin.intent().firstSentMicros(), seen.answeredMicros(), AFTERMATH_MICROS)
                && openIn(seen)
                        .anyMatch(wait -> terms.before(
                                wait.getUntilMicros(),
                                seen.sentMicros() - SILENCE_MICROS - counts.everAccepted() * MICROS_A_TIMEOUT));
    }

    private static Stream<SeenWait> openIn(Sighting seen) {
        return Stream.concat(Stream.of(seen.order().getPaymentWait()), seen.order().getWaitsList().stream())
                .filter(wait -> wait.getState().equals("open"));
    }
}
