package larkspur.directory;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.directory.v1.Berth;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.Profile;
import larkspur.directory.v1.Seat;
import larkspur.directory.v1.Setting;

/** What each command does to the map, or why it is refused. */
final class Commands {
    private static final int MOST_NODES = 10_000;

    /** How a command ends. */
    sealed interface Ruling {}

    /** The seat may be as it already is. */
    record Granted(Seat seat) implements Ruling {}

    /** A node's options are recorded in its seat, and these settings get new values. Either may change nothing. */
    record Declared(Seat seat, Map<String, Setting> changed) implements Ruling {}

    record Refused(String reason) implements Ruling {}

    private Commands() {}

    /** @param version of the map that will show the command */
    static Ruling judge(Atlas atlas, Command command, long version) {
        return switch (command.getKindCase()) {
            case JOIN -> join(atlas, command.getJoin());
            case DRAIN -> change(atlas, command.getDrain(), Seat.State.DRAINING);
            case RESUME -> change(atlas, command.getResume(), Seat.State.ACTIVE);
            case DECLARE_GONE -> change(atlas, command.getDeclareGone(), Seat.State.GONE);
            case REFRESH -> new Granted(atlas.seats().getFirst());
            case DECLARE -> SettingsVote.judge(atlas, command.getDeclare(), version);
            case KIND_NOT_SET -> new Refused("The directory's leader doesn't know this command. Upgrade it first.");
        };
    }

    private static Ruling join(Atlas atlas, Profile profile) {
        Optional<Seat> known = atlas.seatAt(profile.getUrl());
        if (known.isPresent()) {
            return new Granted(known.get());
        }
        if (atlas.founding().founders().size() == 1) {
            return new Refused("A cluster that was created with one node can't grow. Create one with three.");
        }
        if (atlas.seats().size() >= MOST_NODES) {
            return new Refused("The cluster has used all of its " + MOST_NODES + " node numbers.");
        }
        for (String service : profile.getServicesList()) {
            if (!atlas.founding().serviceNodes().containsKey(service)) {
                return new Refused("The cluster was not created with nodes of its own for '" + service + "'.");
            }
        }
        return new Granted(Seat.newBuilder()
                .setNode(atlas.seats().size())
                .setProfile(profile)
                .setEra(atlas.history().era().getId())
                .build());
    }

    private static Ruling change(Atlas atlas, int node, Seat.State state) {
        if (node < 0 || node >= atlas.seats().size()) {
            return new Refused("There is no node " + node + ".");
        }
        Seat seat = atlas.seats().get(node);
        if (seat.getState() == state) {
            return new Granted(seat);
        }
        if (seat.getState() == Seat.State.GONE) {
            return new Refused("Node " + node + " has been declared gone, which is final. Join a new node instead.");
        }
        for (Berth berth : atlas.berths()) {
            if (state == Seat.State.DRAINING && !canSpare(atlas, berth, node)) {
                return new Refused(
                        "Without node %d there are too few active nodes for the copies of %s. Add a node first."
                                .formatted(node, Berths.idOf(berth)));
            }
            if (state == Seat.State.GONE && !keepsMajority(atlas, berth, node)) {
                return new Refused(("Without node %d, %s might never elect a leader again."
                                + " Start a node with an empty disk under its URL instead.")
                        .formatted(node, Berths.idOf(berth)));
            }
        }
        return new Granted(seat.toBuilder().setState(state).build());
    }

    /** Even a node that holds nothing yet may be where the replicas of an earlier drain have to go. */
    private static boolean canSpare(Atlas atlas, Berth berth, int node) {
        if (berth.getTargetCount() == 1) {
            return berth.getTarget(0) != node;
        }
        long others = atlas.seats().stream()
                .filter(seat -> seat.getNode() != node
                        && seat.getState() == Seat.State.ACTIVE
                        && atlas.serves(seat, berth.getService()))
                .limit(Founding.COPIES)
                .count();
        return others == Founding.COPIES || !atlas.serves(atlas.seats().get(node), berth.getService());
    }

    /** The map trails the group. At worst, that has removed the live voters that a target left out, and promoted the dead. */
    private static boolean keepsMajority(Atlas atlas, Berth berth, int node) {
        List<Integer> voters = Berths.nodesOf(berth).stream()
                .filter(each -> each == node
                        || atlas.stateOf(each) == Seat.State.GONE
                        || (berth.getRecorded().getVotersList().contains(each) && !Berths.mayHaveLeft(berth, each)))
                .toList();
        long left = voters.stream()
                .filter(voter -> voter != node && atlas.stateOf(voter) != Seat.State.GONE)
                .count();
        return !voters.contains(node) || 2 * left > voters.size();
    }
}
