package larkspur.saga.calls;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import larkspur.saga.calls.Task.Place;
import larkspur.saga.gate.Gate.Lane;
import larkspur.saga.transactions.ServiceStore;

/**
 * Follows an outage of another provider, at which forward calls must be looked up first. Its gate lets only probes through, so most
 * calls never fail themselves, and the {@link OutageTimer} stands still. This times their wait, and has each of them reported once.
 *
 * <p>It is only in memory, since the budget of a call that needs a look-up begins anew in each term.
 */
final class OutageElsewhere {
    private static final long GRAIN_MILLIS = 250;

    private final ServiceStore store;
    private final List<LedgerSource> ledgers;

    /** The clock's reading, rounded up, for the tasks from each number on. */
    private final NavigableMap<Long, Long> starts = new TreeMap<>();

    /** How far each queue has been reported. */
    private final Map<TaskQueue, Place> unreported = new HashMap<>();

    private long earlierMillis;
    private long currentMillis;
    private boolean awaited;
    private long awaitedSinceMillis;
    private boolean failing;

    OutageElsewhere(ServiceStore store, List<LedgerSource> ledgers) {
        this.store = store;
        this.ledgers = ledgers;
    }

    /** @param waiting whether calls wait for a look-up, and not for their own provider */
    void tick(boolean waiting) {
        if (!awaited) {
            awaitedSinceMillis = store.elapsedMillis();
        }
        awaited = waiting;
        // A gate that nobody asks never hears of the provider's return, so an older failure shows nothing.
        failing = waiting
                && LookUp.lastFoundHopeless(ledgers)
                        .filter(ago -> ago.toMillis() <= store.elapsedMillis() - awaitedSinceMillis)
                        .isPresent();
        long held = failing ? heldMillis() : 0;
        if (held < currentMillis) {
            earlierMillis += currentMillis;
            currentMillis = 0;
            awaitedSinceMillis = store.elapsedMillis();
        } else {
            currentMillis = held;
        }
    }

    /** Whether look-ups that calls wait for keep failing. */
    boolean isFailing() {
        return failing;
    }

    /** A new task has had no part in the wait so far. */
    void add(Task task, Duration budget) {
        long reading = Math.ceilDiv(earlierMillis + Math.max(currentMillis, heldMillis()), GRAIN_MILLIS) * GRAIN_MILLIS;
        if (reading > startOf(task)) {
            starts.put(task.place.number(), reading);
        }
        // Tasks that lose their entry have spent their budgets anyway.
        while (!starts.isEmpty()
                && starts.firstEntry().getValue() < earlierMillis + currentMillis - budget.toMillis()) {
            starts.pollFirstEntry();
        }
    }

    /** For how long the outage has kept a task from its look-up. */
    long waitedMillis(Task task) {
        return Math.max(0, earlierMillis + currentMillis - startOf(task));
    }

    /** The calls' own provider has taken the blame for all of them. */
    void forgetReports() {
        unreported.clear();
    }

    /** Hands over some of the queue's tasks that have not been reported, if the outage holds them up. Returns whether there were any. */
    boolean report(TaskQueue queue, Consumer<Task> reporter) {
        if (!failing || (queue.lane() != Lane.RETRY && !LookUp.isDown(ledgers))) {
            return false;
        }
        List<Task> tasks = queue.from(unreported.getOrDefault(queue, new Place(0, 0)));
        for (Task task : tasks) {
            if (!store.backpressure().hasRoom()) {
                break;
            }
            reporter.accept(task);
            unreported.put(queue, new Place(task.place.dueMillis(), task.place.number() + 1));
        }
        return !tasks.isEmpty();
    }

    private long startOf(Task task) {
        Map.Entry<Long, Long> start = starts.floorEntry(task.place.number());
        return start == null ? 0 : start.getValue();
    }

    private long heldMillis() {
        return awaited ? Math.min(LookUp.heldFor(ledgers).toMillis(), store.elapsedMillis() - awaitedSinceMillis) : 0;
    }
}
