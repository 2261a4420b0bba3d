package larkspur.directory;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import larkspur.directory.v1.ChangeSettings;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Profile;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;

/** What each command does to the map, or why it is refused. */
final class Commands {
    private static final int MOST_NODES = 10_000;

    /** How a command ends. */
    sealed interface Ruling {}

    /** The seat may be as it already is. */
    record Granted(NodeRecord seat) implements Ruling {}

    /** A node's options are recorded in its seat, and these settings get new values. Either may change nothing. */
    record Declared(NodeRecord seat, Map<String, Setting> changed) implements Ruling {}

    /** An operator gives these settings new values. There may be none. */
    record Changed(Map<String, Setting> settings, long atMillis) implements Ruling {}

    record SplitTo(int shards) implements Ruling {}

    record Refused(String reason) implements Ruling {}

    private Commands() {}

    static Ruling judge(ClusterMap clusterMap, Command command) {
        return switch (command.getKindCase()) {
            case JOIN -> join(clusterMap, command.getJoin());
            case DRAIN -> change(clusterMap, command.getDrain(), NodeRecord.State.DRAINING);
            case RESUME -> change(clusterMap, command.getResume(), NodeRecord.State.ACTIVE);
            case DECLARE_GONE -> change(clusterMap, command.getDeclareGone(), NodeRecord.State.GONE);
            case REFRESH -> new Granted(clusterMap.seats().getFirst());
            case DECLARE -> FounderAgreement.judge(clusterMap, command.getDeclare());
            case CHANGE_SETTINGS -> changeSettings(clusterMap.settings(), command.getChangeSettings());
            case SPLIT_TO ->
                Splits.refusalOf(clusterMap, command.getSplitTo())
                        .<Ruling>map(Refused::new)
                        .orElseGet(() -> new SplitTo(command.getSplitTo()));
            case KIND_NOT_SET -> new Refused("The directory's leader doesn't know this command. Upgrade it first.");
        };
    }

    private static Ruling changeSettings(Settings current, ChangeSettings asked) {
        Map<String, Setting> changed = new TreeMap<>(asked.getByNameMap());
        changed.entrySet()
                .removeIf(setting -> current.containsByName(setting.getKey())
                        && current.getByNameOrThrow(setting.getKey()).getDigest()
                                == setting.getValue().getDigest());
        return changed.isEmpty() || asked.getNumber() == current.getNumber()
                ? new Changed(changed, asked.getAtMillis())
                : new Refused("The settings have just changed.");
    }

    private static Ruling join(ClusterMap clusterMap, Profile profile) {
        Optional<NodeRecord> known = clusterMap.seatAt(profile.getUrl());
        if (known.isPresent()) {
            return new Granted(known.get());
        }
        if (clusterMap.founding().founders().size() == 1) {
            return new Refused("A cluster that was created with one node can't grow. Create one with three.");
        }
        if (clusterMap.seats().size() >= MOST_NODES) {
            return new Refused("The cluster has used all of its " + MOST_NODES
                    + " node numbers, and drained or gone nodes keep theirs. Start this node at the URL of a drained one,"
                    + " and resume that with `larkspur nodes resume`.");
        }
        for (String service : profile.getServicesList()) {
            if (!clusterMap.founding().serviceNodes().containsKey(service)) {
                return new Refused("The cluster was not created with nodes of its own for '" + service + "'.");
            }
        }
        return new Granted(NodeRecord.newBuilder()
                .setNode(clusterMap.seats().size())
                .setProfile(profile)
                .setEra(clusterMap.history().era().getId())
                .build());
    }

    private static Ruling change(ClusterMap clusterMap, int node, NodeRecord.State state) {
        if (node < 0 || node >= clusterMap.seats().size()) {
            return new Refused("There is no node " + node + ".");
        }
        NodeRecord seat = clusterMap.seats().get(node);
        if (seat.getState() == state) {
            return new Granted(seat);
        }
        if (seat.getState() == NodeRecord.State.GONE) {
            return new Refused("Node " + node + " has been declared gone, which is final. Join a new node instead.");
        }
        Map<String, Boolean> sparedByService = new TreeMap<>();
        for (GroupPlacement groupPlacement : clusterMap.groupPlacements()) {
            if (state == NodeRecord.State.DRAINING
                    && !(groupPlacement.getTargetCount() == 1
                            ? groupPlacement.getTarget(0) != node
                            : sparedByService.computeIfAbsent(
                                    groupPlacement.getService(), service -> canSpare(clusterMap, service, node)))) {
                return new Refused(
                        "Without node %d there are too few active nodes on separate machines for the copies of %s. Add a node first."
                                .formatted(node, GroupPlacements.idOf(groupPlacement)));
            }
            if (state == NodeRecord.State.GONE && !keepsMajority(clusterMap, groupPlacement, node)) {
                return new Refused(("Without node %d, %s might never elect a leader again."
                                + " Start a node with an empty disk under its URL instead.")
                        .formatted(node, GroupPlacements.idOf(groupPlacement)));
            }
        }
        return new Granted(seat.toBuilder().setState(state).build());
    }

    /** Even a node that holds nothing yet may be where the replicas of an earlier drain have to go. */
    private static boolean canSpare(ClusterMap clusterMap, String service, int node) {
        Stream<NodeRecord> others = clusterMap.seats().stream()
                .filter(seat -> seat.getNode() != node
                        && seat.getState() == NodeRecord.State.ACTIVE
                        && clusterMap.serves(seat, service))
                // A founder that has never been heard may yet name another machine than the host in its URL.
                .filter(seat -> seat.getVersion() > 0
                        || clusterMap.locationOf(seat.getNode()).machine().isEmpty());
        return clusterMap.countPlaces(service, others) >= Founding.COPIES
                || !clusterMap.serves(clusterMap.seats().get(node), service);
    }

    /** The map trails the group. At worst, that has removed the live voters that a target left out, and promoted the dead. */
    private static boolean keepsMajority(ClusterMap clusterMap, GroupPlacement groupPlacement, int node) {
        List<Integer> voters = GroupPlacements.nodesOf(groupPlacement).stream()
                .filter(each -> each == node
                        || clusterMap.stateOf(each) == NodeRecord.State.GONE
                        || (groupPlacement.getRecorded().getVotersList().contains(each)
                                && !GroupPlacements.mayHaveLeft(groupPlacement, each)))
                .toList();
        long left = voters.stream()
                .filter(voter -> voter != node && clusterMap.stateOf(voter) != NodeRecord.State.GONE)
                .count();
        return !voters.contains(node) || 2 * left > voters.size();
    }
}
