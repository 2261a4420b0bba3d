package larkspur.saga.calls;

import java.time.Duration;
import larkspur.rules.Caller;
import larkspur.saga.gate.Gate;

/** A service's way to its provider. The retry budget is how long a forward call may spend failing. */
public record Outlet(Caller caller, Provider provider, Gate gate, Duration retryBudget) {}
