package larkspur.directory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.Profile;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;

/**
 * What a cluster is created with. Every node derives the same first map from it, so none needs the directory to start, and a
 * node with an empty disk knows whom to ask. Stored maps are differences from that map, so the rule here must never change.
 *
 * @param founders by number, without their services
 * @param sharedGroups names the groups, one for each shard, that any node may hold
 * @param serviceNodes the founders of each service that has nodes of its own
 */
public record Founding(
        List<Profile> founders, int shards, List<String> sharedGroups, Map<String, List<Integer>> serviceNodes) {
    public static final int COPIES = 3;

    /** Nodes that differ in this would look for an order in different places. */
    public String fingerprint() {
        return String.format(
                Locale.ROOT,
                "trios 2: %d founders, %d shards, services %s",
                founders.size(),
                shards,
                new TreeMap<>(serviceNodes));
    }

    /** The services that a founder has been given. */
    public List<String> servicesOf(int node) {
        return serviceNodes.keySet().stream()
                .filter(service -> serviceNodes.getOrDefault(service, List.of()).contains(node))
                .sorted()
                .toList();
    }

    /** The founders on which each group begins. */
    public Map<GroupId, List<Integer>> replicas() {
        return groupPlacements().stream()
                .collect(Collectors.toMap(GroupPlacements::idOf, GroupPlacement::getTargetList));
    }

    List<GroupPlacement> groupPlacements() {
        List<Integer> all = IntStream.range(0, founders.size()).boxed().toList();
        Map<String, List<Integer>> pools = new TreeMap<>(serviceNodes);
        sharedGroups.forEach(name -> pools.put(name, all));
        List<GroupPlacement> groupPlacements = new ArrayList<>(List.of(groupPlacement(Directory.GROUP.name(), 0, all)));
        pools.forEach((service, nodes) -> {
            for (int shard = 0; shard < shards; shard++) {
                groupPlacements.add(groupPlacement(service, shard, nodes));
            }
        });
        return groupPlacements;
    }

    /**
     * Nodes form trios that hold the same shards, so each has two peers. The last takes in any that are left over. A node's
     * shards name its two peers in turn as the next leader, so that they share its load when it fails.
     */
    private GroupPlacement groupPlacement(String service, int shard, List<Integer> nodes) {
        int leader = (int) ((long) shard * nodes.size() / shards);
        int lastCell = Math.max(1, nodes.size() / COPIES) - 1;
        int cell = Math.min(leader / COPIES, lastCell);
        int first = cell * COPIES;
        int size = cell == lastCell ? nodes.size() - first : COPIES;
        List<Integer> target = new ArrayList<>();
        for (int copy = 0; copy < Math.min(COPIES, size); copy++) {
            target.add(nodes.get(first + (leader - first + copy) % size));
        }
        if (shards > nodes.size() && shard % 2 == 1) {
            Collections.reverse(target.subList(1, target.size()));
        }
        return GroupPlacement.newBuilder()
                .setService(service)
                .setShard(shard)
                .addAllTarget(target)
                .setRecorded(Assignment.founding(target).recorded())
                .build();
    }
}
