package larkspur.cli;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.platform.Buckets;
import larkspur.transport.Trust;

/** Asks a starting cluster how far it has come, without placing an order. */
final class Readiness {
    private final ClusterPlan plan;
    private final Api api;
    private final Trust trust;
    private final Map<Integer, String> customerOfUnheardShard = new HashMap<>();

    Readiness(ClusterPlan plan, String operatorKey, Trust trust) {
        this.trust = trust;
        this.plan = plan;
        api = new Api(plan.nodeUrls(), operatorKey, trust);
        for (int n = 0; customerOfUnheardShard.size() < plan.shards(); n++) {
            String customer = "readiness-" + n;
            customerOfUnheardShard.putIfAbsent(Buckets.shardOf(Buckets.of(customer), plan.shards()), customer);
        }
    }

    /** Only a node of this cluster takes its key; another program on that port doesn't count. */
    boolean answers(URI node) {
        return api.succeeds(node.resolve("/v1/topology"), answer -> answer.has("nodes"));
    }

    /** A read is linearizable, so a shard that answers one has a leader and a majority. */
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
        for (int shard : List.copyOf(customerOfUnheardShard.keySet())) {
            URI list = plan.nodeUrls()
                    .get(shard % plan.members().size())
                    .resolve("/v1/customers/" + customerOfUnheardShard.get(shard) + "/orders?limit=1");
            if (!api.succeeds(list, answer -> answer.has("orders"))) {
                return Optional.of("shard " + shard + " has no leader");
            }
            customerOfUnheardShard.remove(shard);
        }
        return Optional.empty();
    }

    Optional<String> nodeCatchingUp() {
        return plan.nodeUrls().stream()
                .filter(node -> !Api.isOk(node.resolve("/readyz"), trust))
                .map(URI::toString)
                .findFirst();
    }
}
