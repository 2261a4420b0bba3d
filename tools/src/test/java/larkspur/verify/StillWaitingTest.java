package larkspur.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.load.v1.SeenWait;
import larkspur.verify.checks.Promise;
import org.junit.jupiter.api.Test;

/** The audit finds an order pending at a wait. */
class StillWaitingTest {
    @Test
    void aWaitThatHasTimeLeftExplainsAnOpenOrder() {
        assertThat(broken("open", Long.MAX_VALUE)).isEmpty();
    }

    @Test
    void aWaitThatIsOverdueOrPassedExplainsNothing() {
        assertThat(broken("open", 1)).containsExactly(Promise.P1, Promise.P14);
        assertThat(broken("passed", Long.MAX_VALUE)).contains(Promise.P1, Promise.P14);
    }

    private static List<Promise> broken(String state, long untilMicros) {
        SeenWait.Builder wait =
                SeenWait.newBuilder().setName("review").setState(state).setUntilMicros(untilMicros);
        return Story.accepted()
                .end(Story.pending().setVersion(2).addWaits(wait))
                .findings()
                .broken();
    }
}
