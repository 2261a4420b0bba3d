package larkspur.archive;

import java.net.URI;
import java.nio.file.Path;
import java.util.Locale;
import larkspur.transport.Trust;

/**
 * All that it takes to reach an {@link ObjectStore}.
 *
 * @param place a folder's absolute path, for which the rest are empty, or {@code s3://BUCKET/PREFIX}
 */
public record StoreAddress(String place, String endpoint, String region, String accessKey, String secretKey) {
    public static final StoreAddress NONE = ofFolder("");

    public static StoreAddress ofFolder(String path) {
        return new StoreAddress(path, "", "", "", "");
    }

    /** The same however the endpoint was typed. */
    String plainEndpoint() {
        return endpoint.toLowerCase(Locale.ROOT).replaceFirst("/+$", "");
    }

    /** A node that has just joined knows a bucket's place before the cluster's settings bring its keys. */
    public boolean lacksKeys() {
        return place.contains("://") && (accessKey.isBlank() || secretKey.isBlank());
    }

    public ObjectStore open() {
        return openTrusting(Trust.SYSTEM);
    }

    public ObjectStore openTrusting(Trust trust) {
        return place.contains("://")
                ? new S3ObjectStore(URI.create(place), URI.create(endpoint), region, accessKey, secretKey, trust)
                : new FolderObjectStore(Path.of(place));
    }

    /** Leaves the keys out. */
    @Override
    public String toString() {
        return place;
    }
}
