package larkspur.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.archive.Archive;
import larkspur.archive.ObjectStore;
import larkspur.archive.StoreAddress;
import larkspur.platform.Buckets;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Reads every file of a real cluster for what a customer has sent. The texts share no four letters, so LZ4 leaves each whole in a block. */
class ErasureIT {
    /** The name, the order's metadata, a line's metadata and the token. */
    private static final List<String> ADAS = List.of("qZxJvKwYpB", "hGfMtRnWcD", "uLsXeVaQoI", "yPbNkFzTjH");

    private static final List<String> BOBS = List.of("mCwEiSgUrA", "dOlYqKxBvZ", "tJhRpGnXfL", "aWzDsMyVeT");

    @TempDir
    private Path dir;

    @Test
    void anErasedCustomersDataLeavesTheLogsTheRowsAndTheArchiveAndNobodyElsesDoes() throws Exception {
        try (var cluster = TestCluster.up(
                dir,
                "--shards=1",
                "--warm-up=0s",
                "--erase-within=1m",
                "--archive-after=1s",
                "--archive=" + dir.resolve("archive"),
                "--archive-keeps-copies")) {
            Storefront storefront = cluster.storefront(0);
            List<JsonNode> adas = new ArrayList<>(List.of(place(storefront, "ada", "old", ADAS)));
            JsonNode bobs = place(storefront, "bob", "old", BOBS);
            eventually(() -> assertThat(filesWith(BOBS)).anyMatch(name -> name.endsWith(".zst")));
            eventually(() -> assertThat(filesWith(ADAS)).anyMatch(name -> name.endsWith(".zst")));
            cluster.run("down").succeeded();
            Path blocks = keepBlocksOfAnArchivedFileWith(ADAS);
            cluster.run("up", "--archive-after=1h").succeeded();
            adas.add(place(storefront, "ada", "new", ADAS));
            eventually(() -> assertThat(filesWith(ADAS))
                    .map(name -> name.replaceFirst(".*\\.", ""))
                    .contains("sst", "zst"));
            // A purge may have just emptied the log.
            eventually(() -> {
                adas.add(place(storefront, "ada", "key-" + adas.size(), ADAS));
                assertThat(filesWith(ADAS)).anyMatch(name -> name.contains("/log/"));
            });

            Storefront operator = operatorAt(cluster, 1);
            Storefront.body(storefront.post("/v1/customers/ada/erase", "any", ""), 403);
            Storefront.body(operator.post("/v1/customers/ada/erase", "any", ""), 202);

            for (JsonNode before : adas) {
                JsonNode after = storefront.read(before);
                assertThat(after.toString()).doesNotContain(ADAS).contains("TEAPOT");
                assertThat(after.path("ship_to").isNull()).isTrue();
                assertThat(after.path("version").asLong())
                        .isEqualTo(before.path("version").asLong() + 1);
            }
            eventually(() -> assertThat(filesWith(ADAS)).isEmpty());
            assertThat(textOf(blocks))
                    .as("the stated limit: a file is deleted, and its blocks are not overwritten")
                    .contains(ADAS.getFirst());
            eventually(() -> assertThat(filesWith(BOBS)).anyMatch(name -> name.endsWith(".zst")));
            assertThat(storefront.read(bobs)).isEqualTo(bobs);
            String parcel = "{\"carrier\":\"DHL\",\"tracking_number\":\"JD01\"}";
            JsonNode shipped =
                    Storefront.body(storefront.post(Storefront.path(bobs) + "/shipments", "parcel", parcel), 202);
            assertThat(shipped.path("shipments").toString().replaceFirst(",\"added_at\":\"[^\"]+\"", ""))
                    .isEqualTo("[" + parcel + "]");

            List.of(0, 1, 2).forEach(cluster::kill);
            cluster.run("up").succeeded();
            assertThat(storefront.read(bobs)).isEqualTo(shipped);
            assertThat(storefront.list("ada"))
                    .hasSameSizeAs(adas)
                    .allMatch(order -> order.path("ship_to").isNull());
        }
    }

