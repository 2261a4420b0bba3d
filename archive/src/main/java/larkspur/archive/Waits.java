package larkspur.archive;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;

/** Reads that wait for an archived order to change. Only late news does that, and may do it on another node, so each looks again every second. */
final class Waits {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    private final Loop loop;
    private final MemoryBudget budget;
    private final Set<Wait> waits = new LinkedHashSet<>();
    private boolean ended;

    Waits(Loop loop, MemoryBudget budget) {
        this.loop = loop;
        this.budget = budget;
    }

    /**
     * Runs one of the three: the answer at that time, the next look with the time that is left, or the refusal now if the customer
     * has no room to keep the answer.
     */
    void hold(String customer, int bytes, long untilNanos, Runnable answer, Consumer<Duration> look, Runnable refusal) {
        if (ended) {
            answer.run();
        } else if (budget.tryHoldForLong(customer, bytes)) {
            long pauseNanos = Math.clamp(untilNanos - loop.nanoTime(), 0, BETWEEN_LOOKS.toNanos());
            waits.add(new Wait(Duration.ofNanos(pauseNanos), () -> {
                budget.release(customer, bytes);
                long leftNanos = untilNanos - loop.nanoTime();
                if (ended || leftNanos <= 0) {
                    answer.run();
                } else {
                    look.accept(Duration.ofNanos(leftNanos));
                }
            }));
        } else {
            refusal.run();
        }
    }

    void end() {
        ended = true;
        List.copyOf(waits).forEach(Wait::finish);
    }

    private final class Wait {
        private final Runnable then;
        private final Loop.Timer timer;

        Wait(Duration length, Runnable then) {
            this.then = then;
            this.timer = loop.schedule(length, this::finish);
        }

        void finish() {
            timer.cancel();
            waits.remove(this);
            then.run();
        }
    }
}
