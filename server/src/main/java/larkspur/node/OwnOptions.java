package larkspur.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import larkspur.directory.ClusterMap;
import larkspur.directory.Directory;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.Declaration;
import larkspur.directory.v1.Declaration.Option;
import larkspur.directory.v1.Declaration.Option.Origin;
import larkspur.directory.v1.NodeOption;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Setting;
import larkspur.platform.Loop;

/** What this node was started with. It tells the directory, which may change the cluster's settings by that, and compares the two. */
final class OwnOptions {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final Loop loop;
    private final Directory directory;
    private final int node;
    /** The node's seat in the map that its folder had. A later map would take a return to old options for an edit. */
    private final NodeRecord lastStart;

    private final SortedMap<String, Option> options = new TreeMap<>();
    private boolean declared;
    private boolean judged;

    /** Make it before the directory starts. */
    OwnOptions(Loop loop, Directory directory, int node) {
        this.loop = loop;
        this.directory = directory;
        this.node = node;
        this.lastStart = seat();
    }

    /**
     * @param given false for a value that the node has only from the member that it joined
     * @param isDefault whether it is a founder's value for an option that was left out
     */
    void add(String name, Setting setting, boolean given, boolean isDefault) {
        options.put(
                name,
                Option.newBuilder()
                        .setName(name)
                        .setSetting(setting)
                        .setOrigin(given ? originOf(name, setting, isDefault) : Origin.INHERITED)
                        .build());
    }

    /** Tells the directory once, unless the map shows that it has nothing to learn. */
    void declare() {
        if (!declared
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

    /** Those of them that may be new, and so about to become the cluster's. */
    List<String> proposed() {
        return differing().stream()
                .filter(name ->
                        options.getOrDefault(name, Option.getDefaultInstance()).getOrigin() != Origin.KEPT)
                .toList();
    }

    /** Whether it proposes any, and the directory has yet to judge them. */
    boolean awaitsVerdict() {
        return !judged && !proposed().isEmpty();
    }

    /** The digests, by flag, of those and of what the peers that started with this node propose, as far as the cluster lacks them. */
    Map<String, Long> openProposals() {
        Map<String, Long> open = new TreeMap<>(directory.peersProposals());
        proposed()
                .forEach(name -> open.put(
                        name,
                        options.getOrDefault(name, Option.getDefaultInstance())
                                .getSetting()
                                .getDigest()));
        settings().forEach((name, setting) -> open.remove(name, setting.getDigest()));
        return open;
    }

    private Origin originOf(String name, Setting setting, boolean isDefault) {
        if (!lastStart.getDeclared()) {
            // Neither the old config nor a lost one may undo what a restore has brought back.
            List<Long> backedUp =
                    settings().getOrDefault(name, Setting.getDefaultInstance()).getBackedUpDigestsList();
            if (backedUp.isEmpty()) {
                return Origin.UNKNOWN;
            }
            return isDefault || backedUp.contains(setting.getDigest()) ? Origin.KEPT : Origin.EDITED;
        }
        return has(lastStart, name, setting) ? Origin.KEPT : Origin.EDITED;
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
        Declaration.Builder declaration = Declaration.newBuilder().setNode(node).addAllOptions(options.values());
        directory.submit(Command.newBuilder().setDeclare(declaration), outcome -> {
            judged = outcome instanceof Directory.Done;
            if (!judged) {
                loop.schedule(PAUSE, this::submit);
            }
        });
    }

    private Map<String, Setting> settings() {
        return directory.clusterMap().settings().getByNameMap();
    }

    private NodeRecord seat() {
        ClusterMap clusterMap = directory.clusterMap();
        return node < clusterMap.seats().size() ? clusterMap.seats().get(node) : NodeRecord.getDefaultInstance();
    }
}
