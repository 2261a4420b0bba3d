package larkspur.api;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import larkspur.platform.Loop;

/**
 * Holds the requests whose keys a starting node can't check yet. It learns its keys about when its shards get their leaders, for which a
 * request would wait too.
 */
final class KeyWait {
    /** With the 3 s that it may then wait for a leader, a write is no older than {@link LateWrites} allows. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    /** Anybody may have sent these, so they all have one share of the memory. */
    private static final String HOLDER = "unchecked keys";

    private final Loop loop;
    private final Cluster cluster;
    private final Set<Runnable> waiting = new LinkedHashSet<>();

    KeyWait(Loop loop, Cluster cluster) {
        this.loop = loop;
        this.cluster = cluster;
    }

    /** Runs the retry at the next change of keys or when the call's time is up, unless it must be refused now. */
    void hold(Call call, Problem refusal, Runnable retry) {
        Duration left = PATIENCE.minusNanos(call.heldNanos());
        int bytes = call.weightBytes();
        // After a pause the request's age is unknown, and the pause would be forgotten by the time that it went on.
        if (!left.isPositive()
                || !cluster.recentPause().isZero()
                || !cluster.budget().tryHold(HOLDER, bytes)) {
            call.fail(refusal);
            return;
        }
        call.watchCaller();
        long sinceNanos = loop.nanoTime();
        Runnable resume = new Runnable() {
            @Override
            public void run() {
                if (waiting.remove(this)) {
                    cluster.budget().release(HOLDER, bytes);
                    call.addHeld(loop.nanoTime() - sinceNanos);
                    if (call.isAbandoned()) {
                        call.fail(refusal);
                    } else {
                        retry.run();
                    }
                }
            }
        };
        waiting.add(resume);
        loop.schedule(left, resume);
    }

    void keysChanged() {
        List.copyOf(waiting).forEach(loop::execute);
    }
}
