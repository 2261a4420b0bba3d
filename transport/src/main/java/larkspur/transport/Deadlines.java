package larkspur.transport;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import larkspur.platform.Loop;

/** Times calls out. Calls with the same timeout expire in the order in which they came, so they share a queue and a timer. */
final class Deadlines {
    private final Loop loop;
    private final Consumer<Call> expire;
    private final Map<Long, SequencedSet<Call>> byTimeout = new HashMap<>();

    Deadlines(Loop loop, Consumer<Call> expire) {
        this.loop = loop;
        this.expire = expire;
    }

    void add(Call call) {
        byTimeout.computeIfAbsent(call.timeoutNanos, this::newQueue).add(call);
    }

    void remove(Call call) {
        SequencedSet<Call> queue = byTimeout.get(call.timeoutNanos);
        if (queue != null) {
            queue.remove(call);
        }
    }

    private SequencedSet<Call> newQueue(long timeoutNanos) {
        SequencedSet<Call> queue = new LinkedHashSet<>();
        loop.schedule(Duration.ofNanos(timeoutNanos), () -> expireDue(timeoutNanos, queue));
        return queue;
    }

    private void expireDue(long timeoutNanos, SequencedSet<Call> queue) {
        long now = loop.nanoTime();
        while (!queue.isEmpty() && queue.getFirst().deadlineNanos - now <= 0) {
            expire.accept(queue.removeFirst());
        }
        if (queue.isEmpty()) {
            byTimeout.remove(timeoutNanos);
        } else {
            Duration untilNext = Duration.ofNanos(queue.getFirst().deadlineNanos - loop.nanoTime());
            loop.schedule(untilNext, () -> expireDue(timeoutNanos, queue));
        }
    }
}
