package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P34;

import java.util.List;
import java.util.Optional;
import larkspur.load.v1.AskedCheckout;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Place;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;

/** P34: a shopper gets the tries and the time that the order names, and no more. A card that was replaced is never used again. */
record Checkouts(OrderEvidence order, AskedCheckout asked, Terms terms) {
    static void check(OrderEvidence order, Terms terms, Findings findings) {
        Origin origin = order.origin();
        if (origin == null) {
            return;
        }
        Place request = origin.request();
        Optional<String> flaw;
        if (request.hasCheckout()) {
            findings.count(P34, 1);
            Checkouts checkout = new Checkouts(order, request.getCheckout(), terms);
            flaw = checkout.wrongCard()
                    .or(checkout::earlyGoods)
                    .or(checkout::earlyEnd)
                    .or(checkout::forgottenCard);
        } else {
            flaw = order.calls().stream()
                    .filter(Call::getInteractive)
                    .findFirst()
                    .map(call -> Words.of(call) + " said that its shopper was there");
        }
        flaw.ifPresent(text -> findings.flag(P34, order, text));
    }

    /** The authorizations that the provider has decided, in their order. */
    private List<Call> authorizations() {
        return order.calls("authorize").stream()
                .filter(call -> !call.getReplayed()
                        && (call.getExecuted() || call.getResult().equals("declined")))
                .toList();
    }

    /** Each of a shopper's tries has a token of its own. */
    private Optional<String> wrongCard() {
        List<String> tokens =
                authorizations().stream().map(Call::getPaymentToken).toList();
        if (tokens.stream().distinct().count() > asked.getTries()) {
            return Optional.of("it has %d tries, and got %s".formatted(asked.getTries(), Words.of(authorizations())));
        }
        for (int i = 1; i < tokens.size(); i++) {
            if (!tokens.get(i).equals(tokens.get(i - 1)) && tokens.indexOf(tokens.get(i)) < i) {
                return Optional.of(Words.of(authorizations().get(i)) + " went back to a card that had been replaced");
            }
        }
        return Optional.empty();
    }

    private Optional<String> earlyGoods() {
        return order.calls("reserve").stream()
                .filter(reserve -> !order.isFree()
                        && order.calls().stream()
                                .noneMatch(call -> call.getResult().equals("authorized")
                                        && !terms.before(reserve.getReceivedMicros(), call.getExecutedMicros())))
                .findFirst()
                .map(reserve -> Words.of(reserve) + " came before the provider had said that the payment holds");
    }

    /** A recovery ends a wait for another card, but no challenge. A hold's renewal has no shopper. */
    private Optional<String> earlyEnd() {
        Optional<Sighting> rejected = order.states().stream()
                .map(State::first)
                .filter(seen -> seen.order().getReason().equals("payment_declined"))
                .findFirst();
        List<Call> tried = authorizations();
        if (rejected.isEmpty() || tried.isEmpty() || !tried.getLast().getInteractive()) {
            return Optional.empty();
        }
        Call last = tried.getLast();
        long timeUp = last.getExecutedMicros() + 1000 * (asked.getTimeoutMillis() - 1);
        boolean declined = last.getResult().equals("declined")
                || order.calls("resume").stream()
                        .anyMatch(call -> call.getOf().equals(last.getKey())
                                && call.getResult().equals("declined"));
        boolean spent =
                declined && tried.stream().map(Call::getPaymentToken).distinct().count() >= asked.getTries();
        if (last.getResult().equals("action_required") && !declined) {
            boolean timedOut = order.calls("resume").stream()
                    .anyMatch(call -> call.getOf().equals(last.getKey())
                            && call.getResult().equals("action_required")
                            && !terms.before(call.getReceivedMicros(), timeUp));
            return rejected.filter(_ -> !timedOut)
                    .map(seen -> Words.of(seen) + ", although nobody had asked at its timeout about " + Words.of(last));
        }
        return rejected.filter(seen -> !spent
                        && Recoveries.timelineIn(seen.order()) == 0
                        && terms.before(seen.answeredMicros(), timeUp))
                .map(seen -> Words.of(seen) + ", although its shopper had time left after " + Words.of(last));
    }

    /** A card gets 202 once its authorization has an outcome, or with a stuck order. A repeat gets the first answer. */
    private Optional<String> forgottenCard() {
        return order.changes().stream()
                .filter(change -> change.getRead().hasCard() && change.getOrdersCount() > 0)
                .filter(change -> authorizations().stream()
                        .noneMatch(call -> call.getPaymentToken()
                                .equals(change.getRead().getCard().getPaymentToken())))
                .filter(change -> order.changes().stream()
                        .filter(first -> first.getRead()
                                        .getCard()
                                        .equals(change.getRead().getCard())
                                && !terms.before(change.getAnsweredMicros(), first.getSentMicros()))
                        .noneMatch(this::mayHaveFoundItStuck))
                .findFirst()
                .map(change -> Words.of(change) + " gave a card that was accepted and never tried");
    }

    /** Its answer says so. Or that may have been lost, and the order was seen held up, and never pending after it. */
    private boolean mayHaveFoundItStuck(Exchange request) {
        if (request.getOrdersCount() > 0) {
            return request.getOrders(0).getStatus().equals("stuck");
        }
        boolean mayBeLost = request.getHttpStatus() == 0
                || (request.getHttpStatus() == 503
                        && !terms.faults().wereNodesWell(request.getSentMicros(), request.getAnsweredMicros()));
        boolean wasHeldUp = order.states().stream()
                .filter(state -> !state.first().isFinal())
                .anyMatch(state -> state.first().is("replaying")
                        || !state.order().getReason().isEmpty());
        return mayBeLost
                && wasHeldUp
                && order.states().stream()
                        .map(State::last)
                        .noneMatch(seen ->
                                seen.is("pending") && terms.before(request.getAnsweredMicros(), seen.sentMicros()));
    }
}
