package larkspur.verify.gather;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.load.Target;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** How long nodes have run. It is elapsed time, so no node's wall clock need be right. */
final class Uptimes {
    private static final Pattern METRIC = Pattern.compile("(?m)^process_uptime_seconds\\S* (\\S+)$");

    private static final Set<String> LEFT = Set.of("drained", "gone");

    private Uptimes() {}

    /** Null if there is no node, or one doesn't tell: that one may have started at any time. One that has left may be switched off. */
    static @Nullable Duration shortest(JsonNode nodes, Target target) {
        Duration shortest = null;
        for (JsonNode node : nodes) {
            Duration uptime = of(URI.create(node.path("url").asString()), target);
            if (uptime == null && LEFT.contains(node.path("state").asString(""))) {
                continue;
            }
            if (uptime == null) {
                return null;
            }
            shortest = shortest == null || uptime.compareTo(shortest) < 0 ? uptime : shortest;
        }
        return shortest;
    }

    private static @Nullable Duration of(URI node, Target target) {
        try (InputStream body = Http.open(
                node.resolve("/metrics"), target.trust(), Map.of("authorization", "Bearer " + target.operatorKey()))) {
            Matcher line = METRIC.matcher(new String(body.readAllBytes(), UTF_8));
            return line.find() ? Duration.ofMillis((long) (Double.parseDouble(line.group(1)) * 1_000)) : null;
        } catch (IOException _) {
            return null;
        }
    }
}
