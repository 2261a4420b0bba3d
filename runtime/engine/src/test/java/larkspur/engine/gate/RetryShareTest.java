package larkspur.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.engine.gate.Gate.Lane;
import larkspur.engine.gate.Gate.Result;
import org.junit.jupiter.api.Test;

class RetryShareTest {
    @Test
    void callsThatTimedOutGoFastOnceTheirNextKeysAreAnswered() {
        assertThat(retriesInTwentySeconds(Result.ANSWERED)).isGreaterThan(20_000);
    }

    @Test
    void theyKeepToTheFloorWhileTheirNextKeysFailToo() {
        assertThat(retriesInTwentySeconds(Result.FAILED)).isLessThanOrEqualTo(200);
    }

    /** With no other traffic. Each retry only closes its key, and the next key follows as a second try 1.7 s later. */
    private static int retriesInTwentySeconds(Result ofTheNextKey) {
        RetryShare share = new RetryShare();
        int[] nextKeysAt = new int[2200];
        int retries = 0;
        for (int tick = 0; tick < 2000; tick++) {
            for (int call = 0; call < nextKeysAt[tick]; call++) {
                share.settle(Lane.SECOND, ofTheNextKey);
            }
            for (; share.allows(tick * 10_000_000L); retries++) {
                share.spend();
                share.settle(Lane.RETRY, Result.LOOKED_UP);
                nextKeysAt[tick + 170]++;
            }
        }
        return retries;
    }
}
