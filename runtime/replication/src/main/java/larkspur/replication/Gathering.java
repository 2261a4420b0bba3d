package larkspur.replication;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Holds a sync back while another node's batch is due, so that nodes which tick in step sync once in a period. It ends as soon as the
 * last of those batches has come. See journal/one-tick-a-request.md.
 */
final class Gathering {
    /** A sync waits for at most this part of a period. */
    private static final int WAITS_IN_A_PERIOD = 2;

    /** Shorter ticks mean little work, and a timer's rounding would be much of the wait. */
    private static final Duration SHORTEST_PERIOD = Duration.ofMillis(6);

    private record Batch(long cameNanos, long periodNanos) {}

    private final Loop loop;
    private final Runnable onDeadline;
    private final Map<Integer, Batch> latest = new HashMap<>();
    private Loop.@Nullable Timer deadline;
    private boolean overdue;

    Gathering(Loop loop, Runnable onDeadline) {
        this.loop = loop;
        this.onDeadline = onDeadline;
    }

    /** The entries of one of that node's ticks are in the log. The node may be this one. */
    void noteBatch(int node, long periodNanos) {
        if (periodNanos >= SHORTEST_PERIOD.toNanos()) {
            latest.put(node, new Batch(loop.recentNanos(), periodNanos));
        }
    }

    /** Whether a sync should begin now. If not, ask again after each batch and at the deadline. */
    boolean tryEnd() {
        long periodNanos = overdue ? 0 : periodOfDueBatch();
        if (periodNanos == 0) {
            overdue = false;
            if (deadline != null) {
                deadline.cancel();
                deadline = null;
            }
        } else if (deadline == null) {
            deadline = loop.schedule(Duration.ofNanos(periodNanos / WAITS_IN_A_PERIOD), () -> {
                overdue = true;
                onDeadline.run();
            });
        }
        return periodNanos == 0;
    }

    /** A tick may come half a period early, to join a peer's. One that is as much late is not waited for. Zero if none is due. */
    private long periodOfDueBatch() {
        long now = loop.recentNanos();
        for (Batch batch : latest.values()) {
            if (Math.abs(now - batch.cameNanos - batch.periodNanos) < batch.periodNanos / 2) {
                return batch.periodNanos;
            }
        }
        return 0;
    }
}
