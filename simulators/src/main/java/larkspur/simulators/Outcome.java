package larkspur.simulators;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a call came to, whatever its caller gets to hear.
 *
 * @param undone the ledger lines whose effects it took back
 * @param replayed whether it only repeats what its key had saved
 */
record Outcome(
        Result result,
        @Nullable Instant expiresAt,
        @Nullable String trackingNumber,
        @Nullable List<Long> undone,
        boolean replayed) {
    static Outcome of(Result result) {
        return new Outcome(result, null, null, null, false);
    }

    boolean executed() {
        return !replayed && result.movesMoneyOrGoods();
    }
}
