package larkspur.node;

import static larkspur.node.Checks.require;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.feed.Feed;
import larkspur.feed.KafkaSink;
import larkspur.feed.ProducerSettings;
import picocli.CommandLine.Option;

/** Where a node sends orders' events. Each node is told for itself, one that joins too. */
final class FeedOptions {
    private static final String OFF = "off";
    private static final Pattern ADDRESS = Pattern.compile("(?:[\\w.-]+|\\[[\\p{XDigit}:.]+]):([1-9]\\d{0,4})");

    @Option(
            names = "--feed",
            defaultValue = "",
            paramLabel = "BROKERS",
            description = "Send orders' events to these Kafka brokers, as HOST:PORT,HOST:PORT. Give it to every node."
                    + " The cluster then keeps events until nodes are given `off`, which discards those not sent.")
    String brokers;

    @Option(
            names = "--feed-topic",
            defaultValue = "larkspur.orders",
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
    Feed.Setup setup() {
        if (brokers.isBlank()) {
            require(propertiesFile.isBlank(), "--feed-properties needs --feed");
            return Feed.Setup.NONE;
        }
        if (brokers.strip().equalsIgnoreCase(OFF)) {
            return Feed.Setup.OFF;
        }
        List<String> addresses = List.of(brokers.strip().split("[,\\s]+", -1));
        require(
                addresses.stream().allMatch(FeedOptions::isAddress),
                "--feed must be `off`, or like kafka1:9092,kafka2:9092");
        require(
                topic.matches("(?!\\.\\.?$)[\\w.-]{1,249}"),
                "--feed-topic must be up to 249 letters, digits or ._-, not '%s'",
                topic);
        try {
            return Feed.Setup.to(
                    new KafkaSink(ProducerSettings.of(String.join(",", addresses), properties()), topic), topic);
        } catch (IOException e) {
            throw new IllegalArgumentException("--feed-properties can't be read as UTF-8 text: " + e, e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("--feed-properties: " + e.getMessage(), e);
        }
    }

    private static boolean isAddress(String text) {
        Matcher address = ADDRESS.matcher(text);
        return address.matches() && Integer.parseInt(address.group(1)) <= Checks.HIGHEST_PORT;
    }

    private Properties properties() throws IOException {
        Properties properties = new Properties();
        if (!propertiesFile.isBlank()) {
            properties.load(
                    new StringReader(Files.readString(Path.of(propertiesFile)).replaceFirst("^\uFEFF", "")));
        }
        return properties;
    }
}
