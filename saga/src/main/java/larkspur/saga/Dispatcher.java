package larkspur.saga;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import larkspur.platform.Loop;
import larkspur.rules.Backoff;
import larkspur.rules.CallKeys;
import larkspur.rules.v1.Call;
import larkspur.saga.Participant.LedgerSource;
import larkspur.saga.Participant.Outlet;
import larkspur.saga.TaskQueue.Place;
import larkspur.saga.gate.Gate;
import larkspur.saga.gate.Gate.Lane;
import larkspur.saga.v1.Task;
import org.jspecify.annotations.Nullable;

/** Decides when a store's calls are made: it queues them, lets them through the gate, backs them off and gives them up. */
final class Dispatcher {
    private static final Duration GATE_POLL = Duration.ofMillis(5);
    private static final Duration GATE_POLL_WHILE_DOWN = Duration.ofMillis(50);
    private static final int ABANDONS_AT_A_TIME = 200;

    /** As long as the first back-off. */
    private static final Duration POSTPONEMENT = Duration.ofSeconds(1);

    private record Operation(boolean isForward, Gate.Circuit circuit, TaskQueue first, TaskQueue retries) {}

    private record Permits(Gate.Permit call, LookUp lookUp) {}

    private final Reign reign;
    private final Outlet outlet;
    private final List<LedgerSource> ledgers;
    private final Outage outage;
    private final CatchUp catchUp;
    private final Testament testament;
    private final Inheritance inheritance;
    /** In order of priority. */
    private final Map<String, Operation> operations = new LinkedHashMap<>();

    private final Operation forward;
    private final List<Call> arrivals = new ArrayList<>();
    /** In the order in which their entries commit. */
    private final Queue<Flight> grounded = new ArrayDeque<>();

    private boolean polling;

    Dispatcher(Reign reign, Outlet outlet, List<LedgerSource> ledgers, Testament testament, Inheritance inheritance) {
        this.ledgers = ledgers;
        this.testament = testament;
        this.inheritance = inheritance;
        this.reign = reign;
        this.outlet = outlet;
        this.outage = new Outage(reign, outlet);
        this.catchUp = new CatchUp(reign.world().loop().nanoTime());
        outlet.caller().followUpOperations().forEach(name -> open(name, Lane.URGENT));
        this.forward = open(outlet.caller().forwardOperation(), Lane.FIRST);
    }

    void check(Call call) {
        operationOf(call);
    }

    /** A call that can't go out at once is written when the entry is sealed, since by then it may have its turn. */
    void add(Call call) {
        if (polling || !arrivals.isEmpty() || !launch(call)) {
            arrivals.add(call);
            reign.requestSeal();
        }
    }

    void seal() {
        for (Operation operation : operations.values()) {
            startWaiting(operation, operation.retries());
            startWaiting(operation, operation.first());
        }
        arrivals.forEach(this::admit);
        arrivals.clear();
        pollWhileWaiting();
    }

    /** Returns whether it has more to do at once. */
    boolean upkeep() {
        outage.tick();
        if (forward.first().peek() == null && forward.retries().peek() == null) {
            outage.ping();
        }
        pollWhileWaiting();
        boolean more = giveUpWaiting(forward.retries());
        return giveUpWaiting(forward.first()) || more;
    }

    void deposed() {
        grounded.forEach(Flight::cancel);
        testament.execute();
    }

    Testament testament() {
        return testament;
    }

    Inheritance inheritance() {
        return inheritance;
    }

    /** Runs a flight's next request once what has been written for it is committed. */
    void whenCommitted(Flight flight, Runnable request) {
        grounded.add(flight);
        reign.store().whenCommitted(() -> {
            grounded.remove();
            request.run();
        });
    }

    /** The same call under its next key, which is not in doubt. The count commits before the key is used. */
    static Call.Builder rekey(Call call) {
        int tries = call.getTries() + 1;
        return call.toBuilder()
                .setTries(tries)
                .setKey(CallKeys.of(call.getReference(), call.getOperation(), tries))
                .clearInDoubt();
    }

    boolean needsReconciling(Call call) {
        return call.getIncarnation() != reign.header().incarnation();
    }

    boolean isExpired(Call call) {
        return call.getDeadline() != 0
                && call.getDeadline() <= reign.world().wallClock().millis();
    }

