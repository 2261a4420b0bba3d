package larkspur.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import larkspur.events.OrderRef;
import larkspur.intake.v1.FeedEvent;
import larkspur.spi.TraceContext;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka topic. A producer blocks while it resolves names, waits for metadata or has no buffer, so only a thread of this class's
 * own touches it. Some failures leave a producer useless for good, so after any there is a new one, which also reads its key
 * stores again.
 */
public final class KafkaSink implements Sink {
    private static final byte[] CONTENT_TYPE = CloudEvents.CONTENT_TYPE.getBytes(US_ASCII);

    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("feed").daemon().factory());

    private final FeedSettings settings;
    private final String topic;
    private @Nullable CheckedProducer producer;
    private volatile int partitions;
    private volatile boolean closed;

    /** Why the producer last refused to connect to an address. Its own failure would only say that it timed out. */
    private volatile @Nullable String refusal;

    /** Connects at its first use, so a node starts whether or not a broker can be found. */
    public KafkaSink(FeedSettings settings) {
        this.settings = settings;
        this.topic = settings.topic();
    }

    @Override
    public void locate(Consumer<Destination> then, Consumer<String> onFailure) {
        thread.execute(() -> {
            try {
                CheckedProducer guide = connected();
                partitions = guide.kafka().partitionsFor(topic).size();
                then.accept(guide.destination(topic));
            } catch (RuntimeException | LinkageError e) {
                onFailure.accept(explain(e));
                retire(producer);
            }
        });
    }

    @Override
    public int partitions() {
        return partitions;
    }

    @Override
    public void send(String cluster, List<FeedEvent> events, Consumer<Outcome> then) {
        thread.execute(() -> new Sending(cluster, events, then).start());
    }

    @Override
    public void close() {
        closed = true;
        // The producer fails its open sends as it closes, and those still need the thread.
        thread.execute(() -> {
            retire(producer);
            thread.shutdown();
        });
    }

    /** A producer that knows the topic. */
    private CheckedProducer connected() {
        if (closed) {
            // Each queued send would wait for dead brokers in turn, or log in under a lock that all producers share.
            throw new IllegalStateException("the feed has left these brokers");
        }
        if (producer == null) {
            refusal = null;
            producer = CheckedProducer.open(ProducerSettings.of(settings), why -> refusal = why);
        }
        var _ = producer.kafka().partitionsFor(topic);
        return producer;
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
        String key = new OrderRef(event.getOrder()).id();
        // Kafka's own rule for a key, but over the order's number of partitions.
        int partition = BuiltInPartitioner.partitionForKey(key.getBytes(US_ASCII), event.getPartitions());
        // It has no timestamp of its own, or a topic's retention could delete a backlog as it arrived.
        var record = new ProducerRecord<>(topic, partition, key, CloudEvents.write(event));
        record.headers().add("content-type", CONTENT_TYPE);
        if (!event.getTraceparent().isEmpty()) {
            record.headers()
                    .add(
                            "traceparent",
                            TraceContext.parentIn(event.getTraceparent()).getBytes(US_ASCII));
        }
        String state = TraceContext.stateIn(event.getTraceparent());
        if (!state.isEmpty()) {
            record.headers().add("tracestate", state.getBytes(US_ASCII));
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
                    end(place, firstFailure);
                }
            }
        }

        private void send(int place) {
            try {
                CheckedProducer through = used == null ? connected() : used;
                used = through;
                requireCluster(through, cluster);
                var _ = through.kafka().send(record(events.get(place)), (_, failure) -> {
                    // A producer that has lost all its brokers starts again from the given addresses.
                    boolean astray = failure == null && !through.cluster().equals(cluster);
                    end(place, astray ? new KafkaException("another Kafka cluster has answered") : failure);
                });
            } catch (RuntimeException | LinkageError e) {
                used = producer;
                end(place, e);
            }
        }

        private synchronized void end(int place, @Nullable Throwable failure) {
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
            }
            if (!awaited.isEmpty()) {
                return;
            }
            Throwable cause = firstFailure;
            if (cause != null) {
                thread.execute(() -> retire(used));
            }
            then.accept(new Outcome(unsent, refused, cause == null ? whyRefused : explain(cause)));
        }
    }
}
