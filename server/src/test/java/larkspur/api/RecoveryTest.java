package larkspur.api;

import static larkspur.api.Rig.OPERATOR;
import static larkspur.api.Rig.assertInvalid;
import static larkspur.api.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.spi.v1.RecoverShard;
import larkspur.spi.v1.RecoveryFindings;
import larkspur.spi.v1.RecoveryReport;
import org.junit.jupiter.api.Test;

class RecoveryTest {
    private final Rig rig = new Rig();

    @Test
    void aStartReachesEveryShardWithItsOptions() {
        rig.cluster.reply((_, _) -> Reply.newBuilder().setRecovery(RecoveryReport.getDefaultInstance()));

        assertThat(rig.post("/v1/recovery", OPERATOR, "{\"take_over\": true, \"forget_lost_orders\": false}")
                        .status())
                .isEqualTo(202);

        assertThat(rig.cluster.asked)
                .hasSize(3)
                .extracting(asked -> asked.request().getRecover())
                .containsOnly(RecoverShard.newBuilder()
                        .setStart(true)
                        .setTakeOver(true)
                        .setBy("operator")
                        .build());
    }

    @Test
    void anOptionThatIsNotABooleanStartsNothing() {
        assertInvalid(rig.post("/v1/recovery", OPERATOR, "{\"take_over\": \"no\"}"), "take_over", "true or false");
        assertThat(rig.cluster.asked).isEmpty();
    }

    @Test
    void aReadStartsNothingAndNeverTakesAShardWithoutAReportForOpen() {
        RecoveryReport.Builder report = RecoveryReport.newBuilder()
                .setPhase(RecoveryReport.Phase.NEEDS_TAKE_OVER)
                .setReason("another copy runs")
                .setFindings(RecoveryFindings.newBuilder().setLost(2));
        rig.cluster.reply((shard, _) -> shard == 0
                ? Reply.newBuilder().setRecovery(report)
                : Reply.newBuilder().setRefusal(Refusal.STORAGE_FULL));
        rig.cluster.down.add(2);

        assertThat(json(rig.get("/v1/recovery"))).isEqualTo(json("""
                {"shards": [{"shard": 0, "phase": "needs_take_over", "reason": "another copy runs", "timeline": 0, "undecided": 0,
                   "findings": {"calls": 0, "orders": 0, "lost": 2, "confirmed": 0, "rejected": 0, "cancelled": 0, "forgot_lost_orders": false,
                     "earlier_release": false}}],
                 "founded_shards": 3, "unanswered_shards": [1, 2]}"""));
        assertThat(rig.cluster.asked)
                .noneMatch(asked -> asked.request().getRecover().getStart());
    }
}
