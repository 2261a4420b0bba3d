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

import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import larkspur.api.Keys;
import larkspur.api.SettingsAccess;
import larkspur.api.Topology;
import larkspur.archive.StoreAddress;
import larkspur.backup.Backup;
import larkspur.directory.ClusterVersion;
import larkspur.directory.Directory;
import larkspur.directory.v1.ChangeSettings;
import larkspur.directory.v1.Command;
import larkspur.platform.Durations;

/** Lets an operator change the {@link LiveSettings}. New values must pass the same checks as a starting node's options. */
record SettingsEditor(NodeSettings own, LiveSettings live, Directory directory, Backup backup, InstantSource clock)
        implements SettingsAccess {
    /** Too many to guess over a network, even if they are only hexadecimal digits. */
    private static final int SHORTEST_NEW_KEY = 16;

    private static final List<ClusterOption> BUCKET_OPTIONS =
            List.of(BACKUP_ENDPOINT, BACKUP_REGION, BACKUP_ACCESS_KEY, BACKUP_SECRET_KEY);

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
                        case REQUIRE_FENCING_TOKEN, BACKUP_WAIT -> new SettingsAccess.Flag(Boolean.parseBoolean(text));
                        case RETRY_BUDGET, KEY_WINDOW, CALL_TIMEOUT, REPAIR_AFTER, BACKUP_KEEP, ERASE_WITHIN ->
                            new SettingsAccess.Text(Durations.text(Duration.parse(text)));
                        case BACKUP, BACKUP_ENDPOINT, BACKUP_REGION, ALLOWED_ORIGINS -> new SettingsAccess.Text(text);
                        case STOREFRONT_KEY, OPERATOR_KEY, TOKEN_KEY, BACKUP_ACCESS_KEY, BACKUP_SECRET_KEY ->
                            new SettingsAccess.Secret();
                    });
        }
        values.put(named(ClusterVersion.NAME), new SettingsAccess.Count(clusterVersion()));
        return values;
    }

    @Override
    public int clusterVersion() {
        return directory.clusterVersion();
    }

    @Override
    public List<SettingsAccess.Change> changes() {
        return directory.atlas().settings().getChangesList().stream()
                .map(change -> new SettingsAccess.Change(
                        change.getAtMillis(),
                        change.getNamesList().stream()
                                .map(SettingsEditor::named)
                                .toList()))
                .toList();
    }

    @Override
    public void change(Map<String, String> texts, Consumer<Topology.Result> then) {
        directory.refresh(current -> {
            if (current && live.hasAll()) {
                check(texts, then);
            } else {
                then.accept(new Topology.NoAnswer());
            }
        });
    }

    private void check(Map<String, String> texts, Consumer<Topology.Result> then) {
        ClusterSettings next;
        try {
            next = parse(option ->
                    texts.getOrDefault(named(option.flag), live.text(option)).strip());
        } catch (IllegalArgumentException e) {
            then.accept(new Topology.Refused(named(String.valueOf(e.getMessage()))));
            return;
        }
        ChangeSettings.Builder command =
                ChangeSettings.newBuilder().setNumber(live.number()).setAtMillis(clock.millis());
        for (ClusterOption option : ClusterOption.values()) {
            if (!option.textIn(next).equals(live.text(option))) {
                command.putByName(
                        option.flag, new SettingCodec(own.clusterSecret()).encode(option, option.textIn(next)));
            }
        }
        Optional.ofNullable(texts.get(named(ClusterVersion.NAME)))
                .ifPresent(version ->
                        command.putByName(ClusterVersion.NAME, ClusterVersion.settingOf(Long.parseLong(version))));
        Runnable submit = () -> directory.submit(
                Command.newBuilder().setChangeSettings(command), outcome -> then.accept(resultOf(outcome)));
        if (next.backup().isOn() && !next.backup().store().equals(live.backup().store())) {
            backup.probe(
                    next.backup().store(),
                    trouble -> trouble.ifPresentOrElse(
                            cause -> then.accept(new Topology.Refused("backup can't be used: " + cause)), submit));
        } else {
            submit.run();
        }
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

    private ClusterSettings parse(Function<ClusterOption, String> text) {
        Function<ClusterOption, List<String>> keys =
                option -> text.apply(option).equals(live.text(option))
                                || text.apply(option).isEmpty()
                        ? ClusterOption.keysIn(text.apply(option))
                        : List.of(text.apply(option).split(FounderOptions.COMMA, -1));
        Function<ClusterOption, Duration> time = option -> {
            try {
                return Durations.parse(text.apply(option));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(
                        option.flag + " must be a duration, like 500ms, 60s, 5m or 1h30m", e);
            }
        };
        ClusterSettings fixed = own.cluster();
        ClusterSettings next = new ClusterSettings(
                fixed.nodes(),
                fixed.peers(),
                fixed.shards(),
                fixed.serviceNodes(),
                fixed.paymentUrls(),
                fixed.warehouseUrls(),
                new Keys(keys.apply(STOREFRONT_KEY), keys.apply(OPERATOR_KEY), keys.apply(TOKEN_KEY)),
                Long.parseLong(text.apply(BACKLOG_LIMIT)),
                time.apply(RETRY_BUDGET),
                time.apply(KEY_WINDOW),
                time.apply(CALL_TIMEOUT),
                time.apply(REPAIR_AFTER),
                Boolean.parseBoolean(text.apply(REQUIRE_FENCING_TOKEN)),
                BackupOptions.checked(
                        backupStore(text), time.apply(BACKUP_KEEP), Boolean.parseBoolean(text.apply(BACKUP_WAIT))),
                new PrivacySettings(
                        time.apply(ClusterOption.ERASE_WITHIN),
                        List.of(text.apply(ClusterOption.ALLOWED_ORIGINS).split(",", -1))));
        NodeSettings.requireOtherThanKeys(own.clusterSecret(), next.keys());
        requireNewKeysLong(STOREFRONT_KEY, next.keys().storefront());
        requireNewKeysLong(OPERATOR_KEY, next.keys().operator());
        BUCKET_OPTIONS.stream()
                .filter(option ->
                        !text.apply(option).isEmpty() && !text.apply(option).equals(live.text(option)))
                .forEach(option -> Checks.require(
                        text.apply(BACKUP).contains("://"), "%s needs --backup s3://BUCKET/PREFIX", option.flag));
        return next;
    }

    /** A short key that the cluster was started with may stay, so that its callers can move to a new one. */
    private void requireNewKeysLong(ClusterOption option, List<String> keys) {
        List<String> present = ClusterOption.keysIn(live.text(option));
        Checks.require(
                keys.stream().allMatch(key -> key.length() >= SHORTEST_NEW_KEY || present.contains(key)),
                "%s must have at least %d characters; `openssl rand -hex 24` makes one",
                option.flag,
                SHORTEST_NEW_KEY);
    }

    /** A bucket's other settings go when the backup leaves it for a folder. */
    private StoreAddress backupStore(Function<ClusterOption, String> text) {
        String place = text.apply(BACKUP);
        if (place.isEmpty() || place.equals("off")) {
            return StoreAddress.NONE;
        }
        Checks.require(
                place.contains("://") || Path.of(place).isAbsolute(),
                "--backup must be an absolute path, s3://BUCKET/PREFIX or off");
        StoreFlags flags = new BackupBucketOptions()
                .flagsOver(BUCKET_OPTIONS.stream()
                        .filter(option -> !text.apply(option).isEmpty())
                        .collect(Collectors.toMap(option -> option.flag, text)));
        // A place that another node has accepted must not make this one refuse every other change.
        return place.equals(live.text(BACKUP)) ? flags.addressOf(place) : flags.addressOutside(own.dataDir(), place);
    }

    /** The text with each option's flag replaced by its name in the API. */
    private static String named(String text) {
        return Pattern.compile("(?<!\\S)--([a-z-]+)")
                .matcher(text)
                .replaceAll(flag -> flag.group(1).replace('-', '_'));
    }
}
