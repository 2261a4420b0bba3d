package larkspur.feed;

/**
 * Where a node sends events. Lists of brokers may rightly differ, and a topic that is created again starts its offsets again, so
 * it is known by Kafka's own ids.
 *
 * @param topicId empty until a broker has answered
 * @param cluster likewise
 */
public record Destination(String topic, String topicId, String cluster) {
    /** No topic has this name. */
    private static final String WEBHOOK = "(webhook)";

    /** @param digest of the URL, which may hold a secret */
    static Destination ofWebhook(String digest) {
        return new Destination(WEBHOOK, digest, digest);
    }

    /** For settings whose other end has not answered yet. */
    static Destination unknown(FeedSettings settings) {
        return unknown(settings.isWebhook() ? WEBHOOK : settings.topic());
    }

    public boolean isWebhook() {
        return topic.equals(WEBHOOK);
    }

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
