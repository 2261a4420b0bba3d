package larkspur.saga.calls;

import java.util.List;
import java.util.stream.Stream;
import larkspur.rules.Call;
import larkspur.saga.gate.Gate;
import larkspur.saga.gate.Gate.Lane;
import larkspur.saga.transactions.ServiceStore;

/** One operation's way through the gate, with a queue for each lane. So no call waits behind one that the gate is holding back. */
final class Lanes {
    final Call.Operation operation;
    final Gate.Circuit circuit;

    /** In order of priority. */
    final List<TaskQueue> queues;

    private final boolean forward;

    Lanes(ServiceStore store, Outlet outlet, Call.Operation operation) {
        this.operation = operation;
        this.circuit = outlet.gate().circuit(operation.word());
        this.forward = operation.equals(outlet.caller().forwardOperation());
        this.queues = (forward
                        ? Stream.of(Lane.SECOND, Lane.RETRY, Lane.FIRST, Lane.REPLAY)
                        : Stream.of(Lane.SECOND, Lane.RETRY, Lane.URGENT))
                .map(lane -> new TaskQueue(store, outlet.caller().callFormat(), operation, lane))
                .toList();
    }

    TaskQueue queueOf(Task task) {
        Lane lane = task.retryLane != null ? task.retryLane : firstLaneOf(task.call);
        int index = 0;
        while (queues.get(index).lane() != lane) {
            index++;
        }
        return queues.get(index);
    }

    boolean isEmpty() {
        return queues.stream().allMatch(queue -> queue.peek() == null);
    }

    boolean anyDue() {
        for (int index = 0; index < queues.size(); index++) {
            if (queues.get(index).isDue()) {
                return true;
            }
        }
        return false;
    }

    private Lane firstLaneOf(Call call) {
        if (!forward) {
            return Lane.URGENT;
        }
        return call.replay() == 0 ? Lane.FIRST : Lane.REPLAY;
    }
}
