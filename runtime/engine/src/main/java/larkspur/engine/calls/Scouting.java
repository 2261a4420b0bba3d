package larkspur.engine.calls;

import larkspur.engine.transactions.ServiceStore;

/** Says when a step wants a scout: one order let through, though {@link LaterSteps} has no room left, to find out whether the step's provider works. */
final class Scouting {
    /** The pause after a call was parked. The next may be parked too, and with a short retry budget they would soon fill the disk. */
    private static final long PARKED_PAUSE_MILLIS = 30_000;

    /** The pause between scouts while health checks pass. It doubles with each scout that gets no verdict, since a health check may pass while many calls fail. */
    private static final long FIRST_EXTRA_PAUSE_MILLIS = 1000;

    /** The pause between scouts while no health check passes. The provider is then most likely down, and each scout one more stuck order. */
    private static final long FIRST_UNVOUCHED_PAUSE_MILLIS = 30_000;

    private static final long CHECK_GAP_MILLIS = 1000;

    private final ServiceStore store;
    private final ProviderBinding binding;
    private long idleAtMillis;
    private long extraAtMillis;
    private long extraPauseMillis = FIRST_EXTRA_PAUSE_MILLIS;
    private long unvouchedAtMillis = Long.MAX_VALUE;
    private long unvouchedPauseMillis = FIRST_UNVOUCHED_PAUSE_MILLIS;
    private long checkAtMillis;

    /** Since the disk became short. Calls that fail keep their room, so the orders that follow them come as scouts. */
    private boolean hasFailed;

    private boolean hasParked;

    /** After the last call that failed, the provider said that the operation works. */
    private boolean vouched;

    private boolean extraWanted;
    private boolean extraAwaited;

    Scouting(ServiceStore store, ProviderBinding binding) {
        this.store = store;
        this.binding = binding;
    }

    /** @param idle whether the step has no forward call to try */
    boolean wantsOne(boolean idle) {
        long now = store.elapsedMillis();
        boolean extra = vouched && now >= extraAtMillis;
        extraWanted |= extra;
        return extra || now >= unvouchedAtMillis || (idle && now >= idleAtMillis);
    }

    void arrived() {
        if (hasFailed) {
            boolean afterAPause = store.elapsedMillis() >= unvouchedAtMillis && unvouchedAtMillis > 0;
            unvouchedAtMillis = store.elapsedMillis() + unvouchedPauseMillis;
            unvouchedPauseMillis *= afterAPause ? 2 : 1;
        }
        if (extraWanted) {
            extraWanted = false;
            extraPauseMillis *= extraAwaited ? 2 : 1;
            extraAwaited = true;
            extraAtMillis = store.elapsedMillis() + extraPauseMillis;
        }
    }

    /** Checks the provider's health, since a call may fail for its own order's sake and say nothing about other orders. */
    void failed() {
        if (store.isShortOfDisk() && !hasFailed) {
            startPauses();
        }
        if (store.isShortOfDisk() && store.elapsedMillis() >= checkAtMillis) {
            checkAtMillis = store.elapsedMillis() + CHECK_GAP_MILLIS;
            binding.provider().ping(binding.caller().forwardOperation(), up -> vouched = up);
        }
    }

    void parked() {
        if (store.isShortOfDisk() && !hasParked) {
            // Until now its retries have probed the provider too.
            hasParked = true;
            startPauses();
        }
        idleAtMillis = store.elapsedMillis() + PARKED_PAUSE_MILLIS;
    }

    private void startPauses() {
        hasFailed = true;
        unvouchedPauseMillis = FIRST_UNVOUCHED_PAUSE_MILLIS;
        unvouchedAtMillis = store.elapsedMillis() + unvouchedPauseMillis;
    }

    /** A call has left the step, so another may take its place at once. */
    void decided() {
        extraWanted = false;
        extraAwaited = false;
        extraAtMillis = 0;
        if (!store.isShortOfDisk()) {
            vouched = false;
            hasFailed = false;
            hasParked = false;
            extraPauseMillis = FIRST_EXTRA_PAUSE_MILLIS;
        }
        unvouchedAtMillis = hasFailed ? 0 : Long.MAX_VALUE;
        unvouchedPauseMillis = FIRST_UNVOUCHED_PAUSE_MILLIS;
    }
}
