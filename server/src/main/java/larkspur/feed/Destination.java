package larkspur.feed;

/**
 * Where a node sends events. Lists of brokers may rightly differ, and a topic that is created again starts its offsets again, so
 * it is known by Kafka's own ids.
 *
 * @param topicId empty until a broker has answered
 * @param cluster likewise
 */
public record Destination(String topic, String topicId, String cluster) {
    public static Destination unknown(String topic) {
        return new Destination(topic, "", "");
    }

    public static Destination parse(String text) {
        String[] parts = text.split(" ", 3);
        return parts.length < 3 ? unknown(parts[0]) : new Destination(parts[0], parts[1], parts[2]);
    }

    public boolean isKnown() {
        return !cluster.isEmpty();
    }

    /** As it is stored and sent. No topic's name or id has a space. */
    public String text() {
        return topic + " " + topicId + " " + cluster;
    }
}
