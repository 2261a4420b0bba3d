package larkspur.node;

import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.directory.ClusterMap;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;
import larkspur.platform.ClusterSecret;

/**
 * The settings that a restored cluster begins with. They lack those of the backup itself, because a rehearsal's copy that wrote to the real store would
 * become the history which the next restore takes.
 */
public record BackedUpSettings(Settings row) {
    static BackedUpSettings of(ClusterMap map) {
        Settings.Builder row =
                Settings.newBuilder().addAllChanges(map.settings().getChangesList());
        Map<String, Setting> current = map.settings().getByNameMap();
        flags(flag -> !flag.startsWith(ClusterOption.BACKUP.flag)).forEach(flag -> {
            Setting setting = current.get(flag);
            if (setting != null) {
                row.putByName(
                        flag,
                        setting.toBuilder()
                                .clearBackedUpDigests()
                                .addAllBackedUpDigests(
                                        KeyHistory.digestsOf(map, flag).toList())
                                .build());
            }
        });
        return new BackedUpSettings(row.build());
    }

    /** Without the archive and the feed. */
    public BackedUpSettings detached() {
        Settings.Builder rest = row.toBuilder();
        flags(flag -> flag.startsWith(ClusterOption.ARCHIVE.flag) || flag.startsWith(ClusterOption.FEED.flag))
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
