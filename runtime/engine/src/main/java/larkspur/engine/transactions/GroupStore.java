package larkspur.engine.transactions;

import java.util.function.IntSupplier;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.flow.Backpressure;
import larkspur.replication.Store;
import larkspur.spi.Rows;
import larkspur.spi.Service;

/** A Raft group's store during one term of leadership, and what the services on it share: the open entry and the slots. */
public final class GroupStore {
    private final Store store;
    private final GroupFence fence;
    private final Scratch scratch = new Scratch();
    private final Slots slots;
    private final Backpressure backpressure;
    private final Backpressure onSmallRequests;
    private final Runnable afterTransaction;
    private boolean sealRequested;
    private boolean applying;
    private boolean current = true;

    /** @param afterTransaction hands on the events that a transaction has published. It is not called for those that it runs */
    public GroupStore(Store store, GroupFence fence, IntSupplier groupsLed, Runnable afterTransaction) {
        this.store = store;
        this.fence = fence;
        this.afterTransaction = afterTransaction;
        this.slots = new Slots(store, this::requestSeal);
        this.backpressure = new Backpressure(store, this::isCurrent, slots::unsealedBytes, groupsLed, 1);
        this.onSmallRequests = new Backpressure(store, this::isCurrent, slots::unsealedBytes, groupsLed, 2);
    }

    /** A service's tables outside any transaction, also before it has started. Its cells must not be used through these. */
    public static Rows rowsOf(Store store, Service service) {
        return new StoreRows(store, service.number(), () -> {}, new Scratch());
    }

    public GroupFence fence() {
        return fence;
    }

    public Slots slots() {
        return slots;
    }

    /** Makes sure that an entry is sealed in the next tick, and that what waits for that joins it. */
    void requestSeal() {
        if (!sealRequested) {
            sealRequested = true;
            store.whenCommitted(() -> {});
        }
    }

    /** Lets the services add to the entry that is about to be sealed, and then adds the slots that have changed. */
    public void seal(Runnable services) {
        // What is written here joins this entry, so it need not ask for another.
        sealRequested = true;
        services.run();
        slots.seal();
        sealRequested = false;
    }

    /** Whether the log is busy anyway, so that housekeeping costs no entry of its own. */
    public boolean isWriting() {
        return store.uncommittedBytes() + slots.unsealedBytes() > 0;
    }

    public void depose() {
        current = false;
        fence.depose();
    }

    void apply(OpenTransaction transaction) {
        if (applying) {
            transaction.apply();
            return;
        }
        applying = true;
        transaction.apply();
        afterTransaction.run();
        applying = false;
    }

    boolean isCurrent() {
        return current;
    }

    Store store() {
        return store;
    }

    Scratch scratch() {
        return scratch;
    }

    Backpressure backpressure() {
        return backpressure;
    }

    /** Shoppers with ordinary orders don't wait behind somebody's large ones. */
    Backpressure onSmallRequests() {
        return onSmallRequests;
    }
}
