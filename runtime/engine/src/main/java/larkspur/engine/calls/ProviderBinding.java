package larkspur.engine.calls;

import java.time.Duration;
import java.util.function.Supplier;
import larkspur.engine.gate.Gate;
import larkspur.spi.Call;
import larkspur.spi.Caller;

/** A service's way to its provider. The retry budget is how long a forward call may spend failing. */
public record ProviderBinding(Caller caller, Provider provider, Gate gate, Supplier<Duration> budgets) {
    Call.Format format() {
        return caller.callFormat();
    }

    public Duration retryBudget() {
        return budgets.get();
    }
}
