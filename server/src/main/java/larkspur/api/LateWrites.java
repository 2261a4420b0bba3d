package larkspur.api;

import java.time.Duration;
import larkspur.platform.Loop;

/** Drops the writes that lay in a socket while the node stood still, if their callers have gone or have waited too long. */
final class LateWrites {
    /** A caller's hang-up lies behind its request. This is two of the longest ticks, in which a busy socket is read again. */
    private static final Duration HANG_UP_DELAY = Duration.ofMillis(40);

    /** A proxy may hide that its caller has gone. By now the Java client has given a try up. */
    private static final Duration DEADLINE = Duration.ofSeconds(5);

    private final Loop loop;
    private final Cluster cluster;

    LateWrites(Loop loop, Cluster cluster) {
        this.loop = loop;
        this.cluster = cluster;
    }

    void run(Call call, Runnable write) {
        call.watchCaller();
        Duration pause = cluster.recentPause();
        if (pause.isZero()) {
            write.run();
        } else if (pause.compareTo(DEADLINE) >= 0) {
            drop(call);
        } else {
            afterHangUps(loop, () -> {
                if (call.isAbandoned()) {
                    drop(call);
                } else {
                    write.run();
                }
            });
        }
    }

    /**
     * Runs the task once a hang-up behind the present request would be known. One long turn may use up the delay, so a second timer
     * lets the sockets be read again, and the task then queues behind what they have reported.
     */
    static void afterHangUps(Loop loop, Runnable task) {
        loop.schedule(HANG_UP_DELAY, () -> loop.schedule(Duration.ZERO, () -> loop.execute(task)));
    }

    private static void drop(Call call) {
        call.fail(Problem.unavailable("The node stood still, and the request may be too old. Send it again.")
                .notExecuted());
    }
}
