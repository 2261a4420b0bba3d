package larkspur.feed;

import larkspur.intake.feed.FeedMode;

/**
 * Where orders' events go. Nodes that join get it as JSON: add components, and never rename one.
 *
 * @param brokers as HOST:PORT,HOST:PORT, or {@link #OFF}, or empty if none are named
 * @param properties the text of a properties file for Kafka's producer
 */
public record FeedSettings(String brokers, String topic, String properties) {
    public static final String OFF = "off";
    public static final String DEFAULT_TOPIC = "larkspur.orders";
    public static final FeedSettings NONE = new FeedSettings("", DEFAULT_TOPIC, "");

    public FeedMode mode() {
        return switch (brokers) {
            case "" -> FeedMode.AS_IT_IS;
            case OFF -> FeedMode.OFF;
            default -> FeedMode.ON;
        };
    }

    /** Leaves the properties out, which may hold a password. */
    @Override
    public String toString() {
        return topic + " at " + brokers;
    }
}
