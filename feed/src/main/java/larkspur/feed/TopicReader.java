package larkspur.feed;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import larkspur.events.OrderRef;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.TopicPosition;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;

/** Reads the feed's own topic back, in no consumer group. It blocks. */
final class TopicReader implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    /** From its first answer on, so that even a slow broker's answer reaches the shard that asked. Other shards wait meanwhile. */
    private static final Duration ONE_STRETCH = Duration.ofMillis(500);

    private static final Duration ONE_POLL = Duration.ofMillis(100);

    /** A stretch ends with the poll that has brought this many, since a shard takes them in one transaction. */
    private static final int ENOUGH_EVENTS = 2000;

    private static final int FETCH_BYTES = 1 << 20;

    private final String topic;
    private final Consumer<String, byte[]> consumer;

    TopicReader(Consumer<String, byte[]> consumer, String topic) {
        this.consumer = consumer;
        this.topic = topic;
    }

    /** It logs in as the producer does. */
    static TopicReader open(Map<String, Object> producerSettings, List<String> brokers, String topic) {
        Map<String, Object> settings = new HashMap<>(producerSettings);
        settings.keySet()
                .removeIf(name -> name.equals(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG)
                        || !(ConsumerConfig.configNames().contains(name)
                                || name.startsWith(AbstractConfig.CONFIG_PROVIDERS_CONFIG)));
        settings.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, brokers);
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        settings.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, FETCH_BYTES);
        settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
        settings.put(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) PATIENCE.toMillis());
        settings.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE);
        return new TopicReader(
                new KafkaConsumer<>(settings, new StringDeserializer(), new ByteArrayDeserializer()), topic);
    }

    /** See {@link Sink#read}. */
    Sink.Stretch read(TopicPosition from, Map<Integer, Long> knownEnds, IntPredicate buckets) {
        Map<Integer, Long> ends = knownEnds.isEmpty() ? ends() : knownEnds;
        Map<Integer, Long> next = starts(from, ends, knownEnds.isEmpty());
        Set<TopicPartition> unread = ends.keySet().stream()
                .filter(partition -> next.getOrDefault(partition, 0L) < ends.getOrDefault(partition, 0L))
                .map(this::partition)
                .collect(Collectors.toSet());
        consumer.assign(unread);
        consumer.resume(unread);
        unread.forEach(partition -> consumer.seek(partition, next.getOrDefault(partition.partition(), 0L)));
        List<FeedEvent> events = new ArrayList<>();
        Map<Integer, Long> starts = Map.copyOf(next);
        boolean answered = unread.isEmpty();
        for (Timer timer = Time.SYSTEM.timer(PATIENCE);
                timer.notExpired() && !unread.isEmpty() && events.size() < ENOUGH_EVENTS;
                timer.update()) {
            for (ConsumerRecord<String, byte[]> record : consumer.poll(ONE_POLL)) {
                if (record.value() != null
                        && record.key() != null
                        && OrderRef.bucketOf(record.key()).stream().anyMatch(buckets)) {
                    CloudEvents.read(record.value()).ifPresent(events::add);
                }
            }
            for (TopicPartition partition : List.copyOf(unread)) {
                next.put(partition.partition(), consumer.position(partition));
                if (consumer.position(partition) >= ends.getOrDefault(partition.partition(), 0L)) {
                    unread.remove(partition);
                    consumer.pause(List.of(partition));
                }
            }
            if (!answered && !next.equals(starts)) {
                answered = true;
                timer.updateAndReset(ONE_STRETCH.toMillis());
            }
        }
        if (!answered) {
            throw new TimeoutException("no broker has given any of it in " + PATIENCE.toSeconds() + " s");
        }
        // Only now, since a consumer passes over what is deleted meanwhile without a word.
        Map<TopicPartition, Long> firsts = consumer.beginningOffsets(
                starts.keySet().stream().map(this::partition).toList());
        boolean hasOlder = from.getOffsetsCount() == 0
                && firsts.entrySet().stream()
                        .anyMatch(first -> first.getValue()
                                < starts.getOrDefault(first.getKey().partition(), 0L));
        return new Sink.Stretch(events, next, ends, hasGap(from, starts, firsts), hasOlder);
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }

    Map<Integer, Long> ends() {
        List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                .map(info -> partition(info.partition()))
                .toList();
        if (partitions.isEmpty()) {
            throw new IllegalStateException("there is no topic " + topic);
        }
        return consumer.endOffsets(partitions).entrySet().stream()
                .collect(Collectors.toMap(end -> end.getKey().partition(), Map.Entry::getValue));
    }

    private static boolean hasGap(TopicPosition from, Map<Integer, Long> starts, Map<TopicPartition, Long> firsts) {
        return firsts.entrySet().stream().anyMatch(first -> {
            int partition = first.getKey().partition();
            long start = starts.getOrDefault(partition, 0L);
            // A start that was found by time is sure only if an older record is left.
            return from.containsOffsets(partition)
                    ? start != from.getOffsetsOrThrow(partition) || start < first.getValue()
                    : first.getValue() > 0 && start <= first.getValue();
        });
    }

    /** An offset beyond the topic's present end is from an earlier topic of that name. */
    private Map<Integer, Long> starts(TopicPosition from, Map<Integer, Long> ends, boolean endsArePresent) {
        Map<Integer, Long> starts = new HashMap<>();
        Map<TopicPartition, Long> byTime = new HashMap<>();
        ends.forEach((partition, end) -> {
            long offset = from.getOffsetsOrDefault(partition, -1);
            if (offset < 0 || (endsArePresent && offset > end)) {
                byTime.put(partition(partition), from.getSince());
            } else {
                starts.put(partition, offset);
            }
        });
        Map<TopicPartition, OffsetAndTimestamp> found = byTime.isEmpty() ? Map.of() : consumer.offsetsForTimes(byTime);
        for (TopicPartition partition : byTime.keySet()) {
            OffsetAndTimestamp first = found.get(partition);
            starts.put(
                    partition.partition(),
                    first == null ? ends.getOrDefault(partition.partition(), 0L) : first.offset());
        }
        return starts;
    }

    private TopicPartition partition(int number) {
        return new TopicPartition(topic, number);
    }
}
