package larkspur.node;

import static larkspur.node.ClusterOption.BACKLOG_LIMIT;
import static larkspur.node.ClusterOption.CALL_TIMEOUT;
import static larkspur.node.ClusterOption.KEY_WINDOW;
import static larkspur.node.ClusterOption.OPERATOR_KEY;
import static larkspur.node.ClusterOption.REPAIR_AFTER;
import static larkspur.node.ClusterOption.REQUIRE_FENCING_TOKEN;
import static larkspur.node.ClusterOption.RETRY_BUDGET;
import static larkspur.node.ClusterOption.STOREFRONT_KEY;
import static larkspur.node.ClusterOption.TOKEN_KEY;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.api.AcceptedKeys;
import larkspur.api.HttpApi;
import larkspur.api.v1.NodeReport;
import larkspur.archive.ArchiveSettings;
import larkspur.archive.StoreAddress;
import larkspur.backup.BackupSettings;
import larkspur.directory.Directory;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;
import larkspur.feed.FeedSettings;
import larkspur.intake.feed.FeedMode;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.replication.Stores;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's settings and keys as this node goes by them. They are those of its map, so no order waits for the directory. Its own
 * options count only until the cluster has any. Use it on the loop.
 */
public final class LiveSettings {
    private static final Logger LOG = LoggerFactory.getLogger(LiveSettings.class);

    /** The limits and times. */
    record Tuning(
            long backlogLimit, Duration retryBudget, Duration keyWindow, Duration callTimeout, Duration repairAfter) {}

    /** How far the node has come since it started. */
    private enum Stage {
        /** Its map may be that of an old disk, so it checks no key. */
        CATCHING_UP,
        /** Its own options or its peers' may be about to change the settings, so it checks only the keys that will stay either way. */
        VOTING,
        SETTLED
    }

    private final NodeSettings own;
    private final Loop loop;
    private final Network network;
    private final Directory directory;
    private final Stores stores;
    private final SettingCodec codec;
    private final OwnOptions options;
    private final List<Runnable> listeners = new ArrayList<>();
    /** Lacks a key that this node can't know. */
    private final Map<ClusterOption, String> texts = new EnumMap<>(ClusterOption.class);

    private Tuning tuning;
    private Stage stage = Stage.CATCHING_UP;
    private long loggedNumber;
    private List<String> loggedDiffering = List.of();

    /** Make it before the directory starts. */
    LiveSettings(NodeSettings own, Loop loop, Network network, Directory directory, Stores stores) {
        this.own = own;
        this.loop = loop;
        this.network = network;
        this.directory = directory;
        this.stores = stores;
        this.codec = new SettingCodec(own.clusterSecret());
        this.options = new OwnOptions(loop, directory, own.id());
        for (ClusterOption option : ClusterOption.values()) {
            options.add(
                    option.flag,
                    codec.encode(option, option.textIn(own.cluster())),
                    own.given().contains(option),
                    own.leftOut().contains(option));
        }
        tuning = read();
        directory.onSettings(this::review);
        directory.announceProposals(
                () -> stage == Stage.SETTLED ? Map.of() : options.openProposals(),
                () -> (stage == Stage.CATCHING_UP && isFounder()) || options.awaitsVerdict());
    }

    /** Keeps the API's keys and rules current from now on. */
    public void govern(HttpApi api) {
        follow(() -> {
            api.replaceKeys(keys());
            api.allowOrigins(privacy().allowedOrigins());
            api.requireFencingTokens(Boolean.parseBoolean(text(REQUIRE_FENCING_TOKEN)));
        });
    }

    /** Runs the listener now, and whenever the settings may have changed. */
    void follow(Runnable listener) {
        listeners.add(listener);
        listener.run();
    }

    long number() {
        return row().getNumber();
    }

    Tuning tuning() {
        return tuning;
    }

    BackupSettings backup() {
        return new BackupSettings(
                store(ClusterOption.BACKUP_STORE),
                Duration.parse(text(ClusterOption.BACKUP_KEEP)),
                Boolean.parseBoolean(text(ClusterOption.BACKUP_WAIT)));
    }

    ArchiveSettings archive() {
        return new ArchiveSettings(
                store(ClusterOption.ARCHIVE_STORE), Duration.parse(text(ClusterOption.ARCHIVE_AFTER)));
    }

    /** Since {@code off} discards events, it counts only once it can't be that of an old disk, or about to be outvoted. */
    FeedSettings feed() {
        FeedSettings feed = clustersFeed();
        return feed.mode() == FeedMode.OFF && stage != Stage.SETTLED ? FeedSettings.NONE : feed;
    }

    private FeedSettings clustersFeed() {
        return new FeedSettings(
                text(ClusterOption.FEED), text(ClusterOption.FEED_TOPIC), text(ClusterOption.FEED_PROPERTIES));
    }

    private StoreAddress store(ClusterOption.Store options) {
        return new StoreAddress(
                text(options.place()),
                text(options.endpoint()),
                text(options.region()),
                text(options.accessKey()),
                text(options.secretKey()));
    }

    /** How often the setting has changed since its first value. */
    int revisionOf(ClusterOption option) {
        return row().getByNameOrDefault(option.flag, Setting.getDefaultInstance())
                .getRevision();
    }

    PrivacySettings privacy() {
        return new PrivacySettings(
                Duration.parse(text(ClusterOption.ERASE_WITHIN)),
                List.of(text(ClusterOption.ALLOWED_ORIGINS).split(",", -1)));
    }

