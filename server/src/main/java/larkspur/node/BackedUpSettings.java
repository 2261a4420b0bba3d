package larkspur.node;

import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.archive.StoreAddress;
import larkspur.backup.Restore;
import larkspur.directory.ClusterMap;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;
import larkspur.engine.fence.Lineage;
import larkspur.platform.ClusterSecret;

/** The settings that a restored cluster begins with. Those that lead to the backup itself are {@linkplain FormerBackup kept apart}. */
public record BackedUpSettings(Settings row) {
    /** Marks the settings of a rehearsal's copy. */
    static final String DETACHED = "detached";

    static BackedUpSettings of(ClusterMap map, Lineage lineage) {
        Settings.Builder row =
                Settings.newBuilder().addAllChanges(map.settings().getChangesList());
        row.putByName(Restore.LINEAGE_OF_SETTINGS, SettingCodec.encodePlain(SettingMarks.lineageOf(map, lineage)));
        Map<String, Setting> current = map.settings().getByNameMap();
        for (ClusterOption option : ClusterOption.values()) {
            String flag = option.flag;
            Setting setting = current.get(flag);
            // A restored cluster calls the providers that its founders name, so that a rehearsal's copy never reaches
            // the real ones.
            if (setting != null && !ClusterOption.PROVIDER_LISTS.contains(option)) {
                row.putByName(
                        FormerBackup.OPTIONS.contains(option) ? FormerBackup.nameOf(option) : flag,
                        setting.toBuilder()
                                .clearBackedUpDigests()
                                .addAllBackedUpDigests(
                                        KeyHistory.digestsOf(map, flag).toList())
                                .build());
            }
        }
        return new BackedUpSettings(row.build());
    }

    /** Without the archive, the feed and the collector of traces. */
    public BackedUpSettings detached() {
        Settings.Builder rest = row.toBuilder().putByName(DETACHED, Setting.getDefaultInstance());
        flags(flag -> flag.startsWith(ClusterOption.ARCHIVE.flag)
                        || flag.startsWith(ClusterOption.FEED.flag)
                        || flag.equals(ClusterOption.OTLP_ENDPOINT.flag))
                .forEach(rest::removeByName);
        return new BackedUpSettings(rest.build());
    }

    /** Without the API's keys, which the founders' options then fill. */
    public BackedUpSettings withoutKeys() {
        Settings.Builder rest = row.toBuilder();
        ClusterOption.API_KEYS.forEach(option -> rest.removeByName(option.flag));
        return new BackedUpSettings(rest.build());
    }

    /** With the same values under the current one of these secrets. */
    public BackedUpSettings resealed(ClusterSecret secret) {
        Settings.Builder next = row.toBuilder();
        new SettingCodec(secret)
                .resealed(row)
                .forEach((flag, fresh) -> next.putByName(
                        flag,
                        row.getByNameOrThrow(flag).toBuilder().mergeFrom(fresh).build()));
        return new BackedUpSettings(next.build());
    }

    /** Release 0.4.0 left that setting out of its backups. */
    public boolean lacksBackupKeep() {
        return !row.containsByName(ClusterOption.BACKUP_KEEP.flag);
    }

    public BackedUpSettings withBackupKeep(Duration keep) {
        var _ = BackupOptions.checked(StoreAddress.NONE, keep, false);
        return new BackedUpSettings(row.toBuilder()
                .putByName(ClusterOption.BACKUP_KEEP.flag, SettingCodec.encodePlain(keep.toString()))
                .build());
    }

    /** Where founders whose options name this place will be backed up. */
    public String backupFor(String place, ClusterSecret secret) {
        return new FormerBackup(row, new SettingCodec(secret))
                .replacing(ClusterOption.BACKUP, place, place)
                .map(latest -> latest.getValue().toStringUtf8())
                .orElse(place);
    }

    /** Its place, or "". */
    public String archive() {
        return plain(ClusterOption.ARCHIVE);
    }

    /** Its brokers, "off" or "". */
    public String feed() {
        return plain(ClusterOption.FEED);
    }

    private String plain(ClusterOption option) {
        return row.getByNameOrDefault(option.flag, Setting.getDefaultInstance())
                .getValue()
                .toStringUtf8();
    }

    private static Stream<String> flags(Predicate<String> wanted) {
        return Stream.of(ClusterOption.values()).map(option -> option.flag).filter(wanted);
    }
}
