package larkspur.cli;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;

/**
 * Hands each write to a thread of its own, and drops it if too many are waiting. Logback's {@code AsyncAppender} would not cover
 * what others print, and would drop lines without a word. Flush before the process ends, or its last words are lost.
 */
final class NonBlockingOutput extends OutputStream {
    /** About a megabyte of ordinary lines. */
    static final int MOST_WAITING = 4096;

    private static final Duration LONGEST_FLUSH = Duration.ofSeconds(1);

    private final PrintStream target;
    private final BlockingQueue<Runnable> waiting = new LinkedBlockingQueue<>(MOST_WAITING);
    private final AtomicLong dropped = new AtomicLong();
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            waiting,
            Thread.ofPlatform().name("log").daemon().factory(),
            (_, _) -> dropped.incrementAndGet());

    private NonBlockingOutput(PrintStream target) {
        this.target = target;
    }

    static PrintStream around(PrintStream target) {
        return new PrintStream(new NonBlockingOutput(target), false, target.charset());
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        writer.execute(() -> {
            target.write(copy, 0, copy.length);
            target.flush();
            if (waiting.isEmpty() && dropped.get() > 0) {
                LoggerFactory.getLogger(Logging.class)
                        .warn("Dropped {} lines, since nothing was reading the log", dropped.getAndSet(0));
            }
        });
    }

    /** Waits for what has been written so far, but not for long. */
    @Override
    public void flush() {
        CountDownLatch written = new CountDownLatch(1);
        writer.execute(written::countDown);
        try {
            var _ = written.await(LONGEST_FLUSH.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
