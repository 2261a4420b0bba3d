package larkspur.node;

import static java.util.Objects.requireNonNull;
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
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.api.AcceptedKeys;
import larkspur.api.AcceptedKeys.Freshness;
import larkspur.api.HttpApi;
import larkspur.api.StaffSettings;
import larkspur.api.v1.NodeReport;
import larkspur.archive.ArchiveSettings;
import larkspur.archive.StoreAddress;
import larkspur.backup.BackupSettings;
import larkspur.directory.Directory;
import larkspur.directory.FounderAgreement;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;
import larkspur.feed.FeedSettings;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.feed.FeedMode;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.replication.Stores;
import larkspur.tracing.Collector;
import org.jspecify.annotations.Nullable;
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

    private final NodeSettings own;
    private final Loop loop;
    private final Network network;
    private final Directory directory;
    private final Stores stores;
    private final SettingCodec codec;
    private final OwnOptions options;
    private final Resealer resealer;
    private final List<Runnable> listeners = new ArrayList<>();
    /** What this node goes by where the cluster has no setting yet. */
    private final Map<ClusterOption, Setting> firstValues = new EnumMap<>(ClusterOption.class);
    /** Lacks a key that this node can't know. */
    private final Map<ClusterOption, String> texts = new EnumMap<>(ClusterOption.class);

    /** The options in which this founder has a {@linkplain KeyHistory key that the cluster never had}, with the cluster's value at its start. */
    private final Map<ClusterOption, String> disputed = new EnumMap<>(ClusterOption.class);

    private @Nullable KeyFreshness keyFreshness;
    private @Nullable SettingsWatch watch;
    private Tuning tuning;
    /** Until then its map may be that of an old disk, so it checks no key. */
    private boolean caughtUp;

    /** Whether the feed was off when it caught up, and the directory has yet to confirm that. */
    private boolean doubtsFeedOff;

    private long loggedNumber;
    private List<String> loggedDiffering = List.of();

    /** Make it before the directory starts. */
    LiveSettings(
            NodeSettings own, Loop loop, InstantSource clock, Network network, Directory directory, Stores stores) {
        this.own = own;
        this.loop = loop;
        this.network = network;
        this.directory = directory;
        this.stores = stores;
        this.codec = new SettingCodec(own.secret());
        this.resealer = new Resealer(loop, clock, directory, codec);
        this.options = new OwnOptions(loop, directory, own.id());
        FormerBackup former = new FormerBackup(row(), codec);
        for (ClusterOption option : ClusterOption.values()) {
            String text = option.textIn(own.cluster());
            Setting given = codec.encode(option, text);
            if (!option.isOption()) {
                firstValues.put(option, given);
                continue;
            }
            options.add(option.flag, given, own.given().contains(option));
            Optional<Setting> later = former.replacing(option, text, ClusterOption.BACKUP.textIn(own.cluster()));
            later.ifPresent(setting -> options.fillWith(option.flag, setting));
            // The keys that a node has from its last join may have been replaced since.
            if (!option.secret || isFounder()) {
                firstValues.put(option, later.orElse(given));
            }
        }
        tuning = read();
        directory.onSettings(this::review);
        directory.announceDisputes(
                () -> disputed.keySet().stream().map(option -> option.flag).toList());
    }

    void watchKeysWith(Reports reports, ShardProbe probe) {
        keyFreshness = new KeyFreshness(
                own.id(), loop, directory, stores, reports, probe, () -> listeners.forEach(Runnable::run));
    }

    void checkAgainst(SettingsWatch witnesses) {
        watch = witnesses;
        witnesses.start();
    }

    Freshness freshness() {
        return requireNonNull(keyFreshness).now();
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
                store(ClusterOption.ARCHIVE_STORE),
                Duration.parse(text(ClusterOption.ARCHIVE_AFTER)),
                Boolean.parseBoolean(text(ClusterOption.ARCHIVE_KEEPS_COPIES)));
    }

    /** Since {@code off} discards events, it counts only once it can't be that of an old disk. Without its properties a feed might go out in plain text. */
    FeedSettings feed() {
        FeedSettings feed = clustersFeed();
        boolean inDoubt = feed.mode() == FeedMode.OFF
                ? !caughtUp || doubtsFeedOff || directory.lacksSettings()
                : !texts.containsKey(feed.isWebhook() ? ClusterOption.FEED_SECRET : ClusterOption.FEED_PROPERTIES);
        return inDoubt ? FeedSettings.NONE : feed;
    }

    private FeedSettings clustersFeed() {
        return new FeedSettings(
                text(ClusterOption.FEED),
                text(ClusterOption.FEED_TOPIC),
                text(ClusterOption.FEED_PROPERTIES),
                text(ClusterOption.FEED_SECRET));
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

    Collector collector() {
        return new Collector(text(ClusterOption.OTLP_ENDPOINT), text(ClusterOption.OTLP_HEADERS));
    }

    PrivacySettings privacy() {
        return new PrivacySettings(
                Duration.parse(text(ClusterOption.ERASE_WITHIN)),
                List.of(text(ClusterOption.ALLOWED_ORIGINS).split(",", -1)));
    }

    /** The values against which an operator's request is checked. */
    List<String> operatorsCredentials() {
        return Stream.concat(Stream.of(OPERATOR_KEY), ClusterOption.STAFF.stream())
                .map(this::text)
                .toList();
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
        return doubtOfOptions().or(requireNonNull(watch)::doubt);
    }

    private Optional<String> doubtOfOptions() {
        if (!directory.clusterMap().hasCluster()) {
            return directory.doubt();
        }
        if (!caughtUp) {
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
        if (directory.lacksSettings()) {
            return Optional.of("Node %d checks no key until its disk has room for the cluster's new settings."
                    .formatted(own.id()));
        }
        if (awaitsFounder()) {
            return FounderAgreement.obstacle(directory.clusterMap())
                    .or(() -> Optional.of("The cluster has no settings yet. Start the founders."));
        }
        if (!unreadable().isEmpty()) {
            return Optional.of(
                    ("The cluster's %s can't be read under this --cluster-secret. Start the nodes with the former one as"
                                    + " --old-cluster-secret. If that is lost, set them all again with `larkspur settings --use-cluster-secret`.")
                            .formatted(flagsOf(unreadable())));
        }
        return disputed.isEmpty()
                ? ClusterOption.API_KEYS.stream()
                        .filter(option -> directory.isDisputedByMostFounders(option.flag))
                        .findFirst()
                        .map(option ->
                                "Most founders were started with a key in %s that the cluster has never had. Set it with `larkspur settings --use-cluster-secret`."
                                        .formatted(option.flag))
                : Optional.of(
                        ("Node %d was started with a key in %s that the cluster has never had, and a restart replaces no key."
                                        + " Set the key with `larkspur settings --use-cluster-secret`, or correct the option and restart this node.")
                                .formatted(own.id(), flagsOf(disputed.keySet())));
    }

    static String flagsOf(Collection<ClusterOption> options) {
        return options.stream().map(option -> option.flag).collect(Collectors.joining(", "));
    }

    void report(NodeReport.Builder report) {
        report.setSettingsNumber(row().getNumber()).addAllDifferingOptions(differing());
    }

    /** Reads the settings again, and tells the listeners. */
    void review() {
        tuning = read();
        if (!caughtUp && directory.hasCaughtUp()) {
            caughtUp = true;
            compareKeys();
            doubtsFeedOff = clustersFeed().mode() == FeedMode.OFF;
            if (doubtsFeedOff) {
                loop.execute(this::confirmFeed);
            }
        }
        // Any change since the start is the operator's own word.
        disputed.entrySet().removeIf(atStart -> !atStart.getValue().equals(text(atStart.getKey())));
        listeners.forEach(Runnable::run);
        if (caughtUp) {
            // The directory may be in the middle of a tick.
            loop.execute(this::tellDirectory);
            log();
        }
    }

    private void compareKeys() {
        if (isFounder()) {
            KeyHistory history = new KeyHistory(directory.clusterMap(), own.secret());
            List<ClusterOption> unknown =
                    directory.wasMarked() ? history.unknownToCopyIn(own.cluster()) : history.unknownIn(own.cluster());
            unknown.stream().filter(own.given()::contains).forEach(option -> disputed.put(option, text(option)));
        }
        if (!disputed.isEmpty() || !unreadable().isEmpty()) {
            doubtOfOptions().ifPresent(LOG::error);
        }
    }

    private void tellDirectory() {
        resealer.advance();
        // A disputed key that was recorded would pass for a stale one at the next start.
        if (disputed.isEmpty()) {
            options.declare();
        }
    }

    private void confirmFeed() {
        directory.refresh(current -> {
            if (current) {
                doubtsFeedOff = false;
                review();
            } else {
                confirmFeed();
            }
        });
    }

    /** Whether this node is a founder, and was itself given the option. */
    boolean isFoundersOption(ClusterOption option) {
        return isFounder() && own.given().contains(option);
    }

    private boolean isFounder() {
        return own.id() < own.cluster().nodes().size();
    }

    private Tuning read() {
        for (ClusterOption option : ClusterOption.values()) {
            Optional<String> text = Optional.ofNullable(row().getByNameMap().get(option.flag))
                    .or(() -> Optional.ofNullable(firstValues.get(option)))
                    .flatMap(setting -> codec.decode(option, setting));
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
        return new AcceptedKeys(
                accepted(STOREFRONT_KEY),
                accepted(OPERATOR_KEY),
                accepted(TOKEN_KEY),
                ClusterOption.STAFF.stream().allMatch(this::isSure) ? staff() : StaffSettings.NONE,
                caughtUp ? List.of(own.secret().settingsKey()) : List.of(),
                this::doubt,
                this::freshness);
    }

    private List<String> accepted(ClusterOption option) {
        List<String> clusters =
                requireNonNull(watch).vouchesFor(option) ? ClusterOption.keysIn(text(option)) : List.of();
        if (disputed.containsKey(option)) {
            return clusters.stream()
                    .filter(ClusterOption.keysIn(option.textIn(own.cluster()))::contains)
                    .toList();
        }
        return isSure(option) ? clusters : List.of();
    }

    private boolean isSure(ClusterOption credential) {
        return caughtUp
                && requireNonNull(watch).vouchesFor(credential)
                && FounderAgreement.isReached(directory.clusterMap())
                && !directory.lacksSettings()
                && !directory.isDisputedByMostFounders(credential.flag);
    }

    long waitingLimit() {
        String text = text(ClusterOption.WAITING_LIMIT);
        return text.isEmpty() ? Backlogs.DEFAULT_WAITING_LIMIT : Long.parseLong(text);
    }

    private StaffSettings staff() {
        return new StaffSettings(
                text(ClusterOption.STAFF_ISSUER),
                text(ClusterOption.STAFF_AUDIENCE),
                text(ClusterOption.STAFF_JWKS),
                text(ClusterOption.STAFF_NAME_CLAIM));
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
        List<String> differing = differing();
        if (!differing.isEmpty() && !differing.equals(loggedDiffering)) {
            LOG.warn(
                    "This node was started with another {} than the cluster has. The cluster's value counts, and only"
                            + " `larkspur settings` changes it",
                    String.join(", ", differing));
        }
        loggedDiffering = differing;
    }

    /** Digests under different secrets can't be compared. */
    private List<String> differing() {
        List<String> differing = new ArrayList<>(options.differing());
        if (!differing.isEmpty()) {
            differing.removeAll(codec.resealed(row()).keySet());
        }
        if (clustersFeed().isWebhook()) {
            // The option takes no URL, so no node could agree with the cluster.
            differing.remove(ClusterOption.FEED.flag);
        }
        return differing;
    }

    /** The settings that none of this node's secrets opens. */
    List<ClusterOption> unreadable() {
        return Stream.of(ClusterOption.values())
                .filter(option -> !texts.containsKey(option) && row().containsByName(option.flag))
                .toList();
    }

    /** Whether the cluster lacks settings that only the founders can give it. */
    boolean awaitsFounder() {
        return !FounderAgreement.isReached(directory.clusterMap())
                || texts.size() + unreadable().size() < ClusterOption.values().length;
    }

    String text(ClusterOption option) {
        return texts.getOrDefault(option, "");
    }

    private Settings row() {
        return directory.clusterMap().settings();
    }
}
