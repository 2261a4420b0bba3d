package larkspur.backup;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import larkspur.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a stopping node running until the store has what its groups have committed. That includes the groups that it has handed over, since an
 * heir needs a majority to begin its chain, and this node may be part of the last one.
 */
public final class LastFlush {
    private static final Logger LOG = LoggerFactory.getLogger(LastFlush.class);

    /** An heir ships once a second, and repeats a failed write after another. */
    private static final Duration LONGEST = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(50);

    private final Loop loop;
    private final Supplier<Collection<Shipper>> leading;
    private final Set<Shipper> awaited;

    LastFlush(Loop loop, Supplier<Collection<Shipper>> leading) {
        this.loop = loop;
        this.leading = leading;
        this.awaited = new LinkedHashSet<>(leading.get());
    }

    /** Runs the task once nothing is unshipped, or after a few seconds. */
    public void run(Runnable then) {
        poll(loop.nanoTime(), then);
    }

    private void poll(long sinceNanos, Runnable then) {
        awaited.addAll(leading.get());
        if (awaited.stream().allMatch(Shipper::isFlushed)) {
            then.run();
        } else if (loop.nanoTime() - sinceNanos >= LONGEST.toNanos()) {
            LOG.warn("Stopping though the backup may lack the latest changes. Keep the nodes' folders");
            then.run();
        } else {
            awaited.forEach(Shipper::flush);
            loop.schedule(POLL, () -> poll(sinceNanos, then));
        }
    }
}
