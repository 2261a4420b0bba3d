package larkspur.load;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import larkspur.load.v1.Place;
import larkspur.load.v1.Read;

/**
 * All that one shopper means to do.
 *
 * @param duplicateAfter when the order is sent again through another node, counted from when it was due
 */
record Visit(String customer, Place place, Optional<Duration> duplicateAfter, List<Look> looks) {
    /** From the order's acceptance to its last read. */
    static final Duration LOOKING = Duration.ofSeconds(4);

    /**
     * @param after counted from the order's acceptance
     * @param change what is sent, without the order's id, for the kinds that say so
     */
    record Look(Kind kind, Duration after, boolean throughOtherNode, Read change) {
        Look(Kind kind, Duration after, boolean throughOtherNode) {
            this(kind, after, throughOtherNode, Read.getDefaultInstance());
        }

        static Look changing(Duration after, Read.Builder change) {
            return new Look(Kind.CHANGE, after, false, change.build());
        }

        /** Whether it only reads, and is not the last to. */
        boolean isPoll() {
            return kind.compareTo(Kind.WALK) <= 0 && after.compareTo(LOOKING) < 0;
        }
    }

    /** Those that only read come first. */
    enum Kind {
        ORDER,
        /** By its id alone, as support finds it. */
        ORDER_BY_ID,
        /** The order, unless it is as the shopper last saw it. */
        ORDER_IF_CHANGED,
        /** The first page of the list. */
        LIST,
        /** Several small pages, by their cursors. */
        WALK,
        CANCEL,
        /** The look's change is sent. */
        CHANGE,
        /** The shopper follows the order, and sends the look's change if it shows short lines. */
        SHORTAGE,
        /** Half of the total. */
        PARTIAL_REFUND,
        /** All that is left. */
        REFUND,
        /** The warehouse reports a parcel. */
        SHIPMENT,
        /** An operator erases the customer. */
        ERASE
    }
}
