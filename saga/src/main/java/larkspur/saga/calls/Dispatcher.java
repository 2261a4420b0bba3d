package larkspur.saga.calls;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import larkspur.platform.Loop;
import larkspur.rules.Backoff;
import larkspur.rules.Call;
import larkspur.rules.Caller;
import larkspur.rules.RecordReader;
import larkspur.saga.calls.Task.Place;
import larkspur.saga.flow.CatchUp;
import larkspur.saga.flow.Share;
import larkspur.saga.gate.Gate;
import larkspur.saga.gate.Gate.Lane;
import larkspur.saga.routing.LeaderRouter;
import larkspur.saga.transactions.OpenTransaction;
import larkspur.saga.transactions.ServiceStore;
import larkspur.saga.transactions.Slot;
import org.jspecify.annotations.Nullable;

/** Decides when a store's calls are made: it queues them, lets them through the gate, backs them off and gives them up. */
public final class Dispatcher {
    static final Duration GATE_POLL = Duration.ofMillis(5);
    private static final Duration GATE_POLL_WHILE_DOWN = Duration.ofMillis(50);
    private static final int ABANDONS_AT_A_TIME = 200;
    private static final int SET_ASIDE_AT_A_TIME = 50;

    /** Between a look-up and its call. A limiter of one request a second is passed in the end, and a budget is overrun by little. */
    private static final long LEAST_PAUSE_MILLIS = 100;

    private static final long LONGEST_PAUSE_MILLIS = 1700;
    private static final int FAILING_PER_PAUSE = 16;

    /** As long as the first back-off. */
    private static final Duration POSTPONEMENT = Duration.ofSeconds(1);

    private record Permits(Gate.Permit call, LookUp lookUp) {}

    private final ServiceStore store;
    private final Outlet outlet;
    private final Caller caller;
    private final List<LedgerSource> ledgers;
    private final OutageTimer outage;
    private final OutageElsewhere elsewhere;
    private final CatchUp catchUp;
    private final VerdictHandover handover;
    private final InheritedVerdicts inherited;

    /** In order of priority. */
    private final List<Lanes> operations = new ArrayList<>();

    private final Lanes forward;
    private final LaterSteps laterSteps;
    private final Scouting scouting;
    private final LateCalls lateCalls;
    final ProviderFences fences;
    private final List<Task> arrivals = new ArrayList<>();
    private final long beganMillis;
    private boolean polling;
    private long forwardBytesInFlight;
    private long parkedBytes;
    private boolean failingElsewhere;

    public Dispatcher(
            ServiceStore store,
            Outlet outlet,
            List<LedgerSource> ledgers,
            LeaderRouter router,
            InheritedVerdicts inherited) {
        this.store = store;
        this.outlet = outlet;
        this.caller = outlet.caller();
        this.ledgers = ledgers;
        this.beganMillis = store.elapsedMillis();
        this.inherited = inherited;
        this.handover = new VerdictHandover(store.world().loop(), router, store.id());
        this.outage = new OutageTimer(store, outlet);
        this.elsewhere = new OutageElsewhere(store, ledgers);
        this.catchUp = new CatchUp(store.world().loop().nanoTime());
        this.laterSteps = new LaterSteps(store);
        this.scouting = new Scouting(store, outlet);
        this.fences = new ProviderFences(store.fence(), outlet.provider());
        this.lateCalls = new LateCalls(store, outlet.provider());
        caller.followUpOperations().forEach(operation -> operations.add(new Lanes(store, outlet, operation)));
        this.forward = new Lanes(store, outlet, caller.forwardOperation());
        operations.add(forward);
    }

    /** Reads a call that an earlier leader had in flight. */
    public Slot.Pin recover(Slot subject, RecordReader record) {
        return Task.read(store.number(), caller.callFormat(), subject, record);
    }

    /** Sends the recovered calls back to their places, to pass this node's gate. */
    public void start() {
        for (Slot.Pin pin : store.slots().pinsOf(store.number())) {
            store.backpressure().whenRoom(() -> putBack((Task) pin));
        }
    }

    public void check(Call call) {
        lanesOf(call);
    }

