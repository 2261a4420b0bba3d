package larkspur.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import larkspur.directory.GroupPlacements;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;
import larkspur.platform.Disk;
import larkspur.replication.GroupId;
import larkspur.replication.Memberships;
import larkspur.replication.Stores;
import larkspur.testkit.SimulatedDisk;
import larkspur.testkit.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** Keeps the faults to what the promises cover: one lost disk at a time. */
final class LostDisks {
    private static final int NOBODY = -1;

    private final Fleet fleet;
    private int last = NOBODY;
    private long mapVersionThen;
    private boolean forbidden;
    private @Nullable SimulatedProcess displaced;

    LostDisks(Fleet fleet) {
        this.fleet = fleet;
    }

    /** For a storm in which every disk must be kept. */
    static LostDisks none(Fleet fleet) {
        LostDisks none = new LostDisks(fleet);
        none.forbidden = true;
        return none;
    }

    /** Kills the node so that its disk can be lost, or returns false while the last loss has not been made good. */
    boolean take(int node) {
        boolean mayBeLost = reserve(node);
        if (mayBeLost) {
            fleet.cluster().kill(node);
        }
        return mayBeLost;
    }

    /** The same for a process that another is to displace. It lives on, and looks ready until its peers tell it otherwise. */
    boolean displace(SimulatedProcess process) {
        if (!process.isAlive() || isDisplacedAlive() || !reserve(process.node())) {
            return false;
        }
        displaced = process;
        return true;
    }

    private boolean isDisplacedAlive() {
        return displaced != null && displaced.isAlive();
    }

    private boolean reserve(int node) {
        if (forbidden || (last != NOBODY && last != node && (isDisplacedAlive() || !isMadeGood()))) {
            return false;
        }
        last = node;
        mapVersionThen = Math.max(mapVersionThen, fleet.newestMap().version());
        return true;
    }

    /** Cuts the power and flips one bit of one file, more often near its start since a log's segment ends in unused space. */
    static String damage(SimulatedDisk disk, Dice dice) {
        disk.losePower();
        List<String> files = new ArrayList<>();
        Stream.of("log", "map", "stores").forEach(folder -> collect(disk, folder, files));
        if (files.isEmpty()) {
            return "nothing";
        }
        String path = dice.pick(files);
        try (Disk.File file = disk.open(path)) {
            int offset = dice.below(1 + dice.below((int) file.size()));
            disk.flipBit(path, offset);
            return "byte " + offset + " of " + path;
        }
    }

    private static void collect(Disk disk, String folder, List<String> files) {
        for (String name : disk.list(folder)) {
            String path = folder + "/" + name;
            if (!disk.list(path).isEmpty()) {
                collect(disk, path, files);
                continue;
            }
            try (Disk.File file = disk.open(path)) {
                if (file.size() > 0) {
                    files.add(path);
                }
            }
        }
    }

    /** It has its map back, and a ready replica of every group that anybody counts it in. */
    private boolean isMadeGood() {
        // A `gone` that got no answer may take effect once a stand-in runs. That stops it, and its disk counts as lost
        // again.
        if (!fleet.isInService(last) || isDeclaredGone()) {
            return groupsThatCountIt().findAny().isEmpty();
        }
        List<GroupId> held =
                fleet.replicas(last).stream().map(Stores.ReplicaStatus::id).toList();
        return fleet.isReady(last)
                && fleet.map(last).version() >= mapVersionThen
                && groupsThatCountIt().allMatch(held::contains);
    }

    private boolean isDeclaredGone() {
        return fleet.newestMap().seats().stream()
                .anyMatch(seat -> seat.getNode() == last && seat.getState() == NodeRecord.State.GONE);
    }

    private Stream<GroupId> groupsThatCountIt() {
        return fleet.newestMap().groupPlacements().stream().filter(this::counts).map(GroupPlacements::idOf);
    }

    private boolean counts(GroupPlacement groupPlacement) {
        return GroupPlacements.nodesOf(groupPlacement).contains(last)
                || fleet.inService().stream()
                        .flatMap(node -> fleet.replicas(node).stream())
                        .filter(replica -> replica.id().equals(GroupPlacements.idOf(groupPlacement)))
                        .map(Stores.ReplicaStatus::members)
                        .anyMatch(members -> Memberships.isLater(members, groupPlacement.getRecorded())
                                && Memberships.includes(members, last));
    }
}
