package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Request;
import org.junit.jupiter.api.Test;

/** What a shard hands to the metrics of whichever node leads it. */
class OrderCountsTest {
    private final RulesBench bench = new RulesBench(1, 10);

    @Test
    void eachOrderIsHandedOutOnceHoweverLongNobodyAsks() {
        bench.place("first");
        bench.place("first");
        bench.payment.answer("declined");
        bench.place("second");
        assertThat(take()).containsExactly(2L, 1L);
        assertThat(take()).containsExactly(0L, 0L);

        bench.payment.answer("declined");
        assertThat(take()).containsExactly(0L, 1L);
    }

    private List<Long> take() {
        Backlog counts = bench.ask(Request.newBuilder().setTakeCounts(true)).getBacklog();
        return List.of(counts.getAccepted(), counts.getSettled());
    }
}
