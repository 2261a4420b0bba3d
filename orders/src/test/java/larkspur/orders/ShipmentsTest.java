package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.intake.storefront.Storefront;
import larkspur.intake.v1.AddShipment;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Shipment;
import org.junit.jupiter.api.Test;

/** One key adds one shipment to a confirmed order. */
class ShipmentsTest {
    private final RulesBench bench = new RulesBench(1, 1000);
    private final Order order = bench.place("key");

    @Test
    void neitherAPendingNorARejectedOrderTakesAShipment() {
        assertThat(add(1, "JD01").getRefusal()).isEqualTo(Refusal.NOT_CONFIRMED);
        bench.payment.answer("declined");

        assertThat(add(1, "JD01").getRefusal()).isEqualTo(Refusal.NOT_CONFIRMED);
        assertThat(bench.read(order).getShipmentsList()).isEmpty();
    }

    @Test
    void eachShipmentRaisesTheVersionForItsWishAndItsNoteBeforeAndAfterTheCapture() {
        confirm();
        long confirmed = bench.read(order).getVersion();

        assertThat(add(2, "JD02").getOrder().getVersion()).isEqualTo(confirmed + 2);
        bench.payment.answer("captured");
        assertThat(add(1, "JD01").getOrder().getVersion()).isEqualTo(confirmed + 5);

        assertThat(bench.read(order).getShipmentsList())
                .map(Shipment::getTrackingNumber)
                .containsExactly("JD02", "JD01");
    }

    @Test
    void aRepeatedKeyChangesNothingAndRefusesOtherContent() {
        confirm();
        Reply first = add(1, "JD01");

        assertThat(first.getRepeated()).isFalse();
        assertThat(add(1, "JD01")).isEqualTo(first.toBuilder().setRepeated(true).build());
        assertThat(add(1, "JD02").getRefusal()).isEqualTo(Refusal.KEY_REUSED);
        assertThat(bench.read(order)).isEqualTo(first.getOrder());
    }

    @Test
    void anOrderWithAHundredShipmentsTakesOnlyRepeats() {
        confirm();
        for (int key = 0; key < 100; key++) {
            add(key, "JD");
        }

        assertThat(add(100, "JD").getRefusal()).isEqualTo(Refusal.TOO_MANY_SHIPMENTS);
        assertThat(add(99, "JD").getOrder().getShipmentsCount()).isEqualTo(100);
    }

    @Test
    void shipmentsAreNotedOneAtATimeAndArePendingUntilThen() {
        confirm();
        Order before = bench.read(order);

        assertThat(ask(1, "JD01", false).getRefusal()).isEqualTo(Refusal.NOT_NOTED);
        assertThat(ask(2, "JD02", false).getRefusal()).isEqualTo(Refusal.NOT_NOTED);
        assertThat(ask(2, "other", false).getRefusal()).isEqualTo(Refusal.KEY_REUSED);
        bench.deliverAll();

        assertThat(bench.read(order).getShipmentsList()).isEmpty();
        assertThat(bench.read(order).getVersion()).isEqualTo(before.getVersion() + 2);
        assertThat(bench.read(order).getPendingChangesList())
                .map(change -> change.getShipment().getTrackingNumber())
                .containsExactly("JD01", "JD02");
        assertThat(bench.shipping.notes()).hasSize(1);
        bench.shipping.answer("nothing");
        assertThat(bench.read(order).getShipmentsList())
                .map(Shipment::getTrackingNumber)
                .containsExactly("JD01");
        bench.shipping.answer("nothing");
        assertThat(bench.read(order).getShipmentsList())
                .map(Shipment::getTrackingNumber)
                .containsExactly("JD01", "JD02");
    }

    @Test
    void aLongShipmentCountsOnceForEachOfItsNotes() {
        confirm();
        for (int key = 1; key <= 25; key++) {
            assertThat(add(key, "x".repeat(255)).hasOrder()).isTrue();
        }

        assertThat(add(26, "JD").getRefusal()).isEqualTo(Refusal.TOO_MANY_SHIPMENTS);
    }

    @Test
    void theLetterOfARefusedNoteDoesNotBarTheDismissalOfACapture() {
        confirm();
        bench.payment.answer("no_hold");
        ask(1, "JD01", false);
        bench.deliverAll();
        RulesBench.Sent note = bench.shipping.calls.removeFirst();
        bench.shipping.caller().onInsisting(bench.shipping, note.subject(), note.call(), "400", Duration.ofMinutes(1));
        bench.deliverAll();

        assertThat(bench.decide(Request.newBuilder().setDismiss(RulesBench.nameOf(order)))
                        .hasOrder())
                .isTrue();

        assertThat(bench.ask(Request.newBuilder().setReadBacklog(true))
                        .getBacklog()
                        .getDeadLetters())
                .isOne();
        bench.decide(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        assertThat(bench.payment.calls).isEmpty();
    }

    @Test
    void pendingShipmentsCountTowardTheSizeOfAReadAndOfAPage() {
        confirm();
        List<Order> orders = new ArrayList<>(List.of(order));
        for (int key = 0; key < 99; key++) {
            bench.payment.answer("captured");
            orders.add(bench.place("key-" + key));
            confirm();
        }
        Shipment.Builder shipment = Shipment.newBuilder().setCarrier("DHL").setTrackingNumber("9".repeat(80));
        for (Order each : orders) {
            for (int key = 0; key < 100; key++) {
                bench.ask(Request.newBuilder()
                        .setAddShipment(AddShipment.newBuilder()
                                .setOrder(RulesBench.nameOf(each))
                                .setShipment(shipment.setKeyDigest(key))));
            }
        }

        Reply read = Reply.newBuilder().setOrder(bench.read(order)).build();
        Reply page = bench.ask(Request.newBuilder()
                .setList(
                        ListOrders.newBuilder().setCustomer(order.getCustomer()).setLimit(100)));

        assertThat(Storefront.sizeOf(read)).isGreaterThanOrEqualTo(read.getSerializedSize());
        assertThat(page.getOrders().getOrdersCount()).isBetween(1, orders.size() - 1);
    }

    private void confirm() {
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
    }

    private Reply add(long key, String trackingNumber) {
        Reply reply = ask(key, trackingNumber, false);
        while (reply.getRefusal() == Refusal.NOT_NOTED) {
            bench.shipping.answer("nothing");
            reply = ask(key, trackingNumber, true);
        }
        return reply;
    }

    private Reply ask(long key, String trackingNumber, boolean wished) {
        Shipment.Builder shipment =
                Shipment.newBuilder().setKeyDigest(key).setCarrier("DHL").setTrackingNumber(trackingNumber);
        return bench.ask(Request.newBuilder()
                .setWished(wished)
                .setAddShipment(AddShipment.newBuilder()
                        .setOrder(RulesBench.nameOf(order))
                        .setShipment(shipment)));
    }
}