    /** {@code server/with-seaweedfs} starts the store and sets the variables. */
    @Test
    @EnabledIfEnvironmentVariable(named = "S3_ENDPOINT", matches = ".+")
    void bothHalvesOfASplitEraseFromTheObjectsThatTheyShareInABucket() throws Exception {
        StoreAddress address = new StoreAddress(
                "s3://" + System.getenv("S3_BUCKET") + "/erasure",
                System.getenv("S3_ENDPOINT"),
                "us-east-1",
                System.getenv("S3_ACCESS_KEY"),
                System.getenv("S3_SECRET_KEY"));
        ObjectStore bucket = address.open();
        try (var cluster = TestCluster.up(
                dir, "--nodes=1", "--shards=1", "--warm-up=0s", "--erase-within=1m", "--archive-after=1s")) {
            cluster.run(
                            "settings",
                            "archive=" + address.place(),
                            "archive-keeps-copies=true",
                            "archive-endpoint=" + address.endpoint(),
                            "archive-access-key=" + address.accessKey(),
                            "archive-secret-key=" + address.secretKey())
                    .succeeded();
            Storefront storefront = cluster.storefront(0);
            List<String> erased = List.of("c0", "ada", "cy", "dee", "eve");
            assertThat(erased)
                    .map(customer -> Buckets.shardOf(Buckets.of(customer), 2))
                    .contains(0, 1);
            erased.forEach(customer -> place(storefront, customer, "old", ADAS));
            JsonNode bobs = place(storefront, "bob", "old", BOBS);
            await().atMost(Run.PATIENCE).until(() -> ArchiveIT.hasArchived(cluster, erased.size() + 1));
            assertThat(textOf(bucket)).contains(ADAS.getFirst());
            cluster.run("shards", "split", "--to=2").succeeded();

            Storefront operator = operatorAt(cluster, 0);
            erased.forEach(
                    customer -> Storefront.body(operator.post("/v1/customers/" + customer + "/erase", "any", ""), 202));

            eventually(() -> assertThat(textOf(bucket)).doesNotContain(ADAS).contains(BOBS.getFirst()));
            assertThat(storefront.read(bobs)).isEqualTo(bobs);
        }
    }

    static Storefront operatorAt(TestCluster cluster, int node) throws Exception {
        return new Storefront(
                cluster.url(node), cluster.file().path("operator_key").asString(), cluster.trust());
    }

    private static JsonNode place(Storefront storefront, String customer, String key, List<String> texts) {
        String body = """
                {"ship_to": {"name": "%s", "line1": "1 High Street", "city": "Springfield", "country": "US"}, "metadata": {"note": "%s"},
                 "lines": [{"sku": "TEAPOT", "quantity": 1, "unit_price": 1999, "metadata": {"engraving": "%s"}}],
                 "currency": "USD", "payment_token": "tok_%s"}""".formatted(texts.toArray());
        JsonNode placed = Storefront.body(storefront.post("/v1/customers/" + customer + "/orders", key, body), 202);
        return storefront.awaitField(placed, "charge", "charged");
    }

    /** A file may go while the folders are read. They are then read again, since its data may have moved. */
    private static void eventually(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(5))
                .pollInterval(Duration.ofSeconds(2))
                .ignoreExceptionsMatching(e -> e instanceof NoSuchFileException || e instanceof UncheckedIOException)
                .untilAsserted(assertion);
    }

    /** A second link shows what a file's blocks hold once the cluster has deleted it. */
    private Path keepBlocksOfAnArchivedFileWith(List<String> texts) throws IOException {
        String file = filesWith(texts).stream()
                .filter(name -> name.endsWith(".zst"))
                .findFirst()
                .orElseThrow();
        return Files.createLink(dir.resolve("free-blocks.zst"), dir.resolve(file));
    }

    /**
     * The providers keep their own records, so only the nodes' folders and output and the archive count. All files are opened before any is read,
     * since on a busy machine the reading would never end before the next purge had deleted one.
     */
    private List<String> filesWith(List<String> texts) throws IOException {
        List<String> found = new ArrayList<>();
        Map<String, InputStream> files = new LinkedHashMap<>();
        try (Stream<Path> paths = Files.walk(dir)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                String name = dir.relativize(file).toString();
                if (name.matches("archive/.*|.*node-\\d.*")) {
                    files.put(name, Files.newInputStream(file));
                }
            }
            for (var file : files.entrySet()) {
                if (texts.stream().anyMatch(textOf(file.getKey(), file.getValue())::contains)) {
                    found.add(file.getKey());
                }
            }
        } finally {
            for (InputStream file : files.values()) {
                file.close();
            }
        }
        return found;
    }

    private static String textOf(ObjectStore archive) throws IOException {
        StringBuilder text = new StringBuilder();
        for (String name : archive.list(Archive.idsIn(archive).getFirst())) {
            text.append(textOf(name, new ByteArrayInputStream(archive.read(name, 0, 1 << 20))));
        }
        return text.toString();
    }

    private static String textOf(Path file) throws IOException {
        return textOf(file.toString(), Files.newInputStream(file));
    }

    private static String textOf(String name, InputStream stored) throws IOException {
        try (stored;
                InputStream plain = name.endsWith(".zst") ? new ZstdInputStream(stored) : stored) {
            return new String(plain.readAllBytes(), ISO_8859_1);
        }
    }
}
