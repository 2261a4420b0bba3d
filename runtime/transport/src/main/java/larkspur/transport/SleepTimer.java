package larkspur.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;

/** Finds out when a loop sleeps. That is the time in Netty's wait for sockets, less what Netty then spends on serving them. */
final class SleepTimer implements IoHandler {
    /** A wait that finds input at once takes less. */
    private static final long SHORTEST_SLEEP_NANOS = 50_000;

    /** A selector rounds its timeout up to a millisecond. A loop that wakes later than that was kept from running. */
    private static final long ROUNDING_NANOS = 1_200_000;

    interface Listener {
        void slept(long fromNanos, long untilNanos);
    }

    private final IoHandler sockets;
    private final Listener listener;

    SleepTimer(IoHandler sockets, Listener listener) {
        this.sockets = sockets;
        this.listener = listener;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (!context.canBlock()) {
            return sockets.run(context);
        }
        long fromNanos = System.nanoTime();
        long longestNanos = context.delayNanos(fromNanos) + ROUNDING_NANOS;
        Turn turn = new Turn(context);
        int handled = sockets.run(turn);
        long sleptNanos = Math.min(System.nanoTime() - fromNanos - turn.activeNanos, longestNanos);
        if (sleptNanos >= SHORTEST_SLEEP_NANOS) {
            listener.slept(fromNanos, fromNanos + sleptNanos);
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
