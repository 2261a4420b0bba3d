package larkspur.engine.calls;

import java.util.ArrayList;
import java.util.List;
import larkspur.engine.transactions.ServiceStore;

/**
 * Runs one service's attempts together, once the entry that has their tasks has committed. The code that writes a request then finds
 * the CPU's caches warm, and their subjects are fetched side by side, as in a {@link VerdictBatch}.
 */
final class Departures {
    private static final int AT_A_TIME = 16;

    private final ServiceStore store;
    private List<CallAttempt> unsealed = new ArrayList<>();

    @SuppressWarnings("UnusedVariable") // The compiler would drop reads whose values are stored nowhere.
    private int fetched;

    Departures(ServiceStore store) {
        this.store = store;
    }

    /** Its task must be in the open entry. */
    void add(CallAttempt attempt) {
        unsealed.add(attempt);
    }

    void seal() {
        if (!unsealed.isEmpty()) {
            List<CallAttempt> attempts = unsealed;
            unsealed = new ArrayList<>(2 * attempts.size());
            store.whenCommitted(() -> run(attempts));
        }
    }

    private void run(List<CallAttempt> attempts) {
        for (int from = 0; from < attempts.size(); from += AT_A_TIME) {
            int to = Math.min(attempts.size(), from + AT_A_TIME);
            int sum = 0;
            for (int index = from; index < to; index++) {
                sum += attempts.get(index).task.subject.prefetchBytes();
            }
            fetched = sum;
            for (int index = from; index < to; index++) {
                attempts.get(index).run();
            }
        }
    }
}
