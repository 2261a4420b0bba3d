package larkspur.cli;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import larkspur.transport.Trust;

/** Asks a starting cluster how far it has come, without placing an order. */
final class Readiness {
    private final ClusterPlan plan;
    private final Api api;
    private final Trust trust;

    Readiness(ClusterPlan plan, String operatorKey, Trust trust) {
        this.trust = trust;
        this.plan = plan;
        api = new Api(plan.nodeUrls(), operatorKey, trust);
    }

    /** Only a node of this cluster takes its key; another program on that port doesn't count. */
    boolean answers(URI node) {
        return api.succeeds(node.resolve("/v1/topology"), answer -> answer.has("nodes"));
    }

    /**
     * A shard that tells its backlog has a leader and a majority. Unlike a list of orders, that needs no archive. A closed shard waits
     * for an operator, so it is no obstacle.
     */
    Optional<String> obstacleToOrders() {
        for (URI simulator : List.of(plan.paymentUrl(), plan.warehouseUrl())) {
            if (!Api.isOk(simulator.resolve("/sim/stats"), trust)) {
                return Optional.of("the simulator at " + simulator + " does not answer");
            }
        }
        for (URI node : plan.nodeUrls()) {
            if (!answers(node)) {
                return Optional.of("the node at " + node + " does not answer");
            }
        }
        URI node = plan.nodeUrls().getFirst();
        return api.peek(node.resolve("/v1/cluster"))
                .map(cluster -> cluster.at("/backlog/unanswered_shards")
                        .valueStream()
                        .filter(shard ->
                                !new FenceStatus(cluster).closedShards().contains(shard.asInt()))
                        .findFirst()
                        .map(shard -> "shard " + shard + " has no leader"))
                .orElseGet(() -> Optional.of("the node at " + node + " does not answer"));
    }

    Optional<String> nodeCatchingUp() {
        return plan.nodeUrls().stream()
                .filter(node -> !Api.isOk(node.resolve("/readyz"), trust))
                .map(URI::toString)
                .findFirst();
    }
}
