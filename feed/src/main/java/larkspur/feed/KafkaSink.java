package larkspur.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import larkspur.events.OrderRef;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.TopicPosition;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka topic. A producer blocks while it resolves names, waits for metadata or has no buffer, so only a thread of this class's
 * own touches it. Some failures leave a producer useless for good, so after any there is a new one, which also reads its key
 * stores again.
 */
public final class KafkaSink implements Sink {
    private static final byte[] CONTENT_TYPE = CloudEvents.CONTENT_TYPE.getBytes(US_ASCII);

    private final Executor thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("feed").daemon().factory());
    /** So that one shard's slow reading holds up no other's sends. */
    private final Executor readerThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("feed-reader").daemon().factory());

    private final Map<String, Object> settings;
    private final String topic;
    private @Nullable CheckedProducer producer;
    private @Nullable TopicReader reader;
    /** Why the producer last refused to connect to an address. Its own failure would only say that it timed out. */
    private volatile @Nullable String refusal;

    /** Connects at its first use, so a node starts whether or not a broker can be found. */
    public KafkaSink(Map<String, Object> settings, String topic) {
        this.settings = settings;
        this.topic = topic;
    }

    @Override
    public void locate(Consumer<Destination> then, Consumer<String> onFailure) {
        attempt(() -> connected().destination(topic), then, onFailure);
    }

    @Override
    public void findEnds(String cluster, Consumer<Map<Integer, Long>> then, Consumer<String> onFailure) {
        withReader(cluster, TopicReader::ends, _ -> true, then, onFailure);
    }

    @Override
    public void send(String cluster, List<FeedEvent> events, Consumer<Outcome> then) {
        thread.execute(() -> new Sending(cluster, events, then).start());
    }

    @Override
    public void read(
            TopicPosition from,
            Map<Integer, Long> ends,
            IntPredicate buckets,
            Consumer<Stretch> then,
            Consumer<String> onFailure) {
        String cluster = Destination.parse(from.getDestination()).cluster();
        withReader(cluster, open -> open.read(from, ends, buckets), Stretch::isLast, then, onFailure);
    }

    private <T> void withReader(
            String cluster,
            Function<TopicReader, T> work,
            Predicate<T> isLast,
            Consumer<T> then,
            Consumer<String> onFailure) {
        attempt(
                () -> {
                    CheckedProducer guide = connected();
                    requireCluster(guide, cluster);
                    return guide.kafka().partitionsFor(topic);
                },
                partitions -> readerThread.execute(() -> {
                    try {
                        if (reader == null) {
                            reader = TopicReader.open(settings, probedLeaders(partitions), topic);
                        }
                        T result = work.apply(reader);
                        if (isLast.test(result)) {
                            closeReader();
                        }
                        then.accept(result);
                    } catch (IOException | RuntimeException | LinkageError e) {
                        onFailure.accept(describe(e));
                        closeReader();
                    }
                }),
                onFailure);
    }

    private <T> void attempt(Callable<T> work, Consumer<T> then, Consumer<String> onFailure) {
        thread.execute(() -> {
            try {
                then.accept(work.call());
            } catch (Exception | LinkageError e) {
                onFailure.accept(explain(e));
                retire(producer);
            }
        });
    }

    /** A producer that knows the topic. */
    private CheckedProducer connected() {
        if (producer == null) {
            refusal = null;
            producer = CheckedProducer.open(settings, why -> refusal = why);
        }
        var _ = producer.kafka().partitionsFor(topic);
        return producer;
    }

    /** Kafka's consumer takes any answer's first bytes for a length too, so it is shown only what answers as a broker. */
    private List<String> probedLeaders(List<PartitionInfo> partitions) throws IOException {
        Set<String> brokers = new TreeSet<>();
        for (PartitionInfo partition : partitions) {
            Node leader = partition.leader();
            if (leader != null && brokers.add(Utils.formatAddress(leader.host(), leader.port()))) {
                Optional<String> objection =
                        new BrokerProbe(settings).objection(new InetSocketAddress(leader.host(), leader.port()));
                if (objection.isPresent()) {
                    throw new IOException(objection.get());
                }
            }
        }
        if (brokers.isEmpty()) {
            throw new IOException("no partition of " + topic + " has a leader");
        }
        return List.copyOf(brokers);
    }

    private void closeReader() {
        TopicReader closing = reader;
        reader = null;
        if (closing != null) {
            closing.close();
        }
    }

    private static void requireCluster(CheckedProducer used, String cluster) {
        if (!used.cluster().equals(cluster)) {
            throw new IllegalStateException(
                    "a broker of Kafka cluster " + used.cluster() + " has answered, and not of " + cluster);
        }
    }

    /** Whether the fault is the event's own. */
    private static boolean isRefusal(Throwable failure) {
        return failure instanceof RecordTooLargeException
                || failure instanceof RecordBatchTooLargeException
                || failure instanceof InvalidRecordException;
    }

    private String explain(Throwable failure) {
        return describe(failure) + (refusal == null ? "" : " " + refusal);
    }

    private ProducerRecord<String, byte[]> record(FeedEvent event) {
        // It has no timestamp of its own, or a topic's retention could delete a backlog as it arrived.
        var record = new ProducerRecord<>(topic, new OrderRef(event.getOrder()).id(), CloudEvents.write(event));
        record.headers().add("content-type", CONTENT_TYPE);
        if (!event.getTraceparent().isEmpty()) {
            record.headers().add("traceparent", event.getTraceparent().getBytes(US_ASCII));
        }
        return record;
    }

    private void retire(@Nullable CheckedProducer failed) {
        if (failed != null && failed.equals(producer)) {
            producer = null;
            failed.kafka().close(Duration.ZERO);
        }
    }

    private static String describe(Throwable failure) {
        Throwable cause = failure.getCause();
        String message = failure.getMessage() == null ? failure.toString() : failure.getMessage();
        return cause == null ? message : message + ": " + describe(cause);
    }

    /** Acknowledgements come on the producer's thread. */
    private final class Sending {
        private final String cluster;
        private final List<FeedEvent> events;
        private final Consumer<Outcome> then;
        private final List<FeedEvent> unsent = new ArrayList<>();
        private final List<FeedEvent> refused = new ArrayList<>();
        private final Map<Integer, Long> reached = new HashMap<>();
        /** A producer that has just failed can both throw and call back about one event. */
        private final BitSet awaited = new BitSet();

        private volatile @Nullable CheckedProducer used;
        private volatile @Nullable Throwable firstFailure;
        private String whyRefused = "";

        Sending(String cluster, List<FeedEvent> events, Consumer<Outcome> then) {
            this.cluster = cluster;
            this.events = events;
            this.then = then;
            awaited.set(0, events.size());
        }

        void start() {
            for (int place = 0; place < events.size(); place++) {
                if (firstFailure == null) {
                    send(place);
                } else {
                    // It would only wait as long for the same failure.
                    end(place, null, firstFailure);
                }
            }
        }

        private void send(int place) {
            try {
                CheckedProducer through = used == null ? connected() : used;
                used = through;
                requireCluster(through, cluster);
                var _ = through.kafka().send(record(events.get(place)), (landed, failure) -> {
                    // A producer that has lost all its brokers starts again from the given addresses.
                    boolean astray = failure == null && !through.cluster().equals(cluster);
                    end(place, landed, astray ? new KafkaException("another Kafka cluster has answered") : failure);
                });
            } catch (RuntimeException | LinkageError e) {
                used = producer;
                end(place, null, e);
            }
        }

        private synchronized void end(int place, @Nullable RecordMetadata landed, @Nullable Throwable failure) {
            if (!awaited.get(place)) {
                return;
            }
            awaited.clear(place);
            if (failure != null && isRefusal(failure)) {
                refused.add(events.get(place));
                whyRefused = describe(failure);
            } else if (failure != null) {
                unsent.add(events.get(place));
                firstFailure = Objects.requireNonNullElse(firstFailure, failure);
            } else if (landed != null && landed.hasOffset()) {
                reached.merge(landed.partition(), landed.offset() + 1, Math::max);
            }
            if (!awaited.isEmpty()) {
                return;
            }
            Throwable cause = firstFailure;
            if (cause != null) {
                thread.execute(() -> retire(used));
            }
            then.accept(new Outcome(unsent, refused, cause == null ? whyRefused : explain(cause), reached));
        }
    }
}
