package larkspur.node;

import static larkspur.node.ClusterOption.BACKLOG_LIMIT;
import static larkspur.node.ClusterOption.BACKUP;
import static larkspur.node.ClusterOption.BACKUP_ACCESS_KEY;
import static larkspur.node.ClusterOption.BACKUP_ENDPOINT;
import static larkspur.node.ClusterOption.BACKUP_KEEP;
import static larkspur.node.ClusterOption.BACKUP_REGION;
import static larkspur.node.ClusterOption.BACKUP_SECRET_KEY;
import static larkspur.node.ClusterOption.BACKUP_WAIT;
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
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.api.SettingsAccess;
import larkspur.api.StaffSettings;
import larkspur.api.Topology;
import larkspur.archive.Archive;
import larkspur.backup.Backup;
import larkspur.directory.ClusterVersion;
import larkspur.directory.Directory;
import larkspur.directory.v1.ChangeSettings;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.NodeRecord;
import larkspur.feed.Feed;
import larkspur.intake.feed.FeedMode;
import larkspur.platform.Durations;
import larkspur.platform.Releases;
import larkspur.providers.Adapters;

/** Lets an operator change the {@link LiveSettings}. */
record SettingsEditor(
        NodeSettings own,
        LiveSettings live,
        Directory directory,
        Backup backup,
        Archive archive,
        Feed feed,
        AddressCheck addresses,
        Adapters adapters,
        LoweredLimit loweredLimit,
        SettingMarks marks,
        VersionMarking versionMarking,
        KeyConfirmation keyConfirmation,
        InstantSource clock)
        implements SettingsAccess {
    /** Tries a new value out, and calls back with why it can't be used, if it can't. */
    private record Probe(String flag, Consumer<Consumer<Optional<String>>> run) {}

    @Override
    public long number() {
        return live.number();
    }

    @Override
    public Map<String, SettingsAccess.Value> values() {
        Map<String, SettingsAccess.Value> values = new LinkedHashMap<>();
        for (ClusterOption option : ClusterOption.values()) {
            String text = live.text(option);
            values.put(
                    named(option.flag),
                    switch (option) {
                        case BACKLOG_LIMIT -> new SettingsAccess.Count(Long.parseLong(text));
                        case WAITING_LIMIT -> new SettingsAccess.Count(live.waitingLimit());
                        case REQUIRE_FENCING_TOKEN, BACKUP_WAIT, ARCHIVE_KEEPS_COPIES ->
                            new SettingsAccess.Flag(Boolean.parseBoolean(text));
                        case RETRY_BUDGET,
                                ARCHIVE_AFTER,
                                KEY_WINDOW,
                                CALL_TIMEOUT,
                                REPAIR_AFTER,
                                BACKUP_KEEP,
                                ERASE_WITHIN -> new SettingsAccess.Text(Durations.text(Duration.parse(text)));
                        case BACKUP, BACKUP_ENDPOINT, BACKUP_REGION, ALLOWED_ORIGINS -> new SettingsAccess.Text(text);
                        case ARCHIVE, ARCHIVE_ENDPOINT, ARCHIVE_REGION, FEED, FEED_TOPIC ->
                            new SettingsAccess.Text(text);
                        case PAYMENT_URL, WAREHOUSE_URL -> new SettingsAccess.Text(text);
                        case OTLP_ENDPOINT, STAFF_ISSUER, STAFF_AUDIENCE, STAFF_NAME_CLAIM ->
                            new SettingsAccess.Text(text);
                        case STAFF_JWKS -> new SettingsAccess.File(StaffSettings.keyIdsIn(text));
                        case FEED_PROPERTIES -> new SettingsAccess.SecretFile();
                        case FEED_SECRET,
                                OTLP_HEADERS,
                                ARCHIVE_ACCESS_KEY,
                                ARCHIVE_SECRET_KEY,
                                STOREFRONT_KEY,
                                OPERATOR_KEY,
                                TOKEN_KEY,
                                BACKUP_ACCESS_KEY,
                                BACKUP_SECRET_KEY -> new SettingsAccess.Secret();
                    });
        }
        values.put(named(ClusterVersion.NAME), new SettingsAccess.Count(clusterVersion()));
        return values;
    }

    @Override
    public boolean isDetached() {
        return directory.clusterMap().settings().containsByName(BackedUpSettings.DETACHED);
    }

    @Override
    public int clusterVersion() {
        return directory.clusterVersion();
    }

    @Override
    public List<SettingsAccess.Change> changes() {
        return directory.clusterMap().settings().getChangesList().stream()
                .map(change -> new SettingsAccess.Change(
                        change.getAtMillis(),
                        change.getVerb().isEmpty() ? "set" : change.getVerb(),
                        change.getNumber(),
                        change.getNamesList().stream()
                                .map(SettingsEditor::named)
                                .toList(),
                        change.getBy()))
                .toList();
    }

    @Override
    public void change(Map<String, String> texts, Requester requester, Consumer<Topology.Result> then) {
        boolean asFounder = requester.hasSecret();
        List<String> checkedAgainst = live.operatorsCredentials();
        directory.refresh(current -> {
            // A node that was cut off may learn only now that the caller's key has been replaced.
            boolean keyStands = asFounder || checkedAgainst.equals(live.operatorsCredentials());
            if (current && keyStands && !live.awaitsFounder()) {
                check(texts, requester, result -> markIfMade(texts.keySet(), result, then));
            } else {
                then.accept(new Topology.NoAnswer());
            }
        });
    }

    /** No restore may undo a change unnoticed, so a change succeeds only once the providers have its mark. */
    private void markIfMade(Set<String> names, Topology.Result result, Consumer<Topology.Result> then) {
        if (result instanceof Topology.Refused || result instanceof Topology.NoAnswer) {
            then.accept(result);
            return;
        }
        Set<ClusterOption> changed = Stream.of(ClusterOption.values())
                .filter(option -> names.contains(named(option.flag)))
                .collect(Collectors.toSet());
        marks.mark(changed, marked -> then.accept(marked ? result : new Topology.Unrecorded()));
    }

    private void check(Map<String, String> texts, Requester requester, Consumer<Topology.Result> then) {
        List<ClusterOption> unreadable = live.unreadable();
        ClusterSettings next;
        Map<ClusterOption, String> stored;
        try {
            Checks.require(
                    unreadable.stream().allMatch(option -> texts.containsKey(named(option.flag))),
                    "it must give all of %s, which can't be read under this cluster secret",
                    LiveSettings.flagsOf(unreadable));
            SettingsParser parser = new SettingsParser(
                    own,
                    live,
                    requester.hasSecret(),
                    option -> texts.getOrDefault(named(option.flag), live.text(option))
                            .strip(),
                    option -> texts.containsKey(named(option.flag)));
            next = parser.parse();
            stored = parser.storedTexts(next, clusterVersion());
            int shards = directory.clusterMap().shardMap().count();
            Checks.require(
                    next.backlogLimit() >= shards,
                    "--backlog-limit must be at least %d, one order for each shard",
                    shards);
        } catch (IllegalArgumentException e) {
            then.accept(new Topology.Refused(named(String.valueOf(e.getMessage()))));
            return;
        }
        ChangeSettings.Builder command =
                ChangeSettings.newBuilder().setNumber(live.number()).setAtMillis(clock.millis());
        stored.forEach((option, text) -> {
            if (unreadable.contains(option) || !text.equals(live.text(option))) {
                command.putByName(
                        option.flag, new SettingCodec(own.secret()).encodeOver(option, live.text(option), text));
            }
        });
        Optional.ofNullable(texts.get(named(ClusterVersion.NAME)))
                .ifPresent(version ->
                        command.putByName(ClusterVersion.NAME, ClusterVersion.settingOf(Long.parseLong(version))));
        // The same limit again may be the repeat of a request that lowered it.
        boolean lowersLimit = texts.containsKey(named(BACKLOG_LIMIT.flag))
                && next.backlogLimit() <= Long.parseLong(live.text(BACKLOG_LIMIT));
        Consumer<Topology.Result> confirm = mayRemoveAKey(texts, next) ? result -> confirmKeys(result, then) : then;
        Runnable submit = () ->
                directory.submit(Command.newBuilder().setChangeSettings(command).setBy(requester.by()), outcome -> {
                    if (lowersLimit && outcome instanceof Directory.Done) {
                        loweredLimit.await(
                                next.backlogLimit(),
                                holds -> confirm.accept(holds ? new Topology.Done() : new Topology.NoAnswer()));
                    } else {
                        confirm.accept(resultOf(outcome));
                    }
                });
        List<Probe> probes = new ArrayList<>();
        if (next.backlogLimit() < live.tuning().backlogLimit()) {
            probes.add(new Probe(BACKLOG_LIMIT.flag, loweredLimit::probe));
        }
        if (next.backup().isOn() && !next.backup().store().equals(live.backup().store())) {
            List<Integer> nodes = directory.clusterMap().seats().stream()
                    .filter(seat -> seat.getState() != NodeRecord.State.GONE)
                    .map(NodeRecord::getNode)
                    .toList();
            probes.add(
                    new Probe(BACKUP.flag, answer -> backup.probe(next.backup().store(), nodes, answer)));
        }
        if (!next.archive().store().equals(live.archive().store())) {
            probes.add(new Probe(
                    ClusterOption.ARCHIVE.flag,
                    answer -> archive.probe(next.archive().store(), answer)));
        }
        if (next.feed().mode() == FeedMode.ON && !next.feed().equals(live.feed())) {
            probes.add(new Probe(ClusterOption.FEED.flag, answer -> feed.probe(next.feed(), answer)));
        }
        int version = command.containsByName(ClusterVersion.NAME)
                ? Math.clamp(command.getByNameOrThrow(ClusterVersion.NAME).getDigest(), 0, Integer.MAX_VALUE)
                : 0;
        // The directory refuses any version that a node does not speak, and says which node.
        boolean raises = version > clusterVersion() && Releases.speaks(Releases.CURRENT, version);
        if (raises) {
            probes.add(new Probe(ClusterVersion.NAME, answer -> adapters.checkFor(version, answer)));
        }
        for (ProviderKind provider : ProviderKind.values()) {
            RegionUrls present = RegionUrls.parse(provider.option, live.text(provider.setting));
            probes.add(new Probe(
                    provider.setting.flag, answer -> addresses.probe(provider, present, provider.in(next), answer)));
        }
        Runnable markAndSubmit = () -> versionMarking.mark(
                version,
                objection ->
                        objection.ifPresentOrElse(reason -> then.accept(new Topology.Refused(named(reason))), submit));
        pass(probes.iterator(), then, raises ? markAndSubmit : submit);
    }

    /** The same list again may be the repeat of a request that removed a key, so only a longer list that has all the old keys removes none. */
    private boolean mayRemoveAKey(Map<String, String> texts, ClusterSettings next) {
        return ClusterOption.STAFF.stream().anyMatch(option -> texts.containsKey(named(option.flag)))
                || ClusterOption.API_KEYS.stream()
                        .filter(option -> texts.containsKey(named(option.flag)))
                        .anyMatch(option -> {
                            List<String> before = ClusterOption.keysIn(live.text(option));
                            List<String> after = ClusterOption.keysIn(option.textIn(next));
                            return !after.containsAll(before) || before.containsAll(after);
                        });
    }

    private void confirmKeys(Topology.Result result, Consumer<Topology.Result> then) {
        if (result instanceof Topology.Done) {
            keyConfirmation.await(
                    awaited -> then.accept(awaited.isEmpty() ? result : new Topology.Unconfirmed(awaited)));
        } else {
            then.accept(result);
        }
    }

    private static void pass(Iterator<Probe> probes, Consumer<Topology.Result> onRefusal, Runnable then) {
        if (!probes.hasNext()) {
            then.run();
            return;
        }
        Probe probe = probes.next();
        probe.run.accept(trouble -> trouble.ifPresentOrElse(
                cause -> onRefusal.accept(new Topology.Refused(named(probe.flag) + " is refused: " + cause)),
                () -> pass(probes, onRefusal, then)));
    }

    /** Any other refusal means that another change came between, and the request may be repeated. */
    private static Topology.Result resultOf(Directory.Outcome outcome) {
        return switch (outcome) {
            case Directory.Done _ -> new Topology.Done();
            case Directory.Refused(String reason)
            when reason.startsWith(ClusterVersion.NAME) -> new Topology.Refused(named(reason));
            case Directory.Refused _, Directory.NoAnswer _ -> new Topology.NoAnswer();
        };
    }

    /** The text with each option's flag replaced by its name in the API. */
    private static String named(String text) {
        return Pattern.compile("(?<!\\S)--([a-z-]+)")
                .matcher(text)
                .replaceAll(flag -> flag.group(1).replace('-', '_'));
    }
}
