package larkspur.verify;

import static larkspur.verify.BrokenPromisesTest.breaks;
import static larkspur.verify.checks.Promise.P29;

import java.util.stream.Stream;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Only payment's list of returned refunds lets a paid one fail. Each refund here is of the whole total. */
class ReturnedRefundsTest {
    @TestFactory
    Stream<DynamicTest> aPaidRefund() {
        return Stream.of(
                breaks(
                        "it comes back, and reads failed",
                        refunded().sentBack("ref_1").end(showing(52, "failed"))),
                breaks("it reads failed, and has not come back", refunded().end(showing(52, "failed")), P29),
                breaks(
                        "it reads failed, and another has come back",
                        refunded().sentBack("ref_2").end(showing(52, "failed")),
                        P29),
                breaks(
                        "it comes back, and still reads refunded",
                        refunded().sentBack("ref_1").end(showing(51, "refunded")),
                        P29),
                breaks(
                        "it reads refunded again for a while",
                        refunded()
                                .sentBack("ref_1")
                                .read(3_000, showing(52, "failed"))
                                .read(4_000, showing(53, "refunded"))
                                .end(showing(54, "failed")),
                        P29),
                breaks(
                        "it comes back, and another takes its place",
                        paid(refunded(), 3_000, "ref_2").sentBack("ref_1").end(showing(53, "failed", "refunded"))),
                breaks(
                        "another takes its place, and it has not come back",
                        paid(refunded(), 3_000, "ref_2").end(showing(53, "failed", "refunded")),
                        P29),
                breaks(
                        "it comes back, and is itself paid again",
                        paid(refunded(), 3_000, "ref_1").sentBack("ref_1").end(showing(52, "failed")),
                        P29));
    }

    static Story refunded() {
        return paid(Story.accepted().served(100), 1_000, "ref_1").read(2_000, showing(51, "refunded"));
    }

    static SeenOrder.Builder showing(long version, String... statuses) {
        SeenOrder.Builder order = Story.confirmed().setVersion(version);
        for (String status : statuses) {
            String id = "ref_" + (order.getRefundsCount() + 1);
            order.addRefundsBuilder().setId(id).setAmount(order.getTotal()).setStatus(status);
            order.setAmountRefunded(order.getAmountRefunded() + (status.equals("refunded") ? order.getTotal() : 0));
        }
        return order;
    }

    private static Story paid(Story story, long at, String refund) {
        return story.did(
                at, "refund", call -> call.setRefund(refund).setAmount(3998).setCurrency("USD"));
    }
}
