package larkspur.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import larkspur.platform.Loop;

/** Tells a loop's monitor when the heap's space for new objects is nearly full, so that a collection is about to come. */
final class EdenWatch {
    private static final Duration PERIOD = Duration.ofMillis(100);

    /** A node's share of a sale fills the rest in about a second and a half, in which most orders get through all their calls. */
    private static final double NEARLY_FULL = 0.84;

    /** The collector chooses the size of that space, and states only a bound. */
    private long mostUsedBytes;

    private long lastUsedBytes;

    static void reportTo(Loop loop) {
        ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().endsWith("Eden Space"))
                .forEach(pool -> loop.execute(() -> new EdenWatch().report(pool, loop)));
    }

    /** Takes the next reading. It is false until a collection has shown how much fits. */
    boolean isNearlyFull(long usedBytes) {
        if (usedBytes < lastUsedBytes) {
            mostUsedBytes = Math.max(mostUsedBytes, lastUsedBytes);
        }
        lastUsedBytes = usedBytes;
        return mostUsedBytes > 0 && usedBytes > NEARLY_FULL * mostUsedBytes;
    }

    private void report(MemoryPoolMXBean eden, Loop loop) {
        loop.load().setCollectionNear(isNearlyFull(eden.getUsage().getUsed()));
        loop.schedule(PERIOD, () -> report(eden, loop));
    }
}
