package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.TreeMap;
import larkspur.events.Acceptance;
import larkspur.events.CallRequest;
import larkspur.events.OrderRef;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.v1.FeedPage;
import larkspur.intake.v1.Partitions;
import larkspur.intake.v1.ReadFeed;
import larkspur.orders.RulesBench.Sent;
import larkspur.spi.RecoveryRules;
import larkspur.spi.RecoveryRules.ListedCall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Over how many partitions an order is spread, as the feed goes from topic to topic. */
class FeedPartitionsTest {
    private final RulesBench bench = new RulesBench(1, 10);
    private int orders;

    @Test
    void anOrderKeepsItsPartitionInEachTopicThatTheFeedReturnsTo() {
        accept("usual", 3);
        assertThat(spreadIn("usual", 12)).isEqualTo(3);
        assertThat(spreadIn("spare", 5))
                .as("accepted while the shard did not know the topic")
                .isOne();
        assertThat(spreadIn("third", 7)).isOne();

        assertThat(spreadIn("usual", 12)).isEqualTo(3);
        assertThat(spreadIn("spare", 5)).isOne();
        assertThat(spreadIn("usual", 12)).isEqualTo(3);
    }

    @Test
    void alsoIfTheTopicGrewWhileTheFeedWasAway() {
        accept("usual", 3);
        assertThat(spreadIn("spare", 5)).isOne();

        assertThat(spreadIn("usual", 12)).isEqualTo(3);
        accept("usual", 12);
        assertThat(spreadIn("usual", 12)).isEqualTo(12);
    }

    @Test
    void alsoIfTheBrokersAreTooOldToGiveTopicsIds() {
        String none = "A".repeat(22);
        read(none, "usual", 3);
        accept();
        assertThat(spreadIn(none, "usual", 12)).isEqualTo(3);
        assertThat(spreadIn(none, "spare", 5)).isOne();

        assertThat(spreadIn(none, "usual", 12)).isEqualTo(3);
        assertThat(spreadIn(none, "usual", 2)).as("made again").isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"usual", "former"})
    void alsoIfARestoreHasLostItAndTheTopicsGrowth(String topicInTheBackup) {
        accept(topicInTheBackup, 3);
        var backup = new TreeMap<>(bench.intake.rows);
        accept("usual", 12);
        read("id of usual", "usual", 24);
        assertThat(spreadIn("usual", 24)).isEqualTo(12);
        bench.deliverAll();
        Sent first = bench.payment.calls.getLast();
        OrderRef order = new OrderRef(first.subject().key());
        ByteString acceptance = CallRequest.in(first.call()).keyDigest();

        bench.intake.rows.clear();
        bench.intake.rows.putAll(backup);
        bench.timeline++;
        ((RecoveryRules) bench.intakeRules.recovery().orElseThrow())
                .take(
                        bench.intake,
                        new ListedCall(
                                order.id(),
                                order.customer(),
                                "authorize",
                                1,
                                "USD",
                                HexFormat.of()
                                        .formatHex(
                                                Acceptance.digestIn(acceptance).toByteArray()),
                                Acceptance.memoIn(acceptance)));
        bench.intake.finishDrafts();

        assertThat(spreadIn("usual", 24)).isEqualTo(12);
    }

    @Test
    void belowClusterVersion6AnOrderTakesTheFirstCountThatTheShardHears() {
        bench.clusterVersion = 5;
        accept();

        assertThat(spreadIn("usual", 3)).isEqualTo(3);
    }

    private void accept(String topic, int partitions) {
        read("id of " + topic, topic, partitions);
        accept();
    }

    private void accept() {
        FeedOutbox.turn(bench.intake, FeedMode.ON);
        bench.place("key-" + ++orders);
    }

    /** That of the latest event. */
    private int spreadIn(String topic, int partitions) {
        return spreadIn("id of " + topic, topic, partitions);
    }

    private int spreadIn(String topicId, String name, int partitions) {
        return read(topicId, name, partitions).getEventsList().getLast().getPartitions();
    }

    private FeedPage.Builder read(String topicId, String name, int partitions) {
        ReadFeed request = ReadFeed.newBuilder()
                .setPartitions(Partitions.newBuilder()
                        .setTopicId(topicId)
                        .setName(name)
                        .setCount(partitions))
                .build();
        return FeedOutbox.read(bench.intake, request);
    }
}
