package larkspur.engine;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import larkspur.engine.calls.LedgerSource;
import larkspur.engine.calls.Provider;
import larkspur.engine.calls.ProviderBinding;
import larkspur.engine.gate.Gate;
import larkspur.engine.recovery.OutsideRecords;
import larkspur.spi.Caller;
import larkspur.spi.Service;

/**
 * A service, and the way to its provider if it has one.
 *
 * @param ledgers the providers at which recovery looks its subjects up
 */
public record Participant(
        Service service, Optional<ProviderBinding> binding, List<LedgerSource> ledgers, OutsideRecords records) {
    public static Participant of(Service service) {
        return new Participant(service, Optional.empty(), List.of(), OutsideRecords.NONE);
    }

    public static Participant calling(Caller caller, Provider provider, Gate gate, Duration retryBudget) {
        return calling(caller, provider, gate, () -> retryBudget);
    }

    /** Likewise, with a budget that may change. */
    public static Participant calling(Caller caller, Provider provider, Gate gate, Supplier<Duration> retryBudget) {
        return new Participant(
                caller,
                Optional.of(new ProviderBinding(caller, provider, gate, retryBudget)),
                List.of(),
                OutsideRecords.NONE);
    }

    public Participant consulting(LedgerSource... sources) {
        return new Participant(service, binding, List.of(sources), records);
    }

    /** Recovery also holds the restored state against these. */
    public Participant checking(OutsideRecords others) {
        return new Participant(service, binding, ledgers, others);
    }
}
