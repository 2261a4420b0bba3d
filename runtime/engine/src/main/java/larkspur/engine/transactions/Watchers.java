package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import larkspur.platform.Ticker;
import org.jspecify.annotations.Nullable;

/** Requests that wait for rows to change. One row may wake thousands, so they are run a bounded number to a tick. */
public final class Watchers {
    /** Stands for a table where a subject's state is watched. */
    static final char STATES = '*';

    private static final int WAKES_A_TICK = 500;

    record Row(char table, ByteString key) {}

    public record Interest(Row row, Predicate<Object> matters) {}

    private final Map<Row, Map<Watch, Predicate<Object>>> byRow = new HashMap<>();
    private final Queue<Runnable> woken = new ArrayDeque<>();
    private final Ticker.Job waking;

    Watchers(Ticker ticker) {
        this.waking = ticker.job(Ticker.Phase.WORK, this::wakeSome);
    }

    /** Runs the task once, soon after any of the rows is written in a way that matters, or the watch is fired. */
    public Watch watch(List<Interest> interests, Runnable task) {
        Watch watch = new Watch(interests, task);
        for (Interest interest : interests) {
            byRow.computeIfAbsent(interest.row, _ -> new LinkedHashMap<>(2))
                    .merge(watch, interest.matters, Predicate::or);
        }
        return watch;
    }

    /** A null row has been deleted, which matters to all. */
    void changed(char table, ByteString key, @Nullable Object row) {
        var watches = byRow.isEmpty() ? null : byRow.get(new Row(table, key));
        if (watches == null) {
            return;
        }
        List<Watch> due = new ArrayList<>();
        watches.forEach((watch, matters) -> {
            if (row == null || matters.test(row)) {
                due.add(watch);
            }
        });
        due.forEach(Watch::fire);
    }

    private void wakeSome() {
        for (int i = 0; i < WAKES_A_TICK && !woken.isEmpty(); i++) {
            woken.remove().run();
        }
        if (!woken.isEmpty()) {
            waking.request();
        }
    }

    public final class Watch {
        private final List<Interest> interests;
        private final Runnable task;
        private boolean fired;

        private Watch(List<Interest> interests, Runnable task) {
            this.interests = interests;
            this.task = task;
        }

        public void fire() {
            if (fired) {
                return;
            }
            fired = true;
            for (Interest interest : interests) {
                byRow.computeIfPresent(
                        interest.row,
                        (_, watches) -> watches.remove(this) != null && watches.isEmpty() ? null : watches);
            }
            woken.add(task);
            waking.request();
        }
    }
}
