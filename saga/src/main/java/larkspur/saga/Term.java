package larkspur.saga;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import larkspur.replication.Store;

/**
 * One term of leadership of a Raft group, and the services that work on the group during it. They share its log, so one may
 * take another's events in the very entry that makes them: both commit, or neither does.
 */
final class Term implements Store.Leader {
    /** Events that make events go no deeper in one entry. The rest are stored and relayed later. */
    private static final int MOST_ROUNDS = 8;

    private final Store store;
    private final Backpressure backpressure;
    private final Backpressure onSmallRequests;
    private final List<Reign> reigns = new ArrayList<>();
    private final Scratch scratch = new Scratch();
    private boolean sealRequested;
    /** Whether events are being handed on further up the stack, or are about to be. */
    private boolean relaying;

    Term(Store store) {
        IntSupplier groupsLed =
                () -> reigns.isEmpty() ? 1 : reigns.getFirst().share().stores();
        this.backpressure = new Backpressure(store, groupsLed, 1);
        this.onSmallRequests = new Backpressure(store, groupsLed, 2);
        this.store = store;
    }

    Store store() {
        return store;
    }

    Backpressure backpressure() {
        return backpressure;
    }

    /** Shoppers with ordinary orders don't wait behind somebody's large ones. */
    Backpressure onSmallRequests() {
        return onSmallRequests;
    }

    Scratch scratch() {
        return scratch;
    }

    void begin(List<Reign> services) {
        reigns.addAll(services);
        reigns.forEach(reign -> reign.outbox().connect(reigns));
    }

    /** Makes sure that {@link #sealing} runs in the next tick, and that what waits for it joins this entry. */
    void requestSeal() {
        if (!sealRequested) {
            sealRequested = true;
            store.whenCommitted(() -> {});
        }
    }

    /**
     * Applies a transaction, and then those that its events cause among the neighbours. That could wait for the seal, but by
     * then the events would have left the CPU's cache, and the commit would wait for their handlers.
     */
    void apply(Effects transaction) {
        if (relaying) {
            transaction.apply();
            return;
        }
        relaying = true;
        transaction.apply();
        boolean any = true;
        for (int round = 1; any && round <= MOST_ROUNDS; round++) {
            any = false;
            for (Reign reign : reigns) {
                any |= reign.outbox().handOn();
            }
        }
        relaying = false;
    }

    @Override
    public void sealing() {
        // What is written here joins this entry, so it need not ask for another.
        sealRequested = true;
        relaying = true;
        boolean any = true;
        for (int round = 1; any; round++) {
            any = false;
            for (Reign reign : reigns) {
                any |= reign.outbox().pack(round <= MOST_ROUNDS);
            }
        }
        relaying = false;
        boolean writing = store.uncommittedBytes() > 0;
        for (Reign reign : reigns) {
            reign.seal(writing);
        }
        sealRequested = false;
    }

    @Override
    public void deposed() {
        reigns.forEach(Reign::deposed);
    }
}
