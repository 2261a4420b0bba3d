package larkspur.load;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;

/**
 * Chooses a node for each request, as a storefront would: by the published map, and around nodes that are down. Any thread
 * may ask. The map and the nodes' health are kept up on the control loop.
 */
final class Routes {
    static final HttpRequest HEALTH = HttpRequest.get("/healthz", Headers.NONE);

    private static final Duration TURN = Duration.ofMillis(100);
    private static final int TURNS_BETWEEN_REFRESHES = 20;
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    private final Client control;
    private final HttpRequest mapRequest;
    private final Set<String> doubted = ConcurrentHashMap.newKeySet();
    private final Set<String> down = ConcurrentHashMap.newKeySet();
    private final Set<String> probed = new HashSet<>();
    private volatile Topology topology;
    private int turnsSinceRefresh;

    private Routes(Client control, HttpRequest mapRequest, Topology topology) {
        this.control = control;
        this.mapRequest = mapRequest;
        this.topology = topology;
    }

    /** Finds a node that answers, and checks both keys with it. */
    static Routes discover(Client control, Target target) {
        Headers storefront = Requests.bearer(target.storefrontKey());
        HttpRequest mapRequest = HttpRequest.get("/v1/topology", storefront);
        List<String> failures = new ArrayList<>();
        for (URI url : target.nodes()) {
            String node = url.toString();
            HttpClient.Result answer = control.ask(node, mapRequest).join();
            requireKey("storefront", node, answer);
            Optional<Topology> topology = Topology.of(answer);
            if (topology.isPresent()) {
                // Both keys can read, so each is tried on what only it may do. An order without a body places nothing.
                HttpRequest place = HttpRequest.post("/v1/customers/load/orders", storefront, new byte[0]);
                requireKey("storefront", node, control.ask(node, place).join());
                HttpRequest operate =
                        HttpRequest.get("/v1/dead-letters?limit=1", Requests.bearer(target.operatorKey()));
                requireKey("operator", node, control.ask(node, operate).join());
                Routes routes = new Routes(control, mapRequest, topology.get());
                control.loop().execute(routes::turn);
                return routes;
            }
            failures.add(node + ": " + Client.describe(answer));
        }
        throw new LoadException(
                "Can't reach the cluster. Is it up? No node gave its routing map:\n  " + String.join("\n  ", failures));
    }

    private static void requireKey(String whose, String node, HttpClient.Result answer) {
        if (Client.status(answer) == 401 || Client.status(answer) == 403) {
            throw new LoadException("%s does not take the %s key: %s".formatted(node, whose, Client.describe(answer)));
        }
    }

    List<String> nodes() {
        return topology.nodes();
    }

    String owner(String customer) {
        List<String> nodes = topology.nodesOf(customer);
        for (String node : nodes) {
            if (!down.contains(node)) {
                return node;
            }
        }
        return otherThan(nodes.getFirst());
    }

    /** Any other node that is up, or else the same one. */
    String otherThan(String avoided) {
        List<String> others = nodes().stream()
                .filter(node -> !node.equals(avoided) && !down.contains(node))
                .toList();
        return others.isEmpty()
                ? avoided
                : others.get(ThreadLocalRandom.current().nextInt(others.size()));
    }

    /** A failed request alone doesn't move traffic, which would spread an overload. A failed probe does. */
    void doubt(String node) {
        doubted.add(node);
    }

    private void turn() {
        if (!doubted.isEmpty() || ++turnsSinceRefresh >= TURNS_BETWEEN_REFRESHES) {
            turnsSinceRefresh = 0;
            String asked = otherThan(nodes().get(ThreadLocalRandom.current().nextInt(nodes().size())));
            control.send(
                    asked,
                    mapRequest,
                    PROBE_TIMEOUT,
                    answer -> Topology.of(answer).ifPresent(map -> topology = map));
        }
        for (String node : doubted) {
            if (probed.add(node)) {
                control.send(node, HEALTH, PROBE_TIMEOUT, answer -> onProbe(node, Client.status(answer) == 200));
            }
        }
        control.loop().schedule(TURN, this::turn);
    }

    private void onProbe(String node, boolean up) {
        probed.remove(node);
        if (up) {
            doubted.remove(node);
            down.remove(node);
        } else {
            down.add(node);
        }
    }
}