    /** A call that can't go out at once is queued when the entry is sealed, since by then it may have its turn. */
    public void add(Slot subject, Call call) {
        Task task = new Task(
                store.number(),
                caller.callFormat(),
                subject,
                call,
                new Place(0, store.header().nextTask()));
        task.outageMillis = outage.startMillis();
        if (isForward(call)) {
            scouting.arrived();
        }
        if (asksElsewhere(task)) {
            elsewhere.add(task, outlet.retryBudget());
        }
        if (polling || !arrivals.isEmpty() || !launch(task)) {
            arrivals.add(task);
            store.requestSeal();
        }
    }

    /** Names the steps of its group that an order reaches after this one. */
    public void precede(List<Dispatcher> later) {
        laterSteps.set(later);
    }

    public void seal() {
        laterSteps.look();
        for (Lanes lanes : operations) {
            startHeld(lanes);
            for (Lanes.Pair pair : lanes.pairs) {
                startWaiting(lanes, pair);
            }
        }
        for (Task task : arrivals) {
            if (!launch(task)) {
                enqueue(task);
            }
        }
        arrivals.clear();
        pollWhileWaiting();
    }

    /** Returns whether it has more to do at once. */
    public boolean upkeep() {
        outage.tick();
        boolean asking = !ledgers.isEmpty()
                && forward.queues.stream().map(TaskQueue::peek).anyMatch(task -> task != null && asksElsewhere(task));
        elsewhere.tick(asking && !outage.isDown() && forward.circuit.heldFor().isZero());
        if (outage.isDown()) {
            elsewhere.forgetReports();
        }
        // Calls that are held back, or whose look-ups fail at another provider, can't be the probes either.
        // Those that are paced may all be bad ones.
        if (forward.isEmpty()
                || laterSteps.mayHoldBack()
                || failingElsewhere
                || (asking && LookUp.isHeldBack(ledgers))
                || outage.isPacing()) {
            outage.ping();
        }
        pollWhileWaiting();
        boolean more = caller.watchFollowUps(
                store::attemptPiece,
                operation -> outlet.gate().circuit(operation.word()).isDown(),
                outlet.retryBudget());
        for (TaskQueue queue : forward.queues) {
            more |= giveUpWaiting(queue);
            more |= elsewhere.report(queue, this::reportElsewhere);
        }
        return more;
    }

    public void deposed() {
        List<Long> awaited = new ArrayList<>();
        for (Slot.Pin pin : store.slots().pinsOf(store.number())) {
            Task task = (Task) pin;
            if (task.attempt != null && task.attempt.interrupt()) {
                awaited.add(task.place.number());
            }
        }
        handover.begin(awaited);
    }

    boolean hasForwardCallsDue() {
        return forward.anyDue();
    }

    /** Whether only a new call can show if its forward operation works, and it is time for one. */
    boolean wantsAScout() {
        return scouting.wantsOne(forwardBytesInFlight == 0 && arrivals.isEmpty() && forward.isEmpty());
    }

    /** Has the service park the task's call, which keeps its room. Returns what the rule threw, or null. */
    @Nullable
    RuntimeException park(Task task, Consumer<OpenTransaction> rule) {
        RuntimeException failure = store.attempt(rule);
        if (failure == null && isForward(task.call)) {
            parkedBytes += task.bytes();
            scouting.parked();
        }
        return failure;
    }

    void decided(Task task) {
        lanesOf(task.call).blockedKeys.decided();
        if (isForward(task.call)) {
            // Nothing says when a parked call is gone, so each verdict makes up for one.
            parkedBytes = Math.max(0, parkedBytes - task.bytes());
            scouting.decided();
        }
    }

    /** By how much its forward calls, whether they wait, are in flight or are parked, have grown in this term. */
    long forwardGrowthBytes() {
        return forwardBytesInFlight
                + parkedBytes
                + forward.queues.stream().mapToLong(TaskQueue::growthBytes).sum()
                + arrivals.stream()
                        .filter(task -> isForward(task.call))
                        .mapToLong(Task::bytes)
                        .sum();
    }

    /** Whether the gate would suspect this step's call for the subject of an earlier step's task. */
    boolean wouldSuspect(Task earlier) {
        return forward.circuit.suspects(() -> outlet.provider().traitsOf(earlier.subject, earlier.call));
    }

    void addBytesInFlight(Call call, int bytes) {
        store.share().addBytesInFlight(bytes);
        forwardBytesInFlight += isForward(call) ? bytes : 0;
    }

    VerdictHandover handover() {
        return handover;
    }

    LateCalls lateCalls() {
        return lateCalls;
    }

