package larkspur.node;

import static larkspur.node.Checks.require;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import larkspur.archive.StoreAddress;
import larkspur.backup.BackupSettings;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where and how the cluster is backed up. They are settings of the cluster, so a node that joins needs none. */
final class BackupOptions {
    private static final Duration SHORTEST_KEEP = Duration.ofMinutes(1);
    private static final Duration LONGEST_KEEP = Duration.ofDays(3650);

    @Option(
            names = "--backup",
            defaultValue = "",
            paramLabel = "STORE",
            description =
                    "Where the log goes every second: a folder that all nodes share, or s3://BUCKET/PREFIX; or off."
                            + " It is encrypted with --cluster-secret (default: off).")
    String place;

    @Option(
            names = "--backup-keep",
            converter = Retention.class,
            defaultValue = "168h",
            paramLabel = "TIME",
            description = "How far back a restore can go (default: ${DEFAULT-VALUE}).")
    Duration keep;

    // With it, the loss of every disk loses no order that got a 202, where it would lose the last second's.
    // It is off because each 202 then waits for a write to the store and its read-back, and none is given while
    // the store is down. Turn it on if a lost order costs more than a refused one. See journal/continuous-backup.md.
    @Option(
            names = "--backup-wait",
            description = "Answer 202 only once the backup has the order. While its store is down, orders get 503.")
    boolean waits;

    @Mixin
    BackupBucketOptions bucket = new BackupBucketOptions();

    BackupSettings settings(Path dataDir) {
        return checked(
                place.strip().equals("off")
                        ? StoreAddress.NONE
                        : bucket.flagsOver(Map.of()).addressOutside(dataDir, place),
                keep,
                waits);
    }

    static BackupSettings checked(StoreAddress store, Duration keep, boolean waits) {
        require(
                keep.compareTo(SHORTEST_KEEP) >= 0 && keep.compareTo(LONGEST_KEEP) <= 0,
                "--backup-keep must be from a minute to ten years");
        BackupSettings settings = new BackupSettings(store, keep, waits);
        require(settings.isOn() || !waits, "--backup-wait needs --backup");
        return settings;
    }
}
