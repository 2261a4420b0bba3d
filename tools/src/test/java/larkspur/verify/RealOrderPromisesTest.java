package larkspur.verify;

import static larkspur.verify.BrokenPromisesTest.breaks;
import static larkspur.verify.checks.Promise.CONTRACT;
import static larkspur.verify.checks.Promise.P1;
import static larkspur.verify.checks.Promise.P15;
import static larkspur.verify.checks.Promise.P16;
import static larkspur.verify.checks.Promise.P19;

import java.util.stream.Stream;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Contents;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The promises about free orders, metadata and the payment provider's own words. */
class RealOrderPromisesTest {
    private static final Contents GIFT = Story.TEAPOTS.toBuilder()
            .addAdjustments(Contents.Adjustment.newBuilder().setKind("discount").setAmount(-3998))
            .putMetadata("cart", "7")
            .build();

    @TestFactory
    Stream<DynamicTest> freeOrders() {
        return Stream.of(
                breaks("a free order is confirmed with no hold or capture", gift().end(free(Story.confirmed()))),
                breaks(
                        "a free order sent a void",
                        gift().got(400, "void", "nothing").end(free(Story.confirmed())),
                        P19),
                breaks(
                        "a free order reads charging",
                        gift().end(free(Story.confirmed()).setCharge("charging")),
                        CONTRACT),
                breaks(
                        "a booking lacks the order's metadata",
                        gift().doctor("book", call -> call.clearMetadata()).end(free(Story.confirmed())),
                        P19),
                breaks(
                        "an order with a price passes for free",
                        Story.accepted()
                                .did(200, "reserve")
                                .did(300, "book")
                                .end(Story.confirmed()
                                        .setTotal(0)
                                        .setHold("none")
                                        .setCharge("uncharged")),
                        CONTRACT,
                        P1,
                        P15,
                        P16,
                        P19));
    }

    @TestFactory
    Stream<DynamicTest> providersWords() {
        return Stream.of(
                breaks(
                        "a charged order shows its hold's reference",
                        paid().end(Story.confirmed().setPaymentReference("pay_1"))),
                breaks(
                        "a charged order shows another reference",
                        paid().end(Story.confirmed().setPaymentReference("pay_2")),
                        P15),
                breaks("a charged order ends without its reference", paid().end(Story.confirmed()), P15),
                breaks(
                        "a declined order lacks its code",
                        Story.accepted()
                                .got(100, "authorize", "declined")
                                .doctor(
                                        "authorize",
                                        call -> call.setCaller("orders-0").setDeclineCode("expired_card"))
                                .end(Story.rejected("payment_declined")),
                        P15));
    }

    private static Story paid() {
        return Story.accepted()
                .served(100)
                .doctor("authorize", call -> call.setCaller("orders-0").setPaymentReference("pay_1"));
    }

    @TestFactory
    Stream<DynamicTest> checksOfErasedOrders() {
        SeenOrder.Builder erased = free(Story.confirmed()).setErased(true);
        return Stream.of(
                breaks(
                        "a check after the erasure lacks the metadata",
                        gift().erase(400, 202).got(500, "check", "in_stock").end(erased)),
                breaks(
                        "a check before the erasure lacks it",
                        gift().got(350, "check", "in_stock").erase(900, 202).end(erased),
                        P19),
                breaks(
                        "a check lacks it after a refused erasure",
                        gift().erase(250, 409)
                                .got(350, "check", "in_stock")
                                .erase(900, 202)
                                .end(erased),
                        P19),
                breaks(
                        "a check lacks it though the order was never erased",
                        gift().erase(400, 0).got(500, "check", "in_stock").end(free(Story.confirmed())),
                        P19),
                breaks(
                        "a check after the erasure has other metadata",
                        gift().erase(400, 202)
                                .got(500, "check", "in_stock")
                                .doctor("check", call -> call.putMetadata("cart", "8"))
                                .end(erased),
                        P19),
                breaks(
                        "a booking lacks it after an erasure was sent",
                        gift().erase(100, 0)
                                .doctor("book", call -> call.clearMetadata())
                                .end(erased),
                        P19));
    }

    private static Story gift() {
        return new Story()
                .asking(place -> place.setContents(GIFT).clearPaymentToken())
                .accept(0, free(Story.pending()))
                .did(200, "reserve", call -> call.putMetadata("cart", "7"))
                .did(300, "book", call -> call.putMetadata("cart", "7"));
    }

    private static SeenOrder.Builder free(SeenOrder.Builder order) {
        return order.setTotal(0).setHold("none").setCharge("uncharged").setContentsDigest(OrderJson.digest(GIFT));
    }
}
