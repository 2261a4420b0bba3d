package larkspur.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import larkspur.platform.Loop;
import larkspur.testkit.Simulation;
import larkspur.transport.NettyLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StoreWorkerTest {
    /** A backup that catches up stores segments back to back, and each callback holds its segment. */
    @Test
    void aCallbackIsLetGoOnceItsWorkHasEnded() {
        Simulation simulation = new Simulation(1);
        Loop loop = simulation.loop();
        StoreWorker worker = new StoreWorker(loop, Runnable::run, "It fails");
        worker.expectPromptAnswers(
                () -> Optional.of(StoreAddress.ofFolder("/backup")),
                new RemountWatch(loop, Runnable::run, StoreAddress::open, () -> {}));

        WeakReference<byte[]> segment = store(worker, new byte[1 << 20]);
        simulation.runFor(Duration.ofSeconds(1));

        for (int collections = 0; collections < 5 && !segment.refersTo(null); collections++) {
            System.gc();
        }
        assertThat(segment.refersTo(null)).isTrue();
        // Its timers must outlive the collections.
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(worker.failures()).isZero();
    }

    private static WeakReference<byte[]> store(StoreWorker worker, byte[] segment) {
        worker.attempt(() -> {}, _ -> segment[0]++);
        return new WeakReference<>(segment);
    }

    @Test
    @Timeout(120)
    void workThatHangsInTheOldStoreFailsAtAMoveAndHoldsUpNoOther() throws InterruptedException {
        BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
        Semaphore deadMount = new Semaphore(0);
        try (NettyLoop loop = new NettyLoop("store-worker-test")) {
            StoreWorker worker = new StoreWorker(loop, StoreThreads.pool("store-", 1, Runnable::run), "It fails");

            loop.execute(() -> {
                worker.attempt(deadMount::acquireUninterruptibly, done -> outcomes.add("old " + done));
                worker.leaveStore();
                worker.attempt(() -> {}, done -> outcomes.add("new " + done));
            });

            assertThat(outcomes.take()).isEqualTo("old false");
            assertThat(outcomes.take()).isEqualTo("new true");
            deadMount.release();
        }
    }
}
