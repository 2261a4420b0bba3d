package larkspur.intake.feed;

import larkspur.events.OrderRef;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.Partitions;

/**
 * Keeps each order's events in one partition when the topic gains more. An order is spread over the partitions that its shard knew
 * of when it was accepted, so only new orders use the new ones.
 */
final class Partitioning {
    /** Brokers before Kafka 2.8 give every topic this id, so only a lower count shows that one was made again. */
    private static final String ZERO_ID = "A".repeat(22);

    private Partitioning() {}

    /** A topic never loses partitions, so a lower count is from a node that has yet to hear of the others. */
    static Partitions update(Partitions known, Partitions seen, long lastStamp) {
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
                        .setLastStamp(lastStamp))
                .build();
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
