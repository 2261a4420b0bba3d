package larkspur.cli;

import static larkspur.adapter.FakeAccount.GOOD_CARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import larkspur.adapter.FakeAccount;
import larkspur.adapter.FakeAccount.Money;
import larkspur.adapter.FakeStripe;
import larkspur.adapter.Postgres;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three nodes, the reference adapter and PostgreSQL as real processes, with a fake of Stripe on loopback. */
class StripeAdapterIT {
    private static final String KEY = "the-adapters-secret";
    private static final long TOTAL = 3998;
    private static final Money NONE = new Money(0, 0, 0);
    private static final Money CHARGED = new Money(0, TOTAL, 0);
    private static final Money PARTLY_REFUNDED = new Money(0, TOTAL, 500);

    @TempDir
    private Path dir;

    @AutoClose
    private final FakeStripe stripe = new FakeStripe();

    private final Map<String, Money> expected = new HashMap<>();
    private TestCluster cluster;
    private Storefront shop;
    private ProcessBuilder adapterCommand;
    private volatile Process adapter;

    @Test
    void eachCardIsChargedAndRefundedOnceThroughKilledAdaptersAndARestore() throws Exception {
        try (var postgres = new Postgres();
                var started = TestCluster.up(dir.resolve("cluster"), "--shards=2", "--warm-up=0s")) {
            cluster = started;
            shop = cluster.storefront(0);
            foundAgainOnTheAdapter(postgres.createDatabase());
            JsonNode early = charge("early");
            stopNodes();
            shell("mkdir backup && cp -a cluster/data/node-* backup");
            startNodes();

            JsonNode declined = place("declined", FakeAccount.EMPTY_CARD, NONE);
            assertThat(shop.awaitField(declined, "status", "rejected")
                            .path("decline_code")
                            .asString())
                    .isEqualTo("insufficient_funds");
            List<JsonNode> cancelled =
                    List.of(cancel("cancelled"), killingTheAdapterIn("cancel", () -> cancel("cancel")));
            Map<String, JsonNode> charged = new HashMap<>();
            for (String step : List.of("create", "confirm", "capture")) {
                charged.put(step, killingTheAdapterIn(step, () -> charge(step)));
            }
            refund(early);
            killingTheAdapterIn("refund", () -> refund(charged.get("capture")));
            requireExpectedMoney();

            stopNodes();
            shell("rm -r cluster/data/node-* && cp -a backup/* cluster/data");
            cluster.run("restore").succeeded();
            startNodes();
            assertThat(cluster.run("recover", "--replay", "--json")
                            .succeeded()
                            .json()
                            .path("lost")
                            .asInt())
                    .isEqualTo(6);
            shop.awaitField(declined, "status", "rejected");
            cancelled.forEach(order -> shop.awaitField(order, "status", "cancelled"));
            charged.forEach((key, order) -> assertThat(charge(key).path("id")).isEqualTo(order.path("id")));
            for (JsonNode order : List.of(early, charged.get("capture"))) {
                shop.awaitField(order, "amount_refunded", "500");
                assertThat(refund(order).path("refunds")).hasSize(1);
            }

            Run.larkspur(
                            "check-provider",
                            "payment",
                            "--url=" + cluster.payment().url(),
                            "--provider-key=" + KEY,
                            "--payment-token=" + GOOD_CARD,
                            "--challenged-token=cus_1/pm_authenticate")
                    .succeeded();
            charge("after-the-check");
            assertThat(cluster.run("recover").succeeded().out()).contains("nothing was changed");
            requireExpectedMoney();
            assertThat(dir.resolve("adapter.log")).content().doesNotContain(KEY, FakeStripe.KEY, "pm_good", "ERROR");
        } finally {
            Optional.ofNullable(adapter).ifPresent(Process::destroyForcibly);
        }
    }

