package larkspur.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Challenges, other cards, amendments and claims on real processes, through a kill, a split, a restore and an erasure. */
class ShoppersIT {
    /** Each shares no four letters with anything else, so LZ4 leaves it whole in a block. */
    private static final String OTHER_CARD = "qZxJvKwYpB";

    private static final String NEW_STREET = "hGfMtRnWcD";
    private static final String RETURN_PATH = "uLsXeVaQoI";

    private static final String CHECKOUT = """
            "payment": {"interactive": true, "tries": 2, "return_url": "https://shop.example.com/%s"}""".formatted(RETURN_PATH);
    private static final String GRACE = """
            "waits": [{"name": "grace", "before": "shipping", "timeout": "1h", "then": "pass"}]""";
    private static final String ON_SHORTAGE = """
            "on_shortage": {"timeout": "1h"}""";
    private static final String CLAIM = """
            "claims": [{"name": "sale", "quantity": 1, "limit": 2, "until": "2099-01-01"}]""";
    private static final String MOVE = """
            {"quantities": [1, 1], "ship_to": {"name": "A. Shopper", "line1": "%s", "city": "Leeds", "postal_code": "54321", "country": "US"}}""".formatted(NEW_STREET);

    @TempDir
    private Path dir;

    @TempDir
    private Path backup;

    private TestCluster cluster;

    @Test
    void whatShoppersDidOutlastsAKillASplitAndARestoreAndIsThenErased() throws Exception {
        try (var started = TestCluster.up(dir, "--shards=2", "--warm-up=0s", "--erase-within=1m")) {
            cluster = started;
            List<Visit> early = begin("early");
            List<Visit> idle = begin("idle");
            copyFolders();

            cluster.kill(2);
            List<Visit> late = begin("late");
            finish(early);
            cluster.run("up").succeeded();
            cluster.run("shards", "split", "--to=5").succeeded();
            cluster.kill(1);
            finish(late);
            for (List<Visit> visits : List.of(early, idle, late)) {
                assertThat(visits).allMatch(visit -> visit.tabs("after-the-split") == 0);
            }

            putFoldersBack();
            cluster.run("recover", "--replay").succeeded();
            for (Visit visit : idle) {
                visit.endRestoredCheckouts();
                visit.amend();
                visit.requireAmended();
            }
            for (List<Visit> visits : List.of(early, late)) {
                for (Visit visit : visits) {
                    visit.requirePaid();
                    visit.requireAmended();
                }
            }
            // The backup has the baskets of these, and so their claims.
            assertThat(early).allMatch(visit -> visit.tabs("after-the-restore") == 0);

            assertThat(filesWithPersonalData()).isNotEmpty();
            for (List<Visit> visits : List.of(early, idle, late)) {
                visits.forEach(Visit::erase);
            }
            assertThat(early).allMatch(visit -> visit.tabs("after-the-erasure") == 0);
            await().atMost(Run.PATIENCE)
                    .pollInterval(Duration.ofSeconds(2))
                    .ignoreExceptionsMatching(
                            e -> e instanceof NoSuchFileException || e instanceof UncheckedIOException)
                    .untilAsserted(() -> assertThat(filesWithPersonalData()).isEmpty());
        }
    }

    private List<Visit> begin(String group) throws Exception {
        List<Visit> visits = new ArrayList<>();
        for (int number = 0; number < 4; number++) {
            visits.add(new Visit(group + "-" + number));
        }
        return visits;
    }

    private static void finish(List<Visit> visits) throws Exception {
        for (Visit visit : visits) {
            visit.pay();
            visit.amend();
            visit.requirePaid();
            visit.requireAmended();
        }
    }

    /** One customer, who has an order at each kind of wait, and has used up a limit. */
    private final class Visit {
        private final Storefront shop = cluster.storefront(0);
        private final String customer;
        private final JsonNode challenged;
        private final JsonNode declined;
        private final JsonNode inGrace;
        private final JsonNode shortOfOne;

        Visit(String customer) throws IOException, InterruptedException {
            this.customer = customer;
            cluster.warehouse().setStock(customer, 1);
            challenged = waiting("challenged", "POT", "tok_challenge", CHECKOUT);
            declined = waiting("declined", "POT", "tok_decline", CHECKOUT);
            inGrace = waiting("grace", "POT", "tok_123", GRACE);
            shortOfOne = waiting("short", customer, "tok_123", ON_SHORTAGE);
            assertThat(tabs("first")).isEqualTo(2);
        }

        /** How many of eight tabs that order at once get an order. */
        long tabs(String round) {
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                List<CompletableFuture<HttpResponse<String>>> tabs = IntStream.range(0, 8)
                        .mapToObj(tab -> CompletableFuture.supplyAsync(
                                () -> place(round + tab, "POT", "tok_123", CLAIM), threads))
                        .toList();
                List<HttpResponse<String>> answers =
                        tabs.stream().map(CompletableFuture::join).toList();
                assertThat(answers)
                        .allMatch(answer ->
                                answer.statusCode() == 202 || answer.body().contains("limit_reached"));
                return answers.stream()
                        .filter(answer -> answer.statusCode() == 202)
                        .count();
            }
        }

