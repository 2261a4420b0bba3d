package larkspur.engine.calls;

import java.time.Duration;
import larkspur.engine.gate.Gate;
import larkspur.engine.transactions.ServiceStore;

/**
 * Paces the captures or undos that a new leader finds queued, until its gate knows whether their operation works. No shard records an
 * outage of those, and a gate that has seen no failure would let them all out before it noticed one.
 */
final class InheritedBacklog {
    private static final Duration RECENT = Duration.ofSeconds(1);

    /** Twice what the gate needs to find an outage, if each call follows a look-up. If it has found none by then, these orders fail by themselves, and must not hold up others. */
    private static final int MOST_PACED_CALLS = 64;

    private final ServiceStore store;
    private final Gate.Circuit circuit;
    private int pacedCallsLeft;
    /** For retries, and for first attempts. The gate finds an outage only by the latter, so they wait behind no retry. */
    private final long[] nextCallMillis = new long[2];

    InheritedBacklog(ServiceStore store, Gate.Circuit circuit) {
        this.store = store;
        this.circuit = circuit;
    }

    void found() {
        pacedCallsLeft = MOST_PACED_CALLS;
    }

    boolean allowsCall(Gate.Lane lane) {
        if (pacedCallsLeft > 0 && circuit.wasAnsweredWithin(RECENT)) {
            pacedCallsLeft = 0;
        }
        return pacedCallsLeft == 0 || store.elapsedMillis() >= nextCallMillis[kindOf(lane)];
    }

    void called(Gate.Lane lane) {
        if (pacedCallsLeft > 0) {
            pacedCallsLeft -= lane.isFirstAttempt() ? 1 : 0;
            nextCallMillis[kindOf(lane)] = store.elapsedMillis() + OutageTimer.INHERITED_GAP_MILLIS;
        }
    }

    private static int kindOf(Gate.Lane lane) {
        return lane.isFirstAttempt() ? 1 : 0;
    }
}
