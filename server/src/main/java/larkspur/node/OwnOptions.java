package larkspur.node;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import larkspur.directory.ClusterMap;
import larkspur.directory.Directory;
import larkspur.directory.FounderAgreement;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.Declaration;
import larkspur.directory.v1.Declaration.Option;
import larkspur.directory.v1.Declaration.Option.Origin;
import larkspur.directory.v1.NodeOption;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Setting;
import larkspur.platform.Loop;

/** What this node was started with. It tells the directory, which fills missing settings from that, and compares the two. */
final class OwnOptions {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final Loop loop;
    private final Directory directory;
    private final int node;
    /** The node's seat in the map that its folder had. A later map would take a return to old options for an edit. */
    private final NodeRecord lastStart;

    private final SortedMap<String, Option> options = new TreeMap<>();
    private final Map<String, Setting> fillings = new TreeMap<>();
    /** The options that must not be recorded yet, since the node may still be refused for them. */
    private final Set<String> withheld = new HashSet<>();

    private boolean wanted;
    private boolean declared;

    /** Make it before the directory starts. */
    OwnOptions(Loop loop, Directory directory, int node) {
        this.loop = loop;
        this.directory = directory;
        this.node = node;
        this.lastStart = seat();
    }

    /**
     * Adds one that only fills a missing setting.
     *
     * @param given false for a value that the node has only from the member that it joined
     */
    void add(String name, Setting setting, boolean given) {
        put(name, setting, given ? Origin.KEPT : Origin.INHERITED);
    }

    /** Has a missing setting filled with this, in place of the option. */
    void fillWith(String name, Setting setting) {
        fillings.put(name, setting);
    }

    /** Whether the node's last start had another value. */
    boolean isEdited(String name) {
        return lastStart.containsOptions(name) && !has(lastStart, name, settingOf(name));
    }

    /** Keeps the node from declaring its options until this one is released or proposed. */
    void withhold(String name) {
        withheld.add(name);
    }

    void release(String name) {
        if (withheld.remove(name) && wanted) {
            declared = false;
            declare();
        }
    }

    /** Asks the directory to take this option in place of the cluster's value, once all founders have it. */
    void propose(String name) {
        put(name, settingOf(name), Origin.EDITED);
        release(name);
    }

    private Setting settingOf(String name) {
        return requireNonNull(options.get(name)).getSetting();
    }

    private void put(String name, Setting setting, Origin origin) {
        options.put(
                name,
                Option.newBuilder()
                        .setName(name)
                        .setSetting(setting)
                        .setOrigin(origin)
                        .build());
    }

    /** Tells the directory once, unless the map shows that it has nothing to learn. */
    void declare() {
        wanted = true;
        if (!declared
                && withheld.isEmpty()
                && (!isRecorded()
                        || !differing().isEmpty()
                        || !settings().keySet().containsAll(options.keySet()))) {
            declared = true;
            submit();
        }
    }

    /** The flags that this node was given with other values than the cluster's. */
    List<String> differing() {
        return options.values().stream()
                .filter(option -> option.getOrigin() != Origin.INHERITED
                        && settings()
                                        .getOrDefault(option.getName(), option.getSetting())
                                        .getDigest()
                                != option.getSetting().getDigest())
                .map(Option::getName)
                .toList();
    }

    private boolean isRecorded() {
        List<Option> given = options.values().stream()
                .filter(option -> option.getOrigin() != Origin.INHERITED)
                .toList();
        NodeRecord seat = seat();
        return seat.getDeclared()
                && seat.getOptionsCount() == given.size()
                && given.stream().allMatch(option -> has(seat, option.getName(), option.getSetting()));
    }

    private static boolean has(NodeRecord seat, String name, Setting setting) {
        NodeOption recorded = seat.getOptionsMap().get(name);
        return recorded != null && recorded.getDigest() == setting.getDigest();
    }

    private void submit() {
        // After a crash, a folder that had yet to learn of the new cluster would take its own declaration for an
        // earlier restore's.
        if (directory.clusterMap().isJustRestored()) {
            loop.schedule(PAUSE, this::submit);
            return;
        }
        Declaration.Builder declaration = Declaration.newBuilder().setNode(node);
        options.forEach((name, option) -> declaration.addOptions(
                option.toBuilder().setSetting(fillings.getOrDefault(name, option.getSetting()))));
        directory.submit(Command.newBuilder().setDeclare(declaration), outcome -> {
            loop.schedule(PAUSE, outcome instanceof Directory.Done ? this::awaitAgreement : this::submit);
        });
    }

    /** The directory looks for an agreement only when a node declares. So if the founder that it waited for leaves, the others declare again. */
    private void awaitAgreement() {
        if (FounderAgreement.obstacle(directory.clusterMap()).isPresent()) {
            loop.schedule(PAUSE, this::awaitAgreement);
        } else if (!FounderAgreement.isReached(directory.clusterMap())) {
            submit();
        }
    }

    private Map<String, Setting> settings() {
        return directory.clusterMap().settings().getByNameMap();
    }

    private NodeRecord seat() {
        ClusterMap clusterMap = directory.clusterMap();
        return node < clusterMap.seats().size() ? clusterMap.seats().get(node) : NodeRecord.getDefaultInstance();
    }
}