    InheritedVerdicts inherited() {
        return inherited;
    }

    /** A deadline can't be judged until this node knows the provider's time, and the look-up's answer brings that. */
    boolean needsReconciling(Task task) {
        return task.call.incarnation() != store.header().incarnation()
                || (task.call.deadline() != 0 && !store.world().providerTime().isChecked(task.subject.key()));
    }

    /** A call that needs reconciling may have succeeded long ago, and one in doubt may yet. Neither expires before that is known. */
    boolean hasExpired(Task task) {
        Call call = task.call;
        return call.deadline() != 0
                && call.deadline() <= store.world().providerTime().millis(task.subject.key())
                && !call.inDoubt()
                && !needsReconciling(task);
    }

    void answered(Call call) {
        if (isForward(call)) {
            outage.answered();
        }
    }

    /** Takes a task out of its slot, for good unless it is queued again. */
    void land(Task task) {
        task.attempt = null;
        store.slots().unpin(task.subject, task);
    }

    /** A task that was in flight waits again, in its old place. */
    void putBack(Task task) {
        land(task);
        enqueue(task);
        pollWhileWaiting();
    }

    /** Whether the provider's 429s are for this call's own sake, which makes them failures like any other. */
    boolean isSingledOut(Task task) {
        return lanesOf(task.call).circuit.singlesOut(task.throttles);
    }

    /** A task that was in flight has been throttled. If that goes on it stands aside, so as not to take every turn of its queue. */
    void throttled(Task task) {
        // A call in doubt spends the other half between its look-up and its next key.
        long wait = Gate.waitMillisAfter(task.throttles) / (task.call.inDoubt() ? 2 : 1);
        if (wait == 0) {
            putBack(task);
        } else {
            land(task);
            waitIn(task.retryLane == null ? Lane.SECOND : task.retryLane, task, jittered(task, wait));
        }
    }

    /** A task in flight has had its key closed. Its call follows after a pause, which grows for as long as it has no luck. */
    void closed(Task task) {
        land(task);
        long pause = Math.max(failingMillis(task) / FAILING_PER_PAUSE, Gate.waitMillisAfter(task.throttles) / 2);
        waitIn(Lane.SECOND, task, jittered(task, Math.clamp(pause, LEAST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS)));
    }

    /** A task in flight has found its key closed already, as it may be after a restore. */
    void blocked(Task task) {
        long wait = lanesOf(task.call).blockedKeys.waitMillis(task.subject.key(), store.elapsedMillis());
        if (wait < LEAST_PAUSE_MILLIS) {
            closed(task);
        } else {
            land(task);
            waitIn(Lane.SECOND, task, wait);
        }
    }

    private static long jittered(Task task, long millis) {
        return millis * Backoff.of(task.subject.key()).firstWaitMillis() / 1000;
    }

    /** A task that has landed could not go on, through no fault of its provider. */
    void postpone(Task task) {
        retryIn(task, POSTPONEMENT.toMillis());
    }

    /** A task that has landed has failed. It backs off, or is given up if its budget was spent when this attempt began. */
    void failed(Task task, long tookMillis, String error) {
        long failing =
                task.failingSince != Task.NOT_FAILING ? failingMillis(task) : Math.max(failingMillis(task), tookMillis);
        task.failingSince = store.elapsedMillis() - failing;
        task.error = error;
        if (isForward(task.call)) {
            scouting.failed();
        }
        long wait = Backoff.of(task.subject.key()).nextAttemptAt(failing) - failing;
        if (wasSpent(task, tookMillis)) {
            if (!abandon(task, false)) {
                retryIn(task, wait);
            }
        } else if (isForward(task.call)) {
            long nextIn = Math.clamp(outlet.retryBudget().toMillis() - spentMillis(task), 0, wait);
            store.attempt(tx -> caller.onDelayed(
                    tx, task.subject, task.call, Duration.ofMillis(failing), Duration.ofMillis(nextIn)));
            retryIn(task, nextIn);
        } else {
            List<Duration> wanted = new ArrayList<>(1);
            store.attempt(tx -> caller.onFollowUpFailed(tx, task.subject, task.call, error, outlet.retryBudget())
                    .ifPresent(wanted::add));
            retryIn(
                    task,
                    wanted.isEmpty() ? wait : Math.min(wait, wanted.getFirst().toMillis()));
        }
    }

