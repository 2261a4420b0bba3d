package larkspur.feed;

import java.util.List;
import java.util.function.Consumer;
import larkspur.intake.v1.FeedEvent;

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
     */
    record Outcome(List<FeedEvent> unsent, List<FeedEvent> refused, String cause) {}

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