    OwnOptions options() {
        return options;
    }

    /** Whether it can take orders as far as their keys go. */
    boolean acceptsStorefronts() {
        return !accepted(STOREFRONT_KEY).isEmpty();
    }

    /** Why this node can't tell yet that a key is not the cluster's. */
    Optional<String> doubt() {
        if (!directory.clusterMap().hasCluster()) {
            return directory.doubt();
        }
        if (stage == Stage.CATCHING_UP) {
            List<Integer> awaited = stores.status().stream()
                    .flatMap(replica -> replica.waitingFor().stream())
                    .distinct()
                    .sorted()
                    .toList();
            return Optional.of("Node %d has started, and checks no key until it has its peers' settings.%s%s"
                    .formatted(
                            own.id(),
                            awaited.isEmpty() ? "" : " It waits for nodes " + awaited + ".",
                            network.versionMismatch().map(" "::concat).orElse("")));
        }
        if (!hasAll()) {
            return Optional.of("The cluster has no keys yet that this node can read, as after an upgrade or a change of"
                    + " --cluster-secret. Start the founders.");
        }
        return stage == Stage.VOTING && !options.openProposals().isEmpty()
                ? Optional.of("%s %d has started with a new %s, which the cluster has yet to take up."
                        .formatted(
                                options.proposed().isEmpty() ? "A peer of node" : "Node",
                                own.id(),
                                String.join(", ", options.openProposals().keySet())))
                : Optional.empty();
    }

    void report(NodeReport.Builder report) {
        report.setSettingsNumber(row().getNumber()).addAllDifferingOptions(options.differing());
    }

    private void review() {
        tuning = read();
        if (stage == Stage.CATCHING_UP && directory.hasCaughtUp()) {
            awaitVotes();
        }
        listeners.forEach(Runnable::run);
        if (stage != Stage.CATCHING_UP) {
            // The directory may be in the middle of a tick.
            loop.execute(options::declare);
            log();
        }
    }

    /** No time ends the wait, since a vote may take any time. A node with nothing at stake doesn't wait, and so needs no directory. */
    private void awaitVotes() {
        if (options.openProposals().isEmpty() && clustersFeed().mode() != FeedMode.OFF) {
            stage = Stage.SETTLED;
            return;
        }
        stage = Stage.VOTING;
        // The directory may be in the middle of a tick.
        loop.execute(() -> directory.afterVotes(() -> {
            stage = Stage.SETTLED;
            review();
        }));
    }

    private boolean isFounder() {
        return own.id() < own.cluster().nodes().size();
    }

    private Tuning read() {
        for (ClusterOption option : ClusterOption.values()) {
            Setting setting = row().getByNameMap().get(option.flag);
            Optional<String> text = setting == null
                    // The keys that a node has from its last join may have been replaced since.
                    ? Optional.of(option.textIn(own.cluster())).filter(_ -> !option.secret || isFounder())
                    : codec.decode(option, setting);
            texts.compute(option, (_, _) -> text.orElse(null));
        }
        return new Tuning(
                Long.parseLong(text(BACKLOG_LIMIT)),
                Duration.parse(text(RETRY_BUDGET)),
                Duration.parse(text(KEY_WINDOW)),
                Duration.parse(text(CALL_TIMEOUT)),
                Duration.parse(text(REPAIR_AFTER)));
    }

    private AcceptedKeys keys() {
        return new AcceptedKeys(accepted(STOREFRONT_KEY), accepted(OPERATOR_KEY), accepted(TOKEN_KEY), this::doubt);
    }

    private List<String> accepted(ClusterOption option) {
        List<String> clusters = ClusterOption.keysIn(text(option));
        return switch (stage) {
            case CATCHING_UP -> List.of();
            case VOTING ->
                options.proposed().contains(option.flag)
                        ? clusters.stream()
                                .filter(ClusterOption.keysIn(option.textIn(own.cluster()))::contains)
                                .toList()
                        : options.openProposals().containsKey(option.flag) ? List.of() : clusters;
            case SETTLED -> clusters;
        };
    }

    private void log() {
        if (row().getNumber() != loggedNumber) {
            loggedNumber = row().getNumber();
            LOG.info(
                    "Going by the cluster's settings number {}: backlog limit {}, retry budget {}, key window {}, call"
                            + " timeout {}, repair after {}",
                    loggedNumber,
                    tuning.backlogLimit,
                    tuning.retryBudget,
                    tuning.keyWindow,
                    tuning.callTimeout,
                    tuning.repairAfter);
        }
        List<String> differing = new ArrayList<>(options.differing());
        if (stage == Stage.VOTING) {
            differing.removeAll(options.proposed());
        }
        if (!differing.isEmpty() && !differing.equals(loggedDiffering)) {
            LOG.warn(
                    "This node was started with another {} than the cluster has. To change the cluster's, edit the option on"
                            + " most founders and restart them. Otherwise correct it here",
                    String.join(", ", differing));
        }
        loggedDiffering = differing;
    }

    /** Whether it can read every setting. */
    boolean hasAll() {
        return texts.size() == ClusterOption.values().length;
    }

    String text(ClusterOption option) {
        return texts.getOrDefault(option, "");
    }

    private Settings row() {
        return directory.clusterMap().settings();
    }
}
