package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import larkspur.storage.FileDisk;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** {@code cluster.json}: what {@code up} tells scripts and other commands, and remembers for its next run. */
record ClusterFile(
        int format,
        @JsonProperty(required = true) String storefrontKey,
        @JsonProperty(required = true) String operatorKey,
        String tokenKey,
        @JsonProperty(required = true) String clusterSecret,
        URI paymentUrl,
        URI warehouseUrl,
        URI shopUrl,
        @JsonProperty(required = true) List<Entry> nodes,
        List<Entry> simulators,
        @JsonProperty(required = true) ClusterPlan settings,
        @Nullable Boolean founded) {
    static final int FORMAT = 3;

    /** A process. Its {@code pid} is the one that {@code up} last saw. */
    record Entry(URI url, @Nullable Long pid, String dataDir, String log, List<String> command) {}

    /** Whether the cluster has ever accepted orders. A file without {@code founded} shows that by the ids of its processes. */
    boolean hasRun() {
        return founded == null ? nodes.stream().anyMatch(node -> node.pid() != null) : founded;
    }

    static Path in(Path dir) {
        return dir.resolve("cluster.json");
    }

    static Optional<ClusterFile> read(Path dir) throws IOException {
        Path file = in(dir);
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        try {
            JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(file));
            if (json.path("format").asInt(0) != FORMAT) {
                throw new Failure("%s has format '%s', and this version reads only format %d"
                        .formatted(file, json.path("format"), FORMAT));
            }
            return Optional.of(Json.MAPPER.treeToValue(json, ClusterFile.class));
        } catch (JacksonException e) {
            // The parser's own message may quote a key.
            throw new Failure(file + " is damaged: it is not the JSON that `up` wrote");
        }
    }

    static ClusterFile require(Path dir) throws IOException {
        return read(dir).orElseThrow(() -> new Failure("no cluster in " + dir + ": it has no cluster.json"));
    }

    void write(Path dir) {
        writePrivately(in(dir), Json.pretty(this) + "\n");
    }

    /** Whole or not at all, and durable on return. The command's {@link Umask} keeps it from other users. */
    static void writePrivately(Path file, String text) {
        FileDisk.replace(file, text.getBytes(UTF_8));
    }

    @Override
    public String toString() {
        return settings.toString();
    }
}
