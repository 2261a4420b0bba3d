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

    /** For a request that waits for the loop. The pause may be forgotten by the time that it is served. */
    void noteArrival(Call call) {
        call.watchCaller();
        call.notePauseBefore(cluster.recentPause());
    }

    void run(Call call, Runnable write) {
        call.watchCaller();
        Duration pause = cluster.recentPause();
        if (Math.max(pause.toNanos(), call.pauseBefore().toNanos() + call.heldNanos()) >= DEADLINE.toNanos()) {
            drop(call);
        } else if (pause.isZero()) {
            write.run();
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
