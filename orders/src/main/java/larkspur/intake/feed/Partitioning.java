package larkspur.intake.feed;

import com.google.protobuf.ByteString;
import java.util.Optional;
import larkspur.events.Acceptance;
import larkspur.events.OrderRef;
import larkspur.events.Spread;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedNote;
import larkspur.intake.v1.Partitions;
import larkspur.platform.Feature;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Transaction;

/**
 * Keeps each order's events in one partition when the topic gains more. An order is spread over the partitions that its shard knew
 * of when it was accepted, so only new orders use the new ones.
 *
 * <p>A restore can lose what the shard knew. So an order's calls tell the providers its {@link Spread}, and an order that was accepted
 * while the shard did not know the topic always uses the first partition. See journal/partitions-through-a-restore.md.
 */
public final class Partitioning {
    /** Brokers before Kafka 2.8 give every topic this id. Names tell such topics apart, and only a lower count shows that one was made again. */
    private static final String ZERO_ID = "A".repeat(22);

    private static final ByteString FORMER = Bytes.ofByte('f');

    /** By order and topic, for the orders that a recovery has brought back with another count than their stamps would give them. */
    private static final ByteString RECOVERED = Bytes.ofByte('r');

    private Partitioning() {}

    /** How the order's events are spread over the present topic, unless the feed is off. */
    public static Optional<Spread> spreadOf(Transaction tx, ByteString order, long stamp) {
        FeedBounds bounds = Tables.FEED_BOUNDS.get(tx);
        return bounds.getOn() && Feature.FEED_SPREADS.isOnAt(tx.clusterVersion())
                ? Optional.of(new Spread(
                        hashOf(bounds.getPartitions()), Math.max(1, countOf(tx, bounds.getPartitions(), order, stamp))))
                : Optional.empty();
    }

    /**
     * Takes what a provider has kept of an order's spread.
     *
     * @param lost whether this is the first that the shard hears of the order
     */
    public static void recover(Transaction tx, OrderRef order, Spread spread, boolean lost) {
        Partitions present = Tables.FEED_BOUNDS.get(tx).getPartitions();
        if (spread.topic() != hashOf(present)) {
            keep(tx, order, spread);
            if (lost) {
                keep(tx, order, new Spread(hashOf(present), 1));
            }
        } else if (spread.partitions() != countOf(tx, present, order.key(), order.stamp())) {
            keep(tx, order, spread);
        }
    }

    private static void keep(Transaction tx, OrderRef order, Spread spread) {
        Tables.FEED_NOTES.put(
                tx,
                keyOf(order.key(), spread.topic()),
                FeedNote.newBuilder()
                        .setPartitions(Partitions.newBuilder().setCount(spread.partitions()))
                        .build());
    }

    static void divide(Transaction tx, Half half) {
        half.dropBySubject(
                tx, Tables.FEED_NOTES, RECOVERED, (key, _) -> key.substring(RECOVERED.size(), key.size() - Long.BYTES));
    }

    /** A topic never loses partitions, so a lower count is from a node that has yet to hear of the others. */
    static Partitions update(Transaction tx, Partitions last, Partitions reported) {
        boolean byName = reported.getTopicId().equals(ZERO_ID);
        Partitions seen = byName ? reported : reported.toBuilder().clearName().build();
        boolean same = seen.getTopicId().equals(last.getTopicId())
                && (last.getName().isEmpty() || last.getName().equals(seen.getName()));
        Partitions known = same ? last.toBuilder().setName(seen.getName()).build() : changeTopic(tx, last, seen);
        if (!seen.getTopicId().equals(known.getTopicId())
                || (seen.getTopicId().equals(ZERO_ID) && seen.getCount() < known.getCount())) {
            return afterAbsence(tx, seen);
        }
        if (seen.getCount() <= known.getCount()) {
            return known;
        }
        return closeSpan(tx, known, known.getCount()).toBuilder()
                .setCount(seen.getCount())
                .build();
    }

    /** Gives this count to the orders so far that have none. */
    private static Partitions closeSpan(Transaction tx, Partitions topic, int count) {
        return topic.toBuilder()
                .addEarlier(Partitions.Earlier.newBuilder().setCount(count).setLastStamp(Backlogs.lastStamp(tx)))
                .build();
    }

    private static Partitions afterAbsence(Transaction tx, Partitions topic) {
        return Feature.FEED_SPREADS.isOnAt(tx.clusterVersion()) ? closeSpan(tx, topic, 1) : topic;
    }

    /** Keeps the counts of the topic that is left, since the feed may return to it. Returns those kept of the next, which may be empty. */
    private static Partitions changeTopic(Transaction tx, Partitions left, Partitions next) {
        if (left.getCount() > 0) {
            Tables.FEED_NOTES.put(
                    tx,
                    keyOf(left),
                    FeedNote.newBuilder()
                            .setPartitions(closeSpan(tx, left, left.getCount()))
                            .build());
        }
        Partitions kept = Tables.FEED_NOTES.getOrEmpty(tx, keyOf(next)).getPartitions();
        // Release 0.5.0 did not note when it left a topic.
        boolean knowsSince =
                kept.getEarlierCount() > 0 && kept.getEarlierList().getLast().getCount() == kept.getCount();
        return knowsSince ? afterAbsence(tx, kept) : kept;
    }

    private static ByteString keyOf(Partitions topic) {
        return FORMER.concat(topic.getTopicIdBytes()).concat(topic.getNameBytes());
    }

    private static ByteString keyOf(ByteString order, int topic) {
        return RECOVERED.concat(order).concat(Bytes.of(topic));
    }

    private static int hashOf(Partitions topic) {
        return (31 * topic.getTopicId().hashCode() + topic.getName().hashCode()) & Spread.MOST;
    }

    static FeedEvent withCount(Transaction tx, Partitions topic, FeedEvent event) {
        return event.toBuilder()
                .setPartitions(countOf(tx, topic, event.getOrder(), new OrderRef(event.getOrder()).stamp()))
                .build();
    }

    private static int countOf(Transaction tx, Partitions topic, ByteString order, long stamp) {
        FeedNote recovered =
                Sequences.mayBeRecovered(tx, stamp) ? Tables.FEED_NOTES.get(tx, keyOf(order, hashOf(topic))) : null;
        if (recovered != null) {
            // A topic without an id may have been made again, with fewer partitions.
            return topic.getTopicId().equals(ZERO_ID)
                    ? Math.min(recovered.getPartitions().getCount(), topic.getCount())
                    : recovered.getPartitions().getCount();
        }
        for (Partitions.Earlier earlier : topic.getEarlierList()) {
            if (stamp <= earlier.getLastStamp()) {
                return earlier.getCount();
            }
        }
        return topic.getCount();
    }

    /** The order's {@link Acceptance}. */
    public static ByteString acceptanceOf(StoredOrder order) {
        OrderState state = order.state();
        ByteString timed = state.stampAheadMillis == 0
                ? state.keyDigest
                : Acceptance.withTime(state.keyDigest, order.acceptedAt());
        return state.feedEvents == 0
                ? timed
                : spreadOf(order.tx(), order.subject().key(), order.stamp())
                        .map(spread -> Acceptance.withSpread(timed, spread))
                        .orElse(timed);
    }
}
