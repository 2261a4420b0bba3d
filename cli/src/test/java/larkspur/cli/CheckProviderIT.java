package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckProviderIT {
    @Test
    void checkingALiveClustersProvidersClosesNoShardAndBreaksNoPromise(@TempDir Path dir) throws Exception {
        try (var cluster = TestCluster.up(dir, "--nodes=1", "--shards=1")) {
            Run.larkspur(
                            "check-provider",
                            "payment",
                            "--url=" + cluster.payment().url())
                    .succeeded();
            Run.larkspur(
                            "check-provider",
                            "warehouse",
                            "--url=" + cluster.warehouse().url())
                    .succeeded();

            cluster.run("load", "--workload=plain", "--rate=10", "--duration=1s")
                    .succeeded();
            assertThat(cluster.run("recover").succeeded().out()).contains("nothing was changed");
            cluster.run("verify").succeeded();
        }
    }
}
