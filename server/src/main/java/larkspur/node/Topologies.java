package larkspur.node;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import larkspur.api.Topology;
import larkspur.directory.ClusterMap;
import larkspur.directory.GroupPlacements;
import larkspur.directory.Location;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;

/** The directory's map in the API's terms. */
final class Topologies {
    private final ClusterMap clusterMap;
    private Topology latest;

    Topologies(ClusterMap clusterMap) {
        this.clusterMap = clusterMap;
        this.latest = of(clusterMap);
    }

    Topology current() {
        if (latest.version() != clusterMap.version()) {
            latest = of(clusterMap);
        }
        return latest;
    }

    private static Topology of(ClusterMap clusterMap) {
        Set<Integer> holders = clusterMap.groupPlacements().stream()
                .map(GroupPlacements::nodesNeededBy)
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        return new Topology(
                clusterMap.version(),
                clusterMap.history().era().getId(),
                clusterMap.seats().stream()
                        .map(seat -> node(seat, holders.contains(seat.getNode())))
                        .toList(),
                clusterMap.groupPlacements().stream().map(Topologies::group).toList(),
                new Topology.Splits(
                        clusterMap.splitting().getWanted(),
                        clusterMap.splitting().getWaitsFor()));
    }

    private static Topology.Node node(NodeRecord seat, boolean holdsAnything) {
        Topology.State state = switch (seat.getState()) {
            case ACTIVE, UNRECOGNIZED -> Topology.State.ACTIVE;
            case LOST -> Topology.State.LOST;
            case DRAINING -> holdsAnything ? Topology.State.DRAINING : Topology.State.DRAINED;
            case GONE -> Topology.State.GONE;
        };
        return new Topology.Node(
                seat.getNode(),
                seat.getProfile().getUrl(),
                seat.getProfile().getZone(),
                Location.of(seat.getProfile()).machine(),
                state);
    }

    private static Topology.Group group(GroupPlacement groupPlacement) {
        return new Topology.Group(
                groupPlacement.getService(),
                groupPlacement.getShard(),
                GroupPlacements.homeOf(groupPlacement),
                groupPlacement.getRecorded().getVotersList(),
                groupPlacement.getRecorded().getLearnersList(),
                groupPlacement.getUnfinished() || !GroupPlacements.isOnTarget(groupPlacement));
    }
}