    @Test
    void aRefundAndACancellationShowWhileTheAdapterIsDownAndTakeEffectOnce() throws Exception {
        try (var postgres = new Postgres();
                var started = TestCluster.up(dir.resolve("cluster"), "--shards=1", "--warm-up=0s")) {
            cluster = started;
            shop = cluster.storefront(0);
            foundAgainOnTheAdapter(postgres.createDatabase());
            JsonNode charged = shop.awaitField(place("charged", GOOD_CARD, PARTLY_REFUNDED), "charge", "charged");
            setWarehouseFaults("[{\"fault\": \"refuse\"}]");
            JsonNode held = shop.awaitField(place("held", GOOD_CARD, NONE), "hold", "held");
            adapter.destroyForcibly().waitFor();

            assertThat(shop.tryChange(charged, "refunds", "{\"amount\": 500}")).isEqualTo(503);
            assertThat(shop.tryChange(held, "cancel", "{}")).isEqualTo(503);

            JsonNode waiting = shop.read(charged);
            assertThat(waiting.at("/refunds/0/status").asString("")).isEqualTo("pending");
            assertThat(waiting.at("/pending_changes/0/refund")).isEqualTo(waiting.at("/refunds/0/id"));
            assertThat(shop.read(held).at("/pending_changes/0/kind").asString(""))
                    .isEqualTo("cancellation");

            adapter = adapterCommand.start();
            setWarehouseFaults("[]");
            assertThat(shop.awaitField(charged, "amount_refunded", "500").has("pending_changes"))
                    .isFalse();
            shop.awaitField(held, "hold", "none");
            refund(charged);
            requireExpectedMoney();
        } finally {
            Optional.ofNullable(adapter).ifPresent(Process::destroyForcibly);
        }
    }

    @Test
    void anAdapterThatIsRestoredWithItsFencesDropsThemThoughAllNodesHaveRestarted() throws Exception {
        try (var postgres = new Postgres();
                var started = TestCluster.up(dir.resolve("cluster"), "--shards=1", "--warm-up=0s")) {
            cluster = started;
            shop = cluster.storefront(0);
            String database = postgres.createDatabase();
            foundAgainOnTheAdapter(database);
            await().atMost(Run.PATIENCE).until(() -> postgres.dump(database).contains("/payment-r0"));
            charge("lost");
            postgres.restore(database);
            stopNodes();
            startNodes();

            JsonNode later = place("later", GOOD_CARD, CHARGED);

            await().atMost(Run.PATIENCE)
                    .untilAsserted(() ->
                            assertThat(dir.resolve("adapter.log")).content().contains("drops its fences"));
            assertThat(stripe.account.of(later.path("id").asString())).isEqualTo(NONE);
            cluster.run("recover", "--replay").succeeded();
            shop.awaitField(later, "charge", "charged");
            requireExpectedMoney();
        } finally {
            Optional.ofNullable(adapter).ifPresent(Process::destroyForcibly);
        }
    }

    @Test
    void oneOrdersFaultIsItsOwnAndAPartialCaptureIsNotPaidInFull() throws Exception {
        try (var postgres = new Postgres();
                var started = TestCluster.up(dir.resolve("cluster"), "--shards=1", "--warm-up=0s")) {
            cluster = started;
            shop = cluster.storefront(0);
            foundAgainOnTheAdapter(postgres.createDatabase());
            JsonNode partly = holdWhileTheWarehouseIsDown("partly", new Money(0, 500 + TOTAL, 500));
            stripe.account.captureByHand(500);
            setWarehouseFaults("[]");
            shop.awaitField(partly, "charge", "failed");
            stripe.account.refundByHand(500);

            JsonNode processing = place("processing", "cus_1/pm_processing", CHARGED);
            JsonNode refused = place("refused", "cus_1/pm_refused", NONE);
            shop.awaitField(place("exhausted", "cus_1/pm_exhausted", NONE), "status", "rejected");
            shop.awaitField(refused, "reason", "processing_error");
            shop.awaitField(processing, "reason", "delayed");
            charge("healthy");
            assertThat(cluster.run("dead-letters", "list").succeeded().out())
                    .contains("captured_for_another_amount", "a_future_code");

            stripe.account.finishProcessing();
            shop.awaitField(processing, "charge", "charged");
            cluster.run("dead-letters", "replay", "--reason=provider_refused", "--yes")
                    .succeeded();
            shop.awaitField(partly, "charge", "charged");
            requireExpectedMoney();
        } finally {
            Optional.ofNullable(adapter).ifPresent(Process::destroyForcibly);
        }
    }

