package larkspur.transport;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import larkspur.platform.Loop;

/** Times calls out. Calls with the same timeout expire in the order in which they came, so they share a queue and a timer. */
final class Deadlines {
    private final Loop loop;
    private final Consumer<Call> expire;
    private final Map<Duration, Chain<Call>> byTimeout = new HashMap<>();
    private final Function<Duration, Chain<Call>> newQueue = this::newQueue;

    Deadlines(Loop loop, Consumer<Call> expire) {
        this.loop = loop;
        this.expire = expire;
    }

    /** A call that ends in time removes its own link. */
    void add(Call call, Duration timeout) {
        byTimeout.computeIfAbsent(timeout, newQueue).add(call.timed);
    }

    private Chain<Call> newQueue(Duration timeout) {
        Chain<Call> queue = new Chain<>();
        loop.schedule(timeout, () -> expireDue(timeout, queue));
        return queue;
    }

    private void expireDue(Duration timeout, Chain<Call> queue) {
        long now = loop.nanoTime();
        while (!queue.isEmpty() && queue.first().deadlineNanos - now <= 0) {
            expire.accept(queue.removeFirst());
        }
        if (queue.isEmpty()) {
            byTimeout.remove(timeout);
        } else {
            Duration untilNext = Duration.ofNanos(queue.first().deadlineNanos - loop.nanoTime());
            loop.schedule(untilNext, () -> expireDue(timeout, queue));
        }
    }
}
