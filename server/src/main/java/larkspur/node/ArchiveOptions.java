package larkspur.node;

import static larkspur.node.Checks.require;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.archive.Archive;
import larkspur.archive.FolderObjectStore;
import larkspur.archive.ObjectStore;
import larkspur.archive.S3ObjectStore;
import larkspur.archive.Sizes;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a node sends finished orders, and how much it may keep. Each node is told for itself, one that joins too. */
final class ArchiveOptions {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,6}(?:\\.\\d{1,3})?) ?([kmgt])(i?)b?");
    private static final Pattern BUCKET = Pattern.compile("(?i:s3)://[a-z0-9][a-z0-9.-]{2,62}(/[\\w./-]*)?");
    private static final long LEAST_DISK_BYTES = 64 << 20;
    private static final int READERS = 32;

    @Option(
            names = "--archive",
            defaultValue = "",
            paramLabel = "PLACE",
            description =
                    "Where finished orders go: a folder that all nodes share, or s3://BUCKET/PREFIX. Give it to every"
                            + " node (default: none, and no order is ever deleted).")
    String place;

    @Option(
            names = "--archive-after",
            defaultValue = "168h",
            paramLabel = "TIME",
            description =
                    "The age at which a finished order goes, unless a disk is filling (default: ${DEFAULT-VALUE}).")
    Duration age;

    @Option(names = "--archive-endpoint", paramLabel = "URL", description = "With s3://: the store's address.")
    @Nullable
    URI endpoint;

    @Option(
            names = "--archive-region",
            defaultValue = "us-east-1",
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

    void check(Path dataDir) {
        var _ = diskLimitBytes();
        var _ = setup(dataDir);
    }

    Optional<Archive.Setup> setup(Path dataDir) {
        if (place.isBlank()) {
            require(endpoint == null, "--archive-endpoint needs --archive s3://BUCKET");
            return Optional.empty();
        }
        require(age.isPositive(), "--archive-after must be more than zero");
        return Optional.of(new Archive.Setup(
                place.contains("://") ? bucket(place.strip()) : folder(place.strip(), dataDir),
                age,
                Sizes.PRODUCTION,
                threads("archive-write-", 2),
                threads("archive-read-", READERS)));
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

    private ObjectStore bucket(String location) {
        require(BUCKET.matcher(location).matches(), "--archive must be a folder's path, or like s3://BUCKET/PREFIX");
        if (endpoint == null || accessKey.isBlank() || secretKey.isBlank()) {
            throw new IllegalArgumentException(
                    "--archive s3://... needs --archive-endpoint, --archive-access-key and --archive-secret-key");
        }
        Checks.requireHttp("--archive-endpoint", endpoint);
        return new S3ObjectStore(URI.create(location), endpoint, region.strip(), accessKey.strip(), secretKey.strip());
    }

    private static ObjectStore folder(String path, Path dataDir) {
        Path folder = Path.of(path).toAbsolutePath().normalize();
        require(
                !folder.startsWith(dataDir.toAbsolutePath().normalize()),
                "--archive must be outside --data-dir, which is lost with this node");
        return new FolderObjectStore(folder);
    }

    private static Executor threads(String name, int count) {
        return Executors.newFixedThreadPool(
                count, Thread.ofPlatform().name(name, 0).daemon().factory());
    }
}
