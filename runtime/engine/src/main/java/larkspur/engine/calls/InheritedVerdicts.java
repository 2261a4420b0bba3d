package larkspur.engine.calls;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.engine.v1.Bequest;
import larkspur.platform.Loop;
import larkspur.spi.v1.Verdict;

/**
 * What a node has heard from a store's earlier leaders, by their {@link VerdictHandover}s. A task changes its key only once that is
 * blocked, so it has one verdict, whoever fetched it. Anything here may be lost, and then costs a look-up.
 */
public final class InheritedVerdicts {
    private static final Duration PATIENCE = VerdictHandover.PERIOD.multipliedBy(10);
    /** How long a verdict is kept, since its call may first wait in the new leader's queue. */
    private static final Duration MEMORY = Duration.ofSeconds(10);

    private final Loop loop;
    private final Map<Long, List<Consumer<Optional<Verdict>>>> awaited = new LinkedHashMap<>();
    private final Map<Long, Verdict> decided = new HashMap<>();
    private long bequests;

    public InheritedVerdicts(Loop loop) {
        this.loop = loop;
    }

    public void take(Bequest bequest) {
        bequest.getAwaitedList().forEach(task -> awaited.putIfAbsent(task, new ArrayList<>()));
        for (Bequest.Ending ending : bequest.getEndedList()) {
            Optional<Verdict> verdict = ending.hasVerdict() ? Optional.of(ending.getVerdict()) : Optional.empty();
            verdict.ifPresent(known -> decided.put(ending.getTask(), known));
            end(ending.getTask(), verdict);
        }
        long latest = ++bequests;
        loop.schedule(PATIENCE, () -> {
            if (bequests == latest) {
                List.copyOf(awaited.keySet()).forEach(task -> end(task, Optional.empty()));
            }
        });
        if (bequest.getEndedCount() > 0) {
            loop.schedule(MEMORY, () -> bequest.getEndedList().forEach(ending -> decided.remove(ending.getTask())));
        }
    }

    /** Calls back once, and at once unless an earlier leader still waits for this call. */
    void await(long task, Consumer<Optional<Verdict>> then) {
        List<Consumer<Optional<Verdict>>> waiting = awaited.get(task);
        if (waiting == null || decided.containsKey(task)) {
            then.accept(Optional.ofNullable(decided.get(task)));
        } else {
            waiting.add(then);
        }
    }

    private void end(long task, Optional<Verdict> verdict) {
        List<Consumer<Optional<Verdict>>> waiting = awaited.remove(task);
        if (waiting != null) {
            waiting.forEach(then -> then.accept(verdict));
        }
    }
}
