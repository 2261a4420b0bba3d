package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import org.junit.jupiter.api.Test;

/** The storefront cancels an order that is still moving. */
class CancellationTest {
    private final RulesBench bench = new RulesBench(1, 1000);
    private final Order order = bench.place("key");

    @Test
    void aHoldThatIsMadeAfterTheCancellationIsVoidedAndStartsNothing() {
        assertThat(cancel().getOrder().getStatus()).isEqualTo(Status.CANCELLED);
        assertThat(bench.payment.hasWithdrawn(bench.payment.calls.getFirst())).isTrue();
        assertThat(bench.read(order).getHold()).isEqualTo(Hold.UNKNOWN);

        bench.payment.answer("authorized");
        assertThat(bench.stock.calls).isEmpty();
        bench.payment.answer("voided");

        assertCancelledWithNothingLeft();
    }

    @Test
    void aCancellationBeatsALaterDecline() {
        cancel();
        bench.payment.answer("declined");

        assertCancelledWithNothingLeft();
    }

    @Test
    void aBookingInFlightIsUndoneBeforeGoodsAndMoneyAreReleased() {
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        cancel();

        bench.shipping.answer("booked");
        assertThat(bench.payment.calls).isEmpty();
        assertThat(bench.stock.calls).isEmpty();
        bench.shipping.answer("unbooked");
        bench.stock.answer("released");
        bench.payment.answer("voided");

        assertCancelledWithNothingLeft();
    }

    @Test
    void aConfirmedOrderCannotBeCancelled() {
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");

        assertThat(cancel().getRefusal()).isEqualTo(Refusal.NOT_CANCELLABLE);
    }

    @Test
    void aRepeatGetsTheCancelledOrderAndNoneIsLoggedAsAnOperatorsAction() {
        Order cancelled = cancel().getOrder();

        assertThat(cancel().getOrder()).isEqualTo(cancelled);
        assertThat(bench.ask(Request.newBuilder().setReadActions(9))
                        .getActions()
                        .getActionsList())
                .isEmpty();
    }

    private Reply cancel() {
        bench.deliverAll();
        return bench.decide(
                Request.newBuilder().setCancel(RulesBench.nameOf(order)).setByStorefront(true));
    }

    private void assertCancelledWithNothingLeft() {
        assertThat(bench.read(order))
                .extracting(Order::getStatus, Order::getHold, Order::getCharge)
                .containsExactly(Status.CANCELLED, Hold.NONE, Charge.UNCHARGED);
        assertThat(List.of(bench.payment, bench.stock, bench.shipping))
                .allMatch(step -> step.calls.isEmpty() && step.rows.isEmpty());
    }
}