    /** A task that has left its queue could not go on, through no fault of its provider. */
    void postpone(Task task) {
        operationOf(task.getCall())
                .retries()
                .add(new Place(reign.elapsedMillis() + POSTPONEMENT.toMillis(), nextNumber()), task);
        catchUp.queued(weightOf(task.getCall()));
    }

    void answered(Call call) {
        if (isForward(call)) {
            outage.answered();
        }
    }

    /** A task that had left its queue is back in its place. */
    void requeued(Call call) {
        catchUp.queued(weightOf(call));
        pollWhileWaiting();
    }

    /** A task that has left its queue has failed. It backs off, or is given up if its budget was spent when this attempt began. */
    void failed(Task task, long tookMillis, String error) {
        long now = reign.elapsedMillis();
        long failing = task.hasFailingSince() ? failingMillis(task) : Math.max(failingMillis(task), tookMillis);
        Task failed =
                task.toBuilder().setFailingSince(now - failing).setError(error).build();
        Call call = task.getCall();
        long wait = Backoff.of(call.getSubject()).nextAttemptAt(failing) - failing;
        long due = now + wait;
        if (wasSpent(failed, tookMillis)) {
            if (abandon(failed)) {
                return;
            }
        } else if (isForward(call)) {
            long left = outlet.retryBudget().toMillis() - failing;
            long nextIn = needsReconciling(call) ? wait : Math.clamp(left, 0, wait);
            due = now + nextIn;
            reign.attempt(
                    tx -> outlet.caller().onDelayed(tx, call, Duration.ofMillis(failing), Duration.ofMillis(nextIn)));
        }
        operationOf(call).retries().add(new Place(due, nextNumber()), failed);
        catchUp.queued(weightOf(call));
    }

    private Operation open(String name, Lane lane) {
        Operation operation = new Operation(
                lane == Lane.FIRST,
                outlet.gate().circuit(name),
                new TaskQueue(reign.rows(), reign.share(), name, lane),
                new TaskQueue(reign.rows(), reign.share(), name, Lane.RETRY));
        operations.put(name, operation);
        return operation;
    }

    private void admit(Call call) {
        if (!launch(call)) {
            Place place = new Place(0, nextNumber());
            operationOf(call)
                    .first()
                    .add(place, newTask().setCall(keyedIfNew(call)).build());
            catchUp.queued(weightOf(call));
        }
    }

    /** Starts a new call, unless others wait before it or the gate is shut. */
    private boolean launch(Call call) {
        Operation operation = operationOf(call);
        TaskQueue queue = operation.first();
        Permits permits = queue.peek() == null ? tryAcquire(operation, queue, call) : null;
        if (permits != null) {
            Place place = new Place(0, nextNumber());
            queue.addTaken(place, flight(queue, place, permits).start(newTask(), keyedIfNew(call)));
        }
        return permits != null;
    }

    private Task.Builder newTask() {
        return Task.newBuilder().setOutageMillis(outage.startMillis());
    }

    private static Call.Builder keyedIfNew(Call call) {
        return call.getKey().isEmpty() ? rekey(call) : call.toBuilder();
    }

    private Flight flight(TaskQueue queue, Place place, Permits permits) {
        return new Flight(reign, outlet, this, queue, place, permits.call(), permits.lookUp());
    }

    private void startWaiting(Operation operation, TaskQueue queue) {
        while (catchUp.allows() && isDue(queue) && reign.backpressure().hasRoom()) {

            // The oldest may be failing by themselves, so a newer order makes the better probe.
            boolean probe = queue.lane() == Lane.FIRST && operation.circuit().isDown();
            Map.Entry<Place, Task> next = Objects.requireNonNull(probe ? queue.peekLast() : queue.peek());
            Task task = next.getValue();
            Permits permits = tryAcquire(operation, queue, task.getCall());
            if (permits == null) {
                return;
            }
            queue.take(next.getKey());
            catchUp.started(weightOf(task.getCall()));
            queue.update(
                    next.getKey(),
                    flight(queue, next.getKey(), permits).start(task.toBuilder(), task.getCall().toBuilder()));
        }
    }

    private boolean isDue(TaskQueue queue) {
        Map.Entry<Place, Task> next = queue.peek();
        return next != null && next.getKey().dueMillis() <= reign.elapsedMillis();
    }

