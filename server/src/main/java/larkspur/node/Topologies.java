package larkspur.node;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import larkspur.api.Topology;
import larkspur.directory.ClusterMap;
import larkspur.directory.GroupPlacements;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;

/** The directory's map in the API's terms. */
final class Topologies {
    private final ClusterMap atlas;
    private Topology latest;

    Topologies(ClusterMap atlas) {
        this.atlas = atlas;
        this.latest = of(atlas);
    }

    Topology current() {
        if (latest.version() != atlas.version()) {
            latest = of(atlas);
        }
        return latest;
    }

    private static Topology of(ClusterMap atlas) {
        Set<Integer> holders = atlas.berths().stream()
                .map(GroupPlacements::nodesNeededBy)
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        return new Topology(
                atlas.version(),
                atlas.history().era().getId(),
                atlas.seats().stream()
                        .map(seat -> node(seat, holders.contains(seat.getNode())))
                        .toList(),
                atlas.berths().stream().map(Topologies::group).toList(),
                new Topology.Splits(
                        atlas.splitting().getWanted(), atlas.splitting().getWaitsFor()));
    }

    private static Topology.Node node(NodeRecord seat, boolean holdsAnything) {
        Topology.State state = switch (seat.getState()) {
            case ACTIVE, UNRECOGNIZED -> Topology.State.ACTIVE;
            case LOST -> Topology.State.LOST;
            case DRAINING -> holdsAnything ? Topology.State.DRAINING : Topology.State.DRAINED;
            case GONE -> Topology.State.GONE;
        };
        return new Topology.Node(
                seat.getNode(), seat.getProfile().getUrl(), seat.getProfile().getZone(), state);
    }

    private static Topology.Group group(GroupPlacement berth) {
        return new Topology.Group(
                berth.getService(),
                berth.getShard(),
                berth.getTargetList(),
                berth.getRecorded().getVotersList(),
                berth.getRecorded().getLearnersList(),
                berth.getUnfinished() || !GroupPlacements.isOnTarget(berth));
    }
}
