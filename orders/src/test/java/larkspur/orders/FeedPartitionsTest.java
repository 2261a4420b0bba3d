package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.events.OrderRef;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Partitions;
import larkspur.intake.v1.ReadFeed;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Over how many partitions an order is spread, as the feed goes from topic to topic. */
class FeedPartitionsTest {
    private final RulesBench bench = new RulesBench(1, 10);

    @BeforeEach
    void anEventWaits() {
        addEvent("key");
    }

    private void addEvent(String key) {
        Order order = bench.place(key);
        OrderRef ref = OrderRef.parse(order.getCustomer(), order.getId()).orElseThrow();
        FeedOutbox.turn(bench.intake, FeedMode.ON);
        FeedOutbox.add(
                bench.intake,
                FeedEvent.newBuilder().setOrder(ref.key()).setSequence(1).build());
    }

    @Test
    void anOrderKeepsItsPartitionInEachTopicThatTheFeedReturnsTo() {
        assertThat(spreadIn("usual", 3)).isEqualTo(3);
        assertThat(spreadIn("usual", 12)).isEqualTo(3);
        assertThat(spreadIn("spare", 5)).isEqualTo(5);
        assertThat(spreadIn("third", 7)).isEqualTo(7);

        assertThat(spreadIn("usual", 12)).isEqualTo(3);
        assertThat(spreadIn("spare", 5)).isEqualTo(5);
        assertThat(spreadIn("usual", 12)).isEqualTo(3);
    }

    @Test
    void alsoIfTheTopicGrewWhileTheFeedWasAway() {
        assertThat(spreadIn("usual", 3)).isEqualTo(3);
        assertThat(spreadIn("spare", 5)).isEqualTo(5);

        assertThat(spreadIn("usual", 12)).isEqualTo(3);
    }

    @Test
    void alsoIfTheBrokersAreTooOldToGiveTopicsIds() {
        String none = "A".repeat(22);
        assertThat(spreadIn(none, "usual", 3)).isEqualTo(3);
        assertThat(spreadIn(none, "usual", 12)).isEqualTo(3);
        assertThat(spreadIn(none, "spare", 5)).isEqualTo(5);

        assertThat(spreadIn(none, "usual", 12)).isEqualTo(3);
        assertThat(spreadIn(none, "usual", 2)).as("made again").isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "The backup doesn't know when the topic grew", withExceptions = KnownFailure.class)
    void alsoIfARestoreHasLostItAndTheTopicsGrowth() {
        assertThat(spreadIn("usual", 3)).isEqualTo(3);
        FeedBounds backup = Tables.FEED_BOUNDS.get(bench.intake);
        assertThat(spreadIn("usual", 12)).isEqualTo(3);
        FeedOutbox.turn(bench.intake, FeedMode.OFF);
        addEvent("later");
        assertThat(spreadIn("usual", 12)).isEqualTo(12);

        Tables.FEED_BOUNDS.set(
                bench.intake,
                Tables.FEED_BOUNDS.get(bench.intake).toBuilder()
                        .setPartitions(backup.getPartitions())
                        .build());

        KnownFailure.of(() -> assertThat(spreadIn("usual", 12)).isEqualTo(12));
    }

    private int spreadIn(String topic, int partitions) {
        return spreadIn("id of " + topic, topic, partitions);
    }

    private int spreadIn(String topicId, String name, int partitions) {
        ReadFeed request = ReadFeed.newBuilder()
                .setPartitions(Partitions.newBuilder()
                        .setTopicId(topicId)
                        .setName(name)
                        .setCount(partitions))
                .build();
        return FeedOutbox.read(bench.intake, request).getEvents(0).getPartitions();
    }
}
