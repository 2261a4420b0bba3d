package larkspur.node;

import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.backup.Restore;
import larkspur.directory.Directory;
import larkspur.directory.FounderAgreement;
import larkspur.engine.fence.Witness;
import larkspur.engine.fence.Witness.CallerFence;
import larkspur.platform.Loop;
import larkspur.replication.Stores;

/**
 * Finds out after a start whether this node's settings are the latest, since old folders look like those of a power cut. The node takes no
 * key until one region has shown its {@link SettingMarks}, or a peer that knows has no later settings. One region is enough, because a
 * change of a key succeeds only once every region has its mark. Use it on the loop.
 */
final class SettingsWatch {
    private static final Duration BETWEEN_PEERS = Duration.ofMillis(250);
    private static final Duration WHILE_IN_DOUBT = Duration.ofSeconds(1);
    private static final Duration WHILE_SERVING = Duration.ofSeconds(5);

    private final int self;
    private final SettingMarks marks;
    private final Loop loop;
    private final Directory directory;
    private final LiveSettings live;
    private final Stores stores;
    private final Reports reports;
    private final ProviderRoutes routes;
    /** By region, the marks that showed a setting to be out of date. */
    private final Map<Witness, List<CallerFence>> objections = new LinkedHashMap<>();

    private boolean sawFounding;
    private boolean asksPeers;
    private boolean asksRegions;
    private int firstAnswersAwaited;
    private boolean hasAnAnswer;
    private boolean witnessed;
    private int turn;

    SettingsWatch(int self, SettingMarks marks, Stores stores, Reports reports, ProviderRoutes routes) {
        this.self = self;
        this.marks = marks;
        this.loop = marks.loop();
        this.directory = marks.directory();
        this.live = marks.live();
        this.stores = stores;
        this.reports = reports;
        this.routes = routes;
    }

    /** Call it after the routes have begun to follow the settings, and before the directory starts. */
    void start() {
        reports.add(
                report -> report.setKeysWitnessed(witnessed && outdatedKeys().isEmpty()));
        live.follow(this::review);
    }

    /** Whether the node may take this setting's keys. */
    boolean vouchesFor(ClusterOption key) {
        return witnessed && !outdated().contains(key);
    }

    /** The settings that were changed after this node's folder was written. */
    Set<ClusterOption> outdated() {
        Set<ClusterOption> outdated = EnumSet.noneOf(ClusterOption.class);
        objections.values().forEach(held -> outdated.addAll(marks.laterIn(held)));
        return outdated;
    }

    /** Why the node does not take all of its keys. */
    Optional<String> doubt() {
        if (!witnessed) {
            return Optional.of(
                    "Node %d has started, and checks no key until a provider's adapter or a running peer has shown that its keys are the latest.%s"
                            .formatted(self, routes.doubt().map(" "::concat).orElse("")));
        }
        return Optional.of(outdatedKeys())
                .filter(keys -> !keys.isEmpty())
                .map(keys ->
                        "Node %d has an older %s than the providers have a record of, as after a restore. Set the latest with `larkspur settings --use-cluster-secret`."
                                .formatted(self, LiveSettings.flagsOf(keys)));
    }

    private List<ClusterOption> outdatedKeys() {
        return outdated().stream().filter(ClusterOption.CREDENTIALS::contains).toList();
    }

    private void review() {
        if (!directory.hasCaughtUp()) {
            return;
        }
        if (!FounderAgreement.isReached(directory.clusterMap())) {
            sawFounding = true;
            return;
        }
        if (!asksPeers) {
            asksPeers = true;
            // The keys of a new cluster are the founders' options, which nobody can have replaced yet.
            witnessed = sawFounding && !isRestored();
            loop.schedule(BETWEEN_PEERS, this::askAPeer);
        }
        if (!asksRegions && routes.areOpen()) {
            asksRegions = true;
            firstAnswersAwaited = marks.regions().size();
            marks.regions().forEach(region -> ask(region, true));
        }
    }

    private boolean isRestored() {
        return directory.restores() > 0
                || directory.clusterMap().settings().containsByName(Restore.LINEAGE_OF_SETTINGS);
    }

    /** Asks until the region has answered, and again for as long as it objects. */
    private void ask(Witness region, boolean isFirst) {
        region.fences(marks.prefix(), answer -> {
            boolean agrees = false;
            if (answer instanceof Witness.Fences held) {
                hasAnAnswer = true;
                agrees = marks.laterIn(held.fences()).isEmpty();
                if (agrees) {
                    objections.remove(region);
                } else {
                    objections.put(region, held.fences());
                }
            }
            if (isFirst) {
                firstAnswersAwaited--;
            }
            // Each region gets its chance, since the quickest may be one that has lost its fences.
            witnessed |= hasAnAnswer && firstAnswersAwaited == 0;
            if (hasAnAnswer && (isFirst || answer instanceof Witness.Fences)) {
                live.review();
            }
            if (!agrees) {
                boolean inDoubt = !witnessed || !outdatedKeys().isEmpty();
                loop.schedule(inDoubt ? WHILE_IN_DOUBT : WHILE_SERVING, () -> ask(region, false));
            }
        });
    }

    /** So a node can restart in a running cluster while both providers are down. */
    private void askAPeer() {
        if (witnessed) {
            return;
        }
        loop.schedule(BETWEEN_PEERS, this::askAPeer);
        List<Integer> peers = Stream.concat(
                        stores.status().stream().flatMap(replica -> replica.members().getVotersList().stream()),
                        directory.clusterMap().groupPlacement(Directory.GROUP).getTargetList().stream())
                .filter(node -> node != self)
                .distinct()
                .toList();
        if (!peers.isEmpty()) {
            turn = (turn + 1) % peers.size();
            reports.ask(
                    peers.get(turn),
                    answer -> answer.filter(
                                    report -> report.getKeysWitnessed() && report.getSettingsNumber() <= live.number())
                            .ifPresent(_ -> {
                                witnessed = true;
                                live.review();
                            }));
        }
    }
}
