package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import larkspur.cli.Storefront.Basket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Settings that reach {@code up} by another way than its flags, and a cluster.json that lags behind the data. */
class UpSettingsIT {
    @TempDir
    Path dir;

    @Test
    void aKeyIsReplacedThroughAListInClusterJson() throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1")) {
            String old = cluster.file().path("operator_key").asString();
            Path file = ClusterFile.in(dir);
            Files.writeString(file, Files.readString(file).replace(old, "new-key, " + old));

            cluster.run("up").failedWith("node-0 runs with other keys", "larkspur down");
            cluster.run("down").succeeded();
            cluster.run("up").succeeded();

            cluster.run("status", "--operator-key=" + old).succeeded();
            cluster.run("status", "--operator-key=new-key").succeeded();
        }
    }

    @Test
    void aNodesVariableIsUsedOrNamed() throws Exception {
        var variables = Map.of("LARKSPUR_SERVICE_NODES", "payment=0", "LARKSPUR_CALL_TIMEOUT", "7s");
        try (var cluster = TestCluster.up(dir, variables, "--nodes=1", "--shards=1")) {
            assertThat(cluster.command(0)).contains("--service-nodes=payment=0", "--call-timeout=7s");
            cluster.run("up", "--service-nodes=stock=0").failedWith("payment=0", "can't be changed");

            var again = Run.command("up", "--dir=" + dir);
            again.environment().put("LARKSPUR_ZONE", "east");
            assertThat(Run.of(again, "").succeeded().out())
                    .contains("Not used, since `up` chooses them itself: --zone.");
        }
    }

    @Test
    void aNodeThatHoldsReplicasIsStartedThoughClusterJsonLacksIt(@TempDir Path backup) throws Exception {
        try (var cluster = TestCluster.up(dir, "--shards=4", "--warm-up=0s")) {
            String ofThree = Files.readString(ClusterFile.in(dir));
            JsonNode order = cluster.storefront(0).place("alice", Basket.PLAIN);
            cluster.run("up", "--nodes=4").succeeded();
            cluster.run("down").succeeded();
            Path data = dir.resolve("data");
            Run.of(new ProcessBuilder("cp", "-a", data.toString(), backup.toString()), "")
                    .succeeded();

            // What a growth leaves that was interrupted while the new node started.
            Files.writeString(ClusterFile.in(dir), ofThree);
            cluster.run("up").succeeded();
            assertThat(cluster.file().path("nodes")).hasSize(4);

            // A restore from before a shrink.
            cluster.run("up", "--nodes=3").succeeded();
            cluster.run("down").succeeded();
            Disks.delete(data);
            Files.move(backup.resolve("data"), data);
            cluster.run("up").succeeded();
            cluster.storefront(3).awaitField(order, "charge", "charged");
        }
    }

    @Test
    void anArchiveUnderATildeIsRefused() throws Exception {
        Run.of(Run.command("init", "--data-dir=data", "--archive=~/archive").directory(dir.toFile()), "")
                .failedWith("--archive", "'~' does not exist");
    }
}
