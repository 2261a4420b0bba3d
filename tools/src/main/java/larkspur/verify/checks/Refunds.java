package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P29;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.load.v1.AskedRefund;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenRefund;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;
import org.jspecify.annotations.Nullable;

/** P29: one key makes one refund, which is paid once, is shown truly and for good, and never takes the order past what was captured. */
final class Refunds {
    /**
     * A refund as one answer showed it.
     *
     * @param with its order in that answer, or null if the answer was to its own request
     */
    private record Told(
            SeenRefund refund, Exchange via, @Nullable Sighting with) {}

    private final OrderEvidence order;
    private final Terms terms;
    private final Findings findings;
    private final List<Call> paid;
    private final List<Exchange> requests;
    private final List<Told> told = new ArrayList<>();

    private Refunds(OrderEvidence order, Terms terms, Findings findings) {
        this.order = order;
        this.terms = terms;
        this.findings = findings;
        this.paid = order.executed("refund");
        this.requests = order.changes().stream()
                .filter(request -> request.getRead().hasRefund())
                .toList();
        requests.stream()
                .filter(Exchange::hasRefund)
                .forEach(request -> told.add(new Told(request.getRefund(), request, null)));
        for (State state : order.states()) {
            state.order()
                    .getRefundsList()
                    .forEach(refund -> told.add(new Told(refund, state.first().via(), state.first())));
        }
    }

    static void check(OrderEvidence order, Terms terms, Findings findings) {
        Refunds refunds = new Refunds(order, terms, findings);
        order.states().forEach(refunds::checkSum);
        refunds.requests.stream()
                .filter(request -> request.getHttpStatus() == 409)
                .forEach(refunds::checkRefusal);
        if (!refunds.paid.isEmpty() || !refunds.told.isEmpty()) {
            findings.count(P29, refunds.ids().size());
            refunds.checkLedger();
            refunds.checkKeys();
            refunds.told.forEach(refunds::checkTruth);
            refunds.told.forEach(refunds::checkLaterAnswers);
            refunds.checkEnd();
        }
    }

    private void checkSum(State state) {
        long sum = state.order().getRefundsList().stream()
                .filter(refund -> refund.getStatus().equals("refunded"))
                .mapToLong(SeenRefund::getAmount)
                .sum();
        if (sum != state.order().getAmountRefunded()) {
            flag(Words.of(state.first()) + " with an amount_refunded that is not the " + sum + " of its refunds");
        }
    }

    private void checkRefusal(Exchange refused) {
        AskedRefund asked = refused.getRead().getRefund();
        boolean wasAccepted = requests.stream()
                .anyMatch(earlier -> earlier.hasRefund()
                        && earlier.getRead().getRefund().equals(asked)
                        && terms.before(earlier.getAnsweredMicros(), refused.getSentMicros()));
        boolean deserved = switch (refused.getProblem()) {
            case "not_charged" ->
                order.states().stream()
                        .noneMatch(state -> state.order().getCharge().equals("charged")
                                && terms.before(state.first().answeredMicros(), refused.getSentMicros()));
            case "refund_too_large" -> mayHaveBeenTooLarge(asked);
            default -> true;
        };
        if (wasAccepted || !deserved) {
            flag(Words.of(refused) + " got " + refused.getProblem() + " for no reason");
        }
    }

    /** A request that got no decision may have set its amount aside, although a restore has dropped it since. */
    private boolean mayHaveBeenTooLarge(AskedRefund asked) {
        Sighting end = order.end();
        if (end == null) {
            return true;
        }
        long total = end.order().getTotal();
        long shown = end.order().getRefundsList().stream()
                .mapToLong(SeenRefund::getAmount)
                .sum();
        long wished = requests.stream()
                .filter(request -> request.getHttpStatus() != 409)
                .map(request -> request.getRead().getRefund())
                .distinct()
                .filter(other -> !other.equals(asked))
                .mapToLong(other -> other.getAmount() == 0 ? total : other.getAmount())
                .sum();
        return Math.max(shown, wished) + Math.max(1, asked.getAmount()) > total;
    }

    private void checkLedger() {
        if (paid.stream().map(Call::getRefund).distinct().count() < paid.size()) {
            flag("a refund was paid twice: " + Words.of(paid));
        }
        List<Call> captures = order.executed("capture");
        if (paidForGood().mapToLong(Call::getAmount).sum()
                > captures.stream().mapToLong(Call::getAmount).sum()) {
            flag("more was refunded than captured: " + Words.of(paid));
        }
        if (Stream.concat(captures.stream(), paid.stream())
                        .map(Call::getCurrency)
                        .distinct()
                        .count()
                > 1) {
            flag("it was refunded in another currency: " + Words.of(paid));
        }
    }

