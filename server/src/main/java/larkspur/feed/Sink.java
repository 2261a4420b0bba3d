package larkspur.feed;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import larkspur.intake.v1.FeedEvent;
import larkspur.transport.Trust;

/**
 * Where events go. Nothing is asked of it about order, but that an event which it has acknowledged lies before any sent later. No
 * method blocks, and each calls back once, on any thread.
 */
public interface Sink {
    /**
     * How a send ended.
     *
     * @param unsent those that were not acknowledged. They may have arrived all the same, or may yet
     * @param refused those that the topic won't take as they are, however well it takes others
     * @param cause why not, in words
     * @param pause how long the unsent must wait. It is zero if nothing has failed, and they were only left for the next send
     */
    record Outcome(List<FeedEvent> unsent, List<FeedEvent> refused, String cause, Duration pause) {
        static final Duration USUAL_PAUSE = Duration.ofSeconds(1);

        public Outcome(List<FeedEvent> unsent, List<FeedEvent> refused, String cause) {
            this(unsent, refused, cause, USUAL_PAUSE);
        }
    }

    /** The sink that these settings name. It connects at its first use. */
    static Sink open(FeedSettings settings, Trust trust) {
        return settings.isWebhook() ? new WebhookSink(settings, trust) : new KafkaSink(settings);
    }

    /** The same sink for one shard's sends, so that what it learns from their failures slows no other shard. Only this one is closed. */
    default Sink forOneShard() {
        return this;
    }

    /** Whether the events of one send arrive in their order, so that it may have several of one order. */
    default boolean keepsOrder() {
        return false;
    }

    /** Finds the ids of the topic and of the Kafka cluster that the brokers belong to. */
    void locate(Consumer<Destination> then, Consumer<String> onFailure);

    /** How many partitions the topic had when it was last located. */
    default int partitions() {
        return 1;
    }

    /** No other cluster's acknowledgement counts. */
    void send(String cluster, List<FeedEvent> events, Consumer<Outcome> then);

    /** Calls that are under way may fail, but still call back. Nothing may be called afterwards. */
    default void close() {}
}
