package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P35;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.AskedAmendment;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Read;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Requests;
import larkspur.verify.evidence.Sighting;

/**
 * P35: an order changes only as its passes have asked, a pass that was answered 202 stands with its amendment, and the order is booked and
 * charged as it shows itself in the end. Passes may race, so this lists every state that those which were not refused can have led to.
 */
final class Amendments {
    /** Of a pass, after which its order may still go on. */
    private static final Set<String> REFUSALS = Set.of("not_amendable", "wait_passed", "no_shortage");

    /** The contents after these passes. */
    private record Result(Contents contents, Set<Read> passes) {}

    private final OrderEvidence order;
    private final Contents placed;
    private final List<Exchange> requests;
    private final List<Result> results = new ArrayList<>();

    Amendments(OrderEvidence order, Origin origin) {
        this.order = order;
        this.placed = origin.request().getContents();
        this.requests = order.changes().stream()
                .filter(change -> change.getRead().hasAmendment())
                .toList();
        add(new Result(placed, Set.of()));
    }

    /** A pass that changes nothing has no cause for any of those refusals. */
    static boolean isRefused(Exchange pass) {
        return REFUSALS.contains(pass.getProblem())
                && (pass.getRead().hasAmendment() || pass.getRead().getPass().equals(OrderJson.SHORTAGE));
    }

    static void check(OrderEvidence order, Terms terms, Findings findings) {
        Origin origin = order.origin();
        if (origin == null) {
            return;
        }
        if (origin.request().getShortageTimeoutMillis() == 0
                && order.calls().stream().anyMatch(Call::getPartial)) {
            findings.flag(P35, order, "the warehouse was allowed to reserve a part of it, which it had not asked for");
        }
        Amendments amendments = new Amendments(order, origin);
        findings.count(P35, amendments.requests.size());
        amendments
                .wrongAnswer(terms)
                .or(() -> amendments.wrongRefusal(terms))
                .ifPresent(flaw -> findings.flag(P35, order, flaw));
    }

    /** The contents that a call may be for. Each has every amendment that had to come before the call's step. */
    List<Contents> allowedFor(Call call) {
        int step = Waits.OPERATIONS.indexOf(call.getOperation());
        List<Read> before = accepted()
                .map(Exchange::getRead)
                .filter(pass -> placeOf(pass) <= step)
                .toList();
        Sighting end = order.end();
        boolean isLast =
                step >= Waits.OPERATIONS.indexOf("book") && end != null && end.is("confirmed") && !requests.isEmpty();
        return results.stream()
                .filter(result ->
                        result.passes().containsAll(before) && !(isLast && end != null && !shows(end.order(), result)))
                .filter(result ->
                        step < 0 || call.getAmended() != result.passes().isEmpty())
                .map(Result::contents)
                .toList();
    }

    private void add(Result result) {
        results.add(result);
        requests.stream()
                .filter(request -> request.getHttpStatus() / 100 != 4 || mayBeFoundByARecovery(request))
                .map(Exchange::getRead)
                .distinct()
                .filter(pass -> fits(pass, result))
                .forEach(pass -> add(new Result(
                        Requests.amended(result.contents(), pass.getAmendment()),
                        Stream.concat(result.passes().stream(), Stream.of(pass)).collect(Collectors.toSet()))));
    }

    /** A pass that came too late for its order's end may still have left its note, and a later recovery can't tell which was first. */
    private boolean mayBeFoundByARecovery(Exchange request) {
        if (!request.getProblem().equals("wait_closed")) {
            return false;
        }
        long timeline = order.sightings().stream()
                .filter(seen -> seen.answeredMicros() < request.getSentMicros())
                .mapToLong(seen -> Recoveries.timelineIn(seen.order()))
                .max()
                .orElse(0);
        return order.sightings().stream()
                .anyMatch(seen -> seen.isCalledOff() && Recoveries.timelineIn(seen.order()) > timeline);
    }

    private boolean fits(Read pass, Result earlier) {
        AskedAmendment asked = pass.getAmendment();
        Contents was = earlier.contents();
        Contents is = Requests.amended(was, asked);
        long total = Requests.total(is);
        return placeOf(pass) < Waits.PLACES.indexOf("confirm")
                && earlier.passes().stream().noneMatch(other -> other.getPass().equals(pass.getPass()))
                && (asked.getQuantitiesCount() == 0 || asked.getQuantitiesCount() == was.getLinesCount())
                && IntStream.range(0, was.getLinesCount())
                        .allMatch(line -> is.getLines(line).getQuantity()
                                <= was.getLines(line).getQuantity())
                && is.getLinesList().stream().anyMatch(line -> line.getQuantity() > 0)
                && (asked.getReplacesAdjustments()
                        || was.getAdjustmentsCount() == 0
                        || is.getLinesList().equals(was.getLinesList()))
                && total <= Requests.total(was)
                && total >= Math.min(1, Requests.total(placed));
    }

