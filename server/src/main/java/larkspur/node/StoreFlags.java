package larkspur.node;

import static larkspur.node.Checks.require;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import larkspur.archive.StoreAddress;
import larkspur.archive.StoreProbe;
import org.jspecify.annotations.Nullable;

/**
 * The options that lead to a bucket, as they were typed.
 *
 * @param flag with which their names begin, such as --archive
 */
record StoreFlags(String flag, @Nullable URI endpoint, String region, String accessKey, String secretKey) {
    static final String DEFAULT_REGION = "us-east-1";

    private static final Pattern BUCKET = Pattern.compile("(?i:s3)://[a-z0-9][a-z0-9.-]{2,62}(/[\\w./-]*)?");

    private static final int LONGEST_LOOK_SECONDS = 3;

    StoreAddress addressOf(String place) {
        if (place.isBlank()) {
            require(endpoint == null, "%s-endpoint needs %s s3://BUCKET", flag, flag);
            return StoreAddress.NONE;
        }
        if (!place.contains("://")) {
            return StoreAddress.ofFolder(
                    Path.of(place.strip()).toAbsolutePath().normalize().toString());
        }
        require(
                BUCKET.matcher(place.strip()).matches(),
                "%s must be a folder's path, or like s3://BUCKET/PREFIX",
                flag);
        if (endpoint == null || accessKey.isBlank() || secretKey.isBlank()) {
            throw new IllegalArgumentException(
                    "%s s3://... needs %1$s-endpoint, %1$s-access-key and %1$s-secret-key".formatted(flag));
        }
        Checks.requireHttp(flag + "-endpoint", endpoint);
        require(!region.isBlank(), "%s-region must not be empty", flag);
        return new StoreAddress(
                place.strip(), endpoint.toString(), region.strip(), accessKey.strip(), secretKey.strip());
    }

    /** Goes by the path's text alone, so it may be called on the loop. */
    StoreAddress addressNotUnder(Path dataDir, String place) {
        StoreAddress address = addressOf(place);
        require(
                !Path.of(address.place()).startsWith(dataDir.toAbsolutePath().normalize()),
                "%s must be outside --data-dir, which is lost with this node",
                flag);
        return address;
    }

    /** Also looks at the place, which can block for seconds. */
    StoreAddress addressOutside(Path dataDir, String place) {
        StoreAddress address = addressNotUnder(dataDir, place);
        unlessItHangs(() -> dataFolderAround(address)).ifPresent(folder -> {
            throw new IllegalArgumentException(
                    "%s must be outside the data folder %s, which is lost with its node".formatted(flag, folder));
        });
        return address;
    }

    private static Optional<Path> dataFolderAround(StoreAddress address) {
        try {
            return StoreProbe.dataFolderAround(address);
        } catch (IOException e) {
            throw new IllegalArgumentException(address + " can't be resolved: " + e.getMessage(), e);
        }
    }

    /** Finds nothing on a dead mount, which must not keep a node from starting. */
    static Optional<Path> unlessItHangs(Supplier<Optional<Path>> look) {
        try {
            return CompletableFuture.supplyAsync(
                            look, Thread.ofPlatform().name("store-look").daemon()::start)
                    .completeOnTimeout(Optional.empty(), LONGEST_LOOK_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof IllegalArgumentException mistake ? mistake : e;
        }
    }

    /** Leaves the keys out. */
    @Override
    public String toString() {
        return flag;
    }
}
