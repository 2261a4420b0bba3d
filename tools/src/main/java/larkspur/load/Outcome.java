package larkspur.load;

import java.time.Duration;
import java.util.Set;
import larkspur.client.Problem;
import larkspur.load.v1.Exchange;
import larkspur.transport.HttpResponse;

/** What an answer tells a shopper, from the most telling to the least. */
enum Outcome {
    SUCCEEDED,
    /** No answer, `unavailable` or `overloaded`: the request may be sent again. */
    UNDECIDED,
    /** No order exists under the key. */
    REFUSED,
    /** An answer that a correct cluster doesn't give to this load, such as a 400, 404 or 500. */
    ERROR;

    /** These are right answers to a request that comes too early or too late for its order. */
    private static final Set<String> NOT_IN_THIS_STATE = Set.of(
            "not_cancellable",
            "not_charged",
            "refund_too_large",
            "not_confirmed",
            "not_erasable",
            "wait_closed",
            "wait_passed",
            "address_not_kept",
            "not_amendable",
            "no_card_needed",
            "too_many_units");

    static Outcome of(Exchange exchange) {
        if (exchange.getHttpStatus() / 100 == 2
                || exchange.getHttpStatus() == HttpResponse.NOT_MODIFIED
                || NOT_IN_THIS_STATE.contains(exchange.getProblem())) {
            return SUCCEEDED;
        }
        Problem problem = new Problem(exchange.getHttpStatus(), exchange.getProblem(), "", "", Duration.ZERO);
        return problem.refused() ? REFUSED : problem.undecided() ? UNDECIDED : ERROR;
    }

    /** A word for an answer that isn't a success. */
    static String cause(Exchange exchange) {
        if (exchange.getHttpStatus() == 0) {
            return "no_answer";
        }
        return exchange.getProblem().isEmpty() ? "http_" + exchange.getHttpStatus() : exchange.getProblem();
    }
}
