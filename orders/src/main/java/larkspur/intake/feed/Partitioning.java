package larkspur.intake.feed;

import com.google.protobuf.ByteString;
import larkspur.events.OrderRef;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedNote;
import larkspur.intake.v1.Partitions;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Keeps each order's events in one partition when the topic gains more. An order is spread over the partitions that its shard knew
 * of when it was accepted, so only new orders use the new ones.
 */
final class Partitioning {
    /** Brokers before Kafka 2.8 give every topic this id. Names tell such topics apart, and only a lower count shows that one was made again. */
    private static final String ZERO_ID = "A".repeat(22);

    private static final ByteString FORMER = Bytes.ofByte('f');

    private Partitioning() {}

    /** A topic never loses partitions, so a lower count is from a node that has yet to hear of the others. */
    static Partitions update(Transaction tx, Partitions last, Partitions reported) {
        boolean byName = reported.getTopicId().equals(ZERO_ID);
        Partitions seen = byName ? reported : reported.toBuilder().clearName().build();
        boolean same = seen.getTopicId().equals(last.getTopicId())
                && (last.getName().isEmpty() || last.getName().equals(seen.getName()));
        Partitions known = same ? last.toBuilder().setName(seen.getName()).build() : changeTopic(tx, last, seen);
        if (!seen.getTopicId().equals(known.getTopicId())
                || (seen.getTopicId().equals(ZERO_ID) && seen.getCount() < known.getCount())) {
            return seen;
        }
        if (seen.getCount() <= known.getCount()) {
            return known;
        }
        return known.toBuilder()
                .setCount(seen.getCount())
                .addEarlier(Partitions.Earlier.newBuilder()
                        .setCount(known.getCount())
                        .setLastStamp(Backlogs.lastStamp(tx)))
                .build();
    }

    /** Keeps the counts of the topic that is left, since the feed may return to it. Returns those kept of the next, which may be empty. */
    private static Partitions changeTopic(Transaction tx, Partitions left, Partitions next) {
        if (left.getCount() > 0) {
            Tables.FEED_NOTES.put(
                    tx, keyOf(left), FeedNote.newBuilder().setPartitions(left).build());
        }
        return Tables.FEED_NOTES.getOrEmpty(tx, keyOf(next)).getPartitions();
    }

    private static ByteString keyOf(Partitions topic) {
        return FORMER.concat(topic.getTopicIdBytes()).concat(topic.getNameBytes());
    }

    static FeedEvent withCount(Partitions partitions, FeedEvent event) {
        long stamp = new OrderRef(event.getOrder()).stamp();
        int count = partitions.getEarlierList().stream()
                .filter(earlier -> stamp <= earlier.getLastStamp())
                .findFirst()
                .map(Partitions.Earlier::getCount)
                .orElse(partitions.getCount());
        return event.toBuilder().setPartitions(count).build();
    }
}