    @Test
    void aHoldThatARestoredAdapterHasLostIsVoidedWithItsOrder() throws Exception {
        try (var postgres = new Postgres();
                var started = TestCluster.up(dir.resolve("cluster"), "--shards=1", "--warm-up=0s")) {
            cluster = started;
            shop = cluster.storefront(0);
            String database = postgres.createDatabase();
            foundAgainOnTheAdapter(database);
            JsonNode early = charge("early");
            postgres.dump(database);
            JsonNode charged = shop.awaitField(place("charged", GOOD_CARD, PARTLY_REFUNDED), "charge", "charged");
            JsonNode held = holdWhileTheWarehouseIsDown("held", NONE);
            postgres.restore(database);

            shop.tryChange(early, "refunds", "{\"amount\": 500}");
            await().atMost(Run.PATIENCE)
                    .untilAsserted(() ->
                            assertThat(dir.resolve("adapter.log")).content().contains("drops its fences"));
            cluster.run("recover").succeeded();
            shop.change(held, "cancel", "{}");
            setWarehouseFaults("[]");
            shop.awaitField(held, "hold", "none");
            refund(early);
            refund(charged);
            requireExpectedMoney();
        } finally {
            Optional.ofNullable(adapter).ifPresent(Process::destroyForcibly);
        }
    }

    @Test
    void aBadSettingIsRefusedInOneLineThatShowsNoPassword() throws Exception {
        Run mistyped = Run.of(adapterCommand(0, "postgres://shop:hunter2@127.0.0.1/adapter"), "");
        mistyped.failedWith("jdbc:postgresql://");
        assertThat(mistyped.err()).doesNotContain("hunter2");
        Run.of(adapterCommand(0, ""), "").failedWith("LARKSPUR_DATABASE_URL");
    }

    @Test
    void theAdaptersLibrariesAreNotOnTheNodesClassPath() {
        Path lib = Path.of(System.getProperty("larkspur.launcher")).resolveSibling("lib");
        assertThat(lib).isDirectoryNotContaining("glob:**/*{stripe,postgresql,HikariCP,adapter}*.jar");
    }

    private JsonNode killingTheAdapterIn(String step, Supplier<JsonNode> work) throws Exception {
        stripe.beforeNextEffect(step, () -> adapter.destroyForcibly().onExit().join());
        CompletableFuture<JsonNode> done = CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
        assertThat(adapter.waitFor(Run.PATIENCE))
                .as("Stripe is asked to " + step)
                .isTrue();
        adapter = adapterCommand.start();
        return done.get();
    }

    @Test
    void guestsMeetChallengesAndReplaceCardsThroughRestartsAndARestore() throws Exception {
        try (var postgres = new Postgres();
                var started = TestCluster.up(dir.resolve("cluster"), "--shards=2", "--warm-up=0s")) {
            cluster = started;
            shop = cluster.storefront(0);
            foundAgainOnTheAdapter(postgres.createDatabase());

            JsonNode failed = checkOut("failed", "pm_authenticate", CHARGED);
            stripe.account.answerChallenges(false);
            shop.change(failed, "waits/payment/wake", "");
            awaitNeed(failed, "payment_token");
            shop.change(failed, "waits/payment/pass", "{\"payment_token\": \"pm_good\"}");
            shop.awaitField(failed, "charge", "charged");

            JsonNode passed = checkOut("passed", "pm_authenticate", CHARGED);
            JsonNode processing = checkOut("processing", "pm_processing", CHARGED);
            JsonNode cancelled = checkOut("cancelled", "pm_authenticate", NONE);
            shop.change(passed, "waits/payment/wake", "");
            stopNodes();
            adapter.destroyForcibly().waitFor();
            stripe.account.answerChallenges(true);
            stripe.account.finishProcessing();
            adapter = adapterCommand.start();
            startNodes();
            shop.change(cancelled, "cancel", "{}");
            for (JsonNode order : List.of(passed, processing)) {
                shop.change(order, "waits/payment/wake", "");
                shop.awaitField(order, "charge", "charged");
            }
            shop.awaitField(cancelled, "hold", "none");

            JsonNode copied = checkOut("copied", "pm_authenticate", NONE);
            stopNodes();
            shell("mkdir backup && cp -a cluster/data/node-* backup");
            startNodes();
            JsonNode lost = checkOut("lost", "pm_authenticate", NONE);
            stopNodes();
            stripe.account.answerChallenges(true);
            shell("rm -r cluster/data/node-* && cp -a backup/* cluster/data");
            cluster.run("restore").succeeded();
            startNodes();
            cluster.run("recover").succeeded();
            shop.awaitField(copied, "reason", "restored");
            shop.awaitField(lost, "status", "cancelled");
            for (JsonNode order : List.of(copied, lost)) {
                shop.awaitField(order, "hold", "none");
            }
            requireExpectedMoney();
        } finally {
            Optional.ofNullable(adapter).ifPresent(Process::destroyForcibly);
        }
    }

