package larkspur.feed;

import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import larkspur.intake.feed.FeedMode;

/**
 * Where orders' events go. Nodes that join get it as JSON: add components, and never rename one.
 *
 * @param brokers as HOST:PORT,HOST:PORT, or a webhook's URL, or {@link #OFF}, or empty if nothing is named
 * @param properties the text of a properties file for Kafka's producer
 * @param secrets those that sign a webhook, with commas between
 */
public record FeedSettings(String brokers, String topic, String properties, String secrets) {
    public static final String OFF = "off";
    public static final String DEFAULT_TOPIC = "larkspur.orders";
    public static final FeedSettings NONE = new FeedSettings("", DEFAULT_TOPIC, "");

    public FeedSettings {
        // A member of release 0.5.0 sends none.
        secrets = requireNonNullElse(secrets, "");
    }

    public FeedSettings(String brokers, String topic, String properties) {
        this(brokers, topic, properties, "");
    }

    public FeedMode mode() {
        return switch (brokers) {
            case "" -> FeedMode.AS_IT_IS;
            case OFF -> FeedMode.OFF;
            default -> FeedMode.ON;
        };
    }

    public boolean isWebhook() {
        return brokers.regionMatches(true, 0, "http://", 0, "http://".length())
                || brokers.regionMatches(true, 0, "https://", 0, "https://".length());
    }

    /** Who has to acknowledge a send, for messages. */
    String listener() {
        return isWebhook() ? "the receiver" : "a broker";
    }

    /** Leaves out the properties, the secrets and a URL's path, any of which may hold a password. */
    @Override
    public String toString() {
        return isWebhook() ? "the webhook at " + URI.create(brokers).getAuthority() : topic + " at " + brokers;
    }
}
