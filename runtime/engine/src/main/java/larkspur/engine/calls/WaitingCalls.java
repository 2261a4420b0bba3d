package larkspur.engine.calls;

import java.time.Duration;
import java.util.List;
import larkspur.engine.flow.CatchUp;
import larkspur.engine.flow.Share;
import larkspur.engine.gate.Gate;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.Slot;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.spi.Layout;
import org.jspecify.annotations.Nullable;

/** A store's calls that wait in queues. It starts them in order of priority, as fast as the gate and the node's load allow. */
final class WaitingCalls {
    private static final Duration GATE_POLL = Duration.ofMillis(5);
    private static final Duration GATE_POLL_WHILE_DOWN = Duration.ofMillis(50);
    private static final int SET_ASIDE_AT_A_TIME = 50;

    /** Takes a permit for a queued task, and starts it. */
    interface Starter {
        Gate.@Nullable Permit tryAcquire(Lanes lanes, Task task);

        void start(Task task, Gate.Permit permit);
    }

    private final ServiceStore store;
    private final List<Lanes> operations;
    private final LaterSteps laterSteps;
    private final Starter starter;
    private final CatchUp catchUp;

    /** No call is due before this, so a healthy store looks at no queue. */
    private long nextDueMillis;

    private boolean polling;

    /** The operations are in order of priority. */
    WaitingCalls(ServiceStore store, List<Lanes> operations, LaterSteps laterSteps, Starter starter) {
        this.store = store;
        this.operations = operations;
        this.laterSteps = laterSteps;
        this.starter = starter;
        this.catchUp = new CatchUp(store.world().loop().nanoTime());
    }

    /** False only once every queue has been found empty. */
    boolean mayHaveAny() {
        return nextDueMillis != TaskQueue.NEVER;
    }

    /** Whether some calls are due, and have had their chance for the moment. */
    boolean isPolling() {
        return polling;
    }

    /** Starts a new task, unless others wait before it or the gate is shut. */
    boolean pass(Lanes lanes, Task task) {
        boolean overtakes = mayBeDue() && lanes.hasOthersBefore(task);
        // Queueing costs CPU, so a new task overtakes a queue that only a lack of CPU holds back.
        Gate.Permit permit = overtakes && mayCatchUp() ? null : starter.tryAcquire(lanes, task);
        if (permit == null) {
            return false;
        }
        if (overtakes) {
            catchUp.overtaken(weightOf(task));
        }
        starter.start(task, permit);
        return true;
    }

    void add(Lanes lanes, Task task) {
        task.subject = store.slots().current(task.subject);
        lanes.queueOf(task).add(task);
        nextDueMillis = Math.min(nextDueMillis, task.trouble.dueMillis());
        catchUp.queued(weightOf(task));
    }

    void startDue() {
        if (!mayBeDue() || !store.fence().isWorking()) {
            return;
        }
        for (Lanes lanes : operations) {
            startHeld(lanes);
            for (Lanes.Pair pair : lanes.pairs) {
                startDue(lanes, pair);
            }
        }
    }

    /** Has an entry sealed every few milliseconds while any call is due, since only a seal starts them. */
    void pollWhileDue() {
        if (polling || !mayBeDue() || !store.fence().isWorking()) {
            return;
        }
        boolean hopeful = false;
        nextDueMillis = TaskQueue.NEVER;
        for (Lanes lanes : operations) {
            long dueMillis = lanes.nextDueMillis();
            nextDueMillis = Math.min(nextDueMillis, dueMillis);
            boolean due = dueMillis <= store.elapsedMillis();
            boolean down = due && lanes.circuit.isDown();
            hopeful |= due && !down;
            if (down) {
                catchUp.outage();
            }
        }
        if (mayBeDue()) {
            pollIn(hopeful ? GATE_POLL : GATE_POLL_WHILE_DOWN);
        } else {
            catchUp.caughtUp();
        }
    }

