package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import larkspur.events.OrderRef;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Refund;
import larkspur.intake.changes.PersonalData;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.ErasureStep;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Wait;
import larkspur.spi.Bytes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An order as release 0.5.0 erases it: marked as erased, and with the fields of later versions left in it. */
class HalfErasedOrdersTest {
    private static final String SECRET = "PRIVATE";

    private final RulesBench bench = new RulesBench(1, 1000);
    private final Order order = bench.place("key");
    private final ByteString key =
            OrderRef.parse(order.getCustomer(), order.getId()).orElseThrow().key();

    @BeforeEach
    void eraseAsTheEarlierReleaseDoes() {
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        bench.payment.answer("captured");
        bench.deliverAll();
        OrderRow.Builder row = stored().toBuilder().setErased(true);
        row.setBasket(Bytes.decode(Basket.parser(), row.getBasket()).toBuilder()
                .setPrivateMetadata(ByteString.copyFromUtf8(SECRET))
                .build()
                .toByteString());
        row.addRefundsBuilder().setId("1").setStatus(Refund.Status.REFUNDED).setReason(SECRET);
        row.getWaitsBuilder().getAmendmentBuilder().getShipToBuilder().setLine1(SECRET);
        row.getWaitsBuilder()
                .addWaitsBuilder()
                .setState(Wait.State.PASSED)
                .getEndBuilder()
                .setNote(SECRET);
        Tables.ORDERS.put(bench.intake, key, row.build());
    }

    @Test
    void noReadShowsWhatIsLeft() {
        assertThat(bench.read(order).toString()).contains("TEAPOT").doesNotContain(SECRET);
        assertThat(StoredOrder.view(copy(), 0).toString()).contains("TEAPOT").doesNotContain(SECRET);
    }

    @Test
    void aRepeatRemovesItFromTheRowAndTheNextChangesNothing() {
        erase();
        OrderRow clean = stored();
        erase();

        assertThat(clean.toString()).doesNotContain(SECRET);
        assertThat(stored()).isEqualTo(clean);
    }

    @Test
    void theArchivesSweepRemovesItOnce() {
        ByteString swept = PersonalData.removedFromRow(copy().getRow());

        assertThat(PersonalData.isClean(copy().getRow())).isFalse();
        assertThat(swept.toStringUtf8()).doesNotContain(SECRET);
        assertThat(PersonalData.removedFromRow(swept)).isEqualTo(swept);
    }

    private void erase() {
        ErasureStep step =
                ErasureStep.newBuilder().setCustomer(order.getCustomer()).build();
        for (int steps = 0; steps < 2; steps++) {
            step = bench.ask(Request.newBuilder().setErase(step)).getErasing();
        }
    }

    private OrderRow stored() {
        return Tables.ORDERS.getOrEmpty(bench.intake, key);
    }

    private Copy copy() {
        return Copy.newBuilder().setKey(key).setRow(stored().toByteString()).build();
    }
}
