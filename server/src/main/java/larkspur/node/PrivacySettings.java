package larkspur.node;

import static larkspur.node.Checks.require;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * Where customers' data may be read, and how soon it is gone once erased. Nodes that join get it as JSON: add components, and never rename one.
 *
 * @param eraseWithin how long after an erasure the data may still be in the nodes' files and the archive
 * @param allowedOrigins whose pages may read orders with a customer's token, spelled as browsers send them
 */
public record PrivacySettings(Duration eraseWithin, List<String> allowedOrigins) {
    private static final Duration SHORTEST_ERASURE = Duration.ofMinutes(1);
    private static final Duration LONGEST_ERASURE = Duration.ofDays(365);

    public static final PrivacySettings DEFAULT = new PrivacySettings(Duration.ofDays(1), List.of());

    public PrivacySettings {
        require(
                eraseWithin.compareTo(SHORTEST_ERASURE) >= 0 && eraseWithin.compareTo(LONGEST_ERASURE) <= 0,
                "--erase-within must be from a minute to a year");
        allowedOrigins = allowedOrigins.stream()
                .filter(origin -> !origin.isBlank())
                .map(PrivacySettings::asBrowsersSend)
                .distinct()
                .sorted()
                .toList();
    }

    private static String asBrowsersSend(String given) {
        String origin = given.strip().toLowerCase(Locale.ROOT).replaceFirst("/$", "");
        require(
                origin.matches("https?://([a-z0-9._-]+|\\[[0-9a-f:]+])(:[1-9][0-9]{0,4})?"),
                "--allowed-origins must be like https://shop.example.com, with no path or wildcard, and with a comma between two");
        return origin.replaceFirst(origin.startsWith("https:") ? ":443$" : ":80$", "");
    }
}
