package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungDiskGuardTest {
    private final List<Runnable> loopTasks = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void theLoopStandsStillUntilACallThatHangsHasReturned() throws InterruptedException {
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        CompletableFuture<Boolean> mended = new CompletableFuture<>();
        try (FileDisk disk = new FileDisk(folder)) {
            HungDiskGuard guard = new HungDiskGuard(disk, loopTasks::add);
            Thread.ofPlatform()
                    .daemon()
                    .start(() -> disk.calls.attempt("sync", folder, () -> begun.complete(true) && mended.join()));
            var _ = begun.join();

            look(guard, HungDiskGuard.MOST_LOOKS);

            assertThat(loopTasks).hasSize(1);
            Thread loop = Thread.ofPlatform().daemon().start(loopTasks.getFirst());
            while (loop.isAlive() && loop.getState() != Thread.State.WAITING) {
                Thread.sleep(1);
            }
            assertThat(loop.isAlive()).isTrue();
            mended.complete(true);
            loop.join();
        }
    }

    @Test
    void slowCallsAndFailedOnesNeverHoldTheLoop() {
        try (FileDisk disk = new FileDisk(folder)) {
            HungDiskGuard guard = new HungDiskGuard(disk, loopTasks::add);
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
