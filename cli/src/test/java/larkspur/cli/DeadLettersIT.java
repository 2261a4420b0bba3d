package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An operator's morning after an outage that outlasted the retry budget. */
class DeadLettersIT {
    @Test
    void stuckOrdersAreInspectedCancelledAndReplayed(@TempDir Path dir) throws Exception {
        try (var cluster = TestCluster.up(dir, "--retry-budget=5s")) {
            Storefront shop = cluster.storefront(0);
            cluster.payment().setFaults("[{\"fault\": \"refuse\"}]");
            List<JsonNode> orders = IntStream.range(0, 6)
                    .mapToObj(n -> shop.place("shopper-" + n, Basket.PLAIN))
                    .toList();
            orders.forEach(order -> shop.awaitField(order, "status", "stuck"));
            cluster.payment().setFaults("[]");
            // Proof that the gates have seen the provider return, or a replay could run out of so short a budget.
            cluster.awaitPaymentUp();

            JsonNode page = cluster.run("dead-letters", "list", "--limit=4", "--json")
                    .succeeded()
                    .json();
            assertThat(page.path("dead_letters")).hasSize(4);
            assertThat(cluster.run(
                                    "dead-letters",
                                    "list",
                                    "--cursor=" + page.path("next_cursor").asString())
                            .succeeded()
                            .out()
                            .lines()
                            .filter(line -> line.contains("payment_unavailable")))
                    .hasSize(2);
            assertThat(cluster.run("dead-letters", "causes").succeeded().out())
                    .containsPattern("payment_unavailable +6");

            JsonNode unwanted = orders.getFirst();
            String letter = cluster.run(
                            "dead-letters",
                            "show",
                            "--customer=shopper-0",
                            "--order=" + unwanted.path("id").asString(),
                            "--json")
                    .succeeded()
                    .json()
                    .at("/dead_letter/id")
                    .asString();
            assertThat(cluster.run("dead-letters", "show", letter).succeeded().out())
                    .contains("stuck", "uncharged");
            cluster.run("dead-letters", "cancel", letter).succeeded();
            shop.awaitField(unwanted, "status", "cancelled");

            cluster.run("dead-letters", "cancel", "--yes").failedWith("--all");
            cluster.run("dead-letters", "replay", "--yes", "--service=").failedWith("empty");
            Run unconfirmed = cluster.run("dead-letters", "replay", "--service=payment");
            assertThat(unconfirmed.exitCode()).isOne();
            assertThat(unconfirmed.err()).contains("5 matched", "--yes");
            assertThat(shop.read(orders.getLast()).path("status").asString()).isEqualTo("stuck");

            JsonNode job = cluster.runTyping("y\n", "dead-letters", "replay", "--service=payment", "--json")
                    .succeeded()
                    .json();
            assertThat(job.path("done").asInt()).isEqualTo(5);
            for (JsonNode order : orders.subList(1, orders.size())) {
                shop.awaitField(order, "charge", "charged");
                assertThat(cluster.payment().executed(order)).containsExactly("authorize", "capture");
            }
            assertThat(cluster.payment().executed(unwanted)).isEmpty();
            assertThat(cluster.run("dead-letters", "jobs").succeeded().out())
                    .contains(job.path("id").asString(), "finished");
            assertThat(cluster.run("dead-letters", "replay", "--yes")
                            .succeeded()
                            .out())
                    .contains("no dead letters");
        }
    }

    @Test
    void capturesOfExpiredHoldsAreDismissedOrPaidWithANewToken(@TempDir Path dir) throws Exception {
        try (var cluster = TestCluster.up(dir)) {
            cluster.payment().setSettings("{\"hold_lifetime_s\": 20}");
            cluster.payment().setFaults("[{\"fault\": \"refuse\", \"operation\": \"capture\"}]");
            Storefront shop = cluster.storefront(0);
            List<JsonNode> orders = List.of(
                    shop.place("alice", Basket.PLAIN),
                    shop.place("bob", Basket.PLAIN),
                    shop.place("carol", Basket.PLAIN));
            orders.forEach(order -> shop.awaitField(order, "status", "confirmed"));
            // A hold that is past its expiry reads unknown.
            orders.forEach(order -> shop.awaitField(order, "hold", "unknown"));
            // So the hold of the replay that needs no operator ends too.
            cluster.payment().setSettings("{\"hold_lifetime_s\": 0.001}");
            cluster.payment().setFaults("[]");
            orders.forEach(order -> shop.awaitField(order, "charge", "failed"));

            cluster.payment().setSettings("{\"hold_lifetime_s\": 20}");
            JsonNode paid = orders.getLast();
            String[] replay = {
                "dead-letters",
                "replay",
                "--customer=carol",
                "--order=" + paid.path("id").asString(),
                "--payment-token=tok_decline"
            };
            cluster.run(replay).succeeded();
            shop.awaitField(paid, "charge", "failed");
            replay[replay.length - 1] = "--payment-token=tok_new";
            cluster.run(replay).succeeded();
            shop.awaitField(paid, "charge", "charged");

            String id = orders.getFirst().path("id").asString();
            cluster.run("dead-letters", "dismiss", "--customer=alice", "--order=" + id)
                    .succeeded();
            assertThat(cluster.run("dead-letters", "dismiss", "--reason=provider_refused", "--yes")
                            .succeeded()
                            .out())
                    .contains("finished: 1 of 1 done");

            assertThat(cluster.run("dead-letters", "list").succeeded().out()).contains("no dead letters");
            assertThat(cluster.run("dead-letters", "jobs").succeeded().out()).contains("dismiss_");
        }
    }
}
