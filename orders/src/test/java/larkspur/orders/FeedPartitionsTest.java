package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.events.OrderRef;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Partitions;
import larkspur.intake.v1.ReadFeed;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Over how many partitions an order is spread, as the feed goes from topic to topic. */
class FeedPartitionsTest {
    private final RulesBench bench = new RulesBench(1, 10);

    @BeforeEach
    void anEventWaits() {
        Order order = bench.place("key");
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

    private int spreadIn(String topicId, int partitions) {
        ReadFeed request = ReadFeed.newBuilder()
                .setPartitions(Partitions.newBuilder().setTopicId(topicId).setCount(partitions))
                .build();
        return FeedOutbox.read(bench.intake, request).getEvents(0).getPartitions();
    }
}
