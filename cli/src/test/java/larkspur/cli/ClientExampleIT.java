package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example of docs/client.md, run as that page says. */
class ClientExampleIT {
    @Test
    void placesOneOrderHoweverOftenItIsRunAndThoughANodeIsDead(@TempDir Path dir) throws Exception {
        String page = Files.readString(Path.of("../docs/client.md"));
        Path source = Files.writeString(dir.resolve("Checkout.java"), page.split("```(java)?\n", -1)[1]);
        try (TestCluster cluster = TestCluster.up(dir.resolve("shop"))) {
            var example = new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-XX:TieredStopAtLevel=1",
                    "-cp",
                    "target/larkspur/lib/*",
                    source.toString(),
                    cluster.url(0).toString());
            example.environment()
                    .put("STOREFRONT_KEY", cluster.file().path("storefront_key").asString());

            String first = Run.of(example, "").succeeded().out();
            assertThat(first)
                    .containsSubsequence("Placed: PENDING", "Now at DONE", "Result: CONFIRMED", "Orders of alice: 1");
            cluster.kill(2);
            String keyLine = first.lines().findFirst().orElseThrow();
            example.command().add(keyLine.substring("Key: ".length()));
            assertThat(Run.of(example, "").succeeded().out().lines())
                    .containsExactly(keyLine, "Placed: CONFIRMED", "Result: CONFIRMED", "Orders of alice: 1");
        }
    }
}