    /** A task that has landed could not be looked up at another provider. That spends its budget, but is no fault of its own's. */
    void failedElsewhere(Task task, String error) {
        failingElsewhere = true;
        task.failingSince = store.elapsedMillis() - failingMillis(task);
        task.error = error;
        if (!wasSpent(task, 0) || !abandon(task, true)) {
            reportElsewhere(task);
            postpone(task);
        }
    }

    private void reportElsewhere(Task task) {
        if (asksElsewhere(task)) {
            Duration failing = Duration.ofMillis(failingMillis(task));
            store.attempt(tx -> caller.onDelayedElsewhere(
                    tx, store.slots().current(task.subject), task.call, failing, POSTPONEMENT));
        }
    }

    /** Whether to capture or undo depends only on what the call's own provider has done. */
    private boolean asksElsewhere(Task task) {
        return isForward(task.call) && needsReconciling(task);
    }

    void answeredElsewhere() {
        failingElsewhere = false;
    }

    /** Notes an answer to a look-up that can't be used. Returns whether to give up a call that only a look-up can settle. */
    boolean hasStayedUnusable(Task task) {
        if (task.unusableSince == 0) {
            task.unusableSince = store.elapsedMillis();
        }
        return (!isForward(task.call) || needsReconciling(task))
                && store.elapsedMillis() - task.unusableSince >= Caller.LOOK_UP_PATIENCE.toMillis();
    }

    /** Returns whether the service has taken the call back. */
    boolean expire(Task task) {
        return park(task, tx -> caller.onExpired(tx, store.slots().current(task.subject), task.call)) == null;
    }

    private boolean abandon(Task task, boolean failedElsewhere) {
        String error = task.error.isEmpty() ? "not tried: the provider was down throughout" : task.error;
        return park(task, tx -> {
                    Slot subject = store.slots().current(task.subject);
                    if (failedElsewhere) {
                        caller.onAbandonedElsewhere(tx, subject, task.call, error);
                    } else {
                        caller.onAbandoned(tx, subject, task.call, error);
                    }
                })
                == null;
    }

    private void retryIn(Task task, long millis) {
        waitIn(task.retryLane == null ? Lane.SECOND : Lane.RETRY, task, millis);
    }

    private void waitIn(Lane lane, Task task, long millis) {
        task.retryLane = lane;
        task.place = new Place(store.elapsedMillis() + millis, store.header().nextTask());
        enqueue(task);
    }

    private void enqueue(Task task) {
        task.subject = store.slots().current(task.subject);
        lanesOf(task.call).queueOf(task).add(task);
        catchUp.queued(weightOf(task));
    }

    /** Starts a new task, unless others wait before it or the gate is shut. */
    private boolean launch(Task task) {
        Lanes lanes = lanesOf(task.call);
        Permits permits = lanes.hasOthersBefore(task) ? null : tryAcquire(lanes, task);
        if (permits != null) {
            start(task, permits);
        }
        return permits != null;
    }

    private void start(Task task, Permits permits) {
        task.subject = store.slots().pin(task.subject, task);
        task.attempt = new CallAttempt(store, outlet, this, task, permits.call(), permits.lookUp());
        store.whenCommitted(task.attempt);
    }

