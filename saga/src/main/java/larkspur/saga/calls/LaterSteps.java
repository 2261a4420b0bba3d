package larkspur.saga.calls;

import java.util.List;
import larkspur.saga.transactions.ServiceStore;

/**
 * Keeps a step from piling up orders at the later steps of its group while the disk is short, since an order takes most room halfway.
 *
 * <p>Calls that wait there may be failing by themselves, so other orders must still pass. Those that are like the failing ones stay
 * behind. The rest share an allowance of bytes, which an order gives back once it is through.
 */
final class LaterSteps {
    private final ServiceStore store;
    private List<Dispatcher> steps = List.of();

    /** Those that have a call due, while the disk is short. */
    private List<Dispatcher> waiting = List.of();

    /** The least that the steps have held since they began to wait. */
    private long leastBytes;

    private long allowanceBytes;

    LaterSteps(ServiceStore store) {
        this.store = store;
    }

    void set(List<Dispatcher> later) {
        steps = later;
    }

    /** Call it before each round of calls. */
    void look() {
        boolean waited = areWaiting();
        waiting = store.isShortOfDisk()
                ? steps.stream().filter(Dispatcher::hasForwardCallsDue).toList()
                : List.of();
        if (areWaiting()) {
            long bytes =
                    steps.stream().mapToLong(Dispatcher::forwardGrowthBytes).sum();
            leastBytes = waited ? Math.min(leastBytes, bytes) : bytes;
            // What a group may write in a pulse is its share of a quarter of the spare room, and shrinks as that is
            // used.
            allowanceBytes = store.backpressure().roomBytes() - (bytes - leastBytes);
        }
    }

    boolean areWaiting() {
        return !waiting.isEmpty();
    }

    /** @param inFlightBytes of the step's own forward calls, whose orders are on their way there */
    boolean admit(Task task, long inFlightBytes) {
        return waiting.isEmpty() || (inFlightBytes < allowanceBytes && !suspect(task));
    }

    boolean suspect(Task task) {
        for (int index = 0; index < waiting.size(); index++) {
            if (waiting.get(index).wouldSuspect(task)) {
                return true;
            }
        }
        return false;
    }
}
