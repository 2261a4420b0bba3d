package larkspur.verify.evidence;

import larkspur.load.v1.Place;

/**
 * Where an order came from.
 *
 * @param request what was sent, in the try that explains the order
 */
public record Origin(Kind kind, Intent intent, Place request) {
    public enum Kind {
        /** A 202 named it. */
        ACCEPTED,
        /** A try went unanswered, and this order has its contents. */
        RESOLVED,
        /** It has the contents of a request that was only ever refused, invalid or not executed. */
        PHANTOM,
        /** It has the contents of an intent that another order already answers. */
        SECOND
    }
}
