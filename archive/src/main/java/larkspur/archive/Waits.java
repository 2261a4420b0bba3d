package larkspur.archive;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;

/** Reads that wait for an archived order to change. It won't, but a client that was told so at once would ask again at once, for ever. */
final class Waits {
    private final Loop loop;
    private final MemoryBudget budget;
    private final Set<Wait> waits = new LinkedHashSet<>();
    private boolean ended;

    Waits(Loop loop, MemoryBudget budget) {
        this.loop = loop;
        this.budget = budget;
    }

    /** Runs one of the two: the answer at that time, or the refusal now if the customer has no room to keep it. */
    void hold(String customer, int bytes, long untilNanos, Runnable answer, Runnable refusal) {
        if (ended) {
            answer.run();
        } else if (budget.tryHoldForLong(customer, bytes)) {
            waits.add(new Wait(Duration.ofNanos(Math.max(0, untilNanos - loop.nanoTime())), () -> {
                budget.release(customer, bytes);
                answer.run();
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
        private final Runnable answer;
        private final Loop.Timer timer;

        Wait(Duration length, Runnable answer) {
            this.answer = answer;
            this.timer = loop.schedule(length, this::finish);
        }

        void finish() {
            timer.cancel();
            waits.remove(this);
            answer.run();
        }
    }
}
