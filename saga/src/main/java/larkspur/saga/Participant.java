package larkspur.saga;

import java.time.Duration;
import java.util.Optional;
import larkspur.rules.Caller;
import larkspur.rules.Service;
import larkspur.saga.gate.Gate;

/** A service, and the way to its provider if it has one. */
public record Participant(Service service, Optional<Outlet> outlet) {
    public static Participant of(Service service) {
        return new Participant(service, Optional.empty());
    }

    public static Participant calling(Caller caller, Provider provider, Gate gate, Duration retryBudget) {
        return new Participant(caller, Optional.of(new Outlet(caller, provider, gate, retryBudget)));
    }

    /** The way out. The retry budget is how long a forward call may spend failing. */
    public record Outlet(Caller caller, Provider provider, Gate gate, Duration retryBudget) {}
}
