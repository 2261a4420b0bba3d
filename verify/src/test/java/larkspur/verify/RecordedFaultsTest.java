package larkspur.verify;

import static larkspur.verify.Story.accepted;
import static larkspur.verify.Story.confirmed;
import static larkspur.verify.Story.pending;
import static larkspur.verify.Story.stuck;
import static larkspur.verify.checks.Promise.P10;
import static larkspur.verify.checks.Promise.P11;
import static larkspur.verify.checks.Promise.P15;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each record is wrong if all nodes were well, and right after a fault or a change that leaves no trace in it. */
class BeyondVerifyTest {
    private static final String NO_FAULTS = "nothing tells when a node was paused or cut off";

    @Test
    @ExpectedToFail(value = NO_FAULTS, withExceptions = AssertionError.class)
    void aReasonThatIsEightSecondsLateIsCaught() {
        Story story = accepted()
                .got(100, "authorize", "refused")
                .read(8_100, pending())
                .served(9_000)
                .end(confirmed());

        assertThat(story.findings().broken()).contains(P10);
    }

    @Test
    @ExpectedToFail(value = NO_FAULTS, withExceptions = AssertionError.class)
    void soIsAnOrderThatIsDelayedForNoReason() {
        Story story = accepted()
                .read(11_000, pending().setVersion(2).setReason("delayed"))
                .served(12_000)
                .end(confirmed());

        assertThat(story.findings().broken()).isNotEmpty();
    }

    @Test
    @ExpectedToFail(value = "an uptime doesn't tell what the peers knew", withExceptions = AssertionError.class)
    void andAnUnknownChargeAfterOneNodesRestart() {
        Story story = Story.happy()
                .read(130, Story.authorized().setVersion(3).setHold("unknown").setCharge("unknown"))
                .end(confirmed())
                .lastNodeStarted(120);

        assertThat(story.findings().broken()).contains(P15);
    }

    @Test
    @ExpectedToFail(value = "a node tells only the budget that it has now", withExceptions = AssertionError.class)
    void andOneThatStuckEarlyBeforeARestartIfTheBudgetIsNotGiven() {
        Story story =
                accepted().read(45_000, stuck()).end(stuck()).allowingStuck().lastNodeStarted(50_000);
        story.retryBudget = null;

        assertThat(story.findings().broken()).contains(P11);
    }
}
