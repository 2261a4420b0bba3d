package larkspur.verify.gather;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.load.Target;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What the nodes' metrics say of their present runs. It is elapsed time, so no node's wall clock need be right.
 *
 * @param shortestUptime null if there is no node, or one doesn't tell: that one may have started at any time
 * @param retryBudget null unless all tell the same
 */
public record NodeRuns(
        @Nullable Duration shortestUptime, @Nullable Duration retryBudget) {
    private static final Set<String> LEFT = Set.of("drained", "gone");

    /** A node that has left may be switched off. */
    public static NodeRuns of(JsonNode nodes, Target target) {
        List<Duration> uptimes = new ArrayList<>();
        List<Optional<Duration>> budgets = new ArrayList<>();
        for (JsonNode node : nodes) {
            String metrics = metricsOf(URI.create(node.path("url").asString()), target);
            Optional<Duration> uptime = seconds(metrics, "process_uptime_seconds");
            if (uptime.isPresent()) {
                uptimes.add(uptime.get());
                budgets.add(seconds(metrics, "larkspur_retry_budget_seconds"));
            } else if (!LEFT.contains(node.path("state").asString(""))) {
                return new NodeRuns(null, null);
            }
        }
        return new NodeRuns(
                uptimes.stream().min(Comparator.naturalOrder()).orElse(null),
                Set.copyOf(budgets).size() == 1 ? budgets.getFirst().orElse(null) : null);
    }

    private static Optional<Duration> seconds(String metrics, String name) {
        Matcher line = Pattern.compile("(?m)^" + name + "\\S* (\\S+)$").matcher(metrics);
        return line.find()
                ? Optional.of(Duration.ofMillis((long) (Double.parseDouble(line.group(1)) * 1_000)))
                : Optional.empty();
    }

    private static String metricsOf(URI node, Target target) {
        try (InputStream body = Http.open(
                node.resolve("/metrics"), target.trust(), Map.of("authorization", "Bearer " + target.operatorKey()))) {
            return new String(body.readAllBytes(), UTF_8);
        } catch (IOException _) {
            return "";
        }
    }
}
