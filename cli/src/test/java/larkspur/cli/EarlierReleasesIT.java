package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.cli.Storefront.Basket;
import larkspur.platform.Releases;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Every release must take over the data folders, the archive and the backup of every earlier one. {@code src/test/releases/keep} writes
 * such a cluster, and names each order's customer after the state that it was left in. Never change a file that it wrote.
 */
class EarlierReleasesIT {
    private static final List<String> FIXED =
            List.of("id", "customer", "accepted_at", "lines", "ship_to", "total", "currency", "replays");

    static List<Path> releases() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/releases"))) {
            return files.filter(file -> file.toString().endsWith(".tar.gz"))
                    .sorted()
                    .toList();
        }
    }

    static List<Path> releasesWithABackup() throws Exception {
        List<Path> found = new ArrayList<>();
        for (Path release : releases()) {
            if (tar("-tzf", release.toString()).lines().anyMatch("backup/"::equals)) {
                found.add(release);
            }
        }
        return found;
    }

    @ParameterizedTest
    @MethodSource("releases")
    void everyOrderIsReadAndKeepsItsKeyAndSettlesOnce(Path release, @TempDir Path dir) throws Exception {
        tar("-xzf", release.toString(), "-C", dir.toString());
        if (!Files.readString(dir.resolve("data/node-0/layout")).startsWith("a release after 0.2.0")) {
            Run unanswered = Run.larkspur("migrate", "--dir=" + dir);
            assertThat(unanswered.out()).contains("node-2/log was last written at 20");
            assertThat(unanswered.err()).contains("nothing was done");
            Run.larkspur("migrate", "--dir=" + dir, "--yes").succeeded();
        }
        try (var cluster = up(dir)) {
            // Only releases from 0.4.0 on have fences, and the file that names them.
            boolean upgraded = Files.notExists(dir.resolve("release"));
            requireWhole(cluster, order -> upgraded && isStuck(order));
        }
    }

    @ParameterizedTest
    @MethodSource("releasesWithABackup")
    void everyOrderComesBackFromTheBackupAndSettlesOnce(Path release, @TempDir Path dir) throws Exception {
        tar("-xzf", release.toString(), "-C", dir.toString(), "--exclude=data/node-*");
        String from = "--from=" + dir.resolve("backup");
        boolean lacksKeep = release.endsWith("0.4.0.tar.gz");
        if (lacksKeep) {
            assertThat(Run.larkspur("restore", "--dir=" + dir, from).err())
                    .contains("Give the cluster's --backup-keep");
        }
        Run.larkspur("restore", "--dir=" + dir, from, "--backup-keep=720h").succeeded();
        try (var cluster = up(dir)) {
            cluster.run("recover", "--replay", "--all-regions-listed").succeeded();
            assertThat(cluster.api().get("/v1/settings").path("backup_keep").asString())
                    .isEqualTo(lacksKeep ? "720h" : "168h");
            requireWhole(cluster, _ -> true);
        }
    }

    /** The unpacked archive is a copy, so its place is announced as after a move. */
    @ParameterizedTest
    @MethodSource("releasesWithABackup")
    void everyArchivedOrderGetsASecondCopyWhichIsEnoughToReadIt(Path release, @TempDir Path dir) throws Exception {
        tar("-xzf", release.toString(), "-C", dir.toString());
        Path label = Disks.find(dir, "archive/*/label").getFirst();
        Files.createFile(label.resolveSibling("move-1-to-" + Files.getAttribute(label, "unix:ino")));
        List<Path> files = Disks.find(dir, "archive/**.zst");
        assertThat(files).isNotEmpty();
        try (var cluster = up(dir)) {
            await().atMost(Duration.ofMinutes(3))
                    .until(() -> files.stream()
                            .map(file -> dir.resolve("archive").relativize(file))
                            .allMatch(name -> Files.exists(
                                    dir.resolve("backup/archive-copy").resolve(name))));
            for (Path file : files) {
                Files.delete(file);
            }

            requireWhole(cluster, _ -> false);
        }
    }

    /** That release told the providers no key, so nothing can say which keys it accepted after the copy. */
    @Test
    void aRestoredCopyOfRelease030StaysClosedUntilTheOperatorGivesItsLaterOrdersUp(@TempDir Path dir) throws Exception {
        tar("-xzf", "src/test/releases/0.3.0.tar.gz", "-C", dir.toString());
        Run.larkspur("restore", "--dir=" + dir).succeeded();
        try (var cluster = up(dir)) {
            assertThat(cluster.run("recover", "--replay", "--all-regions-listed")
                            .err())
                    .contains("a repeat of their keys would be charged again", "--forget-lost-orders");

            cluster.run("recover", "--replay", "--all-regions-listed", "--forget-lost-orders")
                    .succeeded();

            requireWhole(cluster, _ -> true);
        }
    }

    private static TestCluster up(Path dir) throws Exception {
        return TestCluster.up(dir, "--archive=" + dir.resolve("archive"), "--backup=" + dir.resolve("backup"));
    }

    private static String tar(String... arguments) throws Exception {
        List<String> command =
                Stream.concat(Stream.of("tar"), Stream.of(arguments)).toList();
        return Run.of(new ProcessBuilder(command), "").succeeded().out();
    }

    /** @param recovered the orders whose versions a recovery has raised */
    private static void requireWhole(TestCluster cluster, Predicate<JsonNode> recovered) throws Exception {
        Path dir = cluster.dir();
        List<JsonNode> orders = Files.readAllLines(dir.resolve("orders.jsonl")).stream()
                .map(Json.MAPPER::readTree)
                .toList();
        assertThat(orders)
                .map(order -> order.path("status").asString())
                .contains("pending", "stuck", "confirmed", "rejected", "cancelled");

        Storefront shop = cluster.storefront(0);
        for (JsonNode kept : orders) {
            String customer = kept.path("customer").asString();
            Basket basket = isDeclined(kept) ? new Basket("TEAPOT-1", "tok_decline", "12345") : Basket.PLAIN;
            if (isStuck(kept)) {
                shop.awaitField(kept, "charge", "uncharged");
            }
            requireSame(kept, shop.read(kept), recovered);
            requireSame(kept, Storefront.body(shop.place(customer, "basket-1", basket), 202), recovered);
            assertThat(shop.list(customer)).singleElement().satisfies(listed -> requireSame(kept, listed, recovered));
        }

        if (Files.exists(dir.resolve("feed.json"))) {
            assertThat(cluster.api().get("/v1/cluster").at("/feed/events").asLong())
                    .isGreaterThanOrEqualTo(Json.MAPPER
                            .readTree(dir.resolve("feed.json"))
                            .path("events")
                            .asLong());
        }

        int version = cluster.api().get("/v1/cluster").path("cluster_version").asInt();
        boolean keptAtVersion6 = Files.exists(dir.resolve("release"))
                && Files.readString(dir.resolve("release")).startsWith("larkspur 0.6.0");
        assertThat(version)
                .isEqualTo(
                        Files.notExists(dir.resolve("release"))
                                ? Releases.CURRENT.getNewestVersion()
                                : keptAtVersion6 ? 6 : 5);

        cluster.awaitPaymentUp();
        assertThat(cluster.run("dead-letters", "replay", "--yes", "--json")
                        .succeeded()
                        .json()
                        .path("done")
                        .asLong())
                .isEqualTo(orders.stream().filter(EarlierReleasesIT::isStuck).count());
        for (JsonNode kept : orders) {
            if (isDeclined(kept) || kept.path("status").asString().equals("cancelled")) {
                assertThat(cluster.payment().executed(kept)).isEmpty();
            } else {
                shop.awaitField(kept, "charge", "charged");
                assertThat(cluster.payment().executed(kept))
                        .isEqualTo(
                                kept.path("refunds").isEmpty()
                                        ? List.of("authorize", "capture")
                                        : List.of("authorize", "capture", "refund"));
                shop.awaitField(kept, "awaits_dispatch", "");
                boolean awaitedDispatch = keptAtVersion6
                        || (version >= 6 && !kept.path("status").asString().equals("confirmed"));
                assertThat(cluster.warehouse().executed(kept))
                        .isEqualTo(
                                awaitedDispatch ? List.of("reserve", "book", "dispatch") : List.of("reserve", "book"));
            }
        }
    }

    private static boolean isStuck(JsonNode order) {
        return order.path("status").asString().equals("stuck");
    }

    private static boolean isDeclined(JsonNode order) {
        return order.path("reason").asString("").equals("payment_declined");
    }

    /** An open order moves on as soon as the nodes start. Any order may have gained fields. */
    private static void requireSame(JsonNode kept, JsonNode seen, Predicate<JsonNode> recovered) {
        boolean open = kept.path("customer").asString().startsWith("open");
        ObjectNode expected = (ObjectNode) kept.deepCopy();
        if (recovered.test(kept)) {
            // Release 0.3.0 could raise a version to the time of day, so a recovery must pass that.
            assertThat(seen.path("version").asLong())
                    .isGreaterThan(
                            Instant.parse(kept.path("accepted_at").asString()).toEpochMilli());
            expected.set("version", seen.path("version"));
            if (seen.path("replays").isNull()) {
                expected.putNull("replays").putNull("attempt");
                seen.path("history")
                        .valueStream()
                        .filter(entry -> entry.path("outcome").asString().equals("restored"))
                        .forEach(expected.withArray("history")::add);
            } else if (open) {
                // Recovery has parked it, and the operator has replayed it.
                expected.put("replays", kept.path("replays").asInt() + 1);
            }
        }
        // A refund of an earlier release has no value for the fields that came later.
        for (JsonNode refund : expected.path("refunds")) {
            Stream.of("requested_at", "settled_at", "provider_reference", "reason")
                    .filter(field -> !refund.has(field))
                    .forEach(((ObjectNode) refund)::putNull);
        }
        for (String field : open ? FIXED : kept.propertyNames()) {
            assertThat(seen.path(field)).as("%s of %s", field, kept).isEqualTo(expected.path(field));
        }
        assertThat(seen.path("version").asLong())
                .isGreaterThanOrEqualTo(kept.path("version").asLong());
    }
}
