package larkspur.backup;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import larkspur.platform.Loop;

/**
 * Keeps a stopping node running until the store has what its groups have committed. That includes the groups that it has handed over, since an
 * heir needs a majority to begin its chain, and this node may be part of the last one.
 */
public final class LastFlush {

    /** Of a node whose last flush has failed. It is EX_TEMPFAIL of sysexits.h. */
    public static final int EXIT_CODE = 75;

    /** What such a node logs last. */
    public static final String FAILED =
            "The backup may lack the latest orders, since its store did not take them in time. Keep the nodes' folders, and start"
                    + " the nodes again once the store works";

    /** An heir ships once a second, and repeats a failed write after another. */
    private static final Duration LONGEST = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(50);

    private final Loop loop;
    private final Supplier<Collection<Shipper>> leading;
    private final BooleanSupplier isOpening;
    private final Set<Shipper> awaited;

    /** @param isOpening whether there is a backup, whose store this node has yet to open */
    LastFlush(Loop loop, Supplier<Collection<Shipper>> leading, BooleanSupplier isOpening) {
        this.isOpening = isOpening;
        this.loop = loop;
        this.leading = leading;
        this.awaited = new LinkedHashSet<>(leading.get());
    }

    /** Calls back with true once nothing is unshipped, or with false after a few seconds. */
    public void run(Consumer<Boolean> then) {
        poll(loop.nanoTime(), then);
    }

    private boolean all(Predicate<Shipper> test) {
        return !isOpening.getAsBoolean() && awaited.stream().allMatch(test);
    }

    private void poll(long sinceNanos, Consumer<Boolean> then) {
        awaited.addAll(leading.get());
        if (all(Shipper::isHandedOver) || loop.nanoTime() - sinceNanos >= LONGEST.toNanos()) {
            then.accept(all(Shipper::isFlushed));
        } else {
            awaited.forEach(Shipper::flush);
            loop.schedule(POLL, () -> poll(sinceNanos, then));
        }
    }
}
