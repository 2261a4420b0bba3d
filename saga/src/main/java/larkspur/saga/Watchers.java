package larkspur.saga;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import larkspur.platform.Ticker;
import larkspur.rules.Table;

/** Requests that wait for rows to change. One row may wake thousands, so they are run a bounded number to a tick. */
final class Watchers {
    private static final int WAKES_A_TICK = 500;

    record Row(char table, ByteString key) {}

    private final Map<Row, Set<Watch>> byRow = new HashMap<>();
    private final Queue<Runnable> woken = new ArrayDeque<>();
    private final Ticker.Job waking;
    private int count;

    Watchers(Ticker ticker) {
        this.waking = ticker.job(Ticker.Phase.WORK, this::wakeSome);
    }

    /** Runs the task once, soon after any of the rows is written or the watch is fired. */
    Watch watch(List<Row> rows, Runnable task) {
        Watch watch = new Watch(rows, task);
        rows.forEach(
                row -> byRow.computeIfAbsent(row, _ -> new LinkedHashSet<>()).add(watch));
        count++;
        return watch;
    }

    int count() {
        return count;
    }

    void changed(Table<?> table, ByteString key) {
        Set<Watch> watches = count == 0 ? null : byRow.remove(new Row(table.name(), key));
        if (watches != null) {
            watches.forEach(Watch::fire);
        }
    }

    private void wakeSome() {
        for (int i = 0; i < WAKES_A_TICK && !woken.isEmpty(); i++) {
            woken.remove().run();
        }
        if (!woken.isEmpty()) {
            waking.request();
        }
    }

    final class Watch {
        private final List<Row> rows;
        private final Runnable task;
        private boolean fired;

        private Watch(List<Row> rows, Runnable task) {
            this.rows = rows;
            this.task = task;
        }

        void fire() {
            if (fired) {
                return;
            }
            fired = true;
            count--;
            for (Row row : rows) {
                byRow.computeIfPresent(row, (_, watches) -> watches.remove(this) && watches.isEmpty() ? null : watches);
            }
            woken.add(task);
            waking.request();
        }
    }
}