        void pay() throws IOException, InterruptedException {
            cluster.payment().passChallenge(challenged);
            shop.change(challenged, "waits/payment/wake", "");
            shop.change(declined, "waits/payment/pass", "{\"payment_token\": \"tok_" + OTHER_CARD + "\"}");
        }

        void amend() {
            shop.change(inGrace, "waits/grace/pass", MOVE);
            shop.change(shortOfOne, "waits/shortage/pass", "{\"quantities\": [1, 0]}");
        }

        void requirePaid() throws IOException {
            requireCharged(challenged, 2300);
            requireCharged(declined, 2300);
        }

        void requireAmended() throws IOException {
            requireCharged(inGrace, 1300);
            requireCharged(shortOfOne, 1000);
            assertThat(shop.read(inGrace).path("ship_to").toString()).doesNotContain("High Street");
        }

        /** A recovery voids a challenge, and the replay starts another. The replay also opens a wait for a card again. */
        void endRestoredCheckouts() throws IOException, InterruptedException {
            await().atMost(Run.PATIENCE)
                    .untilAsserted(() -> assertThat(cluster.payment().executed(challenged))
                            .containsExactly("authorize", "void", "authorize"));
            shop.change(challenged, "cancel", "{}");
            shop.awaitField(challenged, "hold", "none");

            await().atMost(Run.PATIENCE)
                    .until(() -> shop.read(declined).at("/waits/0/state").asString(""), "open"::equals);
            assertThat(cluster.payment().amountsOf("capture", declined)).isEmpty();
            shop.change(declined, "waits/payment/pass", "{\"payment_token\": \"tok_" + OTHER_CARD + "\"}");
            requireCharged(declined, 2300);
        }

        void erase() {
            var operator = new Storefront(
                    cluster.url(0), cluster.file().path("operator_key").asString(), cluster.trust());
            await().atMost(Run.PATIENCE)
                    .until(() -> operator.post("/v1/customers/" + customer + "/erase", "any", "")
                                    .statusCode()
                            == 202);
            assertThat(shop.list(customer).toString()).doesNotContain(NEW_STREET, RETURN_PATH);
            assertThat(shop.read(inGrace).path("total").asLong()).isEqualTo(1300);
        }

        private void requireCharged(JsonNode order, long total) throws IOException {
            assertThat(shop.awaitField(order, "charge", "charged").path("total").asLong())
                    .isEqualTo(total);
            assertThat(cluster.payment().amountsOf("capture", order)).containsExactly(total);
            assertThat(cluster.warehouse().executed(order)).containsOnlyOnce("reserve", "book");
        }

        private JsonNode waiting(String key, String sku, String card, String terms) {
            JsonNode placed = Storefront.body(place(key, sku, card, terms), 202);
            return await().atMost(Run.PATIENCE)
                    .pollDelay(Duration.ZERO)
                    .until(
                            () -> shop.read(placed),
                            order -> order.at("/waits/0/state").asString("").equals("open"));
        }

        private HttpResponse<String> place(String key, String sku, String card, String terms) {
            return shop.post("/v1/customers/" + customer + "/orders", key, """
                    {"lines": [{"sku": "%s", "quantity": 2, "unit_price": 1000}, {"sku": "CUP", "quantity": 1, "unit_price": 300}],
                     "currency": "USD", "payment_token": "%s", %s,
                     "ship_to": {"name": "A. Shopper", "line1": "1 High Street", "city": "Springfield", "postal_code": "12345", "country": "US"}}""".formatted(sku, card, terms));
        }
    }

    private void copyFolders() throws IOException, InterruptedException {
        cluster.run("down").succeeded();
        for (int node = 0; node < TestCluster.NODES; node++) {
            Disks.copy(cluster.dataDir(node), backup.resolve("node-" + node));
        }
        cluster.run("up").succeeded();
    }

    private void putFoldersBack() throws IOException, InterruptedException {
        cluster.run("down").succeeded();
        for (int node = 0; node < TestCluster.NODES; node++) {
            Disks.delete(cluster.dataDir(node));
            Disks.copy(backup.resolve("node-" + node), cluster.dataDir(node));
        }
        cluster.run("restore").succeeded();
        cluster.run("up").succeeded();
    }

    private List<Path> filesWithPersonalData() throws IOException {
        List<Path> found = new ArrayList<>();
        for (int node = 0; node < TestCluster.NODES; node++) {
            for (Path file : Disks.find(cluster.dataDir(node), "**")) {
                String text = Files.isRegularFile(file) ? Files.readString(file, ISO_8859_1) : "";
                if (text.contains(OTHER_CARD) || text.contains(NEW_STREET) || text.contains(RETURN_PATH)) {
                    found.add(file);
                }
            }
        }
        return found;
    }
}
