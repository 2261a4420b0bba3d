package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupervisorTest {
    /** The node deletes its own program and exits. Once that is back, it exits with the code that ends its restarts. */
    @Test
    void aRestartThatFailsIsTriedAgain(@TempDir Path dir) throws Exception {
        Path shell = Path.of("/bin/sh");
        Path program = Files.createSymbolicLink(dir.resolve("sh"), shell);
        String script = "cd \"$DIR\"; [ -e ran ] && exit 2; touch ran; rm sh; exit 1";
        var child = new Supervisor.Child(
                "node", dir.resolve("pid"), List.of(program.toString(), "-c", script), Map.of("DIR", dir.toString()));
        var code = new FutureTask<>(() -> new Supervisor(List.of(child)).keep(child));
        Thread.ofVirtual().start(code);

        await().atMost(Duration.ofMinutes(1)).until(() -> Files.notExists(program));
        Thread.sleep(Duration.ofSeconds(3));
        Files.createSymbolicLink(program, shell);

        assertThat(code.get()).isEqualTo(2);
    }
}