    private boolean mayBeDue() {
        return mayHaveAny() && nextDueMillis <= store.elapsedMillis();
    }

    private void pollIn(Duration delay) {
        polling = true;
        Loop loop = store.world().loop();
        long setAt = loop.nanoTime();
        loop.schedule(delay, () -> {
            polling = false;
            catchUp.stalled(loop.load().longestRecentTurn());
            catchUp.strained(store.isStrained());
            catchUp.acceptsAreSlow(store.hasSlowAccepts());
            catchUp.polled(
                    setAt,
                    loop.nanoTime(),
                    loop.load().headroom(LoadMonitor.Priority.BACKLOG),
                    store.share().stores());
            if (store.isCurrent()) {
                store.requestSeal();
            }
        });
    }

    /** Takes a lane's two queues as one, but for tasks that are suspected: those go last, and hold up no other. */
    private void startDue(Lanes lanes, Lanes.Pair pair) {
        boolean mainOpen = true;
        boolean asideOpen = true;
        int setAside = 0;
        while ((pair.main().isDue() || pair.aside().isDue()) && mayCatchUp()) {
            boolean newest = pair.main().lane().isFirstAttempt() && lanes.circuit.wantsNewest();
            Task main = mainOpen ? next(pair.main(), newest) : null;
            Task aside = asideOpen ? next(pair.aside(), newest) : null;
            Task task = main == null || (aside != null && comesBefore(aside, main, newest) && !lanes.suspects(aside))
                    ? aside
                    : main;
            if (task == null) {
                return;
            }
            boolean fromMain = task.equals(main);
            TaskQueue from = fromMain ? pair.main() : pair.aside();
            if (startFrom(from, lanes, task)) {
                continue;
            }
            if (lanes.forward && laterSteps.suspect(task) && setAside++ < SET_ASIDE_AT_A_TIME) {
                task.trouble = task.trouble.waitingIn(null, task.trouble.dueMillis());
                move(task, from, lanes.held);
            } else if (!lanes.suspects(task)) {
                return;
            } else if (!fromMain) {
                asideOpen = false;
            } else if (setAside++ < SET_ASIDE_AT_A_TIME && !lanes.circuit.isDown()) {
                // In an outage this would only rewrite the backlog.
                move(task, from, pair.aside());
            } else {
                mainOpen = false;
            }
        }
    }

    private void startHeld(Lanes lanes) {
        Task task = next(lanes.held, false);
        while (task != null && mayCatchUp() && startFrom(lanes.held, lanes, task)) {
            task = next(lanes.held, false);
        }
    }

    private boolean mayCatchUp() {
        return catchUp.allows() && store.backpressure().hasRoom();
    }

    private boolean startFrom(TaskQueue queue, Lanes lanes, Task task) {
        Gate.Permit permit = starter.tryAcquire(lanes, task);
        if (permit != null) {
            queue.remove(task);
            catchUp.started(weightOf(task));
            starter.start(task, permit);
            if (lanes.forward) {
                store.service().layout().ifPresent(layout -> holdState(layout, task.subject));
            }
        }
        return permit != null;
    }

    /** The attempt and then its verdict both need the state, which would be two reads of the disk. */
    private <S> void holdState(Layout<S> layout, Slot subject) {
        store.attempt(tx -> tx.set(layout, subject, tx.get(layout, subject)));
    }

    private void move(Task task, TaskQueue from, TaskQueue to) {
        from.remove(task);
        task.subject = store.slots().current(task.subject);
        to.add(task);
    }

    private static @Nullable Task next(TaskQueue queue, boolean newest) {
        if (!queue.isDue()) {
            return null;
        }
        return newest ? queue.peekLast() : queue.peek();
    }

    private static boolean comesBefore(Task task, Task other, boolean newest) {
        return (task.place().compareTo(other.place()) > 0) == newest;
    }

    private static int weightOf(Task task) {
        return 1 + task.bytes() / Share.ORDINARY_BYTES;
    }
}
