package larkspur.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.function.Supplier;
import larkspur.platform.LoadMonitor;
import org.jspecify.annotations.Nullable;

/** Tells a loop's monitor, if it has one, when the loop sleeps. That is the time in Netty's wait for sockets, less what Netty then spends on serving them. */
final class SleepTimer implements IoHandler {
    /** A wait that finds input at once takes less. */
    private static final long SHORTEST_SLEEP_NANOS = 50_000;

    /** A selector rounds its timeout up to a millisecond. A loop that wakes later than that was kept from running. */
    private static final long ROUNDING_NANOS = 1_200_000;

    private final IoHandler sockets;
    private final Supplier<@Nullable LoadMonitor> monitor;
    private final Runnable beforeWaiting;

    SleepTimer(IoHandler sockets, Supplier<@Nullable LoadMonitor> monitor, Runnable beforeWaiting) {
        this.sockets = sockets;
        this.monitor = monitor;
        this.beforeWaiting = beforeWaiting;
    }

    @Override
    public int run(IoHandlerContext context) {
        beforeWaiting.run();
        LoadMonitor load = monitor.get();
        if (load == null) {
            return sockets.run(context);
        }
        long fromNanos = System.nanoTime();
        load.polled(fromNanos);
        if (!context.canBlock()) {
            return sockets.run(context);
        }
        long longestNanos = context.delayNanos(fromNanos) + ROUNDING_NANOS;
        Turn turn = new Turn(context);
        int handled = sockets.run(turn);
        long sleptNanos = Math.min(System.nanoTime() - fromNanos - turn.activeNanos, longestNanos);
        if (sleptNanos >= SHORTEST_SLEEP_NANOS) {
            load.slept(fromNanos, fromNanos + sleptNanos);
        }
        return handled;
    }

    @Override
    public void initialize() {
        sockets.initialize();
    }

    @Override
    public void prepareToDestroy() {
        sockets.prepareToDestroy();
    }

    @Override
    public void destroy() {
        sockets.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return sockets.register(handle);
    }

    @Override
    public void wakeup() {
        sockets.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }

    private static final class Turn implements IoHandlerContext {
        private final IoHandlerContext context;
        private long activeNanos;

        Turn(IoHandlerContext context) {
            this.context = context;
        }

        @Override
        public boolean canBlock() {
            return context.canBlock();
        }

        @Override
        public long delayNanos(long nowNanos) {
            return context.delayNanos(nowNanos);
        }

        @Override
        public long deadlineNanos() {
            return context.deadlineNanos();
        }

        @Override
        public boolean shouldReportActiveIoTime() {
            return true;
        }

        @Override
        public void reportActiveIoTime(long nanos) {
            activeNanos += nanos;
        }
    }
}
