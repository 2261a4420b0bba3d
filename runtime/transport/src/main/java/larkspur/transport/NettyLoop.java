package larkspur.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.platform.Ticker;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loop on a real thread, which also serves its sockets. Code that throws on it may have left state half changed, so the
 * process halts and recovers from its disk.
 */
public final class NettyLoop implements Loop, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NettyLoop.class);
    private static final Duration TASK_SLICE = Duration.ofMillis(1);

    public static final int EXIT_INTERNAL_ERROR = 70;

    private final EventLoopGroup group;
    private final EventLoop thread;
    private final Ticker ticker;
    private final boolean polls;
    private final Poller poller;
    private final Consumer<Throwable> onBug;
    private final ByteBufAllocator allocator;
    private final Queue<Runnable> ownTasks = new ArrayDeque<>();
    private boolean draining;
    private long recentNanos;
    private boolean hasRecentNanos;
    private @Nullable LoadMonitor load;
    private long acceptedFromBacklog;

    /** Starts the thread, which keeps the process alive until the loop is closed. */
    public NettyLoop(String threadName) {
        this(threadName, Duration.ZERO);
    }

    /** Holds writes until the period has passed since the last flush, to share packets as a proxy would. */
    public NettyLoop(String threadName, Duration tickPeriod) {
        this(threadName, tickPeriod, NettyLoop::halt);
    }

    /** For a library, which must not end its caller's process. What is thrown on the loop goes to {@code onBug}, on the loop. */
    public NettyLoop(String threadName, Duration tickPeriod, Consumer<Throwable> onBug) {
        this(threadName, _ -> tickPeriod, false, onBug);
    }

    /** A node's loop, whose input has no effect before the next tick, so that it may poll its busy sockets. */
    public NettyLoop(String threadName, Pace pace) {
        this(threadName, loop -> pace.next(loop.nanoTime(), loop.load().busyShare()), true, NettyLoop::halt);
    }

    NettyLoop(String threadName, Function<Loop, Duration> tickPeriod, boolean polls, Consumer<Throwable> onBug) {
        this.onBug = onBug;
        this.allocator = new WatchedAllocator(onBug);
        this.polls = polls;
        group = new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory(threadName),
                executor -> new SleepTimer(
                        NioIoHandler.newFactory().newHandler(executor), () -> load, this::beforeWaiting));
        thread = group.next();
        ticker = new Ticker(this, () -> tickPeriod.apply(this));
        poller = new Poller(this, ticker);
    }

    public Ticker ticker() {
        return ticker;
    }

    /** A socket that wakes the loop twice within this time is polled from then on. Zero while none should be. */
    long pollingPeriodNanos() {
        return polls ? poller.periodNanos() : 0;
    }

    @Override
    public long readingNanos() {
        return Poller.PERIODS_TO_READ * pollingPeriodNanos();
    }

    ByteBufAllocator allocator() {
        return allocator;
    }

    Poller poller() {
        return poller;
    }

    /** Made on first use, since only a node's loop needs its timer. */
    @Override
    public LoadMonitor load() {
        if (load == null) {
            load = new LoadMonitor(this);
        }
        return load;
    }

    @Override
    public long nanoTime() {
        long now = System.nanoTime();
        if (thread.inEventLoop()) {
            recentNanos = now;
            hasRecentNanos = true;
        }
        return now;
    }

    @Override
    public long recentNanos() {
        return hasRecentNanos ? recentNanos : nanoTime();
    }

    @Override
    public long acceptedFromBacklog() {
        return acceptedFromBacklog;
    }

    void countAcceptedFromBacklog(int connections) {
        acceptedFromBacklog += connections;
    }

    /** A closed loop drops the task: other threads may finish their work after it. */
    @Override
    public void execute(Runnable task) {
        try {
            if (thread.inEventLoop()) {
                enqueue(task);
            } else {
                thread.execute(() -> enqueue(task));
            }
        } catch (RejectedExecutionException closed) {
            LOG.debug("Dropped a task: the loop is closed");
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        Future<?> scheduled = thread.schedule(
                () -> {
                    forgetTime();
                    guard(task);
                },
                delay.toNanos(),
                NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    /** Computes a value on the loop and waits for it, for starting and stopping things from any thread. */
    public <T> T call(Supplier<T> task) {
        return thread.inEventLoop()
                ? task.get()
                : CompletableFuture.supplyAsync(task, thread).join();
    }

    /** Closes the loop's sockets and, if called from another thread, waits for the thread to end. */
    @Override
    public void close() {
        Future<?> ended = group.shutdownGracefully(0, 5, SECONDS);
        if (!thread.inEventLoop()) {
            ended.awaitUninterruptibly();
        }
    }

    EventLoop thread() {
        return thread;
    }

    /** Runs the application's code, whose exceptions Netty would log and swallow. */
    void guard(Runnable task) {
        try {
            task.run();
        } catch (Throwable bug) {
            onBug.accept(bug);
        }
    }

    private void beforeWaiting() {
        if (load != null) {
            poller.beforeSelecting();
        }
        forgetTime();
    }

    private void forgetTime() {
        hasRecentNanos = false;
    }

    private static void halt(Throwable bug) {
        try {
            LOG.error("Halting on an internal error", bug);
        } finally {
            Halt.with(EXIT_INTERNAL_ERROR);
        }
    }

    private void enqueue(Runnable task) {
        ownTasks.add(task);
        if (!draining) {
            draining = true;
            thread.execute(this::drain);
        }
    }

    /** Netty lets a chain of tasks keep sockets and timers waiting for a second. Here they get a turn after each slice. */
    private void drain() {
        long end = nanoTime() + TASK_SLICE.toNanos();
        while (!ownTasks.isEmpty()) {
            guard(ownTasks.remove());
            if (nanoTime() - end > 0) {
                schedule(Duration.ZERO, this::drain);
                return;
            }
        }
        draining = false;
    }
}
