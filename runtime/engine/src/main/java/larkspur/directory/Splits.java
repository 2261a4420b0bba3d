package larkspur.directory;

import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.Heartbeat;
import larkspur.directory.v1.Splitting;
import larkspur.platform.ShardMap;

/** How many shards a cluster should have, and when the next one may be split off. */
final class Splits {
    /** With two shards or more for each node, the load stays even when the nodes don't divide them evenly. */
    private static final int SHARDS_FOR_A_NODE = 2;

    /** Up to so many founders, fewer shards than nodes are taken for the operator's choice. It is the default number of shards. */
    private static final int FEW_FOUNDERS = 24;

    /** Shards can't be merged again, so a mistyped number must not swamp the nodes. */
    private static final int MOST_REPLICAS_ON_A_NODE = 128;

    private Splits() {}

    static Optional<String> refusalOf(ClusterMap map, int wanted) {
        ShardMap shards = map.shardMap();
        if (wanted < shards.count()) {
            return Optional.of("The cluster has %d shards, and they can't be merged.".formatted(shards.count()));
        }
        if (wanted > shards.count() && !map.founding().serviceNodes().isEmpty()) {
            return Optional.of("A cluster that was created with --service-nodes can't split its shards.");
        }
        int most = Math.min(
                shards.mostShards(),
                MOST_REPLICAS_ON_A_NODE * Math.max(Founding.COPIES, map.activeNodes()) / Founding.COPIES);
        return Optional.of("With its %d active nodes, this cluster can split to %d shards at most."
                        .formatted(map.activeNodes(), most))
                .filter(_ -> wanted > Math.max(most, shards.count()));
    }

    /** What has been asked for, or more if some nodes would have no shard to lead. All shards are then of one size. */
    static int wanted(ClusterMap map) {
        ShardMap shards = map.shardMap();
        int asked = asked(map);
        int nodes = map.activeNodes();
        if (nodes <= Math.max(asked, Math.min(map.founding().founders().size(), FEW_FOUNDERS))) {
            return asked;
        }
        int enough = shards.founded();
        while (enough < SHARDS_FOR_A_NODE * nodes) {
            enough *= 2;
        }
        return refusalOf(map, enough).isPresent() ? asked : enough;
    }

    /**
     * The row that the map should have now.
     *
     * @param heard the last heartbeat of each node that is present
     * @param planned whether the groups' targets take all of the map's nodes into account
     */
    static Splitting next(ClusterMap map, Map<Integer, Heartbeat> heard, boolean planned) {
        // Nodes are added because the old ones are busy, and more shards would make those busier until they had moved.
        boolean placed = planned
                && map.groupPlacements().stream()
                        .allMatch(group -> GroupPlacements.isOnTarget(group) && !group.getUnfinished());
        int wanted = placed ? wanted(map) : asked(map);
        if (wanted == map.shardMap().count()) {
            return Splitting.getDefaultInstance();
        }
        GroupPlacement parent = map.groupPlacement(map.nextToSplit());
        Optional<String> hold = isInPlace(parent, heard)
                ? firstOf(heard, Heartbeat::getHoldsSplits)
                : Optional.of("all its replicas to be up and in place");
        return Splitting.newBuilder()
                .setWanted(wanted)
                .setAsked(hold.isEmpty() && haveAllHadTheirSay(parent, heard))
                .setWaitsFor(hold.or(() -> firstOf(heard, Heartbeat::getSplitWaitsFor))
                        .orElse(""))
                .build();
    }

    /** A node that missed the fork would have to fetch all the child's rows. */
    private static boolean isInPlace(GroupPlacement parent, Map<Integer, Heartbeat> heard) {
        return GroupPlacements.isOnTarget(parent) && heard.keySet().containsAll(parent.getTargetList());
    }

    private static boolean haveAllHadTheirSay(GroupPlacement parent, Map<Integer, Heartbeat> heard) {
        return parent.getTargetList().stream()
                .allMatch(node ->
                        heard.getOrDefault(node, Heartbeat.getDefaultInstance()).hasHoldsSplits());
    }

    private static int asked(ClusterMap map) {
        return Math.max(map.shardMap().count(), map.splitting().getWanted());
    }

    private static Optional<String> firstOf(Map<Integer, Heartbeat> heard, Function<Heartbeat, String> words) {
        return heard.values().stream()
                .map(words)
                .filter(text -> !text.isEmpty())
                .sorted()
                .findFirst();
    }
}
