package larkspur.engine.calls;

import com.google.protobuf.ByteString;
import java.util.function.BooleanSupplier;
import larkspur.engine.gate.Gate;
import larkspur.engine.transactions.ServiceStore;
import larkspur.spi.Table;
import larkspur.spi.v1.OutageClock;

/** Keeps a store's outage clock, which runs while the gate finds the forward operation down, and tells the service of it. */
final class OutageTimer {
    private static final Table<OutageClock> CLOCK = new Table<>('C', OutageClock.getDefaultInstance());
    private static final long TICK_MILLIS = 250;
    private static final long PING_MILLIS = 1000;
    private static final long REPEAT_MILLIS = 1000;

    /** Between calls in an inherited outage. The gate has then seen its run of failures within two seconds. */
    static final long INHERITED_GAP_MILLIS = 100;

    private final ServiceStore store;
    private final ProviderBinding binding;
    private final FencedCircuit circuit;
    /** The time before this has been counted, or is not this leader's to count. */
    private long uncountedSince;

    private OutageClock clock;
    private long tickedMillis;
    /** An earlier leader found the provider down. This node's gate has seen no failure yet, which doesn't show that the provider is back. */
    private boolean inherited;

    private long nextCallMillis;
    private boolean originSet;
    private boolean pinging;
    private long pingedMillis;
    private long repeatedMillis;

    OutageTimer(ServiceStore store, ProviderBinding binding, FencedCircuit circuit) {
        this.store = store;
        this.binding = binding;
        this.circuit = circuit;
        this.clock = CLOCK.getOrEmpty(store.rows(), ByteString.EMPTY);
        this.inherited = clock.getDown();
        this.tickedMillis = store.elapsedMillis();
        this.uncountedSince = tickedMillis;
    }

    boolean isDown() {
        return clock.getDown();
    }

    /** The clock that budgets run on, as far as it is certain. */
    long spentMillis() {
        return clock.getDownMillis() + clock.getUnnoticedMillis();
    }

    /** Where a new task's budget starts on that clock, so that it isn't charged for what the next tick will add. */
    long startMillis() {
        return spentMillis() + (clock.getDown() ? store.elapsedMillis() - tickedMillis : heldMillis());
    }

    /** How long the gate has held calls back since the last outage and within this term. An earlier leader's tasks may be younger than the gate's trouble. */
    private long heldMillis() {
        return Math.min(circuit.heldFor().toMillis(), store.elapsedMillis() - uncountedSince);
    }

    /** Whether calls are held to a probe's pace, since the gate would let the whole backlog out before it noticed the outage. */
    boolean isPacing() {
        return inherited && circuit.heldFor().isZero();
    }

    boolean allowsCall() {
        return !isPacing() || store.elapsedMillis() >= nextCallMillis;
    }

    void called() {
        if (inherited) {
            nextCallMillis = store.elapsedMillis() + INHERITED_GAP_MILLIS;
        }
    }

    void answered() {
        inherited = false;
    }

    /** The group is not working, so this time is no outage's, and spends no budget. */
    void standStill() {
        tickedMillis = store.elapsedMillis();
        uncountedSince = tickedMillis;
        originSet = false;
    }

    /** Takes a reading that the store has told of and then forgotten, since its listeners pass over any earlier one. No call may be waiting. */
    void catchUpWith(OutageClock heard) {
        if (heard.getChanges() > clock.getChanges() || heard.getDownMillis() > clock.getDownMillis()) {
            clock = heard;
            CLOCK.put(store.rows(), ByteString.EMPTY, clock);
        }
    }

    void tick() {
        boolean down = inherited || circuit.isDown();
        // The blame stays where it was once the outage is over, and while it is only inherited.
        boolean elsewhere = circuit.isDown() ? circuit.waitsElsewhere() : clock.getElsewhere();
        long now = store.elapsedMillis();
        if (down == clock.getDown() && (!down || now - tickedMillis < TICK_MILLIS)) {
            return;
        }
        long downMillis = clock.getDownMillis() + (clock.getDown() ? now - tickedMillis : 0);
        OutageClock.Builder next =
                clock.toBuilder().setDown(down).setElsewhere(elsewhere).setDownMillis(downMillis);
        if (down && !clock.getDown()) {
            next.setUnnoticedMillis(clock.getUnnoticedMillis() + heldMillis())
                    .setNoticedAt(Math.max(
                            clock.getNoticedAt(), store.world().wallClock().millis()));
        }
        boolean newBudget = binding.retryBudget().toMillis() != clock.getBudgetMillis();
        if (newBudget) {
            next.setBudgetMillis(binding.retryBudget().toMillis()).setBudgetSince(clock.getDownMillis());
        }
        if (down != clock.getDown() || elsewhere != clock.getElsewhere() || !originSet || newBudget) {
            next.setChanges(clock.getChanges() + 1)
                    .setOrigin(store.world().wallClock().millis() - downMillis);
            originSet = true;
        }
        tickedMillis = now;
        uncountedSince = now;
        clock = next.build();
        CLOCK.put(store.rows(), ByteString.EMPTY, clock);
        store.attempt(tx -> binding.caller().onOutage(tx, clock));
    }

    /** Tells of a clock that stands still too, while calls wait to be tried again. Its hearers can then tell a wait from a store without a leader. */
    void repeatWhile(BooleanSupplier hasRetries) {
        if (!isDown() && store.elapsedMillis() - repeatedMillis >= REPEAT_MILLIS) {
            repeatedMillis = store.elapsedMillis();
            if (hasRetries.getAsBoolean()) {
                store.attempt(tx -> binding.caller().onOutage(tx, clock));
            }
        }
    }

    /** Checks the provider's health. Once every call is parked, nothing else would show that the outage has ended. */
    void ping() {
        if (!isDown() || pinging || store.elapsedMillis() - pingedMillis < PING_MILLIS) {
            return;
        }
        Gate.Permit permit = circuit.tryAcquire(Gate.Lane.FIRST);
        if (permit != null) {
            pinging = true;
            pingedMillis = store.elapsedMillis();
            permit.sent();
            binding.provider().ping(binding.caller().forwardOperation(), up -> {
                pinging = false;
                inherited &= !up;
                permit.finish(up ? Gate.Result.ANSWERED : Gate.Result.FAILED);
            });
        }
    }
}
