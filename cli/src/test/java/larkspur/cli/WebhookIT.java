package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import larkspur.feed.Receiver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The feed of a loaded cluster over HTTP, while its receiver fails and a node is killed. */
class WebhookIT {
    @Test
    void theReceiverGetsEveryOrdersEventsInOrderThoughItFailsAndANodeIsKilled(@TempDir Path dir) throws Exception {
        try (Receiver receiver = new Receiver();
                TestCluster cluster = TestCluster.up(dir, "--shards=3")) {
            String[] turnOn = {"settings", "feed=" + receiver.url(), "feed-secret=-"};
            receiver.rule = (_, _) -> 404;
            assertThat(cluster.runTyping(Receiver.SECRET, turnOn).err()).contains("the receiver answered 404");
            receiver.rule = (_, _) -> 204;
            assertThat(cluster.runTyping(Receiver.SECRET, turnOn).succeeded().out())
                    .doesNotContain(Receiver.SECRET);
            await().atMost(Run.PATIENCE)
                    .until(() -> status(cluster).at("/feed/shards_on").asInt() == 3);

            receiver.rule = (_, _) -> 500;
            JsonNode order = cluster.storefront(0).place("ada", Storefront.Basket.PLAIN);
            cluster.storefront(0).awaitField(order, "charge", "charged");
            await().atMost(Run.PATIENCE)
                    .until(() -> cluster.api().get("/v1/health").toString().contains("the receiver answered 500"));
            receiver.rule = (body, _) -> body.hashCode() % 4 == 0 && System.nanoTime() % 2 == 0 ? 503 : 204;
            var load = new FutureTask<>(() -> cluster.run("load", "--rate=100", "--duration=8s"));
            new Thread(load).start();
            await().atMost(Run.PATIENCE).until(() -> receiver.events.size() > 500);
            cluster.kill(1);
            load.get().succeeded();
            JsonNode atRest = await().atMost(Run.PATIENCE).until(() -> status(cluster), WebhookIT::isAtRest);

            Map<String, Integer> counts = new HashMap<>();
            Set<String> seen = new HashSet<>();
            for (JsonNode event : receiver.events) {
                if (seen.add(event.path("id").asString())) {
                    assertThat(event.path("ordersequence").asInt())
                            .isEqualTo(counts.merge(event.path("subject").asString(), 1, Integer::sum));
                }
            }
            assertThat(counts).hasSize(atRest.at("/backlog/accepted").asInt());
            assertThat(counts.get(order.path("id").asString())).isGreaterThanOrEqualTo(5);
            assertThat(receiver.events.toString()).doesNotContain("tok_", "line1");
            assertThat(Path.of(cluster.node(0).path("log").asString()))
                    .content()
                    .doesNotContain(Receiver.SECRET, "in-the-url", "ERROR");
        }
    }

    private static JsonNode status(TestCluster cluster) throws InterruptedException {
        return cluster.api().get("/v1/cluster");
    }

    private static boolean isAtRest(JsonNode status) {
        return status.at("/backlog/unanswered_shards").isEmpty()
                && status.at("/backlog/moving").asLong()
                                + status.at("/backlog/finishing").asLong()
                                + status.at("/feed/events").asLong()
                        == 0;
    }
}
