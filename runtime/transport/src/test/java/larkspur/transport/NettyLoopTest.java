package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
    @AutoClose
    private final NettyLoop loop = new NettyLoop("test-loop");

    @Test
    void runsTasksAfterTheCurrentOneAndSkipsCancelledTimers() {
        List<String> ran = new CopyOnWriteArrayList<>();
        loop.execute(() -> {
            loop.schedule(Duration.ofMillis(1), () -> ran.add("cancelled")).cancel();
            loop.execute(() -> {
                ran.add("task");
                loop.schedule(Duration.ofMillis(2), () -> ran.add("timer"));
            });
            ran.add("current");
        });
        await().atMost(Rig.PATIENCE).until(() -> ran.contains("timer"));
        assertThat(ran).containsExactly("current", "task", "timer");
    }

    @Test
    void aChainOfSlowTasksLetsTimersRunAndShowsAsSaturationWhileItLasts() {
        CompletableFuture<Void> noticed = new CompletableFuture<>();
        loop.execute(() -> stallUntilLagging(noticed));
        assertThat(noticed).succeedsWithin(Rig.PATIENCE);
        await().atMost(Rig.PATIENCE).until(() -> loop.call(() -> loop.load().busyShare()) < 0.3);
    }

    @Test
    void theRecentTimeStandsWithinATaskAndIsReadAgainAfterASleep() {
        Duration sleep = Duration.ofMillis(20);
        CompletableFuture<Long> slept = new CompletableFuture<>();
        boolean stands = loop.call(() -> {
            long before = loop.nanoTime();
            loop.schedule(sleep, () -> slept.complete(loop.recentNanos() - before));
            return loop.recentNanos() == before;
        });
        assertThat(stands).isTrue();
        assertThat(slept.join()).isGreaterThanOrEqualTo(sleep.toNanos());
    }

    private void stallUntilLagging(CompletableFuture<Void> noticed) {
        if (loop.load().isSaturated()) {
            noticed.complete(null);
        } else {
            LockSupport.parkNanos(Duration.ofMillis(60).toNanos());
            loop.execute(() -> stallUntilLagging(noticed));
        }
    }

    @Test
    void haltsTheProcessWhenATaskThrows() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), Buggy.class.getName())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(process.waitFor(Rig.PATIENCE)).isTrue();
            assertThat(process.exitValue()).isEqualTo(70);
            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .contains("a broken invariant");
        } finally {
            process.destroyForcibly();
        }
    }

    static final class Buggy {
        private Buggy() {}

        static void main() {
            new NettyLoop("buggy").execute(() -> {
                throw new IllegalStateException("a broken invariant");
            });
        }
    }
}
