package larkspur.directory;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import larkspur.directory.v1.Declaration;
import larkspur.directory.v1.Declaration.Option;
import larkspur.directory.v1.NodeOption;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Setting;

/**
 * Decides what the options that a starting node declares do to the cluster's settings.
 *
 * <p>A new or restored cluster takes its first settings all at once, when every founder that is not lost has declared the same values. After that, options
 * only fill a setting that a later release has added. They change none, because a start can't show whether a file was edited before an
 * operator's last change or after it. The one exception is a list of other provider regions, which needs a restart of every founder anyway.
 */
public final class FounderAgreement {
    /** The settings with these names hold the providers' addresses. No backup has them, so they also show that the founders have agreed. */
    private static final List<String> PROVIDER_LISTS = List.of("--payment-url", "--warehouse-url");

    private final ClusterMap clusterMap;
    /** The founders that are neither draining, drained nor gone. A lost one has no say in the first settings, since it may never return. */
    private final List<NodeRecord> founders;

    private final List<NodeRecord> seats;

    private FounderAgreement(ClusterMap clusterMap, Stream<NodeRecord> all) {
        this.clusterMap = clusterMap;
        this.seats = all.toList();
        this.founders = seats.stream()
                .limit(clusterMap.founding().founders().size())
                .filter(seat -> !clusterMap.hasRetired(seat.getNode()))
                .filter(seat -> seat.getState() != NodeRecord.State.LOST || isReached(clusterMap))
                .toList();
    }

    /** Whether the founders have agreed on the cluster's first settings. */
    public static boolean isReached(ClusterMap clusterMap) {
        return clusterMap.settings().containsByName(PROVIDER_LISTS.getFirst());
    }

    /** Why the cluster has no first settings yet, in sentences for its operator. */
    public static Optional<String> obstacle(ClusterMap clusterMap) {
        return isReached(clusterMap)
                ? Optional.empty()
                : new FounderAgreement(clusterMap, clusterMap.seats().stream()).obstacle();
    }

    static Commands.Ruling judge(ClusterMap clusterMap, Declaration declaration) {
        if (declaration.getNode() >= clusterMap.seats().size()) {
            return new Commands.Refused("There is no node " + declaration.getNode() + ".");
        }
        NodeRecord declarer = seatWith(clusterMap.seats().get(declaration.getNode()), declaration);
        FounderAgreement all = new FounderAgreement(
                clusterMap,
                clusterMap.seats().stream().map(seat -> seat.getNode() == declarer.getNode() ? declarer : seat));
        Map<String, Setting> changed = new TreeMap<>();
        if ((all.founders.isEmpty() || all.founders.contains(declarer))
                && (isReached(clusterMap) || all.obstacle().isEmpty())) {
            declaration.getOptionsList().stream()
                    .filter(all::prevails)
                    .forEach(option -> changed.put(option.getName(), option.getSetting()));
        }
        return new Commands.Declared(declarer, changed);
    }

    private static NodeRecord seatWith(NodeRecord before, Declaration declaration) {
        NodeRecord.Builder seat = before.toBuilder().setDeclared(true).clearOptions();
        if (declaration.hasProfile()) {
            seat.setProfile(declaration.getProfile());
        }
        for (Option option : declaration.getOptionsList()) {
            if (option.getOrigin() != Option.Origin.INHERITED) {
                seat.putOptions(
                        option.getName(),
                        NodeOption.newBuilder()
                                .setDigest(option.getSetting().getDigest())
                                .build());
            }
        }
        return seat.build();
    }

    private boolean prevails(Option option) {
        Setting current = clusterMap.settings().getByNameMap().get(option.getName());
        if (current == null) {
            return isGivenAlike(option);
        }
        return PROVIDER_LISTS.contains(option.getName())
                && option.getOrigin() == Option.Origin.EDITED
                && current.getDigest() != option.getSetting().getDigest()
                && isGivenAlike(option);
    }

    /** A founder that runs with {@code --join}, or a release that lacks the option, has no say. */
    private boolean isGivenAlike(Option option) {
        return digestsOf(option.getName())
                .allMatch(digest -> digest == option.getSetting().getDigest());
    }

    private Optional<String> obstacle() {
        List<Integer> awaited = founders.stream()
                .filter(seat -> !seat.getDeclared())
                .map(NodeRecord::getNode)
                .toList();
        if (!awaited.isEmpty()) {
            return Optional.of(
                    "The cluster takes its first settings once all founders have started. It waits for nodes %s."
                            .formatted(awaited));
        }
        List<String> differing = founders.stream()
                .flatMap(seat -> seat.getOptionsMap().keySet().stream())
                .distinct()
                .sorted()
                .filter(name -> !clusterMap.settings().containsByName(name)
                        && digestsOf(name).distinct().count() > 1)
                .map(name -> name + " (" + camps(name) + ")")
                .toList();
        return differing.isEmpty()
                ? sharedMachine()
                : Optional.of(("The founders were started with different values of %s, so the cluster has no settings"
                                + " yet. Correct the options, and restart the founders that were wrong.")
                        .formatted(String.join(", ", differing)));
    }

    /** The founding map is the same whatever the machines. So the groups, which have taken no order yet, first move apart. */
    private Optional<String> sharedMachine() {
        List<Location> locations =
                seats.stream().map(seat -> Location.of(seat.getProfile())).toList();
        return clusterMap.groupPlacements().stream()
                .map(group -> group.getRecorded().getVotersList())
                .filter(voters -> !Location.areOnSeparateMachines(
                        voters.stream().map(locations::get).toList()))
                .findFirst()
                .map(voters ->
                        ("Nodes %s hold the copies of one shard, and two of them are on one machine. The cluster opens once"
                                        + " it has moved them apart, for which it needs nodes on three machines. To try it on fewer, give"
                                        + " each node a --machine of its own.")
                                .formatted(voters));
    }

    /** As in "nodes [0, 2] against [1]". */
    private String camps(String name) {
        List<String> camps = digestsOf(name)
                .distinct()
                .map(digest -> founders.stream()
                        .filter(seat -> seat.containsOptions(name)
                                && seat.getOptionsOrThrow(name).getDigest() == digest)
                        .map(NodeRecord::getNode)
                        .toList()
                        .toString())
                .toList();
        return "nodes " + String.join(" against ", camps);
    }

    private Stream<Long> digestsOf(String name) {
        return founders.stream()
                .flatMap(seat -> Stream.ofNullable(seat.getOptionsMap().get(name)))
                .map(NodeOption::getDigest);
    }
}
