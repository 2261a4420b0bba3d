package larkspur.platform;

/**
 * What an earlier release could not read or carry out, with the cluster version from which a node may write or send it. Readers take
 * every format at any version, because the next leader may not have heard of a raise yet.
 */
public enum Feature {
    /** A booking waits at the warehouse for a dispatch, which follows the capture. */
    DISPATCH(6),
    /** A group's fence row keeps the id of each region's adapter. An earlier release would leave the ids as they were when it changed adapters. */
    ADAPTER_IDS(6),
    /** Every node tries a new place for the backup before the setting changes. */
    BACKUP_PLACE_TRIALS(6),
    /** Adapters must block a second hold, reservation or booking, and ask their providers for those that they have lost. */
    LAST_GUARD(6),
    /** A call may carry a memo, which its adapter stores and gives back. */
    MEMO(6),
    /** A step confirms that an undo is still refused, before the dead letter can be dismissed. */
    CONFIRMED_REFUSALS(6),
    /** A replay or dismissal can name the dead letters that it may act on. */
    NAMED_DEAD_LETTERS(6),
    /** Each shard lists its refunds that wait or have failed. */
    REFUND_LISTS(6),
    /** A shard goes by the dates of the idempotency keys that it has dropped, and not by their orders' times. */
    KEY_DATES(6),
    /** Recovery parks orders with the reason {@code restored}, and marks their history so that lost counts read null. */
    RESTORED(6),
    /** An order's calls tell the providers how its events are spread over the feed's partitions. */
    FEED_SPREADS(6),
    /** A group records which witnesses are down, and every group of a shard has a lease at every provider. */
    LEASE(6),
    /** The feed may go to a URL, which an earlier release would take for Kafka's brokers. */
    WEBHOOKS(6),
    /** Nodes take the tokens of the company's identity provider, and record who has asked for each change. */
    NAMED_STAFF(6),
    /** Refunds and shipments name their lines and have their times, and a rejected order names its short lines. */
    LINES(6),
    /** An order counts toward limits for each customer. */
    CLAIMS(6),
    /** A payment may wait for its shopper. */
    CHECKOUT(6),
    /** An order may have a reference and private metadata. An earlier release would not erase the latter. */
    REFERENCES(6),
    /** An order keeps its {@code tracestate} behind its {@code traceparent}, and the settings may name a collector. */
    TRACES(6),
    /** Adapters must keep the notes of erasures for good, and list them although they have deleted other calls. */
    LASTING_ERASURES(6),
    /** A shard keeps the place of its archive's sweep, and a summary of each file by which erasures skip it. */
    ARCHIVE_BOOKMARKS(6),
    /** A shard notes which customers have archived orders. An earlier release would archive more and leave the note as it was. */
    DEPARTED_CUSTOMERS(6),
    /** Replicas seal finished orders and their keys into files that they share. */
    SEALED_FILES(6),
    /** A silent voter leaves its group for a learner that gets no data. An earlier release would send it some, and delete the voter's replica. */
    STAND_INS(6),
    /** Nodes that have left don't lengthen the heartbeat. A node of an earlier release would seem silent between its slower ones. */
    HEARTBEAT_BY_STAYING_NODES(6),
    /** An order may wait before a step, until somebody passes it or the wait times out. */
    WAITS(6),
    /** A pass may amend its order, and an order may wait for its shopper when the warehouse has only a part of it. */
    AMENDMENTS(6),

    /** A recovery may leave the mark of the cluster's present version at the adapters. Release 0.6.0 recovers no shard that has one. */
    VERSION_MARKS(7),
    /** Either provider may take the note that ends a wait, and an order that such a note or a challenge holds up counts its attempts. */
    AWAITED_ANSWERS(7),
    /** A page of the list of waits may end within an order. An earlier release would skip the rest of that order's waits. */
    PAGES_WITHIN_ORDERS(7),
    /** A shard without room marks the holds that have expired. An earlier release would show those orders' lower versions. */
    LAPSED_HOLDS(7),
    /** A pass may be put off while the backlog is full. An earlier release would not know that refusal. */
    PASSES_NEED_ROOM(7),
    /** A shard lists the orders that are pending after a wait by their age. An earlier release would leave their rows behind. */
    RESUMED_AGES(7),
    /** An outage that is heard of late counts only for the orders that were there. An earlier release would show the others higher versions. */
    LATE_OUTAGES(7),
    /** A card says whether it has been tried, and a dead letter whether its call is still being made. An earlier release would leave both as they were. */
    RECORDED_OUTCOMES(7),
    /** An order shows its booking while it waits before its confirmation. An earlier release would add the booking to its history again. */
    EARLY_BOOKINGS(7),
    /** The feed tells of a dispatch that brings the tracking number. */
    DISPATCH_EVENTS(7),
    /**
     * In a move, the two voters that stay are a quorum of the four, and beside a stand-in the silent voter may vote again. An earlier release would
     * let one of those two leave next, and would start without asking that voter.
     */
    PAIRS_AND_ABSENCES(7),
    /** A refund may name the failed ones that it pays again. An earlier release would pay it without checking that they are still owed. */
    REFUND_RETRIES(7),

    /** A split keeps a copy of each order that it can't read, and mends the backlog's counts from that later. */
    LATE_SPLIT_COUNTS(6),
    ;

    private final int firstVersion;

    Feature(int firstVersion) {
        this.firstVersion = firstVersion;
    }

    public int firstVersion() {
        return firstVersion;
    }

    public boolean isOnAt(int clusterVersion) {
        return clusterVersion >= firstVersion;
    }
}
