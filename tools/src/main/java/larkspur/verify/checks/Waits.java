package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P32;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenWait;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;

/**
 * P32: an order goes past a wait only once somebody has passed it or its time is up, and a pass that was answered stands. {@link Forward}
 * sees to it that no wait goes back.
 */
final class Waits {
    static final List<String> PLACES = List.of("payment", "stock", "shipping", "confirm");
    static final List<String> OPERATIONS = List.of("authorize", "reserve", "book", "capture");

    private Waits() {}

    static void check(OrderEvidence order, Terms terms, Findings findings) {
        Origin origin = order.origin();
        List<Contents.Wait> waits = order.waits();
        for (Contents.Wait wait : waits) {
            findings.count(P32, 1);
            long passable = Math.min(
                    firstPassMicros(order, wait),
                    wait.getThen().equals("pass") ? timeoutMicros(order, wait) : Long.MAX_VALUE);
            earlyCall(order, wait, passable, terms)
                    .or(() -> earlyAnswer(order, wait, passable, terms))
                    .or(() -> wrongAnswerToAPass(order, wait))
                    .ifPresent(flaw -> findings.flag(P32, order, "its wait '%s': %s".formatted(wait.getName(), flaw)));
        }
        for (State state : origin == null ? List.<State>of() : order.states()) {
            Sighting seen = state.first();
            if (seen.order().getReason().equals("wait_timed_out")
                    && waits.stream()
                            .filter(wait -> wait.getThen().equals("cancel"))
                            .allMatch(wait -> terms.before(seen.answeredMicros(), timeoutMicros(order, wait)))) {
                findings.flag(P32, order, Words.of(seen) + ", but no wait that cancels it can have timed out");
                return;
            }
            long passed =
                    seen.order().getWaitsList().stream().filter(Waits::isPassed).count();
            if (passed > notesBy(order, seen.answeredMicros(), terms)) {
                findings.flag(
                        P32,
                        order,
                        Words.of(seen) + " with " + passed + " waits passed, but the providers had fewer notes");
                return;
            }
        }
    }

    private static Optional<String> earlyCall(OrderEvidence order, Contents.Wait wait, long passable, Terms terms) {
        List<String> barred = OPERATIONS.subList(PLACES.indexOf(wait.getBefore()), OPERATIONS.size());
        return order.calls().stream()
                .filter(call -> barred.contains(call.getOperation())
                        || call.getOperation().equals("dispatch"))
                .filter(call -> isBefore(call.getReceivedMicros(), passable, terms))
                .findFirst()
                .map(call -> "nobody had passed it, and yet a provider got " + Words.of(call));
    }

    private static Optional<String> earlyAnswer(OrderEvidence order, Contents.Wait wait, long passable, Terms terms) {
        return order.states().stream()
                .map(State::first)
                .filter(seen -> {
                    Optional<SeenWait> shown = named(seen, wait);
                    boolean passed = shown.filter(Waits::isPassed).isPresent();
                    boolean running = shown.filter(
                                    each -> List.of("ahead", "open").contains(each.getState()))
                            .isPresent();
                    return ((passed || seen.is("confirmed")) && isBefore(seen.answeredMicros(), passable, terms))
                            || (shown.isPresent()
                                    && ((seen.is("confirmed") && !passed) || (seen.isFinal() && running)));
                })
                .findFirst()
                .map(seen -> "it doesn't fit " + Words.of(seen));
    }

    private static Optional<String> wrongAnswerToAPass(OrderEvidence order, Contents.Wait wait) {
        Sighting end = order.end();
        return passesOf(order, wait)
                .filter(request -> switch (request.getHttpStatus()) {
                    case 202 ->
                        request.getOrdersList().stream()
                                .flatMap(shown -> named(new Sighting(shown, request), wait).stream())
                                .anyMatch(shown -> !isPassed(shown));
                    case 409 -> !Amendments.isRefused(request) && end != null && !mayBeRefused(request, end, wait);
                    default -> request.getProblem().equals("no_such_wait");
                })
                .findFirst()
                .map(request ->
                        "%s to pass it was wrongly answered %d".formatted(Words.of(request), request.getHttpStatus()));
    }

    /** A recovery can show a wait as passed whose pass came too late. */
    private static boolean mayBeRefused(Exchange pass, Sighting end, Contents.Wait wait) {
        boolean recovered = Recoveries.timelineIn(end.order()) > 0;
        if (pass.getProblem().equals("address_not_kept")) {
            return pass.getRead().getAmendment().hasShipTo()
                    && (recovered || end.order().getErased() || end.order().getMayBeErased());
        }
        return end.isCalledOff()
                && (recovered
                        || pass.getRead().hasAmendment()
                        || named(end, wait).filter(Waits::isPassed).isEmpty());
    }

    private static boolean isBefore(long micros, long passable, Terms terms) {
        return passable == Long.MAX_VALUE || terms.before(micros, passable);
    }

    /** A request that got no answer may have had its effect too. */
    private static long firstPassMicros(OrderEvidence order, Contents.Wait wait) {
        return passesOf(order, wait)
                .filter(request -> !Amendments.isRefused(request))
                .mapToLong(Exchange::getSentMicros)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static Stream<Exchange> passesOf(OrderEvidence order, Contents.Wait wait) {
        return order.changes().stream()
                .filter(request -> request.getRead().getPass().equals(wait.getName()));
    }

    /** The earliest that it can time out. It opens once the step before it is done, and the nodes count whole milliseconds. */
    static long timeoutMicros(OrderEvidence order, Contents.Wait wait) {
        int before = PLACES.indexOf(wait.getBefore()) - 1;
        LongStream opened = before < 0 || (before == 0 && order.isFree())
                ? Stream.ofNullable(order.origin())
                        .mapToLong(origin -> origin.intent().firstSentMicros())
                : order.executed(OPERATIONS.get(before)).stream().mapToLong(Call::getExecutedMicros);
        return opened.map(micros -> micros + 1000 * (wait.getTimeoutMillis() - 1))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static long notesBy(OrderEvidence order, long micros, Terms terms) {
        return order.calls().stream()
                .filter(call ->
                        call.getReason().equals("passed") && !call.getPosition().isEmpty())
                .filter(call -> !terms.before(micros, call.getReceivedMicros()))
                .count();
    }

    private static Optional<SeenWait> named(Sighting seen, Contents.Wait wait) {
        return seen.order().getWaitsList().stream()
                .filter(shown -> shown.getName().equals(wait.getName()))
                .findFirst();
    }

    private static boolean isPassed(SeenWait wait) {
        return wait.getState().equals("passed");
    }
}
