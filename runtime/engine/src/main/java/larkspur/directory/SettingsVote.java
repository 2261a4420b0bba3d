package larkspur.directory;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import larkspur.directory.v1.Declaration;
import larkspur.directory.v1.Declaration.Option;
import larkspur.directory.v1.NodeOption;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Setting;

/**
 * Decides what a starting node's options do to the cluster's settings. They fill those that the cluster lacks. A start can't show whether
 * a file was edited before an operator's last change or after it, so they never change a setting that an operator can.
 *
 * <p>That leaves the providers' addresses, which no command changes. One takes a value once most of the founders have started with it, and
 * one of them has had its option edited since it last changed. A value that has been replaced returns only if most founders have each been
 * edited back to it, which an empty disk can't show.
 */
final class SettingsVote {
    /** Nodes of release 0.4.0 report edits of any option, so the name decides. */
    private static final String ADDRESS_SUFFIX = "-url";

    private final ClusterMap clusterMap;
    private final NodeRecord declarer;
    /** The founders that are neither draining, drained nor gone. */
    private final List<NodeRecord> founders;

    private SettingsVote(ClusterMap clusterMap, NodeRecord declarer) {
        this.clusterMap = clusterMap;
        this.declarer = declarer;
        this.founders = inService().filter(this::isFounder).toList();
    }

    /** @param version of the map that will show the outcome */
    static Commands.Ruling judge(ClusterMap clusterMap, Declaration declaration, long version) {
        if (declaration.getNode() >= clusterMap.seats().size()) {
            return new Commands.Refused("There is no node " + declaration.getNode() + ".");
        }
        SettingsVote before = new SettingsVote(clusterMap, clusterMap.seats().get(declaration.getNode()));
        NodeRecord seat = before.seatWith(declaration, version);
        SettingsVote after = new SettingsVote(clusterMap, seat);
        Map<String, Setting> changed = new TreeMap<>();
        declaration.getOptionsList().stream()
                .filter(after::prevails)
                .forEach(option -> changed.put(option.getName(), option.getSetting()));
        return new Commands.Declared(seat, changed);
    }

    private NodeRecord seatWith(Declaration declaration, long version) {
        NodeRecord.Builder seat = declarer.toBuilder().setDeclared(true).clearOptions();
        for (Option option : declaration.getOptionsList()) {
            if (option.getOrigin() != Option.Origin.INHERITED) {
                seat.putOptions(option.getName(), recordOf(option, version));
            }
        }
        return seat.build();
    }

    private NodeOption recordOf(Option option, long version) {
        NodeOption recorded = optionOf(declarer, option);
        return has(declarer, option)
                ? recorded
                : recorded.toBuilder()
                        .setDigest(option.getSetting().getDigest())
                        .setEdited(isEdit(option) ? version : 0)
                        .build();
    }

    /** Founders may be given new options along with new disks. But a new disk may come with old options too, so none decides alone. */
    private boolean isEdit(Option option) {
        return option.getOrigin() == Option.Origin.EDITED
                || (option.getOrigin() == Option.Origin.UNKNOWN
                        && isFounder(declarer)
                        && founders.size() > 1
                        && !wasReplaced(option));
    }

    private boolean prevails(Option option) {
        Setting current = clusterMap.settings().getByNameMap().get(option.getName());
        if (current == null) {
            return founders.isEmpty() || founders.contains(declarer);
        }
        if (!option.getName().endsWith(ADDRESS_SUFFIX)
                || option.getOrigin() == Option.Origin.INHERITED
                || current.getDigest() == option.getSetting().getDigest()) {
            return false;
        }
        List<NodeRecord> voters = votersOn(option);
        List<NodeRecord> inFavour =
                voters.stream().filter(seat -> has(seat, option)).toList();
        long edited = inFavour.stream()
                .filter(seat -> optionOf(seat, option).getEdited() >= current.getVersion())
                .count();
        return edited > 0 && 2 * (wasReplaced(option) ? edited : inFavour.size()) > voters.size();
    }

    private boolean wasReplaced(Option option) {
        return clusterMap
                .settings()
                .getByNameOrDefault(option.getName(), Setting.getDefaultInstance())
                .getReplacedDigestsList()
                .contains(option.getSetting().getDigest());
    }

    /**
     * A founder that runs with {@code --join} may lack the option, and then has no vote. Once no founder is left, one that was drained decides
     * alone, or else the nodes that are given the option.
     */
    private List<NodeRecord> votersOn(Option option) {
        List<NodeRecord> voters = founders.stream()
                .filter(seat -> seat.containsOptions(option.getName()) || !seat.getDeclared())
                .toList();
        if (!voters.isEmpty()) {
            return voters;
        }
        return isFounder(declarer)
                ? List.of(declarer)
                : inService()
                        .filter(seat -> seat.containsOptions(option.getName()))
                        .toList();
    }

    private Stream<NodeRecord> inService() {
        return clusterMap.seats().stream()
                .filter(seat -> !clusterMap.hasRetired(seat.getNode()))
                .map(seat -> seat.getNode() == declarer.getNode() ? declarer : seat);
    }

    private boolean isFounder(NodeRecord seat) {
        return seat.getNode() < clusterMap.founding().founders().size();
    }

    private static boolean has(NodeRecord seat, Option option) {
        return seat.containsOptions(option.getName())
                && optionOf(seat, option).getDigest() == option.getSetting().getDigest();
    }

    private static NodeOption optionOf(NodeRecord seat, Option option) {
        return seat.getOptionsOrDefault(option.getName(), NodeOption.getDefaultInstance());
    }
}
