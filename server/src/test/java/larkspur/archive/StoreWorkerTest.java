package larkspur.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import larkspur.transport.NettyLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StoreWorkerTest {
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
