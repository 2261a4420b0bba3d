package larkspur.orders;

import static larkspur.orders.RulesBench.withFencingToken;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.intake.keys.RefusedKeys;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A refusal stands against the tries that were sent before it. */
class RefusalsTest {
    private final RulesBench bench = new RulesBench(1, 1000);

    @Test
    void aKeyIsKeptForADayAfterItsLastTryAndDroppedWithinTwo() {
        refuse("first");
        passHours(23);
        refuse("key");
        for (int day = 0; day < 4; day++) {
            passHours(23);
            assertThat(bench.ask(plain("key")).getKeyWasRefused()).isTrue();
        }

        passHours(48);
        int rows = bench.intake.rows.size();
        refuse("key");
        assertThat(bench.intake.rows).hasSize(rows + 1);
        passHours(48);
        assertThat(bench.intake.rows).hasSize(rows);
        assertThat(bench.ask(own("key", 0)).getRefusal()).isEqualTo(Refusal.STALE_TOKEN);
    }

    /** The manual states this limit: the list of refused keys is bounded, and only a token makes a refusal stand for good. */
    @Test
    void aTryThatIsHeldUpForTwoDaysIsTakenForANewOneOnlyIfItHasNoToken() {
        refuse("key");
        passHours(48);

        assertThat(bench.ask(own("key", 0)).getRefusal()).isEqualTo(Refusal.STALE_TOKEN);
        assertThat(bench.ask(plain("key")).hasOrder()).isTrue();
    }

    @Test
    void aShortDiskTakesOnlySoManyKeysAndGivesNoRefusalThatWouldNotStand() {
        for (int key = 0; key < RefusedKeys.MOST_ON_A_SHORT_DISK; key++) {
            refuse("key" + key);
        }
        int rows = bench.intake.rows.size();
        bench.shortOfDisk = true;

        assertThat(bench.ask(plain("more")).getRefusal()).isEqualTo(Refusal.NOT_RECORDED);
        assertThat(bench.ask(plain("key0")).getRefusal()).isEqualTo(Refusal.STORAGE_FULL);
        assertThat(bench.ask(own("fenced", 0)).getRefusal()).isEqualTo(Refusal.STORAGE_FULL);
        assertThat(bench.intake.rows).hasSize(rows);

        bench.shortOfDisk = false;
        bench.upkeep();
        assertThat(bench.ask(plain("more")).hasOrder()).isTrue();
        assertThat(bench.ask(own("fenced", 0)).getRefusal()).isEqualTo(Refusal.STALE_TOKEN);
        refuse("in the next spell");
    }

    @Test
    void noTokenOfALostTimelinePassesForALaterOne() {
        RulesBench restored = new RulesBench(1, 1000);
        restored.recoverInto(1);
        refuse("key");
        long lost = bench.ask(plain("key")).getFencingToken();

        restored.shortOfDisk = true;
        restored.ask(plain("other"));
        restored.shortOfDisk = false;
        assertThat(restored.insist(own("other", 0)).hasOrder()).isTrue();

        assertThat(restored.ask(own("key", lost)).getRefusal()).isEqualTo(Refusal.STALE_TOKEN);
        assertThat(restored.ask(plain("new")).hasOrder()).isTrue();
    }

    /** A caller that has missed a split takes two shards for one. */
    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "1, 1"})
    void noTokenOfAnotherShardOverridesARefusal(int other, int timeline) {
        RulesBench sibling = new RulesBench(1, 1000);
        sibling.shards = bench.shards = 4;
        sibling.shard = other;
        bench.shard = 2;
        sibling.recoverInto(timeline);
        bench.recoverInto(timeline);
        long foreign = tokenAfterARefusal(sibling);
        long current = tokenAfterARefusal(bench);

        assertThat(bench.ask(own("key", foreign)).getRefusal()).isEqualTo(Refusal.STALE_TOKEN);
        assertThat(bench.ask(own("key", current)).hasOrder()).isTrue();
    }

    /** Shards count their timelines apart, so another's old token can lie in this one's new timeline. */
    @Test
    void noTokenOfAnotherShardOverridesARefusalThatARestoreHasForgotten() {
        RulesBench sibling = new RulesBench(1, 1000);
        sibling.shards = bench.shards = 4;
        sibling.shard = 1;
        bench.shard = 2;
        sibling.recoverInto(1);
        long foreign = tokenAfterARefusal(sibling);

        bench.recoverInto(1);
        assertThat(bench.insist(own("other", 0)).hasOrder()).isTrue();

        assertThat(bench.ask(own("key", foreign)).getRefusal()).isEqualTo(Refusal.STALE_TOKEN);
    }

    private static long tokenAfterARefusal(RulesBench shard) {
        shard.shortOfDisk = true;
        assertThat(shard.ask(plain("key")).getRefusal()).isEqualTo(Refusal.STORAGE_FULL);
        shard.shortOfDisk = false;
        return shard.ask(plain("key")).getFencingToken();
    }

    /** Such a node puts a token into a try that has none, and would try again with a newer one unless it hears that the key was refused. */
    @Test
    void aTokenThatANodeOf050HasLentOverridesNoRefusal() {
        refuse("key");
        long current = bench.ask(plain("key")).getFencingToken();

        Reply lent = bench.ask(own("key", current).setTokenIsLent(true));

        assertThat(lent.getRefusal()).isEqualTo(Refusal.STALE_TOKEN);
        assertThat(lent.getKeyWasRefused()).isTrue();
        assertThat(bench.ask(own("other", Long.MAX_VALUE).setTokenIsLent(true)).hasOrder())
                .isTrue();
    }

    @Test
    void aLateTryOfARefusedReplayChargesNoNewCard() {
        Order order = bench.place("key");
        Request.Builder replay = Request.newBuilder()
                .setReplay(RulesBench.nameOf(order))
                .setPaymentToken("tok_new")
                .setActionKey(7);
        assertThat(bench.ask(replay).getRefusal()).isEqualTo(Refusal.CAPTURE_NOT_FAILED);
        bench.failCapture();

        bench.decide(replay);
        assertThat(bench.payment.calls).isEmpty();
        bench.insist(replay);
        assertThat(bench.payment.calls).isNotEmpty();
    }

    @Test
    void aLateTryOfARefusedDismissalDismissesNothing() {
        Order order = bench.place("key");
        Request.Builder dismiss =
                Request.newBuilder().setDismiss(RulesBench.nameOf(order)).setActionKey(7);
        assertThat(bench.ask(dismiss).getRefusal()).isEqualTo(Refusal.NOT_DISMISSIBLE);
        Order failed = bench.failCapture();

        bench.decide(dismiss);
        assertThat(bench.read(order)).isEqualTo(failed);
        assertThat(bench.insist(dismiss).hasOrder()).isTrue();
    }

    private void refuse(String key) {
        bench.shortOfDisk = true;
        assertThat(bench.ask(plain(key)).getRefusal()).isEqualTo(Refusal.STORAGE_FULL);
        bench.shortOfDisk = false;
    }

    private void passHours(int hours) {
        for (int hour = 0; hour < hours; hour++) {
            bench.elapsedMillis += Duration.ofHours(1).toMillis();
            bench.upkeep();
        }
    }

    private static Request.Builder plain(String key) {
        return RulesBench.placing("ada", key, "tok");
    }

    private static Request.Builder own(String key, long token) {
        return withFencingToken(RulesBench.placing("ada", key, "tok"), token);
    }
}
