package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.CONTRACT;
import static larkspur.verify.checks.Promise.P6;

import java.util.Comparator;
import java.util.List;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Contents;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenWait;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;
import org.jspecify.annotations.Nullable;

/**
 * P6: no answer shows an earlier state than one that was given before it was asked. Between answers that overlap in time,
 * the version says which state is later, and a step back then breaks the API's rules instead.
 */
public final class Forward {
    public static final String COUNTS_FELL = "(replays, step, attempt) went back";

    private static final Comparator<Sighting> PROGRESS = Comparator.<Sighting>comparingInt(
                    sighting -> sighting.order().getReplays())
            .thenComparingInt(Sighting::stepsDone)
            .thenComparingInt(sighting -> sighting.hasUnknownAttempt()
                    ? Integer.MAX_VALUE
                    : sighting.order().getAttempt());

    private Forward() {}

    static void check(OrderEvidence order, Terms terms, Findings findings) {
        findings.count(P6, order.sightings().size());
        for (State earlier : order.states()) {
            for (State later : order.states()) {
                boolean inTime = terms.before(
                        earlier.first().answeredMicros(), later.last().sentMicros());
                if (!inTime && earlier.order().getVersion() >= later.order().getVersion()) {
                    continue;
                }
                String back = stepBack(earlier.first(), later.first(), order.sightings());
                if (back != null) {
                    findings.flag(
                            inTime ? P6 : CONTRACT,
                            order,
                            "%s: %s, and then %s".formatted(back, Words.of(earlier.first()), Words.of(later.last())));
                    return;
                }
            }
        }
    }

    /**
     * How the later state falls behind the earlier one, or null if it does not.
     *
     * @param all every answer that showed the order
     */
    public static @Nullable String stepBack(Sighting from, Sighting to, List<Sighting> all) {
        SeenOrder was = from.order();
        SeenOrder is = to.order();
        if (from.isFinal() && !to.is(was.getStatus())) {
            return "a final status changed";
        }
        if (from.is("rejected") && !is.getReason().equals(was.getReason())) {
            return "the reason for its rejection changed";
        }
        if (!is.getCharge().equals(was.getCharge())
                && (was.getCharge().equals("charged") || is.getCharge().equals("uncharged"))) {
            return "its charge went back";
        }
        if (from.isFinal() && !was.getAwaitsDispatch() && is.getAwaitsDispatch()) {
            return "it awaited its dispatch again";
        }
        boolean recovered = Recoveries.isLaterTimeline(is, was);
        // A recovery may have lost the counts, and must then show none.
        if (PROGRESS.compare(to, from) < 0 && !(recovered && is.getMayLackReplays())) {
            return COUNTS_FELL;
        }
        if (to.stepsDone() < from.stepsDone()) {
            return "a replay took its step back";
        }
        // A recovery may have shown a pass that came too late, and a later one may start from a copy that knows better.
        boolean mayLoseLatePass = recovered && from.isCalledOff() && Recoveries.timelineIn(was) > 0;
        boolean lostLatePass = false;
        for (int place = 0; place < Math.min(was.getWaitsCount(), is.getWaitsCount()); place++) {
            if (goesBack(was.getWaits(place), is.getWaits(place), recovered)
                    && !(mayLoseLatePass
                            && is.getWaits(place).getState().equals("closed")
                            && !hasAcceptedPass(was.getWaits(place), all))) {
                return "its wait '%s' went from %s to %s"
                        .formatted(
                                was.getWaits(place).getName(),
                                was.getWaits(place).getState(),
                                is.getWaits(place).getState());
            }
            lostLatePass |= mayLoseLatePass
                    && was.getWaits(place).getState().equals("passed")
                    && is.getWaits(place).getState().equals("closed");
        }
        // Its amendment goes with it. P35 holds the rest against the passes that were accepted.
        if (!lostLatePass && (is.getTotal() > was.getTotal() || (was.hasAmended() && !keepsAmendment(was, is)))) {
            return "it lost an amendment";
        }
        if (to.is("pending") && !from.is("pending")) {
            return "it became pending again";
        }
        if (is.getVersion() < was.getVersion()) {
            return "its version went back";
        }
        if (from.is("stuck")
                && !to.is("stuck")
                && !to.is("cancelled")
                && is.getReplays() == was.getReplays()
                && !recovered) {
            return "it left stuck with no replay";
        }
        return null;
    }

    private static boolean hasAcceptedPass(SeenWait wait, List<Sighting> all) {
        return all.stream()
                .map(Sighting::via)
                .anyMatch(answer -> answer.getHttpStatus() == 202
                        && answer.getRead().getPass().equals(wait.getName()));
    }

    /** Only a further pass changes its contents again. An erasure or a restore may take parts of them. */
    private static boolean keepsAmendment(SeenOrder was, SeenOrder is) {
        Contents from = was.getAmended();
        Contents to = is.getAmended();
        boolean same = (is.getBasketLost()
                        || was.getBasketLost()
                        || OrderJson.erased(from).equals(OrderJson.erased(to)))
                && (!from.hasShipTo() || !to.hasShipTo() || from.getShipTo().equals(to.getShipTo()));
        return is.hasAmended() && (same || passedWaits(is) > passedWaits(was));
    }

    private static long passedWaits(SeenOrder order) {
        return order.getWaitsList().stream()
                .filter(wait -> wait.getState().equals("passed"))
                .count();
    }

    /** A pass that came too late for an order's end may still have left its note, and a recovery can't tell which was first. */
    private static boolean goesBack(SeenWait was, SeenWait is, boolean recovered) {
        return switch (was.getState()) {
            case "passed" -> !is.getState().equals("passed") || !is.getBy().equals(was.getBy());
            case "closed" ->
                !is.getState().equals("closed") && !(recovered && is.getState().equals("passed"));
            default -> is.getState().equals("ahead") && was.getState().equals("open");
        };
    }
}
