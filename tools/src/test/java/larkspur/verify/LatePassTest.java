package larkspur.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Read;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenWait;
import larkspur.verify.checks.Forward;
import larkspur.verify.evidence.Sighting;
import org.junit.jupiter.api.Test;

/** One recovery shows a cancelled order's wait as passed, and the next as closed. */
class LatePassTest {
    private static final Sighting PASSED = cancelled(1, "passed");
    private static final Sighting CLOSED = cancelled(2, "closed");

    @Test
    void aPassThatWasNeverAcceptedMayBeLost() {
        assertThat(Forward.stepBack(PASSED, CLOSED, List.of(PASSED, CLOSED))).isNull();
    }

    @Test
    void aPassThatGot202MustStand() {
        Exchange pass = Exchange.newBuilder()
                .setHttpStatus(202)
                .setRead(Read.newBuilder().setPass("grace"))
                .build();

        assertThat(Forward.stepBack(PASSED, CLOSED, List.of(new Sighting(PASSED.order(), pass), PASSED, CLOSED)))
                .isEqualTo("its wait 'grace' went from passed to closed");
    }

    private static Sighting cancelled(long timeline, String wait) {
        SeenOrder order = SeenOrder.newBuilder()
                .setVersion(timeline << 42)
                .setStatus("cancelled")
                .setStep("done")
                .addWaits(SeenWait.newBuilder().setName("grace").setState(wait))
                .build();
        return new Sighting(order, Exchange.newBuilder().setHttpStatus(200).build());
    }
}
