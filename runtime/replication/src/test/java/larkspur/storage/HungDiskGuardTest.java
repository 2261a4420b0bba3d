package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HungDiskGuardTest {
    private final List<Runnable> loopTasks = new ArrayList<>();

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "sync, log/1, false, 10",
        "read, stores/1, false, 10",
        "sync, stores/1, true, 10",
        "delete, stores/1, false, 60"
    })
    void theLoopStandsStillUntilACallThatHangsHasReturned(String verb, String path, boolean leaderWaits, int seconds)
            throws InterruptedException {
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        CompletableFuture<Boolean> mended = new CompletableFuture<>();
        try (FileDisk disk = new FileDisk(folder)) {
            HungDiskGuard guard = new HungDiskGuard(disk, loopTasks::add, () -> leaderWaits);
            Thread.ofPlatform()
                    .daemon()
                    .start(() -> disk.calls.attempt(
                            verb, folder.resolve(path), () -> begun.complete(true) && mended.join()));
            var _ = begun.join();

            look(guard, (int) Duration.ofSeconds(seconds).dividedBy(HungDiskGuard.PAUSE) - 1);
            assertThat(runLoop().isAlive()).isFalse();

            look(guard, 1);
            Thread loop = runLoop();
            assertThat(loop.isAlive()).isTrue();
            mended.complete(true);
            loop.join();
        }
    }

    /** Returns its thread once that has ended or stands still. */
    private Thread runLoop() throws InterruptedException {
        List<Runnable> tasks = List.copyOf(loopTasks);
        loopTasks.clear();
        Thread loop = Thread.ofPlatform().daemon().start(() -> tasks.forEach(Runnable::run));
        while (loop.isAlive() && loop.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }
        return loop;
    }

    @Test
    void slowCallsAndFailedOnesNeverHoldTheLoop() {
        try (FileDisk disk = new FileDisk(folder)) {
            HungDiskGuard guard = new HungDiskGuard(disk, loopTasks::add, () -> true);
            assertThat(catchThrowable(() -> disk.rename("missing", "other"))).hasMessageContaining("rename");

            for (int call = 0; call < 3; call++) {
                disk.calls.attempt("sync", folder, () -> {
                    look(guard, HungDiskGuard.MOST_LOOKS - 1);
                    return true;
                });
            }

            assertThat(loopTasks).isEmpty();
        }
    }

    private static void look(HungDiskGuard guard, int times) {
        for (int look = 0; look < times; look++) {
            guard.look();
        }
    }
}
