package larkspur.engine.calls;

import java.util.List;
import larkspur.engine.transactions.ServiceStore;

/**
 * Keeps a step from piling up orders at the later steps of its group while the disk is short, since an order takes most room halfway.
 *
 * <p>Calls that wait there may be failing by themselves, so other orders must still pass. Those that are like the failing ones stay
 * behind. The rest share an allowance of bytes, which an order gives back once it is through, and keeps if it is parked there.
 */
final class LaterSteps {
    /** Several pulses, each of which renews the room, so that the group's own writes can't make the allowance look used up. */
    private static final long USED_UP_AFTER_MILLIS = 1000;

    private final ServiceStore store;
    private List<Dispatcher> steps = List.of();

    /** The later steps that have a call due, while the disk is short. */
    private List<Dispatcher> waiting = List.of();

    private boolean limiting;

    /** The least that the steps have held since the disk became short. */
    private long leastBytes;

    private long lastBytes;
    private long allowanceBytes;

    /** When the allowance last had something left, or got something back. */
    private long openAtMillis;

    private boolean allowanceIsUsedUp;

    LaterSteps(ServiceStore store) {
        this.store = store;
    }

    void set(List<Dispatcher> later) {
        steps = later;
    }

    /** Updates the allowance. Call it before each round of calls. */
    void look() {
        boolean limited = limiting;
        limiting = store.isShortOfDisk() && !steps.isEmpty();
        if (!limiting) {
            waiting = List.of();
            return;
        }
        waiting = steps.stream().filter(Dispatcher::hasForwardCallsDue).toList();
        long bytes = steps.stream().mapToLong(Dispatcher::forwardGrowthBytes).sum();
        leastBytes = limited ? Math.min(leastBytes, bytes) : bytes;
        allowanceBytes = leftOfAllowance(bytes - leastBytes, !limited || bytes < lastBytes);
        lastBytes = bytes;
        if (allowanceBytes <= 0 && steps.stream().allMatch(Dispatcher::wantsAScout)) {
            // Parked orders make no calls, so one order at a time must find out whether the steps work again.
            allowanceBytes = 1;
        }
    }

    /**
     * The spare room doubles and halves with checkpoints and merges. So an allowance that is used up stays so until an order gets
     * through, or each new peak would send more orders to get stuck, in room that is about to go again.
     */
    private long leftOfAllowance(long takenBytes, boolean renewed) {
        long now = store.elapsedMillis();
        if (!renewed && allowanceIsUsedUp) {
            return 0;
        }
        // What a group may write in a pulse is its share of a quarter of the spare room, and shrinks as that is used.
        long leftBytes = store.backpressure().roomBytes() - takenBytes;
        if (renewed || leftBytes > 0 || store.backpressure().isStalled()) {
            openAtMillis = now;
        }
        allowanceIsUsedUp = now - openAtMillis >= USED_UP_AFTER_MILLIS;
        return leftBytes;
    }

    boolean mayHoldBack() {
        return limiting && (!waiting.isEmpty() || allowanceBytes <= 0);
    }

    /** @param inFlightBytes of the step's own forward calls, whose orders are on their way there */
    boolean admit(Task task, long inFlightBytes) {
        return !limiting || (inFlightBytes < allowanceBytes && !suspect(task));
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
