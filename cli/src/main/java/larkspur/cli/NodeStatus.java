package larkspur.cli;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.directory.Directory;
import tools.jackson.databind.JsonNode;

/** One node, as {@code /v1/cluster} reported it. */
record NodeStatus(JsonNode json) {
    private static final String DIRECTORY = Directory.GROUP.name();

    static List<NodeStatus> all(JsonNode cluster) {
        return cluster.path("nodes").valueStream().map(NodeStatus::new).toList();
    }

    boolean isReady() {
        return json.path("ready").asBoolean();
    }

    boolean findsDown(String provider) {
        return gate(provider).startsWith("down");
    }

    boolean isWell(HealthStatus health) {
        return state().equals("ready")
                && Stream.of("payment", "warehouse")
                        .allMatch(provider -> provider(provider, health).equals("ok"));
    }

    /** What the node says of itself, and what the directory makes of it. */
    String state() {
        String listed = json.path("state").asString();
        return switch (listed) {
            case "active" -> health();
            case "drained", "gone" -> listed;
            case String _ -> health() + ", " + listed;
        };
    }

    private String health() {
        if (!json.path("up").asBoolean()) {
            return "down";
        }
        if (isReady()) {
            return "ready";
        }
        if (damagedReplicas().findAny().isPresent()) {
            return "damaged";
        }
        String awaited = Table.few(replicasAwaitingPeers()
                .flatMap(replica -> replica.path("waiting_for").valueStream()));
        if (!awaited.isEmpty()) {
            return "waiting for node " + awaited;
        }
        return doubt().isEmpty() || isCopying() ? "catching up" : "not ready";
    }

    private boolean isCopying() {
        return replicas()
                .anyMatch(replica -> !replica.path("ready").asBoolean(false)
                        && replica.path("leader").isNumber());
    }

    /** Its own words for why it is not ready, or an empty text. Time alone may not mend that. */
    private String doubt() {
        return json.hasNonNull("doubt") ? json.path("doubt").asString() : "";
    }

    /** The flags for which the cluster has other values, or an empty text. */
    String differingOptions() {
        return json.path("differing_options")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.joining(", "));
    }

    /** One that has a leader names the peers whose logs it is copying, and needs only time. */
    private Stream<JsonNode> replicasAwaitingPeers() {
        return replicas()
                .filter(replica -> !replica.path("waiting_for").isEmpty()
                        && !replica.path("leader").isNumber());
    }

    private Stream<JsonNode> damagedReplicas() {
        return replicas().filter(replica -> replica.path("damaged").asBoolean(false));
    }

    /** The directory aside, which carries no orders. */
    long leads() {
        return groupsLed().filter(service -> !service.equals(DIRECTORY)).count();
    }

    private Stream<String> groupsLed() {
        return replicas()
                .filter(replica -> replica.path("leader").equals(json.path("id")))
                .map(replica -> replica.path("service").asString());
    }

    /** What the node's gate is doing to a provider's calls, if anything, and otherwise what the health report says of that provider. */
    String provider(String provider, HealthStatus health) {
        String gate = gate(provider);
        return gate.isEmpty() ? health.ofProvider(provider, json.path("id")) : gate;
    }

    private String gate(String provider) {
        for (JsonNode gate : json.path("gates")) {
            if (gate.path("provider").asString().equals(provider)) {
                if (!gate.path("down_operations").isEmpty()) {
                    return "down: " + Table.few(gate.path("down_operations").valueStream());
                }
                JsonNode limit = gate.path("calls_per_second");
                return limit.isNumber() ? "held to %,.0f/s".formatted(limit.asDouble()) : "";
            }
        }
        return "-";
    }

    Stream<JsonNode> replicas() {
        return json.path("replicas").valueStream();
    }
}
