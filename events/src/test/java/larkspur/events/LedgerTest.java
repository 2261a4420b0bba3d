package larkspur.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import larkspur.rules.v1.Verdict;
import org.junit.jupiter.api.Test;

class LedgerTest {
    @Test
    void aCaptureOutweighsACancellationThatAnEarlierRestoreForgot() {
        String undone = "unbook:nothing release:nothing authorize:authorized reserve:reserved book:booked";

        assertThat(ledger(undone).isCalledOff()).isTrue();
        assertThat(ledger(undone + " capture:captured").isCalledOff()).isFalse();
    }

    @Test
    void aRefusedCaptureShowsThatTheOrderWasConfirmedButNotCharged() {
        Ledger refused = ledger("authorize:authorized book:booked capture:no_hold");

        assertThat(refused.wasConfirmed()).isTrue();
        assertThat(refused.capture()).isEmpty();
        assertThat(ledger("authorize:authorized book:booked").wasConfirmed()).isFalse();
    }

    private static Ledger ledger(String verdicts) {
        return new Ledger(
                "ord_1",
                Stream.of(verdicts.split(" ", -1))
                        .map(verdict -> verdict.split(":", -1))
                        .map(words -> Verdict.newBuilder()
                                .setOperation(words[0])
                                .setResult(words[1])
                                .build())
                        .toList());
    }
}
