package larkspur.engine.flow;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import larkspur.replication.Store;

/**
 * Holds a group's work back while too many of its writes are uncommitted. That bounds the heap that they take, and the size of
 * an entry, whatever the size of the orders and however many answers arrive at once.
 */
public final class Backpressure {
    /** For all the groups that a node leads. A sale's writes fill it in about a second, which is many commits. */
    private static final long MOST_UNCOMMITTED_BYTES = 8 << 20;

    /** An entry of this size takes a slow node some tens of milliseconds to write, send and apply. */
    private static final long MOST_FOR_ONE_GROUP = 2 << 20;

    /** About what a shard gets in the three seconds that a request may wait. */
    private static final int BACKED_UP = 4096;

    private final Store store;

    /** Whether the store's term still lasts. */
    private final BooleanSupplier isCurrent;

    /** What the open entry will gain when it is sealed. */
    private final LongSupplier unsealedBytes;

    private final IntSupplier groupsLed;
    private final int shares;
    private final Queue<Runnable> waiting = new ArrayDeque<>();

    /** @param shares how many times the limit this kind of work may fill, so that it goes on while lesser work waits */
    public Backpressure(
            Store store, BooleanSupplier isCurrent, LongSupplier unsealedBytes, IntSupplier groupsLed, int shares) {
        this.isCurrent = isCurrent;
        this.unsealedBytes = unsealedBytes;
        this.shares = shares;
        this.store = store;
        this.groupsLed = groupsLed;
    }

    /** Whether work that could as well be done later may be done now. It also waits while the disks have no room for it. */
    public boolean hasRoom() {
        return isFlowing() && !isStalled();
    }

    /** Whether the disks have no room just now for writes that can wait. */
    public boolean isStalled() {
        return roomBytes() <= 0;
    }

    /** How much such writes may still take before the disks are next looked at. */
    public long roomBytes() {
        return store.roomBytes() - unsealedBytes.getAsLong();
    }

    /** Whether work that must be done in any case, or that frees room on the disks, may be done now. */
    public boolean isFlowing() {
        return waiting.isEmpty() && isUnderLimit();
    }

    /** Whether so much waits that new work had better be turned away. */
    public boolean isBackedUp() {
        return waiting.size() >= BACKED_UP;
    }

    /** Runs the task now, or after enough has committed. It is dropped if the term has ended, or ends first. */
    public void whenRoom(Runnable task) {
        if (!isCurrent.getAsBoolean()) {
            return;
        }
        if (isFlowing()) {
            task.run();
            return;
        }
        waiting.add(task);
        if (waiting.size() == 1) {
            store.whenCommitted(this::resume);
        }
    }

    private void resume() {
        // A task stays in the queue while it runs, so that one which it adds goes behind the others.
        while (!waiting.isEmpty() && isUnderLimit()) {
            waiting.element().run();
            waiting.remove();
        }
        if (!waiting.isEmpty()) {
            store.whenCommitted(this::resume);
        }
    }

    private boolean isUnderLimit() {
        return store.uncommittedBytes() + unsealedBytes.getAsLong()
                < shares * Math.min(MOST_FOR_ONE_GROUP, MOST_UNCOMMITTED_BYTES / groupsLed.getAsInt());
    }
}
