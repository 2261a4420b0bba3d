package larkspur.simulators;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultsTest {
    private final Rig payment = new Rig(Provider.PAYMENT);

    @ParameterizedTest
    @CsvSource({
        "refuse,     503, false, refused,    0, 503",
        "hang,          , false, hung,       0,    ",
        "reset,         , true,  reset,      0,    ",
        "lose_reply,    , false, authorized, 1,    ",
        "late,          , false, authorized, 1,    ",
        "garbage,    200, false, authorized, 1, 500",
        "slow,       200, false, authorized, 1, 200"
    })
    void eachFaultHasItsAnswerItsEffectAndItsLine(
            String fault, Integer status, boolean closes, String result, int effects, Integer probeStatus) {
        payment.faults("{'fault':'" + fault + "'}");
        Rig.Sent call = payment.authorize("a");
        Rig.Sent probe = payment.get("/v1/authorize");
        payment.pass(3600);
        assertThat(call.status()).isEqualTo(status);
        assertThat(call.connectionClosed).isEqualTo(closes);
        assertThat(probe.status()).isEqualTo(probeStatus);
        assertThat(probe.connectionClosed).isEqualTo(closes);
        assertThat(payment.column("result")).containsExactly(result);
        assertThat(payment.column("fault")).containsExactly(fault);
        assertThat(payment.column("status")).containsExactly(String.valueOf(status));
        assertThat(payment.column("answered_at").contains("null")).isEqualTo(status == null);
        assertThat(payment.executed("authorize")).isEqualTo(effects);

        payment.faults("");
        Rig.Sent retry = payment.authorize("a");
        assertThat(retry.result()).isEqualTo("authorized");
        assertThat(retry.replayed()).isEqualTo(effects == 1);
        assertThat(payment.executed("authorize")).isEqualTo(1);
    }

    @Test
    void refusesBeforeLookingAtTheKey() {
        payment.settings("'guard':false");
        payment.authorize("a");
        payment.faults("{'fault':'refuse'}");
        assertThat(payment.authorize("a").status()).isEqualTo(503);
        assertThat(payment.close("b").status()).isEqualTo(503);
        payment.faults("");
        assertThat(payment.authorize("b").result()).isEqualTo("authorized");
    }

    @Test
    void garbageIsUnreadableAndRepeatsAreLostToo() {
        payment.faults("{'fault':'garbage'}");
        assertThat(payment.authorize("a").response.text())
                .doesNotContain("authorized")
                .doesNotEndWith("}");
        payment.faults("{'fault':'lose_reply'}");
        assertThat(payment.authorize("a").status()).isNull();
        assertThat(payment.column("replayed")).containsExactly("false", "true");
    }

    @Test
    void aLateCallExecutesOnceSoonAfterItsCallerGivesUp() {
        Rig.Sent call = lateCall();
        assertThat(payment.lookup().verdicts()).isEmpty();
        assertThat(payment.authorize("a").status()).isEqualTo(409);
        call.giveUp();
        payment.pass(2);
        assertThat(payment.lookup().verdicts()).containsExactly("a authorized");
        payment.pass(60);
        assertThat(payment.executed("authorize")).isEqualTo(1);
    }

    @Test
    void aLateCallWaitsThirtySecondsAtMost() {
        Rig.Sent call = lateCall();
        payment.pass(24.9);
        assertThat(payment.executed("authorize")).isZero();
        payment.pass(0.2);
        assertThat(payment.executed("authorize")).isEqualTo(1);
        call.giveUp();
        payment.pass(60);
        assertThat(payment.ledger()).hasSize(1);
    }

    @Test
    void closingStopsALateCall() {
        lateCall().giveUp();
        assertThat(payment.close("a").verdicts()).isEmpty();
        payment.pass(60);
        assertThat(payment.column("result")).containsExactly("looked_up", "blocked");
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 0"})
    void aSavedErrorIsRepeatedAndOnlyALookUpSeesBehindIt(boolean effect, int effects) {
        payment.faults("{'fault':'saved_error','effect':" + effect + "}");
        assertThat(payment.authorize("a").status()).isEqualTo(500);
        assertThat(payment.get("/v1/authorize").status()).isEqualTo(500);
        assertThat(payment.lookup().status()).isEqualTo(500);
        payment.faults("");
        Rig.Sent repeat = payment.authorize("a");
        assertThat(repeat.status()).isEqualTo(500);
        assertThat(repeat.replayed()).isTrue();
        assertThat(payment.close("a").verdicts()).hasSize(effects);
        assertThat(payment.executed("authorize")).isEqualTo(effects);
    }

    @Test
    void aSavedErrorHasAnEffectHalfOfTheTimeAndSparesRepeats() {
        payment.settings("'guard':false");
        payment.authorize("earlier");
        payment.faults("{'fault':'saved_error'}");
        IntStream.range(0, 400).forEach(i -> payment.authorize("a" + i));
        assertThat(payment.executed("authorize")).isBetween(150L, 250L);
        assertThat(payment.authorize("earlier").result()).isEqualTo("authorized");
    }

    @Test
    void slowAddsSecondsAlsoToAnotherFault() {
        payment.faults("{'fault':'slow'}");
        Rig.Sent slow = payment.authorize("a");
        payment.faults("{'fault':'slow','delay_ms':2500},{'fault':'refuse'}");
        Rig.Sent refused = payment.authorize("b");
        payment.pass(1.99);
        assertThat(slow.status()).isNull();
        payment.pass(0.5);
        assertThat(refused.status()).isNull();
        payment.pass(0.52);
        assertThat(slow.status()).isEqualTo(200);
        assertThat(refused.status()).isEqualTo(503);
    }

    @Test
    void hitsItsShareOfItsOperation() {
        payment.faults("{'fault':'refuse','operation':'authorize','share':0.25},{'fault':'hang','share':0}");
        assertThat(IntStream.range(0, 1000)
                        .filter(i -> payment.authorize("a" + i).status() == 503)
                        .count())
                .isBetween(200L, 300L);
        assertThat(IntStream.range(0, 50)
                        .map(i -> payment.capture("c" + i, "a" + i).status()))
                .containsOnly(200);
    }

    @ParameterizedTest
    @CsvSource({"tok_x", "TEAP"})
    void matchesEveryCallOfAnOrderByWhatARefusedOneCarried(String match) {
        payment.faults("{'fault':'refuse','match':'" + match + "'}");
        assertThat(payment.authorize("o1", "a", "tok_x1").status()).isEqualTo(503);
        assertThat(payment.capture("c", "a").status()).isEqualTo(503);
        assertThat(payment.undo("void", "v", "a").status()).isEqualTo(503);
        assertThat(payment.lookup().status()).isEqualTo(503);
        assertThat(payment.call(
                                "authorize",
                                "o2",
                                "b",
                                "'customer':'c','amount':1,'currency':'USD','payment_token':'a_tok_x','skus':['CUP']")
                        .status())
                .isEqualTo(200);
        assertThat(payment.call("lookup", "o2", null, "").status()).isEqualTo(200);
        assertThat(payment.get("/v1/authorize").status()).isEqualTo(200);
    }

    @Test
    void matchesByACallThatHasNoLineYet() {
        lateCall();
        payment.faults("{'fault':'refuse','match':'tok_1'}");
        assertThat(payment.lookup().status()).isEqualTo(503);
    }

    private Rig.Sent lateCall() {
        payment.faults("{'fault':'late'}");
        Rig.Sent call = payment.authorize("a");
        payment.faults("");
        payment.pass(5);
        return call;
    }
}
