package larkspur.verify.evidence;

import larkspur.load.v1.Exchange;

/** What the answer to one try at placing an order promises. */
public enum Outcome {
    ACCEPTED,
    /** No order exists under the key. */
    REFUSED,
    /** This try made no order, because it was turned down or said to have done nothing. */
    NO_EFFECT,
    /** It may have made one, or may yet. */
    UNKNOWN;

    public static Outcome of(Exchange placing) {
        int status = placing.getHttpStatus();
        if (status == 202 && placing.getOrdersCount() > 0) {
            return ACCEPTED;
        }
        if (status == 503
                && (placing.getProblem().equals("backlog_full")
                        || placing.getProblem().equals("waiting_full")
                        || placing.getProblem().equals("storage_full"))) {
            return REFUSED;
        }
        if (placing.getProblem().equals("limit_reached")) {
            return REFUSED;
        }
        return status / 100 == 4 || placing.getNotExecuted() ? NO_EFFECT : UNKNOWN;
    }
}
