package larkspur.engine.calls;

import java.util.ArrayList;
import java.util.List;
import larkspur.platform.Ticker;

/**
 * Gathers one service's verdicts until the tick that will commit them anyway. Their orders have left the CPU's cache while the provider
 * worked. Short loops over many of them fetch these side by side, where the rules would wait for one object after another.
 */
final class VerdictBatch {
    /** What so many orders need fits the nearest cache. */
    private static final int AT_A_TIME = 16;

    private record Answered(CallAttempt attempt, Provider.Decided verdict) {}

    /** A new list for each batch, since a store into an old object costs the collector's barrier. */
    private List<Answered> answered = new ArrayList<>();

    private final Ticker.Job settling;

    @SuppressWarnings("UnusedVariable") // The compiler would drop reads whose values are stored nowhere.
    private long fetched;

    VerdictBatch(Ticker ticker) {
        this.settling = ticker.job(Ticker.Phase.WORK, this::settle);
    }

    void add(CallAttempt attempt, Provider.Decided verdict) {
        answered.add(new Answered(attempt, verdict));
        settling.request();
    }

    private void settle() {
        for (int from = 0; from < answered.size(); from += AT_A_TIME) {
            int to = Math.min(answered.size(), from + AT_A_TIME);
            long sum = 0;
            for (int round = 0; round < CallAttempt.PREFETCH_ROUNDS; round++) {
                for (int index = from; index < to; index++) {
                    sum += answered.get(index).attempt.prefetch(round);
                }
            }
            fetched = sum;
            for (int index = from; index < to; index++) {
                answered.get(index).attempt.take(answered.get(index).verdict);
            }
        }
        answered = new ArrayList<>(2 * answered.size());
    }
}