    private void checkKeys() {
        Map<String, String> idsByKey = new HashMap<>();
        Map<String, String> keysById = new HashMap<>();
        for (Exchange request : requests.stream().filter(Exchange::hasRefund).toList()) {
            AskedRefund asked = request.getRead().getRefund();
            SeenRefund made = request.getRefund();
            if (!idsByKey.computeIfAbsent(asked.getKey(), _ -> made.getId()).equals(made.getId())
                    || !keysById.computeIfAbsent(made.getId(), _ -> asked.getKey())
                            .equals(asked.getKey())) {
                flag("key " + asked.getKey() + " has no refund that is its one and only");
            }
            if (asked.getAmount() != 0 && asked.getAmount() != made.getAmount()) {
                flag("%s asked for %d, and got a refund of %d"
                        .formatted(Words.of(request), asked.getAmount(), made.getAmount()));
            }
        }
        long keys = requests.stream()
                .map(request -> request.getRead().getRefund().getKey())
                .distinct()
                .count();
        // An order with no such request on record may have been refunded by hand.
        if (keys > 0 && ids().size() > keys) {
            flag("%d keys made %d refunds".formatted(keys, ids().size()));
        }
    }

    private void checkTruth(Told claim) {
        SeenRefund refund = claim.refund();
        String behindAFailure = cameBack(refund.getId()) ? "refunded" : "not_refunded";
        String verdict = refund.getStatus().equals("failed") ? behindAFailure : refund.getStatus();
        if (!verdict.equals("pending")
                && order.calls("refund").stream()
                        .noneMatch(call -> isOf(call, refund)
                                && call.getResult().equals(verdict)
                                && !terms.before(claim.via().getAnsweredMicros(), call.getExecutedMicros()))) {
            flag(describe(claim) + ", but the ledger had no such verdict by then");
        }
    }

    private void checkLaterAnswers(Told earlier) {
        SeenRefund was = earlier.refund();
        order.states().stream()
                .map(State::last)
                .filter(later -> terms.before(earlier.via().getAnsweredMicros(), later.sentMicros()))
                .filter(later -> !mayBeLostInRestore(earlier, later))
                .filter(later -> later.order().getRefundsList().stream()
                        .noneMatch(is -> is.getId().equals(was.getId())
                                && is.getAmount() == was.getAmount()
                                && mayFollow(was, is)))
                .findFirst()
                .ifPresent(later -> flag(describe(earlier) + ", and then " + Words.of(later) + " without that"));
    }

    private boolean mayFollow(SeenRefund was, SeenRefund is) {
        return was.getStatus().equals("pending")
                || was.getStatus().equals(is.getStatus())
                || (is.getStatus().equals("failed") && cameBack(is.getId()));
    }

    private boolean cameBack(String refund) {
        return terms.returnedRefunds().has(order.id(), refund);
    }

    private Stream<Call> paidForGood() {
        return paid.stream().filter(call -> !cameBack(call.getRefund()));
    }

    /** Only its note makes a refund outlast a restore. A 202 says that it has one, whatever the order shows. */
    private boolean mayBeLostInRestore(Told earlier, Sighting later) {
        return earlier.refund().getAwaitsNote()
                && earlier.with() != null
                && terms.recoveries().separate(earlier.with(), later);
    }

    private void checkEnd() {
        Sighting end = order.end();
        if (end == null) {
            return;
        }
        List<SeenRefund> shown = end.order().getRefundsList();
        shown.stream()
                .filter(refund -> refund.getStatus().equals("pending"))
                .forEach(refund -> flag("refund " + refund.getId() + " was still pending when the wait ran out"));
        terms.returnedRefunds()
                .unnoticedBy(end.order())
                .forEach(refund -> flag("refund " + refund
                        + " still read refunded when the wait ran out, though the bank had sent it back"));
        paidForGood()
                .filter(call -> shown.stream()
                        .noneMatch(refund ->
                                isOf(call, refund) && !refund.getStatus().equals("failed")))
                .forEach(call -> flag("it does not show " + Words.of(call)));
    }

    private Set<String> ids() {
        return Stream.concat(
                        paid.stream().map(Call::getRefund),
                        told.stream().map(each -> each.refund().getId()))
                .collect(Collectors.toSet());
    }

    private static boolean isOf(Call call, SeenRefund refund) {
        return call.getRefund().equals(refund.getId()) && call.getAmount() == refund.getAmount();
    }

    private static String describe(Told told) {
        return "%s showed refund %s of %d as %s"
                .formatted(
                        Words.of(told.via()),
                        told.refund().getId(),
                        told.refund().getAmount(),
                        told.refund().getStatus());
    }

    private void flag(String text) {
        findings.flag(P29, order, text);
    }
}
