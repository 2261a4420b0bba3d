package larkspur.conformance;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Sends requests side by side. */
final class Race {
    private static final int MOST_AT_ONCE = 8;

    private Race() {}

    /** Starts each at a random moment within the spread, so that many rounds try many orders. The replies are in the requests' order. */
    static List<Reply> run(Duration spread, List<Supplier<Reply>> requests) {
        return requests.stream()
                .gather(Gatherers.mapConcurrent(MOST_AT_ONCE, (Supplier<Reply> request) -> {
                    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(spread.toNanos() + 1));
                    return request.get();
                }))
                .toList();
    }

    static Duration time(Runnable work) {
        long start = System.nanoTime();
        work.run();
        return Duration.ofNanos(System.nanoTime() - start);
    }
}
