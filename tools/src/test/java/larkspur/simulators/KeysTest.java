package larkspur.simulators;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeysTest {
    private static final String ONE_SECOND = "'latency_ms':{'authorize':{'p50':1000,'p99':1000}}";

    private final Rig payment = new Rig(Provider.PAYMENT);

    @Test
    void repeatsTheAnswerHoweverTheCallIsSpelled() {
        Rig.Sent first = payment.authorize("a");
        payment.pass(5);
        Rig.Sent second = payment.send(
                "POST",
                "/v1/authorize",
                "\"a\"",
                "{ 'skus':['TEAPOT-1'], 'payment_token':'tok_1', 'currency':'USD', 'amount':3998, 'customer':'c1', 'order':'o1' }");
        assertThat(second.body()).isEqualTo(first.body());
        assertThat(List.of(first.replayed(), second.replayed())).containsExactly(false, true);
        assertThat(payment.column("executed")).containsExactly("true", "false");
    }

    @Test
    void refusesAnotherBodyEvenFromAnotherOrder() {
        payment.authorize("a");
        assertThat(payment.authorize("o1", "a", "tok_2").status()).isEqualTo(422);
        assertThat(payment.authorize("o2", "a", "tok_1").status()).isEqualTo(422);
        assertThat(payment.executed("authorize")).isEqualTo(1);
    }

    @Test
    void answers409UntilTheFirstCallIsAnswered() {
        payment.settings(ONE_SECOND);
        Rig.Sent first = payment.authorize("a");
        payment.pass(0.999);
        assertThat(payment.authorize("a").status()).isEqualTo(409);
        assertThat(payment.authorize("o1", "a", "tok_2").status()).isEqualTo(422);
        payment.pass(0.002);
        Rig.Sent repeat = payment.authorize("a");
        payment.pass(1);
        assertThat(repeat.body()).isEqualTo(first.body());
    }

    @Test
    void forgetsAKeyAfterADay() {
        payment.authorize("a");
        payment.pass(86_399);
        payment.authorize("a");
        payment.pass(2);
        payment.authorize("a");
        assertThat(payment.column("executed")).containsExactly("true", "false", "true");
    }

    @Test
    void aShortLifetimeForgetsKeysAlreadySeenForGood() {
        payment.authorize("a");
        payment.settings("'key_lifetime_s':1");
        payment.pass(2);
        payment.settings("'key_lifetime_s':null");
        payment.restart();
        payment.authorize("a");
        payment.pass(2);
        payment.authorize("a");
        assertThat(payment.column("executed")).containsExactly("true", "true", "false");
    }

    @Test
    void blocksOutlastTheKeysLifetimeAndARestart() {
        assertThat(payment.close("closed").verdicts()).isEmpty();
        assertThat(payment.undo("void", "v", "undone").result()).isEqualTo("nothing");
        payment.authorize("used");
        assertThat(payment.close("used").verdicts()).containsExactly("v nothing", "used authorized");
        payment.pass(200_000);
        payment.restart();
        for (String key : List.of("closed", "undone", "used")) {
            assertThat(payment.authorize(key).result()).isEqualTo("blocked");
        }
        assertThat(payment.capture("c", "used").result()).isEqualTo("captured");
    }

    @Test
    void closingARunningCallEitherBlocksItOrReportsIt() {
        Set<String> seen = new HashSet<>();
        for (int seed = 0; seed < 50; seed++) {
            Rig rig = halfwayThroughACall(seed);
            boolean reported = !rig.close("a").verdicts().isEmpty();
            rig.pass(1);
            assertThat(rig.executed("authorize")).isEqualTo(reported ? 1 : 0);
            seen.addAll(rig.column("result"));
        }
        assertThat(seen).contains("blocked", "authorized");
    }

    @Test
    void undoingARunningCallLeavesNoHold() {
        Set<String> seen = new HashSet<>();
        for (int seed = 0; seed < 50; seed++) {
            Rig rig = halfwayThroughACall(seed);
            seen.add(rig.undo("void", "v", "a").result());
            rig.pass(1);
            assertThat(rig.executed("authorize")).isEqualTo(rig.executed("void"));
        }
        assertThat(seen).containsOnly("voided", "nothing");
    }

    private static Rig halfwayThroughACall(long seed) {
        Rig rig = new Rig(Provider.PAYMENT, new MemoryStore(), seed);
        rig.settings(ONE_SECOND);
        rig.authorize("a");
        rig.pass(0.5);
        return rig;
    }
}
