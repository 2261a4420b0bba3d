package larkspur.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import larkspur.directory.ClusterMap;
import larkspur.directory.GroupPlacements;
import larkspur.directory.Location;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Profile;
import larkspur.replication.GroupId;
import larkspur.replication.Stores;
import larkspur.storage.StoreFolder;

/** Judges where a cluster at rest keeps its replicas and leaders, by what the nodes hold and not only by what the map says. */
final class Layout {
    static final int COPIES = 3;

    private final Plan plan;
    private final Fleet fleet;
    private final ClusterMap map;
    private final Map<GroupId, Set<Integer>> holders = new HashMap<>();
    private final List<String> flaws = new ArrayList<>();

    private Layout(Plan plan, Fleet fleet) {
        this.plan = plan;
        this.fleet = fleet;
        this.map = fleet.newestMap();
    }

    /** What is not yet as it should be, in words. */
    static List<String> flaws(Plan plan, Fleet fleet) {
        Layout layout = new Layout(plan, fleet);
        fleet.inService().forEach(layout::visit);
        layout.map.groupPlacements().stream()
                .collect(groupingBy(GroupPlacement::getService, TreeMap::new, toList()))
                .forEach(layout::judgeService);
        layout.judgeTotals();
        if (layout.map.splitting().getWanted() > 0
                && layout.map.shardMap().nextToSplit().partOf(fleet.backlogLimit()) > 1) {
            layout.flaws.add("shards are still splitting: " + layout.map.splitting());
        }
        return layout.flaws;
    }

    private void visit(int node) {
        if (!fleet.isAlive(node)) {
            flaws.add("node " + node + " is down");
        }
        if (fleet.map(node).version() < map.version()) {
            flaws.add("node " + node + " has an old map");
        }
        Set<String> folders = new TreeSet<>(StoreFolder.stores(fleet.cluster().disk(node)));
        for (Stores.ReplicaStatus replica : fleet.replicas(node)) {
            holders.computeIfAbsent(replica.id(), _ -> new TreeSet<>()).add(node);
            folders.remove(replica.id().toString());
            if (!replica.ready()
                    || !replica.members()
                            .equals(map.groupPlacement(replica.id()).getRecorded())) {
                flaws.add("node " + node + " has " + replica);
            }
        }
        folders.forEach(folder -> flaws.add("node " + node + " still has the folder of " + folder));
    }

    private void judgeService(String service, List<GroupPlacement> groupPlacements) {
        List<Integer> pool = map.seats().stream()
                .filter(seat -> seat.getState() == NodeRecord.State.ACTIVE
                        && (!plan.serviceNodes().containsKey(service)
                                || seat.getProfile().getServicesList().contains(service)))
                .map(NodeRecord::getNode)
                .toList();
        List<Integer> silent =
                pool.stream().filter(node -> !fleet.isInService(node)).toList();
        if (!silent.isEmpty()) {
            flaws.add("nodes " + silent + " are off, and still count as active");
            return;
        }
        if (pool.isEmpty()) {
            flaws.add("no node is active for " + service);
            return;
        }
        long zones = Math.min(COPIES, zonesOf(pool));
        groupPlacements.forEach(groupPlacement -> judgeGroup(groupPlacement, pool, zones));

        Map<Integer, Integer> replicas = new HashMap<>();
        Map<Integer, Integer> leaders = new TreeMap<>();
        for (GroupPlacement groupPlacement : groupPlacements) {
            groupPlacement.getTargetList().forEach(node -> replicas.merge(node, 1, Integer::sum));
            leaders.merge(groupPlacement.getTarget(0), 1, Integer::sum);
        }
        if (Collections.max(leaders.values()) > Math.ceilDiv(groupPlacements.size(), pool.size())) {
            flaws.add("the leaders of " + service + " are uneven among " + pool.size() + " nodes: " + leaders);
        }
        // Zones and machines come before an even count, so only the nodes that share both are compared.
        pool.stream()
                .collect(groupingBy(node -> domainsOf(fleet.profile(node)), TreeMap::new, toList()))
                .forEach((zone, nodes) -> {
                    List<Integer> counts = nodes.stream()
                            .map(node -> replicas.getOrDefault(node, 0))
                            .toList();
                    if (Collections.max(counts) > Collections.min(counts) + 1) {
                        flaws.add("nodes " + nodes + " of zone '" + zone + "' hold " + counts + " replicas of "
                                + service);
                    }
                });
    }

    /** Over all groups, the directory's too. Nodes are compared that have the same zone and services. */
    private void judgeTotals() {
        List<NodeRecord> active = map.seats().stream()
                .filter(seat -> seat.getState() == NodeRecord.State.ACTIVE)
                .toList();
        int[] held = new int[map.seats().size()];
        int[] led = new int[held.length];
        for (GroupPlacement groupPlacement : map.groupPlacements()) {
            groupPlacement.getTargetList().forEach(node -> held[node]++);
            groupPlacement.getTargetList().stream().limit(1).forEach(node -> led[node]++);
        }
        active.stream()
                .collect(groupingBy(
                        seat -> domainsOf(seat.getProfile()) + seat.getProfile().getServicesList(),
                        TreeMap::new,
                        toList()))
                .forEach((kind, alike) -> {
                    if (!isEven(alike, held)) {
                        flaws.add("the nodes of " + kind + " are uneven in " + Arrays.toString(held) + " replicas");
                    }
                });
        if (plan.serviceNodes().isEmpty() && isEven(active, held) && !isEven(active, led)) {
            flaws.add("the nodes lead " + Arrays.toString(led) + " groups in all");
        }
    }

    private static String domainsOf(Profile profile) {
        return (profile.getZone() + " " + profile.getMachine()).strip();
    }

    private static boolean isEven(List<NodeRecord> seats, int[] counts) {
        var range = seats.stream().mapToInt(seat -> counts[seat.getNode()]).summaryStatistics();
        return seats.isEmpty() || range.getMax() <= range.getMin() + 1;
    }

    private void judgeGroup(GroupPlacement groupPlacement, List<Integer> pool, long zones) {
        GroupId group = GroupPlacements.idOf(groupPlacement);
        List<Integer> target = groupPlacement.getTargetList();
        Set<Integer> held = holders.getOrDefault(group, Set.of());
        if (groupPlacement.getUnfinished()
                || !GroupPlacements.isOnTarget(groupPlacement)
                || !held.equals(Set.copyOf(target))) {
            flaws.add("%s is held by %s with voters %s, and its target%s is %s"
                    .formatted(
                            group,
                            held,
                            groupPlacement.getRecorded().getVotersList(),
                            groupPlacement.getUnfinished() ? " for now" : "",
                            target));
        } else if (target.size() != COPIES || !pool.containsAll(target) || zonesOf(target) != zones) {
            flaws.add(group + " is on nodes " + target + ", and not on three active ones in " + zones + " zones");
        } else if (!Location.areOnSeparateMachines(
                target.stream().map(map::locationOf).toList())) {
            flaws.add(group + " is on nodes " + target + ", of which two share a machine");
        } else {
            Stores.Leadership leader = fleet.cluster().stores(target.getFirst()).leadership(group);
            if (leader == null || leader.node() != target.getFirst()) {
                flaws.add(group + " is not led by node " + target.getFirst());
            }
        }
    }

    /** A node that names no zone is one by itself. */
    private long zonesOf(List<Integer> nodes) {
        return nodes.stream()
                .map(fleet::profile)
                .map(profile -> profile.getZone().isEmpty() ? profile.getUrl() : profile.getZone())
                .distinct()
                .count();
    }
}
