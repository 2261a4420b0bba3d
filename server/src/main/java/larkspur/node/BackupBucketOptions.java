package larkspur.node;

import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import larkspur.archive.StoreAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a backup's bucket is reached, by a node, by {@code up} and by {@code restore}. */
public final class BackupBucketOptions {
    private static final String ENDPOINT = "--backup-endpoint";
    private static final String REGION = "--backup-region";
    private static final String ACCESS_KEY = "--backup-access-key";
    private static final String SECRET_KEY = "--backup-secret-key";

    @Option(names = ENDPOINT, paramLabel = "URL", description = "With s3://: the store's address.")
    @Nullable
    URI endpoint;

    @Option(
            names = REGION,
            paramLabel = "NAME",
            description = "With s3:// (default: " + StoreFlags.DEFAULT_REGION + ").")
    @Nullable
    String region;

    @Option(names = ACCESS_KEY, paramLabel = "KEY", description = "With s3://.")
    @Nullable
    String accessKey;

    @Option(names = SECRET_KEY, paramLabel = "KEY", description = "With s3://.")
    @Nullable
    String secretKey;

    /** Those options, by flag, with the ones that were given here in their place. */
    public Map<String, String> over(Map<String, String> stored) {
        Map<String, String> options = new HashMap<>(stored);
        options.compute(ENDPOINT, (_, old) -> Objects.toString(endpoint, old));
        options.compute(REGION, (_, old) -> Objects.toString(region, old));
        options.compute(ACCESS_KEY, (_, old) -> Objects.toString(accessKey, old));
        options.compute(SECRET_KEY, (_, old) -> Objects.toString(secretKey, old));
        return options;
    }

    /** Throws {@link IllegalArgumentException} if the options are at fault. */
    public StoreAddress addressOf(String place, Map<String, String> stored) {
        return flagsOver(stored).addressOf(place);
    }

    StoreFlags flagsOver(Map<String, String> stored) {
        Map<String, String> all = over(stored);
        return new StoreFlags(
                "--backup",
                Optional.ofNullable(all.get(ENDPOINT)).map(URI::create).orElse(null),
                all.getOrDefault(REGION, StoreFlags.DEFAULT_REGION),
                all.getOrDefault(ACCESS_KEY, ""),
                all.getOrDefault(SECRET_KEY, ""));
    }
}
