package larkspur.backup;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import larkspur.platform.Loop;

/** Tasks that each wait until the backup has an entry of one group, in the order of those entries. */
final class Waiters {
    /** Whoever waits for a task has given up by then. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

    private record Waiter(long index, long sinceNanos, Runnable task) {}

    private final Loop loop;
    private final Deque<Waiter> queue = new ArrayDeque<>();

    Waiters(Loop loop) {
        this.loop = loop;
    }

    void add(long index, Runnable task) {
        queue.add(new Waiter(index, loop.nanoTime(), task));
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    boolean anyNeedsMoreThan(long index) {
        return !queue.isEmpty() && queue.getLast().index > index;
    }

    void releaseThrough(long index) {
        while (!queue.isEmpty() && queue.element().index <= index) {
            queue.remove().task.run();
        }
    }

    void dropOverdue() {
        while (!queue.isEmpty() && loop.nanoTime() - queue.element().sinceNanos > LONGEST_WAIT.toNanos()) {
            queue.remove();
        }
    }

    void clear() {
        queue.clear();
    }
}
