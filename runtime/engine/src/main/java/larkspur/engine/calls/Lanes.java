package larkspur.engine.calls;

import java.util.List;
import java.util.stream.Stream;
import larkspur.engine.calls.TaskQueue.Kind;
import larkspur.engine.gate.Gate;
import larkspur.engine.gate.Gate.Lane;
import larkspur.engine.transactions.ServiceStore;
import larkspur.spi.Call;

/** One operation's way through the gate, with two queues for each lane. So no call waits behind one that the gate is holding back. */
final class Lanes {
    /** One lane's queues. Calls that the gate {@linkplain Gate.Circuit#suspects suspects} wait aside. */
    record Pair(TaskQueue main, TaskQueue aside) {}

    final Call.Operation operation;
    final FencedCircuit circuit;
    final InheritedBacklog inherited;

    /** In order of priority. */
    final List<Pair> pairs;

    /** Calls of any lane that {@link LaterSteps} has held back. They go on as first attempts. */
    final TaskQueue held;

    final List<TaskQueue> queues;

    final boolean forward;

    Lanes(ServiceStore store, ProviderBinding binding, CallFences fences, Call.Operation operation) {
        this.operation = operation;
        this.circuit = new FencedCircuit(binding.gate().circuit(operation.word()), fences, operation);
        this.inherited = new InheritedBacklog(store, circuit);
        this.forward = operation.equals(binding.caller().forwardOperation());
        this.pairs = (forward
                        ? Stream.of(Lane.SECOND, Lane.RETRY, Lane.FIRST, Lane.REPLAY)
                        : Stream.of(Lane.SECOND, Lane.RETRY, Lane.URGENT))
                .map(lane -> new Pair(
                        new TaskQueue(store, binding, operation, lane, Kind.MAIN),
                        new TaskQueue(store, binding, operation, lane, Kind.ASIDE)))
                .toList();
        this.held = new TaskQueue(store, binding, operation, Lane.FIRST, Kind.HELD);
        this.queues = Stream.concat(pairs.stream().flatMap(pair -> Stream.of(pair.main, pair.aside)), Stream.of(held))
                .toList();
    }

    TaskQueue queueOf(Task task) {
        Pair pair = pairOf(task);
        return suspects(task) ? pair.aside : pair.main;
    }

    /** Whether it would overtake a task by starting now. Passing one that is suspected doesn't count, unless both are. */
    boolean hasOthersBefore(Task task) {
        Pair pair = pairOf(task);
        Task aside = pair.aside.peek();
        return pair.main.peek() != null || (aside != null && (suspects(task) || !suspects(aside)));
    }

    Lane laneOf(Task task) {
        if (task.trouble.dueMillis() == 0 && task.call.request().replacesAnEffect()) {
            // In any slower lane, the undos would outrun the calls that replace their effects.
            return Lane.URGENT;
        }
        Lane retryLane = task.trouble.retryLane();
        if (retryLane != null) {
            return retryLane;
        }
        if (!forward) {
            return Lane.URGENT;
        }
        return task.call.replay() == 0 ? Lane.FIRST : Lane.REPLAY;
    }

    boolean suspects(Task task) {
        return circuit.suspects(task);
    }

    /** Whether any call waits because it has failed, or because others have. */
    boolean hasRetries() {
        return queues.stream()
                .anyMatch(queue -> queue.nextDueMillis() != TaskQueue.NEVER
                        && (queue.lane() == Lane.SECOND
                                || queue.lane() == Lane.RETRY
                                || queue.equals(held)
                                || circuit.isDown()));
    }

    boolean isEmpty() {
        return nextDueMillis() == TaskQueue.NEVER;
    }

    long nextDueMillis() {
        long next = TaskQueue.NEVER;
        for (int index = 0; index < queues.size(); index++) {
            next = Math.min(next, queues.get(index).nextDueMillis());
        }
        return next;
    }

    /** A forward call that is urgent waits at the head of the first pair, since it is due before any retry. */
    private Pair pairOf(Task task) {
        Lane lane = laneOf(task);
        if (forward && lane == Lane.URGENT) {
            return pairs.getFirst();
        }
        int index = 0;
        while (pairs.get(index).main.lane() != lane) {
            index++;
        }
        return pairs.get(index);
    }
}
