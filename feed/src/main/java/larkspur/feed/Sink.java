package larkspur.feed;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.TopicPosition;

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
     * @param reached by partition, the offset after the last event that was acknowledged
     */
    record Outcome(List<FeedEvent> unsent, List<FeedEvent> refused, String cause, Map<Integer, Long> reached) {}

    /**
     * A part of the topic.
     *
     * @param next where the part after it begins
     * @param ends where the topic ended when its first part was read
     * @param gap whether some of the part may have been deleted
     * @param hasOlder whether its start was found by time, with records before it
     */
    record Stretch(
            List<FeedEvent> events, Map<Integer, Long> next, Map<Integer, Long> ends, boolean gap, boolean hasOlder) {
        boolean isLast() {
            return ends.entrySet().stream().allMatch(end -> next.getOrDefault(end.getKey(), 0L) >= end.getValue());
        }
    }

    /** Finds the ids of the topic and of the Kafka cluster that the brokers belong to. */
    void locate(Consumer<Destination> then, Consumer<String> onFailure);

    /** Finds, by partition, the offset after the topic's last record. */
    void findEnds(String cluster, Consumer<Map<Integer, Long>> then, Consumer<String> onFailure);

    /** No other cluster's acknowledgement counts. */
    void send(String cluster, List<FeedEvent> events, Consumer<Outcome> then);

    /**
     * Reads the events of some buckets' orders back.
     *
     * @param ends those of the stretch before, or none
     */
    void read(
            TopicPosition from,
            Map<Integer, Long> ends,
            IntPredicate buckets,
            Consumer<Stretch> then,
            Consumer<String> onFailure);
}
