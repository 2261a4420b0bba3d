package larkspur.engine.flow;

import java.time.Duration;
import larkspur.platform.Loop;

/**
 * Decides, for one store and one term, whether a request that finds no room waits for more before it is refused. Room is fetched
 * from other shards as it is used up. But all that has waited for a leader, or through a stall, arrives at once, before any can come.
 */
public final class RoomWait {
    /** Several rounds of borrowing. With a failover before it, a customer still has an answer within two seconds. */
    private static final Duration LONGEST = Duration.ofMillis(400);

    /** After a cold start, the other shards may still be electing their leaders. */
    private static final Duration ELECTIONS = Duration.ofSeconds(2);

    /** A refusal shows that no room is coming, so for this long after one nobody is kept waiting. */
    private static final Duration STILL_FULL = Duration.ofSeconds(5);

    private final Loop loop;
    private final long electedNanos;
    private long fullUntilNanos;

    public RoomWait(Loop loop, boolean coldStart) {
        this.loop = loop;
        this.electedNanos = loop.nanoTime() + (coldStart ? ELECTIONS.toNanos() : 0);
        this.fullUntilNanos = loop.nanoTime();
    }

    /** Whether a request that has found no room for so long should try again. If not, it counts as refused. */
    public boolean goesOnAfter(Duration waited) {
        long now = loop.nanoTime();
        if (now - fullUntilNanos >= 0 && (waited.compareTo(LONGEST) < 0 || now - electedNanos < 0)) {
            return true;
        }
        fullUntilNanos = now + STILL_FULL.toNanos();
        return false;
    }
}