    /** Takes a lane's two queues as one, but for tasks that are suspected: those go last, and hold up no other. */
    private void startWaiting(Lanes lanes, Lanes.Pair pair) {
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
            if (isForward(task.call) && laterSteps.suspect(task) && setAside++ < SET_ASIDE_AT_A_TIME) {
                task.retryLane = null;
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
        Permits permits = tryAcquire(lanes, task);
        if (permits != null) {
            queue.remove(task);
            catchUp.started(weightOf(task));
            start(task, permits);
        }
        return permits != null;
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
        return (task.place.compareTo(other.place) > 0) == newest;
    }

    private void pollWhileWaiting() {
        if (polling) {
            return;
        }
        boolean waiting = false;
        boolean hopeful = false;
        for (Lanes lanes : operations) {
            boolean due = lanes.anyDue();
            waiting |= due;
            boolean down = due && lanes.circuit.isDown();
            hopeful |= due && !down;
            if (down) {
                catchUp.outage();
            }
        }
        if (!waiting) {
            catchUp.caughtUp();
            return;
        }
        polling = true;
        Loop loop = store.world().loop();
        Duration delay = hopeful ? GATE_POLL : GATE_POLL_WHILE_DOWN;
        long setAt = loop.nanoTime();
        loop.schedule(delay, () -> {
            polling = false;
            catchUp.polled(
                    setAt,
                    setAt + delay.toNanos(),
                    loop.nanoTime(),
                    store.share().stores());
            if (store.isCurrent()) {
                store.requestSeal();
            }
        });
    }

    /**
     * A task whose budget is spent still gets its turn, unless a call that left after the budget's end has shown that turn to be
     * hopeless. The provider may have come back at the last moment.
     */
    private boolean giveUpWaiting(TaskQueue queue) {
        Task oldest = queue.peek();
        if (oldest == null) {
            return false;
        }
        if (wasSpent(oldest, 0)) {
            forward.circuit.hastenProbe();
        }
        Optional<Duration> hopeless =
                forward.circuit.lastFoundHopeless().filter(_ -> queue.lane() == Lane.RETRY || outage.isDown());
        Optional<Duration> hopelessElsewhere =
                failingElsewhere || elsewhere.isFailing() ? LookUp.lastFoundHopeless(ledgers) : Optional.empty();
        Predicate<Task> overElsewhere = task -> hopelessElsewhere.isPresent()
                && needsReconciling(task)
                && wasSpent(task, hopelessElsewhere.get().toMillis());
        Predicate<Task> over = task -> hasExpired(task)
                || overElsewhere.test(task)
                || (hopeless.isPresent() && wasSpent(task, hopeless.get().toMillis()));
        List<Task> overdue = new ArrayList<>(queue.waiting(over, ABANDONS_AT_A_TIME));
        if (!queue.lane().isFirstAttempt() && (hopeless.isPresent() || hopelessElsewhere.isPresent())) {
            // Retries are not in order of age, and in an outage those in memory don't make way.
            overdue.addAll(queue.sweep(over));
        }
        boolean any = false;
        for (Task task : overdue) {
            if (store.backpressure().hasRoom()
                    && (hasExpired(task) ? expire(task) : abandon(task, overElsewhere.test(task)))) {
                queue.remove(task);
                any = true;
            }
        }
        return any;
    }

    private boolean wasSpent(Task task, long millisAgo) {
        return isForward(task.call)
                && spentMillis(task) - millisAgo >= outlet.retryBudget().toMillis();
    }

    /** The outage that a call knew before a cold start may have ended at a time which a restore has forgotten. */
    private long spentMillis(Task task) {
        return needsReconciling(task)
                ? Math.min(failingMillis(task), store.elapsedMillis() - beganMillis)
                : failingMillis(task);
    }

    /** Until a call has failed itself, only an outage spends its budget. Waiting for a turn at a healthy provider is free. */
    private long failingMillis(Task task) {
        return Math.max(
                0,
                task.failingSince != Task.NOT_FAILING
                        ? store.elapsedMillis() - task.failingSince
                        : outage.spentMillis()
                                - task.outageMillis
                                + (asksElsewhere(task) ? elsewhere.waitedMillis(task) : 0));
    }

    private boolean isForward(Call call) {
        return call.operation().equals(forward.operation);
    }

    Lanes lanesOf(Call call) {
        for (int index = 0; index < operations.size(); index++) {
            if (operations.get(index).operation.equals(call.operation())) {
                return operations.get(index);
            }
        }
        throw new IllegalArgumentException(
                store.id() + " has no operation " + call.operation().word());
    }

    private @Nullable Permits tryAcquire(Lanes lanes, Task task) {
        Call call = task.call;
        Lane lane = lanes.laneOf(task);
        if (!store.share().hasRoomForCall(isForward(call))
                || (isForward(call) && !(outage.allowsCall() && laterSteps.admit(task, forwardBytesInFlight)))) {
            return null;
        }
        LookUp lookUp = asksElsewhere(task) ? LookUp.tryAcquire(ledgers, lane, task.throttles) : LookUp.NOWHERE;
        if (lookUp == null) {
            return null;
        }
        Gate.Permit permit = lanes.circuit.tryAcquire(lane, task.throttles, task.traitsAt(outlet.provider()));
        if (permit == null) {
            lookUp.cancel();
            return null;
        }
        if (isForward(call)) {
            outage.called();
        }
        return new Permits(permit, lookUp);
    }

    private static int weightOf(Task task) {
        return 1 + task.bytes() / Share.ORDINARY_BYTES;
    }
}
