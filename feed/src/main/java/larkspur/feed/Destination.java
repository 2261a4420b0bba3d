package larkspur.feed;

/**
 * Where a node sends events. Lists of brokers may rightly differ, so it is known by Kafka's own id of their cluster.
 *
 * @param cluster empty until a broker has answered
 */
public record Destination(String topic, String cluster) {
    public static Destination parse(String text) {
        String[] parts = text.split(" ", 2);
        return new Destination(parts[0], parts.length > 1 ? parts[1] : "");
    }

    public boolean isKnown() {
        return !cluster.isEmpty();
    }

    /** As it is stored and sent. No topic's name has a space. */
    public String text() {
        return topic + " " + cluster;
    }
}
