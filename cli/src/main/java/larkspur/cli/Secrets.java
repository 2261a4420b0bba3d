package larkspur.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.load.ClusterOptions;

/** A local cluster's keys. Other users can read a command line, so its processes read them from a file. */
record Secrets(String storefrontKey, String operatorKey, String tokenKey, String clusterSecret) {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final String EARLIER = "last-secrets";

    static Secrets fresh() {
        return freshBut(draw("cluster"));
    }

    static Secrets freshBut(String clusterSecret) {
        return new Secrets(draw("storefront"), draw("operator"), draw("token"), clusterSecret);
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

    /** With those of the nodes' options that are secret. */
    Map<String, String> variables(Map<String, String> nodeOptions) {
        Map<String, String> secrets = new HashMap<>(Map.of(
                "LARKSPUR_STOREFRONT_KEY", storefrontKey,
                "LARKSPUR_OPERATOR_KEY", operatorKey,
                "LARKSPUR_TOKEN_KEY", tokenKey,
                "LARKSPUR_CLUSTER_SECRET", clusterSecret));
        nodeOptions.forEach((flag, value) -> {
            if (isSecret(flag)) {
                secrets.put(OptionSources.variableOf(flag), value);
            }
        });
        return secrets;
    }

    /** Whether the option goes into the file, and not on a command line. */
    static boolean isSecret(String flag) {
        return flag.endsWith("-key");
    }

    /** What the processes were last given, by flag. */
    private static Map<String, String> lastWritten(Path dir) throws IOException {
        return read(file(dir));
    }

    /**
     * What they were given before each edit of a key that no {@code up} has yet compared with the cluster. The cluster may have any of these
     * lists, since an {@code up} can fail before or after it has sent an edit.
     */
    static List<Map<String, String>> beforeEdits(Path dir) throws IOException {
        List<Map<String, String>> earlier = new ArrayList<>();
        for (Path file : earlierFiles(dir)) {
            earlier.add(read(file));
        }
        return earlier;
    }

    static void forgetEdits(Path dir) throws IOException {
        for (Path file : earlierFiles(dir)) {
            Files.delete(file);
        }
    }

    private static List<Path> earlierFiles(Path dir) throws IOException {
        try (Stream<Path> files = Files.list(dir)) {
            return files.filter(file -> file.getFileName().toString().matches(EARLIER + ".*\\.properties"))
                    .toList();
        }
    }

    private boolean hasOtherKeysThan(Map<String, String> last) {
        return !last.getOrDefault("--storefront-key", storefrontKey).equals(storefrontKey)
                || !last.getOrDefault("--operator-key", operatorKey).equals(operatorKey)
                || !last.getOrDefault("--token-key", tokenKey).equals(tokenKey);
    }

    private static Map<String, String> read(Path file) throws IOException {
        return Files.exists(file) ? ConfigFile.read(file, _ -> true) : Map.of();
    }

    /** The file's old secrets, and its cluster secret if cluster.json has replaced that. */
    String oldClusterSecrets(Path dir) throws IOException {
        Map<String, String> last = lastWritten(dir);
        return Stream.of("--cluster-secret", "--old-cluster-secret")
                .flatMap(flag -> Stream.ofNullable(last.get(flag)))
                .filter(secret -> !secret.equals(clusterSecret))
                .collect(Collectors.joining(" "));
    }

    void write(Path dir, Map<String, String> nodeOptions) throws IOException {
        if (hasOtherKeysThan(lastWritten(dir))) {
            ClusterFile.writePrivately(
                    dir.resolve(EARLIER + "-" + UUID.randomUUID() + ".properties"), Files.readString(file(dir)));
        }
        Map<String, String> variables = variables(nodeOptions);
        variables.put("LARKSPUR_OLD_CLUSTER_SECRET", oldClusterSecrets(dir));
        variables.remove("LARKSPUR_OLD_CLUSTER_SECRET", "");

        ClusterFile.writePrivately(
                file(dir),
                variables.entrySet().stream()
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
