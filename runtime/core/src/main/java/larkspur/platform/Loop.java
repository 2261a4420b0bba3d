package larkspur.platform;

import java.time.Duration;

/** The one thread that owns a node's state. Production drives it with sockets, and tests with a seeded scheduler. */
public interface Loop {
    /** Monotonic time. Only differences mean anything. Any thread may read it. */
    long nanoTime();

    /**
     * The same time, as it was read during the task or the round of input at hand. It costs no reading of the clock, and may be behind
     * by as long as that work has taken. It is never before an earlier {@link #nanoTime} of the loop's. Call it on the loop.
     */
    default long recentNanos() {
        return nanoTime();
    }

    /** How busy it is. Call it on the loop. */
    LoadMonitor load();

    /** How long input that has reached the node may wait for its effect while the loop runs, because its socket is only polled. */
    default long readingNanos() {
        return 0;
    }

    /** How many connections it has ever accepted while more may have been waiting behind them. */
    default long acceptedFromBacklog() {
        return 0;
    }

    /** Runs the task on the loop, after the current one. Any thread may call this. */
    void execute(Runnable task);

    /** Runs the task on the loop once the delay has passed. */
    Timer schedule(Duration delay, Runnable task);

    /** A scheduled task. */
    interface Timer {
        /** Does nothing if the task has run. */
        void cancel();
    }
}
