package larkspur.node;

import java.util.List;
import java.util.Optional;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;

/**
 * Where and how the cluster was backed up that this one was restored from. These don't come back as settings, because a rehearsal's copy that
 * wrote to the real store would become the history which the next restore takes. The founders' options decide whether there is a backup,
 * and these only replace the stale ones among them.
 */
record FormerBackup(Settings row, SettingCodec codec) {
    static final List<ClusterOption> OPTIONS = List.of(
            ClusterOption.BACKUP,
            ClusterOption.BACKUP_ENDPOINT,
            ClusterOption.BACKUP_REGION,
            ClusterOption.BACKUP_ACCESS_KEY,
            ClusterOption.BACKUP_SECRET_KEY,
            ClusterOption.BACKUP_WAIT);

    static String nameOf(ClusterOption option) {
        return "former " + option.flag;
    }

    /** What fills the setting in place of this text, from a founder whose options name this place for the backup. */
    Optional<Setting> replacing(ClusterOption option, String text, String place) {
        if (row.containsByName(option.flag)
                || place.isEmpty()
                || !isKnown(ClusterOption.BACKUP, place)
                || !isKnown(option, text)) {
            return Optional.empty();
        }
        Setting former = row.getByNameOrThrow(nameOf(option));
        return codec.decode(option, former)
                .map(latest -> codec.encode(option, latest).toBuilder()
                        .addAllBackedUpDigests(former.getBackedUpDigestsList())
                        .build());
    }

    private boolean isKnown(ClusterOption option, String text) {
        return codec.isAmong(
                row.getByNameOrDefault(nameOf(option), Setting.getDefaultInstance())
                        .getBackedUpDigestsList(),
                option,
                text);
    }
}
