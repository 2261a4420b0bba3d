package larkspur.engine.transactions;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.Map;
import larkspur.platform.Loop;

/** One store's stopwatches, for one term. All of them start with the term, since an earlier leader may just have restarted any. */
final class Stopwatches {
    private final Loop loop;
    private final long termBeganNanos;
    private final Map<Integer, Long> restartedNanos = new HashMap<>();

    Stopwatches(Loop loop) {
        this.loop = loop;
        this.termBeganNanos = loop.nanoTime();
    }

    void restart(int number) {
        restartedNanos.put(number, loop.nanoTime());
    }

    long millis(int number) {
        return NANOSECONDS.toMillis(loop.nanoTime() - restartedNanos.getOrDefault(number, termBeganNanos));
    }
}
