package larkspur.engine.calls;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.engine.calls.RetryPolicy.GiveUp;
import larkspur.engine.calls.RetryPolicy.History;
import larkspur.engine.calls.RetryPolicy.Requeue;
import larkspur.engine.calls.RetryPolicy.Wait;
import larkspur.engine.gate.Gate.Lane;
import larkspur.spi.Backoff;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
    private static final Backoff NO_JITTER = new Backoff(1000);
    private static final long BUDGET_MILLIS = 10_000;

    @Test
    void aFirstFailureWaitsInTheSecondLaneAndLaterOnesAmongTheRetries() {
        assertThat(RetryPolicy.afterFailure(new History(NO_JITTER, null, 0, false, 100), 100, BUDGET_MILLIS))
                .isEqualTo(new Wait(Lane.SECOND, 900));
        assertThat(RetryPolicy.afterFailure(failingFor(1100), 100, BUDGET_MILLIS))
                .isEqualTo(new Wait(Lane.RETRY, 1900));
    }

    @Test
    void theLastAttemptComesAtTheEndOfTheBudget() {
        assertThat(RetryPolicy.afterFailure(failingFor(7100), 100, BUDGET_MILLIS))
                .isEqualTo(new Wait(Lane.RETRY, 2900));
    }

    @Test
    void aCallIsGivenUpOnlyIfItsBudgetWasSpentWhenTheAttemptBegan() {
        assertThat(RetryPolicy.afterFailure(failingFor(10_500), 501, BUDGET_MILLIS))
                .isEqualTo(new Wait(Lane.RETRY, 0));
        assertThat(RetryPolicy.afterFailure(failingFor(10_500), 500, BUDGET_MILLIS))
                .isEqualTo(new GiveUp(new Wait(Lane.RETRY, 4500)));
    }

    @Test
    void aFollowUpIsNeverGivenUp() {
        assertThat(RetryPolicy.afterFailure(failingFor(63_000 + 60_000L * 100_000), 0, RetryPolicy.NO_BUDGET))
                .isEqualTo(new Wait(Lane.RETRY, 60_000));
    }

    @Test
    void aCallKeepsItsPlaceAfterOneThrottleAndStandsAsideAfterMore() {
        assertThat(RetryPolicy.afterThrottle(new History(NO_JITTER, null, 1, false, 0)))
                .isEqualTo(new Requeue());
        assertThat(RetryPolicy.afterThrottle(new History(NO_JITTER, null, 3, false, 0)))
                .isEqualTo(new Wait(Lane.SECOND, 200));
        assertThat(RetryPolicy.afterThrottle(new History(NO_JITTER, Lane.RETRY, 3, true, 0)))
                .isEqualTo(new Wait(Lane.RETRY, 100));
    }

    @Test
    void thePauseAfterAClosedKeyGrowsWithinBounds() {
        assertThat(RetryPolicy.afterClosing(failingFor(0)).millis()).isEqualTo(100);
        assertThat(RetryPolicy.afterClosing(failingFor(8000)).millis()).isEqualTo(500);
        assertThat(RetryPolicy.afterClosing(failingFor(900_000)).millis()).isEqualTo(1700);
    }

    private static History failingFor(long millis) {
        return new History(NO_JITTER, Lane.SECOND, 0, false, millis);
    }
}
