package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Request;
import org.junit.jupiter.api.Test;

class PendingAgesTest {
    private final RulesBench bench = new RulesBench(1, 1_000_000);

    @Test
    void theAgeIsThatOfTheOldestOrderStillPending() {
        bench.place("first");
        pass(30);
        bench.place("second");
        pass(20);
        assertThat(oldestSeconds()).isBetween(45L, 50L);

        settleOldest();
        assertThat(oldestSeconds()).isBetween(15L, 20L);
        settleOldest();
        assertThat(oldestSeconds()).isZero();
    }

    @Test
    void ordersThatSettlePromptlyAddUpToNoAge() {
        for (int order = 0; order < 60; order++) {
            bench.place("key-" + order);
            pass(1);
            assertThat(oldestSeconds()).isLessThan(2);
            settleOldest();
        }
    }

    @Test
    void aDaysOutageKeepsFewCohorts() {
        for (int minute = 0; minute < 24 * 60; minute++) {
            bench.place("key-" + minute);
            bench.elapsedMillis += 60_000;
            bench.upkeep();
        }

        assertThat(oldestSeconds()).isEqualTo(24 * 3600 - 60);
        assertThat(Tables.TOTALS.get(bench.intake).getCohortsCount()).isLessThan(80);
    }

    private void settleOldest() {
        bench.deliverAll();
        bench.payment.answer("declined");
        bench.deliverAll();
    }

    private void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            bench.elapsedMillis += 1000;
            bench.upkeep();
        }
    }

    private long oldestSeconds() {
        return bench.ask(Request.newBuilder().setReadBacklog(true)).getOldestPendingMillis() / 1000;
    }
}
