package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.intake.operator.ActionLog;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Request;
import larkspur.spi.v1.RecoverShard;
import org.junit.jupiter.api.Test;

class RecoveryAuthorTest {
    @Test
    void aRecoveryIsListedWithWhoeverHasAskedForIt() {
        RulesBench bench = new RulesBench(1, 1000);
        bench.ask(Request.newBuilder()
                .setRecover(RecoverShard.newBuilder().setStart(true).setBy("staff:rita")));

        ActionLog.recordRecovery(bench.intake);

        assertThat(ActionLog.latestBefore(bench.intake, Long.MAX_VALUE, 1).getActionsList())
                .map(Action::getBy)
                .containsExactly("staff:rita");
    }
}
