package larkspur.simulators;

import java.time.Duration;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;
import larkspur.transport.Exchange;

/** Times the fault {@code late}. */
final class Lateness {
    private static final Duration AT_THE_LATEST = Duration.ofSeconds(30);
    private static final double LONGEST_S = 2;

    private Lateness() {}

    static void afterCallerGivesUp(Loop loop, RandomGenerator random, Exchange exchange, Runnable task) {
        long deadlineNanos = loop.nanoTime() + AT_THE_LATEST.toNanos();
        Loop.Timer patience = loop.schedule(AT_THE_LATEST, task);
        exchange.onAbandoned(() -> {
            if (loop.nanoTime() - deadlineNanos < 0) {
                patience.cancel();
                loop.schedule(Micros.seconds(random.nextDouble(LONGEST_S)), task);
            }
        });
    }
}
