package larkspur.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import larkspur.events.OrderRef;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.TopicPosition;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicReaderTest {
    private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

    @ParameterizedTest
    @CsvSource({"0, false", "4, false", "5, true"})
    void recordsThatWereDeletedBeyondTheBookmarkAreAGap(long firstKept, boolean gap) {
        var consumer = new MockConsumer<String, byte[]>("earliest");
        consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
        consumer.schedulePollTask(() -> consumer.addRecord(new ConsumerRecord<>("orders", 0, 5, "", new byte[0])));
        consumer.schedulePollTask(() -> consumer.updateBeginningOffsets(Map.of(PARTITION, firstKept)));

        try (TopicReader reader = new TopicReader(consumer, "orders")) {
            TopicPosition bookmark = TopicPosition.newBuilder().putOffsets(0, 4).build();
            consumer.schedulePollTask(() -> consumer.addRecord(new ConsumerRecord<>("orders", 0, 6, "", new byte[0])));

            assertThat(reader.read(bookmark, Map.of(0, 7L), _ -> true).gap()).isEqualTo(gap);
        }
    }

    @Test
    void aStretchWaitsForASlowBrokersAnswer() {
        OrderRef order = OrderRef.of("ada", 7);
        FeedEvent event =
                FeedEvent.newBuilder().setOrder(order.key()).setSequence(1).build();
        var consumer = new MockConsumer<String, byte[]>("earliest");
        consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
        consumer.schedulePollTask(() -> Utils.sleep(Duration.ofSeconds(1).toMillis()));
        consumer.schedulePollTask(
                () -> consumer.addRecord(new ConsumerRecord<>("orders", 0, 4, order.id(), CloudEvents.write(event))));

        try (TopicReader reader = new TopicReader(consumer, "orders")) {
            Sink.Stretch stretch =
                    reader.read(TopicPosition.newBuilder().putOffsets(0, 4).build(), Map.of(0, 5L), _ -> true);

            assertThat(stretch.events()).containsExactly(event);
            assertThat(stretch.isLast()).isTrue();
        }
    }
}
