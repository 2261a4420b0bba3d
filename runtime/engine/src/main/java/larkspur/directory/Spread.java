package larkspur.directory;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import larkspur.directory.v1.GroupPlacement;

/**
 * Keeps a group's voters on separate machines, and in as many zones as its home has. Two or three voters then share no machine, and of four only
 * two do, so no machine has a majority. A group that is already crowded may take any step that makes it no worse.
 */
record Spread(ClusterMap clusterMap, GroupPlacement group) {
    boolean allows(List<Integer> before, List<Integer> after) {
        if (Stream.concat(before.stream(), after.stream())
                .anyMatch(node -> node >= clusterMap.seats().size())) {
            return false;
        }
        int zonesAllowed = Math.max(
                shortfall(before, Location::countZones),
                shortfall(GroupPlacements.homeOf(group), Location::countZones));
        return shortfall(after, Location::countZones) <= zonesAllowed
                && (shortfall(after, Location::countMachines) <= shortfall(before, Location::countMachines)
                        || !clusterMap.hasHadEnoughMachines(group.getService()));
    }

    /** How many more machines or zones these nodes would need for each copy to have its own. */
    private int shortfall(List<Integer> nodes, Function<Stream<Location>, Long> count) {
        long domains = count.apply(nodes.stream().map(clusterMap::locationOf));
        return (int) Math.max(0, Math.min(Founding.COPIES, nodes.size()) - domains);
    }
}
