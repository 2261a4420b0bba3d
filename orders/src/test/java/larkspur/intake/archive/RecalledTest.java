package larkspur.intake.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import larkspur.intake.v1.AddShipment;
import larkspur.intake.v1.ErasureStep;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.RefundOrder;
import larkspur.intake.v1.Request;
import org.junit.jupiter.api.Test;

class RecalledTest {
    @Test
    void aChangeOfAnArchivedOrderCountsAgainstItsOwnCustomer() {
        OrderName order = OrderName.newBuilder().setCustomer("ada").build();

        assertThat(Stream.of(
                        Request.newBuilder().setCancel(order),
                        Request.newBuilder().setReplay(order),
                        Request.newBuilder().setDismiss(order),
                        Request.newBuilder().setRefund(RefundOrder.newBuilder().setOrder(order)),
                        Request.newBuilder()
                                .setAddShipment(AddShipment.newBuilder().setOrder(order)),
                        Request.newBuilder().setErase(ErasureStep.newBuilder().setCustomer("ada"))))
                .map(request -> Recalled.customerOf(request.build()))
                .containsOnly("ada");
    }
}
