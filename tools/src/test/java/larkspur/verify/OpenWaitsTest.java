package larkspur.verify;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenWait;
import larkspur.verify.checks.Promise;
import org.junit.jupiter.api.Test;

/** An order is read while it stands at an open wait. */
class OpenWaitsTest {
    @Test
    void anOrderThatOnlyWaitsGivesNoReason() {
        assertThat(Story.accepted().end(atItsWait(Long.MAX_VALUE)).findings().broken())
                .isEmpty();
        assertThat(Story.accepted()
                        .end(atItsWait(Long.MAX_VALUE).setReason("payment_unavailable"))
                        .findings()
                        .broken())
                .contains(Promise.P10);
    }

    @Test
    void oneWhoseNoteIsRefusedGivesOne() {
        Story story = Story.accepted()
                .withFaults()
                .read(1000, atItsWait(Long.MAX_VALUE))
                .did(
                        2000,
                        "void",
                        note -> note.setExecuted(false)
                                .setResult("refused")
                                .setReason("passed")
                                .setKey("ord-void-passed0-try1"))
                .read(20_000, atItsWait(Long.MAX_VALUE))
                .end(atItsWait(Long.MAX_VALUE).setVersion(3));

        assertThat(story.findings().broken()).contains(Promise.P10);
    }

    @Test
    void aTimeoutIsNotLongInComingWhileAllIsWell() {
        assertThat(Story.accepted()
                        .withFaults()
                        .limited(1000, 1)
                        .read(20_000, atItsWait(1))
                        .end(atItsWait(1).setVersion(3))
                        .findings()
                        .broken())
                .contains(Promise.P32);
        assertThat(Story.accepted()
                        .limited(1000, 1)
                        .read(20_000, atItsWait(1))
                        .end(atItsWait(1).setVersion(3))
                        .findings()
                        .broken())
                .doesNotContain(Promise.P32);
    }

    private static SeenOrder.Builder atItsWait(long untilMicros) {
        return Story.pending()
                .setVersion(2)
                .addWaits(
                        SeenWait.newBuilder().setName("review").setState("open").setUntilMicros(untilMicros));
    }
}
