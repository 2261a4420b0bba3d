package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Which addresses of the providers a node starts with, and which it refuses. */
class ProviderAddressIT {
    @TempDir
    Path dir;

    @Test
    void aNodeWithOtherRegionsIsRefusedButOneWithANewAddressIsNot() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=3")) {
            UnaryOperator<String> twoRegions = option -> option.replaceAll("--payment-url=(.*)", "$0,$1");
            cluster.kill(0);
            // By its own folder, and then, as on a folder of 0.1.0, by its peers.
            requireRefusal(cluster, twoRegions, "those in " + cluster.dataDir(0));
            Files.delete(cluster.dataDir(0).resolve("regions"));
            requireRefusal(cluster, twoRegions, "running nodes");

            cluster.startEdited(
                    0, option -> option.replace("payment-url=http://127.0.0.1", "payment-url=http://localhost"));
            cluster.awaitReady(0);

            // With nothing stored and nobody to ask it starts, but its peers don't connect to it.
            cluster.run("down").succeeded();
            Files.delete(cluster.dataDir(0).resolve("regions"));
            cluster.startEdited(0, twoRegions);
            await().atMost(Run.PATIENCE).until(() -> Api.isOk(cluster.url(0).resolve("/livez")));
            cluster.startByHand(1);
            cluster.startByHand(2);
            Path log = Path.of(cluster.node(1).path("log").asString());
            await().atMost(Run.PATIENCE)
                    .until(() -> Files.readString(log).contains("regions in --payment-url is 1 here and 2 there"));
            assertThat(Api.isOk(cluster.url(0).resolve("/readyz"))).isFalse();
        }
    }

    /** Only one node has called the providers, so the others know that call from it. */
    @Test
    void anAddressThatLeadsToOtherRecordsIsRefused() throws Exception {
        try (var cluster = TestCluster.up(dir.resolve("shop"), "--shards=1");
                var staging = TestCluster.up(dir.resolve("staging"), "--nodes=1", "--shards=1")) {
            Run.of(Run.command("load", "--dir=" + cluster.dir(), "--rate=1", "--duration=1s"), "")
                    .succeeded();
            for (int node = 0; node < 3; node++) {
                Path regions = cluster.dataDir(node).resolve("regions");
                await().atMost(Run.PATIENCE)
                        .until(() -> Files.readString(regions, StandardCharsets.ISO_8859_1)
                                .contains("-authorize-try"));
            }
            cluster.kill(0);
            String elsewhere = staging.editedCommand(0, option -> option).command().stream()
                    .filter(option -> option.startsWith("--payment-url="))
                    .findFirst()
                    .orElseThrow();
            requireRefusal(
                    cluster, option -> option.startsWith("--payment-url=") ? elsewhere : option, "-authorize-try");
        }
    }

    @Test
    void foundersDoNotChangeToOtherRecordsWhileANodeThatJoinedCallsTheOldOnes() throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=1")) {
            cluster.run("up", "--nodes=4").succeeded();
            for (int node = 0; node < 3; node++) {
                cluster.kill(node);
                Files.delete(cluster.dataDir(node).resolve("regions"));
            }
            requireRefusal(
                    cluster,
                    option -> option.startsWith("--payment-url=") ? option + ",http://127.0.0.1:1" : option,
                    "of the running nodes");
        }
    }

    @Test
    void aMistypedAddressThatNoCallReachedCanBeCorrected() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1")) {
            cluster.kill(0);
            Files.delete(cluster.dataDir(0).resolve("regions"));
            Process mistyped = cluster.startEdited(
                    0, option -> option.startsWith("--payment-url=") ? "--payment-url=http://127.0.0.1:1" : option);
            cluster.awaitReady(0);
            JsonNode order = cluster.storefront(0).place("ada", Storefront.Basket.PLAIN);
            cluster.storefront(0).awaitField(order, "reason", "payment_unavailable");
            mistyped.destroyForcibly().waitFor();

            Process corrected = cluster.startByHand(0);
            await().atMost(Run.PATIENCE)
                    .until(() -> !corrected.isAlive() || Api.isOk(cluster.url(0).resolve("/readyz")));
            assertThat(corrected.isAlive()).isTrue();
            cluster.storefront(0).awaitField(order, "charge", "charged");
        }
    }

    /** Doesn't wait for ever for a node that starts after all. */
    private static void requireRefusal(TestCluster cluster, UnaryOperator<String> edit, String words) throws Exception {
        Process process = cluster.startEdited(0, edit);
        await().atMost(Run.PATIENCE)
                .until(() -> !process.isAlive() || Api.isOk(cluster.url(0).resolve("/livez")));
        assertThat(process.isAlive()).as("the node runs").isFalse();
        assertThat(process.exitValue()).isEqualTo(2);
        assertThat(Path.of(cluster.node(0).path("log").asString())).content().contains(words, "--payment-url");
    }
}
