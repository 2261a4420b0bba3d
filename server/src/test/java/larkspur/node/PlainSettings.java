package larkspur.node;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import larkspur.api.Keys;
import larkspur.archive.ArchiveSettings;
import larkspur.backup.BackupSettings;
import larkspur.feed.FeedSettings;

/** The settings of a cluster of one shard, with no backup, archive or feed. */
final class PlainSettings {
    private PlainSettings() {}

    static ClusterSettings of(List<URI> nodes, List<String> peers, URI provider) {
        Duration minute = Duration.ofMinutes(1);
        return new ClusterSettings(
                nodes,
                peers,
                1,
                Map.of(),
                List.of(provider),
                List.of(provider),
                Keys.of("storefront", "operator"),
                100,
                minute,
                minute,
                minute,
                minute,
                false,
                BackupSettings.OFF,
                ArchiveSettings.NONE,
                FeedSettings.NONE,
                PrivacySettings.DEFAULT);
    }
}