    private void pollWhileWaiting() {
        if (polling) {
            return;
        }
        boolean waiting = false;
        boolean hopeful = false;
        for (Operation operation : operations.values()) {
            boolean due = isDue(operation.first()) || isDue(operation.retries());
            waiting |= due;
            boolean down = due && operation.circuit().isDown();
            hopeful |= due && !down;
            if (down) {
                catchUp.outage();
            }
        }
        if (!waiting) {
            catchUp.caughtUp();
        } else {
            polling = true;
            Loop loop = reign.world().loop();
            Duration delay = hopeful ? GATE_POLL : GATE_POLL_WHILE_DOWN;
            long setAt = loop.nanoTime();
            loop.schedule(delay, () -> {
                polling = false;
                catchUp.polled(
                        setAt,
                        setAt + delay.toNanos(),
                        loop.nanoTime(),
                        reign.share().stores());
                if (reign.isCurrent()) {
                    reign.requestSeal();
                }
            });
        }
    }

    /**
     * A task whose budget is spent still gets its turn, unless a call that left after the budget's end has shown that turn to be
     * hopeless. The provider may have come back at the last moment.
     */
    private boolean giveUpWaiting(TaskQueue queue) {
        Map.Entry<Place, Task> oldest = queue.peek();
        if (oldest != null && wasSpent(oldest.getValue(), 0)) {
            forward.circuit().hastenProbe();
        }
        Optional<Duration> hopeless =
                forward.circuit().lastFoundHopeless().filter(_ -> queue.lane() == Lane.RETRY || outage.isDown());
        Predicate<Task> over = task -> hasExpired(task)
                || (hopeless.isPresent() && wasSpent(task, hopeless.get().toMillis()));
        boolean any = false;
        for (Map.Entry<Place, Task> waiting : queue.waiting(over, ABANDONS_AT_A_TIME)) {
            if (!reign.backpressure().hasRoom()) {
                break;
            }
            Task task = waiting.getValue();
            if (hasExpired(task)
                    ? reign.attempt(tx -> outlet.caller().onExpired(tx, task.getCall())) == null
                    : abandon(task)) {
                queue.remove(waiting.getKey());
                any = true;
            }
        }
        return any;
    }

    /** A call that needs reconciling may have succeeded long ago, so it is neither expired nor spent. */
    private boolean hasExpired(Task task) {
        return isExpired(task.getCall()) && !needsReconciling(task.getCall());
    }

    private boolean abandon(Task task) {
        String error = task.getError().isEmpty() ? "not tried: the provider was down throughout" : task.getError();
        return reign.attempt(tx -> outlet.caller().onAbandoned(tx, task.getCall(), error)) == null;
    }

    private boolean wasSpent(Task task, long millisAgo) {
        return isForward(task.getCall())
                && !needsReconciling(task.getCall())
                && failingMillis(task) - millisAgo >= outlet.retryBudget().toMillis();
    }

    /** Until a call has failed itself, only an outage spends its budget. Waiting for a turn at a healthy provider is free. */
    private long failingMillis(Task task) {
        return Math.max(
                0,
                task.hasFailingSince()
                        ? reign.elapsedMillis() - task.getFailingSince()
                        : outage.spentMillis() - task.getOutageMillis());
    }

    private boolean isForward(Call call) {
        return call.getOperation().equals(outlet.caller().forwardOperation());
    }

    private Operation operationOf(Call call) {
        return Objects.requireNonNull(operations.get(call.getOperation()), "the service has no such operation");
    }

    private long nextNumber() {
        long number = reign.header().read().getLastTask() + 1;
        reign.header().change().setLastTask(number);
        return number;
    }

    private @Nullable Permits tryAcquire(Operation operation, TaskQueue queue, Call call) {
        if (operation.isForward() && !reign.share().hasRoomForForwardCall()) {
            return null;
        }
        // Whether to capture or undo depends only on what this provider has done.
        LookUp lookUp = operation.isForward() && needsReconciling(call) ? LookUp.tryAcquire(ledgers) : LookUp.NOWHERE;
        if (lookUp == null) {
            return null;
        }
        Gate.Permit permit = operation.circuit().tryAcquire(queue.lane());
        if (permit == null) {
            lookUp.cancel();
            return null;
        }
        return new Permits(permit, lookUp);
    }

    private static int weightOf(Call call) {
        return 1 + call.getRequest().size() / Share.ORDINARY_BYTES;
    }
}