    private JsonNode checkOut(String key, String card, Money outcome) {
        String json = "{\"payment\": {\"interactive\": true, \"tries\": 2},"
                + new Basket("TEAPOT-1", card, "12345").json().substring(1);
        JsonNode order = Storefront.body(shop.post("/v1/customers/guest-" + key + "/orders", key, json), 202);
        expected.put(order.path("id").asString(), outcome);
        awaitNeed(order, "action");
        return order;
    }

    private void awaitNeed(JsonNode order, String need) {
        await().atMost(Run.PATIENCE)
                .until(() -> shop.read(order).at("/waits/0/needs").asString("").equals(need));
    }

    private JsonNode place(String key, String card, Money outcome) {
        JsonNode order =
                Storefront.body(shop.place("customer-" + key, key, new Basket("TEAPOT-1", card, "12345")), 202);
        expected.putIfAbsent(order.path("id").asString(), outcome);
        return order;
    }

    private JsonNode charge(String key) {
        return shop.awaitField(place(key, GOOD_CARD, CHARGED), "charge", "charged");
    }

    private JsonNode holdWhileTheWarehouseIsDown(String key, Money outcome) {
        setWarehouseFaults("[{\"fault\": \"refuse\", \"operation\": \"book\"}]");
        return shop.awaitField(place(key, GOOD_CARD, outcome), "hold", "held");
    }

    private JsonNode cancel(String key) {
        JsonNode order = holdWhileTheWarehouseIsDown(key, NONE);
        shop.change(order, "cancel", "{}");
        setWarehouseFaults("[]");
        shop.awaitField(order, "status", "cancelled");
        return shop.awaitField(order, "hold", "none");
    }

    private JsonNode refund(JsonNode order) {
        expected.put(order.path("id").asString(), PARTLY_REFUNDED);
        shop.change(order, "refunds", "{\"amount\": 500}");
        return shop.awaitField(order, "amount_refunded", "500");
    }

    private void requireExpectedMoney() {
        expected.forEach(
                (order, money) -> assertThat(stripe.account.of(order)).as(order).isEqualTo(money));
    }

    /** The adapter takes the simulator's port, and the nodes start on empty folders. */
    private void foundAgainOnTheAdapter(String databaseUrl) throws Exception {
        stopNodes();
        cluster.kill("payment");
        shell("rm -r cluster/data/node-*");
        Run.larkspur("init", "--data-dir=" + cluster.dataDir(0)).succeeded();
        adapterCommand = adapterCommand(cluster.payment().url().getPort(), databaseUrl)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        dir.resolve("adapter.log").toFile()));
        adapter = adapterCommand.start();
        startNodes();
    }

    private ProcessBuilder adapterCommand(int port, String databaseUrl) {
        ProcessBuilder command = Run.command("stripe-adapter", "--port=" + port, "--stripe-url=" + stripe.url());
        command.environment()
                .putAll(Map.of(
                        "LARKSPUR_PROVIDER_KEY",
                        KEY,
                        "LARKSPUR_STRIPE_KEY",
                        FakeStripe.KEY,
                        "LARKSPUR_DATABASE_URL",
                        databaseUrl));
        return command;
    }

    private void startNodes() throws IOException {
        for (int node = 0; node < TestCluster.NODES; node++) {
            cluster.startByHand(node, Run.command().environment(), word -> word, "--payment-key=" + KEY);
        }
        IntStream.range(0, TestCluster.NODES).forEach(cluster::awaitReady);
    }

    private void stopNodes() {
        IntStream.range(0, TestCluster.NODES).forEach(node -> cluster.kill("node-" + node));
    }

    private void setWarehouseFaults(String rules) {
        try {
            cluster.warehouse().setFaults(rules);
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private void shell(String line) throws Exception {
        Run.of(new ProcessBuilder("sh", "-c", line).directory(dir.toFile()), "").succeeded();
    }
}
