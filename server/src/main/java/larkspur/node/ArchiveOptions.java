package larkspur.node;

import static larkspur.node.Checks.require;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.archive.ArchiveSettings;
import larkspur.archive.StoreAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where finished orders go, which is a setting of the cluster, and how much this node may keep. */
final class ArchiveOptions {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,6}(?:\\.\\d{1,3})?) ?([kmgt])(i?)b?");
    private static final long LEAST_DISK_BYTES = 64 << 20;

    @Option(
            names = "--archive",
            defaultValue = "",
            paramLabel = "PLACE",
            description = "Where finished orders go: a folder that all nodes share, or s3://BUCKET/PREFIX"
                    + " (default: none, and no order is ever deleted).")
    String place;

    @Option(
            names = "--archive-after",
            converter = Retention.class,
            defaultValue = "168h",
            paramLabel = "TIME",
            description =
                    "The age at which a finished order goes, unless a disk is filling (default: ${DEFAULT-VALUE}).")
    Duration age;

    @Option(
            names = "--archive-keeps-copies",
            description =
                    "Your word that the archive's store can give a lost or damaged file back. Without this or --backup,"
                            + " which keeps a second copy of each file, no order is archived.")
    boolean keepsCopies;

    @Option(names = "--archive-endpoint", paramLabel = "URL", description = "With s3://: the store's address.")
    @Nullable
    URI endpoint;

    @Option(
            names = "--archive-region",
            defaultValue = StoreFlags.DEFAULT_REGION,
            paramLabel = "NAME",
            description = "With s3:// (default: ${DEFAULT-VALUE}).")
    String region;

    @Option(names = "--archive-access-key", defaultValue = "", paramLabel = "KEY", description = "With s3://.")
    String accessKey;

    @Option(names = "--archive-secret-key", defaultValue = "", paramLabel = "KEY", description = "With s3://.")
    String secretKey;

    @Option(
            names = "--disk-limit",
            defaultValue = "",
            paramLabel = "SIZE",
            description = "Treat the data folder's disk as no larger than this, such as 20GiB.")
    String diskLimit;

    ArchiveSettings settings(Path dataDir) {
        return checked(
                place.strip().equals("off")
                        ? StoreAddress.NONE
                        : new StoreFlags("--archive", endpoint, region, accessKey, secretKey)
                                .addressOutside(dataDir, place),
                age,
                keepsCopies);
    }

    static ArchiveSettings checked(StoreAddress store, Duration age, boolean keepsCopies) {
        require(age.isPositive(), "--archive-after must be more than zero");
        return new ArchiveSettings(store, age, keepsCopies);
    }

    OptionalLong diskLimitBytes() {
        if (diskLimit.isBlank()) {
            return OptionalLong.empty();
        }
        Matcher size = SIZE.matcher(diskLimit.strip().toLowerCase(Locale.ROOT));
        require(size.matches(), "--disk-limit must be like 500MB or 20GiB, not '%s'", diskLimit);
        double unit = Math.pow(size.group(3).isEmpty() ? 1000 : 1024, 1 + "kmgt".indexOf(size.group(2)));
        long bytes = (long) (Double.parseDouble(size.group(1)) * unit);
        require(bytes >= LEAST_DISK_BYTES, "--disk-limit must be at least 64MiB");
        return OptionalLong.of(bytes);
    }
}
