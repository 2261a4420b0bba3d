package larkspur.simulators;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaymentTest {
    private final Rig payment = new Rig(Provider.PAYMENT);

    @Test
    void authorizesAndCaptures() {
        assertThat(payment.authorize("a").body())
                .isEqualTo(
                        Rig.json(
                                "{'result':'authorized','expires_at':'2027-01-12T09:30:00.000000Z', 'payment_reference': 'pay_2l1v3okkoesiw'}"));
        assertThat(payment.capture("c", "a").result()).isEqualTo("captured");
        assertThat(payment.undo("void", "v", "a").result()).isEqualTo("already_captured");
        assertThat(payment.column("executed")).containsExactly("true", "true", "false");
    }

    @Test
    void declinesByToken() {
        assertThat(payment.authorize("o1", "a", "tok_decline_7").result()).isEqualTo("declined");
        assertThat(payment.capture("c", "a").result()).isEqualTo("no_hold");
        assertThat(payment.column("executed")).containsOnly("false");
    }

    @Test
    void aHoldBlocksASecondThroughARestartAndItsLapseUntilItIsVoided() {
        payment.settings("'hold_lifetime_s':10");
        payment.authorize("a1");
        payment.restart();
        payment.pass(20);
        assertThat(payment.authorize("a2").body().at("/duplicate_of/order").asString(""))
                .isEqualTo("o1");
        assertThat(payment.ledger().getLast().path("duplicate_of").asString("")).isEqualTo("o1");
        assertThat(payment.undo("void", "v", "a1").result()).isEqualTo("nothing");
        assertThat(payment.authorize("a2").result()).isEqualTo("blocked");
        assertThat(payment.authorize("a3").result()).isEqualTo("authorized");
    }

    @Test
    void withoutItsGuardItChargesOneOrderAgainUnderANewKey() {
        payment.settings("'guard':false");
        payment.authorize("a1");
        payment.authorize("a2");
        payment.capture("c1", "a1");
        payment.capture("c2", "a1");
        assertThat(payment.column("executed")).containsExactly("true", "true", "true", "true");
    }

    @Test
    void voidsOnce() {
        payment.authorize("a");
        assertThat(payment.undo("void", "v1", "a").result()).isEqualTo("voided");
        assertThat(payment.undo("void", "v1", "a").result()).isEqualTo("voided");
        assertThat(payment.undo("void", "v2", "a").result()).isEqualTo("nothing");
        assertThat(payment.capture("c", "a").result()).isEqualTo("no_hold");
        assertThat(payment.executed("void")).isEqualTo(1);
    }

    @Test
    void voidsEveryHoldOfAForgottenKey() {
        payment.authorize("a");
        payment.pass(86_401);
        payment.authorize("a");
        payment.undo("void", "v", "a");
        assertThat(payment.column("undone")).containsExactly("", "", "[1,2]");
    }

    @Test
    void holdsExpire() {
        payment.settings("'hold_lifetime_s':60");
        payment.authorize("a");
        payment.authorize("b");
        payment.pass(59);
        assertThat(payment.capture("c1", "a").result()).isEqualTo("captured");
        payment.pass(2);
        assertThat(payment.capture("c2", "b").result()).isEqualTo("no_hold");
        assertThat(payment.undo("void", "v", "b").result()).isEqualTo("nothing");
    }

    @Test
    void looksUpFirstVerdictsHoweverOld() {
        payment.authorize("a");
        payment.authorize("a");
        payment.authorize("o2", "b", "tok_1");
        payment.capture("c", "a");
        payment.pass(1e7);
        assertThat(payment.lookup().body()).isEqualTo(Rig.json("""
                {'verdicts': [{'key':'a','operation':'authorize','result':'authorized','expires_at':'2027-01-12T09:30:00.000000Z', 'payment_reference': 'pay_2l1v3okkoesiw'},
                              {'key':'c','operation':'capture','result':'captured'}],'unanswered':[]}"""));
    }

    @Test
    void namesWhatIsWrongWithACall() {
        assertThat(payment.authorize(null).detail()).contains("Idempotency-Key");
        assertThat(payment.authorize("k".repeat(256)).detail()).contains("255");
        assertThat(payment.call("capture", "o1", "k", "'customer':'c1','of':'a','currency':'USD'")
                        .detail())
                .contains("amount");
        assertThat(payment.call("capture", "o1", "k", "'amount':1.5").detail()).isEqualTo("amount has the wrong type");
        assertThat(payment.send("POST", "/v1/void", "k", "{'of':'a'}").detail()).isEqualTo("order is missing");
        assertThat(payment.send("POST", "/v1/void", "k", "{'of'").detail()).contains("not JSON");
        assertThat(payment.send("POST", "/v1/void", "k", "null").status()).isEqualTo(400);
        assertThat(payment.call("reserve", "o1", "k", "").status()).isEqualTo(404);
        assertThat(payment.column("result")).containsExactly("invalid", "invalid", "invalid");
        assertThat(payment.authorize("k").result()).isEqualTo("authorized");
    }

    @Test
    void keepsAllTextThatUtf8CanHold() {
        payment.authorize("o\\n\\ud800 é", "a", "tok_\\udc00😀");
        assertThat(payment.ledger())
                .singleElement()
                .satisfies(line -> assertThat(line.get("order").asString()).isEqualTo("o\n? é"));
    }
}
