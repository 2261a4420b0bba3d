package larkspur.verify;

import static larkspur.verify.BrokenPromisesTest.breaks;
import static larkspur.verify.Story.accepted;
import static larkspur.verify.Story.authorized;
import static larkspur.verify.Story.confirmed;
import static larkspur.verify.Story.happy;
import static larkspur.verify.Story.pending;
import static larkspur.verify.Story.stuck;
import static larkspur.verify.checks.Promise.CONTRACT;
import static larkspur.verify.checks.Promise.P12;
import static larkspur.verify.checks.Promise.P13;
import static larkspur.verify.checks.Promise.P15;
import static larkspur.verify.checks.Promise.P19;
import static larkspur.verify.checks.Promise.P3;
import static larkspur.verify.checks.Promise.P6;

import java.util.stream.Stream;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Holds that expire, and charges that a node claims not to know. */
class UncertainPaymentTest {
    @TestFactory
    Stream<DynamicTest> expiredHolds() {
        return Stream.of(
                breaks(
                        "parked long before the budget, and authorized again by a replay",
                        servedAgain(shortHold().read(9_000, parked()), 20_000)
                                .end(confirmed().setReplays(1))),
                breaks(
                        "parked just before it expires, then voided by a replay",
                        servedAgain(shortHold().read(7_000, parked()).did(7_100, "void"), 7_200)
                                .end(confirmed().setReplays(1))),
                breaks(
                        "authorized again while the first hold lives",
                        servedAgain(shortHold().read(7_000, parked()), 7_200)
                                .end(confirmed().setReplays(1)),
                        P3,
                        P13),
                breaks(
                        "authorized again with no replay",
                        servedAgain(shortHold(), 20_000).end(confirmed()),
                        P3),
                breaks(
                        "a replay that goes back to payment",
                        servedAgain(shortHold().read(9_000, parked()), 20_000)
                                .read(
                                        19_000,
                                        pending()
                                                .setVersion(20)
                                                .setStatus("replaying")
                                                .setReplays(1))
                                .end(confirmed().setReplays(1)),
                        P6),
                breaks(
                        "booked on an expired hold, though a later one pays for it",
                        servedAgain(shortHold(), 20_000)
                                .doctor("reserve", call -> call.setExecutedMicros(200_000))
                                .doctor("book", call -> call.setExecutedMicros(8_105_000))
                                .end(confirmed().setReplays(1)),
                        P19),
                breaks(
                        "a hold is given up before its margin",
                        shortHold().read(2_800, parked()).end(parked()).allowingStuck(),
                        P15),
                breaks(
                        "a fresh hold is called expired",
                        shortHold().read(500, parked()).end(parked()).allowingStuck(),
                        P15),
                breaks(
                        "the reason on an order that is not stuck",
                        shortHold()
                                .read(9_000, authorized().setReason("hold_expired"))
                                .end(parked())
                                .allowingStuck(),
                        CONTRACT));
    }

    @TestFactory
    Stream<DynamicTest> unknownCharges() {
        return Stream.of(
                breaks("of a pending order", happy().read(130, unchecked(authorized(), 3)), CONTRACT),
                breaks("of a confirmed order", happy().read(500, unchecked(confirmed(), 40)), CONTRACT),
                breaks(
                        "of a stuck order",
                        accepted().end(unchecked(stuck(), 10)).allowingStuck(),
                        CONTRACT,
                        P12));
    }

    /** It lives from 0.1 s to 8.1 s. */
    private static Story shortHold() {
        return accepted().did(100, "authorize", call -> call.setExpiresMicros(8_100_000));
    }

    private static Story servedAgain(Story story, long at) {
        return story.did(at, "authorize", call -> call.setKey("again"))
                .did(at + 100, "reserve")
                .did(at + 200, "book")
                .did(at + 300, "capture", call -> call.setOf("again"));
    }

    private static SeenOrder.Builder parked() {
        return authorized().setVersion(10).setStatus("stuck").setReason("hold_expired");
    }

    private static SeenOrder.Builder unchecked(SeenOrder.Builder order, long version) {
        return order.setVersion(version).setHold("unknown").setCharge("unknown");
    }
}
