package larkspur.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The timing of one wait for an order. A node's answer to a poll that lasts until the deadline would come too late. So one poll ends
 * some time before, and shows that the nodes answer. The last poll then only listens for a change, and is given up at the deadline.
 */
final class Wait {
    /** Envoy and other proxies end a request after 15 s unless they are told otherwise. */
    private static final Duration LONGEST_POLL = Duration.ofSeconds(10);
    /** Long enough for a read that meets an election. */
    private static final Duration LAST_STRETCH = Duration.ofSeconds(3);
    /** Even a wait of zero has to be answered once. */
    private static final Duration LEAST_FOR_AN_ANSWER = Duration.ofSeconds(1);

    private final long startNanos = System.nanoTime();
    private final Duration timeout;
    private volatile boolean answeredInLastStretch;

    /** The loop that all calls share computes with the time-out, so it is brought into a range in which nothing can throw. */
    Wait(Duration timeout) {
        this.timeout = Duration.ofNanos(Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)));
    }

    /** How long a poll that leaves now asks the node to wait. The extra millisecond makes up for rounding. */
    Duration nextPoll() {
        Duration left = left().minus(answeredInLastStretch ? Duration.ZERO : LAST_STRETCH);
        return left.isPositive() ? Collections.min(List.of(LONGEST_POLL, left.plusMillis(1))) : Duration.ZERO;
    }

    /** How long from now a poll is given up. */
    Duration patience() {
        return answeredInLastStretch ? left() : Collections.max(List.of(left(), LEAST_FOR_AN_ANSWER));
    }

    void noteAnswer() {
        answeredInLastStretch = left().compareTo(LAST_STRETCH) <= 0;
    }

    /** The time is up, and the last answer is recent enough to stand. */
    boolean isOver() {
        return answeredInLastStretch && !left().isPositive();
    }

    private Duration left() {
        return timeout.minusNanos(System.nanoTime() - startNanos);
    }
}
