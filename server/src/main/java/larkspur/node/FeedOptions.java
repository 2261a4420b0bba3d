package larkspur.node;

import static larkspur.node.Checks.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.feed.FeedSettings;
import larkspur.feed.ProducerSettings;
import larkspur.feed.WebhookSigner;
import larkspur.intake.feed.FeedMode;
import picocli.CommandLine.Option;

/** Where orders' events go. They are settings of the cluster, so a node that joins needs none. */
final class FeedOptions {
    private static final int MOST_CHARACTERS = 64_000;
    private static final Pattern ADDRESS = Pattern.compile("(?:[\\w.-]+|\\[[\\p{XDigit}:.]+]):([1-9]\\d{0,4})");

    @Option(
            names = "--feed",
            defaultValue = "",
            paramLabel = "BROKERS",
            description = "Send orders' events to these Kafka brokers, as HOST:PORT,HOST:PORT."
                    + " The cluster then keeps events until it is set to `off`, which discards those not sent.")
    String brokers;

    @Option(
            names = "--feed-topic",
            defaultValue = FeedSettings.DEFAULT_TOPIC,
            paramLabel = "NAME",
            description = "With --feed (default: ${DEFAULT-VALUE}).")
    String topic;

    @Option(
            names = "--feed-properties",
            defaultValue = "",
            paramLabel = "FILE",
            description = "With --feed: settings of Kafka's producer, such as those for TLS and SASL.")
    String propertiesFile;

    /** It opens no connection. */
    FeedSettings settings() {
        require(
                !new FeedSettings(brokers.strip(), topic, "").isWebhook(),
                "--feed takes no URL at a start. Run `larkspur settings feed=URL feed-secret=-` on the running cluster");
        require(!brokers.isBlank() || propertiesFile.isBlank(), "--feed-properties needs --feed");
        FeedSettings plain = checked(brokers, topic, "");
        if (plain.mode() != FeedMode.ON || propertiesFile.isBlank()) {
            return plain;
        }
        FeedSettings settings = checked(brokers, topic, properties());
        try {
            var _ = ProducerSettings.of(settings);
            return settings;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("--feed-properties: " + e.getMessage(), e);
        }
    }

    /** Leaves the properties to the producer, whose classes take too long to load for the loop. */
    static FeedSettings checked(String brokers, String topic, String properties) {
        List<String> addresses =
                List.of(brokers.strip().toLowerCase(Locale.ROOT).split(NodeCommand.LIST, -1));
        FeedSettings settings = new FeedSettings(
                String.join(",", addresses),
                topic,
                properties.replaceFirst("^\uFEFF", "").strip());
        require(
                settings.mode() != FeedMode.ON || addresses.stream().allMatch(FeedOptions::isAddress),
                "--feed must be `off`, or like kafka1:9092,kafka2:9092, or an https URL");
        require(
                topic.matches("(?!\\.\\.?$)[\\w.-]{1,249}"),
                "--feed-topic must be up to 249 letters, digits or ._-, not '%s'",
                topic);
        require(
                properties.length() <= MOST_CHARACTERS,
                "--feed-properties may have at most %,d characters",
                MOST_CHARACTERS);
        return settings;
    }

    /** The same for an operator's change, which may also name a webhook. */
    static FeedSettings checked(String feed, String topic, String properties, String secrets) {
        String list = secrets.replaceAll(FounderOptions.COMMA, ",");
        if (!list.isEmpty()) {
            var _ = new WebhookSigner(list);
        }
        boolean isWebhook = new FeedSettings(feed, topic, properties).isWebhook();
        FeedSettings plain = checked(isWebhook ? "" : feed, topic, properties);
        require(
                !isWebhook || !list.isEmpty(),
                "--feed-secret is needed to sign a webhook; `echo whsec_$(openssl rand -base64 32)` makes one");
        return new FeedSettings(
                isWebhook ? Checks.privateUrl("--feed", feed).toString() : plain.brokers(),
                topic,
                plain.properties(),
                list);
    }

    private static boolean isAddress(String text) {
        Matcher address = ADDRESS.matcher(text);
        return address.matches() && Integer.parseInt(address.group(1)) <= Checks.HIGHEST_PORT;
    }

    private String properties() {
        try {
            return Files.readString(Path.of(propertiesFile));
        } catch (IOException e) {
            throw new IllegalArgumentException("--feed-properties can't be read as UTF-8 text: " + e, e);
        }
    }
}