    private Optional<String> wrongAnswer(Terms terms) {
        for (Sighting seen : order.sightings()) {
            if (!seen.order().hasAmended() && requests.isEmpty()) {
                continue;
            }
            List<Read> standing = accepted()
                    .filter(request ->
                            request.equals(seen.via()) || terms.before(request.getAnsweredMicros(), seen.sentMicros()))
                    .map(Exchange::getRead)
                    .toList();
            if (results.stream()
                    .noneMatch(result -> result.passes().containsAll(standing) && shows(seen.order(), result))) {
                return Optional.of(
                        "%s with a total of %d, or with contents, that its passes can't have led to after %d of them were accepted"
                                .formatted(Words.of(seen), seen.order().getTotal(), standing.size()));
            }
        }
        return Optional.empty();
    }

    /** A shortage has limits of its own, which {@link Stock} judges. */
    private Optional<String> wrongRefusal(Terms terms) {
        return requests.stream()
                .filter(request -> request.getProblem().equals("not_amendable")
                        && !request.getRead().getPass().equals(OrderJson.SHORTAGE))
                .filter(request -> !mayBeTooEarly(request, terms))
                .filter(request -> results.stream()
                        .allMatch(result ->
                                result.passes().contains(request.getRead()) || fits(request.getRead(), result)))
                .findFirst()
                .map(request -> Words.of(request) + " to amend it was refused for no reason");
    }

    /** Goods and prices change only once the wait is open. It is known to be only if no recovery has followed the answer that showed it so. */
    private boolean mayBeTooEarly(Exchange request, Terms terms) {
        AskedAmendment asked = request.getRead().getAmendment();
        long lastTimeline = order.sightings().stream()
                .mapToLong(seen -> Recoveries.timelineIn(seen.order()))
                .max()
                .orElse(0);
        return (asked.getQuantitiesCount() > 0 || asked.getReplacesAdjustments())
                && order.sightings().stream()
                        .filter(seen -> terms.before(seen.answeredMicros(), request.getSentMicros())
                                && Recoveries.timelineIn(seen.order()) == lastTimeline)
                        .flatMap(seen -> seen.order().getWaitsList().stream())
                        .noneMatch(
                                wait -> wait.getName().equals(request.getRead().getPass())
                                        && wait.getState().equals("open"));
    }

    private boolean shows(SeenOrder seen, Result result) {
        Contents whole = result.contents();
        if (!seen.hasAmended() || result.passes().isEmpty()) {
            return !seen.hasAmended() && result.passes().isEmpty();
        }
        boolean mayHaveLostAddress = result.passes().stream()
                .anyMatch(pass -> pass.getAmendment().hasShipTo() && Recoveries.timelineIn(seen) > timelineOf(pass));
        return seen.getTotal() == Requests.total(whole)
                && (seen.getBasketLost()
                        || seen.getAmended().equals(whole)
                        || ((seen.getErased() || seen.getMayBeErased())
                                && seen.getAmended().equals(OrderJson.erased(whole)))
                        || (mayHaveLostAddress
                                && seen.getAmended()
                                        .equals(whole.toBuilder().clearShipTo().build())));
    }

    /** The timeline in which the pass took effect, or 0 if no answer tells. */
    private long timelineOf(Read pass) {
        return requests.stream()
                .filter(request -> request.getRead().equals(pass) && !request.getReplayed())
                .flatMap(request -> request.getOrdersList().stream())
                .mapToLong(Recoveries::timelineIn)
                .min()
                .orElse(0);
    }

    private Stream<Exchange> accepted() {
        return requests.stream().filter(request -> request.getHttpStatus() == 202 && !repeatsUnknownAddress(request));
    }

    /** Once an erasure or a restore has taken the new address, a pass that differs only in its address counts as a repeat. */
    private boolean repeatsUnknownAddress(Exchange request) {
        return request.getReplayed()
                && request.getRead().getAmendment().hasShipTo()
                && request.getOrdersList().stream()
                        .anyMatch(shown ->
                                shown.hasAmended() && !shown.getAmended().hasShipTo())
                && requests.stream().anyMatch(first -> mayRepeat(request, first));
    }

    private static boolean mayRepeat(Exchange request, Exchange first) {
        return !first.equals(request)
                && first.getSentMicros() <= request.getAnsweredMicros()
                && first.getRead().getPass().equals(request.getRead().getPass())
                && withoutAddress(first).equals(withoutAddress(request));
    }

    private static AskedAmendment withoutAddress(Exchange pass) {
        return pass.getRead().getAmendment().toBuilder().clearShipTo().build();
    }

    /** A wait that the order lacks counts as one that can't amend it. */
    private int placeOf(Read pass) {
        return order.waits().stream()
                .filter(wait -> wait.getName().equals(pass.getPass()))
                .mapToInt(wait -> Waits.PLACES.indexOf(wait.getBefore()))
                .findFirst()
                .orElse(Waits.PLACES.size());
    }
}
