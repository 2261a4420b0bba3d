package larkspur.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.api.v1.NodeReport;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard answers with an order that can't be written as JSON. */
class UnwritableAnswerTest {
    private static final Order DAMAGED =
            Order.newBuilder().setBasket(ByteString.fromHex("0a7f")).build();

    private final Rig rig = new Rig();

    @BeforeEach
    void damageEveryOrder() {
        rig.cluster.reports.put(0, NodeReport.getDefaultInstance());
        rig.cluster.reply((_, request) -> request.hasList() || request.hasSearch()
                ? Reply.newBuilder().setOrders(OrderPage.newBuilder().addOrders(DAMAGED))
                : Reply.newBuilder().setOrder(DAMAGED));
    }

    @ParameterizedTest
    @ValueSource(strings = {Rig.ORDERS, Rig.ORDERS + "/o1", "/v1/orders/ord_00000000000000000001"})
    void aReadGets500AndTheNodeReportsThatForAWhile(String target) {
        Rig.assertProblem(rig.get(target), 500, "internal_error");

        assertThat(rig.cluster.budget().heldBytes()).isZero();
        assertThat(reportedFailure()).contains("Exception in GET /v1/");
        rig.simulation.runFor(Duration.ofMinutes(10));
        assertThat(reportedFailure()).isEmpty();
    }

    @Test
    void aChangeIsLeftUndecidedSinceA500WouldDenyIt() {
        var answer = rig.post(Rig.ORDERS, Rig.PLACING, Rig.ORDER);

        Rig.assertProblem(answer, 503, "unavailable");
        assertThat(answer.text()).doesNotContain("not_executed");
        assertThat(reportedFailure()).contains("Exception in POST /v1/");
    }

    private String reportedFailure() {
        List<NodeReport> reports = new ArrayList<>();
        rig.cluster.report(0, report -> reports.add(report.orElseThrow()));
        rig.simulation.runFor(Duration.ofSeconds(1));
        return reports.getFirst().getRequestFailure();
    }
}
