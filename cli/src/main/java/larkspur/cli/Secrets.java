package larkspur.cli;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.Collectors;
import larkspur.load.ClusterOptions;

/** A local cluster's keys. Other users can read a command line, so its processes read them from a file. */
record Secrets(String storefrontKey, String operatorKey, String tokenKey, String clusterSecret) {
    private static final SecureRandom RANDOM = new SecureRandom();

    static Secrets fresh() {
        return new Secrets(draw("storefront"), draw("operator"), draw("token"), draw("cluster"));
    }

    static Secrets of(ClusterFile stored) {
        return new Secrets(stored.storefrontKey(), stored.operatorKey(), stored.tokenKey(), stored.clusterSecret());
    }

    static Path file(Path dir) {
        return dir.resolve("secrets.properties");
    }

    /** There are several while one is being replaced. */
    String firstOperatorKey() {
        return ClusterOptions.firstOf(operatorKey);
    }

    Map<String, String> variables() {
        return Map.of(
                "LARKSPUR_STOREFRONT_KEY", storefrontKey,
                "LARKSPUR_OPERATOR_KEY", operatorKey,
                "LARKSPUR_TOKEN_KEY", tokenKey,
                "LARKSPUR_CLUSTER_SECRET", clusterSecret);
    }

    void write(Path dir) {
        ClusterFile.writePrivately(
                file(dir),
                variables().entrySet().stream()
                        .map(secret -> secret.getKey() + "=" + secret.getValue().replace("\\", "\\\\") + "\n")
                        .sorted()
                        .collect(Collectors.joining()));
    }

    @Override
    public String toString() {
        return "Secrets";
    }

    private static String draw(String kind) {
        byte[] bytes = new byte[24];
        RANDOM.nextBytes(bytes);
        return kind + "_" + HexFormat.of().formatHex(bytes);
    }
}
