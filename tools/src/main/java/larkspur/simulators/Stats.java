package larkspur.simulators;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.EnumMap;
import java.util.Map;

/** Counts since the ledger began. */
final class Stats {
    @JsonProperty
    long calls;

    @JsonProperty
    final Map<Operation, Long> executed = new EnumMap<>(Operation.class);

    /** Requests that install or list fences, or list calls. They are not among the calls. */
    @JsonProperty
    long fenceRequests;

    @JsonProperty
    long collapses;

    /** Answers that this process, short of CPU or disk, sent well after the ledger says. The wait looks like the caller's. */
    @JsonProperty
    long lateAnswers;

    @JsonProperty
    final Map<Operation, Long> operations = new EnumMap<>(Operation.class);

    @JsonProperty
    final Map<Result, Long> results = new EnumMap<>(Result.class);

    void count(LedgerLine line) {
        executed.merge(line.operation(), line.executed() ? 1L : 0L, Long::sum);
        operations.merge(line.operation(), 1L, Long::sum);
        results.merge(line.result(), 1L, Long::sum);
    }

    /** What is stored names only the operations that have been used, so that a release which lacks a newer one can still read it. */
    Stats stored() {
        Stats stored = new Stats();
        stored.calls = calls;
        stored.fenceRequests = fenceRequests;
        stored.collapses = collapses;
        stored.lateAnswers = lateAnswers;
        stored.executed.putAll(executed);
        stored.executed.keySet().retainAll(operations.keySet());
        stored.operations.putAll(operations);
        stored.results.putAll(results);
        return stored;
    }
}
