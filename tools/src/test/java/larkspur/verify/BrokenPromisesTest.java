package larkspur.verify;

import static larkspur.verify.Story.accepted;
import static larkspur.verify.Story.authorized;
import static larkspur.verify.Story.confirmed;
import static larkspur.verify.Story.happy;
import static larkspur.verify.Story.pending;
import static larkspur.verify.Story.rejected;
import static larkspur.verify.Story.stuck;
import static larkspur.verify.checks.Promise.CONTRACT;
import static larkspur.verify.checks.Promise.P1;
import static larkspur.verify.checks.Promise.P10;
import static larkspur.verify.checks.Promise.P11;
import static larkspur.verify.checks.Promise.P12;
import static larkspur.verify.checks.Promise.P13;
import static larkspur.verify.checks.Promise.P14;
import static larkspur.verify.checks.Promise.P15;
import static larkspur.verify.checks.Promise.P16;
import static larkspur.verify.checks.Promise.P17;
import static larkspur.verify.checks.Promise.P18;
import static larkspur.verify.checks.Promise.P19;
import static larkspur.verify.checks.Promise.P2;
import static larkspur.verify.checks.Promise.P20;
import static larkspur.verify.checks.Promise.P21;
import static larkspur.verify.checks.Promise.P3;
import static larkspur.verify.checks.Promise.P4;
import static larkspur.verify.checks.Promise.P5;
import static larkspur.verify.checks.Promise.P6;
import static larkspur.verify.checks.Promise.P7;
import static larkspur.verify.checks.Promise.P8;
import static larkspur.verify.checks.Promise.P9;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.SeenOrder;
import larkspur.verify.checks.Findings;
import larkspur.verify.checks.Promise;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Each doctored story breaks exactly the promises that it should. */
class BrokenPromisesTest {
    @TestFactory
    Stream<DynamicTest> lostOrders() {
        return Stream.of(
                breaks("an accepted order is gone", accepted(), P1, P2),
                breaks(
                        "its record changed",
                        accepted().served(100).end(confirmed().setContentsDigest(7)),
                        P1),
                breaks("its event is lost", accepted().end(pending()), P1, P10, P14),
                breaks("a read denies it", happy().readFails(50, 404), P2, P7),
                breaks("a read admits its loss", happy().readFails(50, 503, "order_unknown"), P2, P7),
                breaks("only a ledger has it", new Story().timeout(0).did(100, "authorize"), P2),
                breaks(
                        "a try that did nothing has an effect",
                        new Story().shed(0).did(100, "authorize"),
                        P2,
                        P18),
                breaks("an effect of nobody's", new Story().did(100, "authorize"), P2, P18));
    }

    @TestFactory
    Stream<DynamicTest> doneTwice() {
        return Stream.of(
                breaks("two holds", happy().did(110, "authorize", call -> call.setKey("again")), P3, P16),
                breaks("two captures", happy().did(500, "capture", call -> call.setKey("again")), P3),
                breaks("a second hold without a replay", rehold(accepted()).end(confirmed()), P3),
                breaks(
                        "a second hold before its replay",
                        rehold(accepted())
                                .read(90_050, authorized())
                                .end(confirmed().setReplays(1)),
                        P3,
                        P13),
                breaks("two voids", soldOut().did(300, "void").did(400, "void").end(rejected("out_of_stock")), P3),
                breaks("two reservations", happy().did(210, "reserve"), P4, P16, P20),
                breaks(
                        "more units than ordered",
                        happy().doctor("reserve", call -> call.setQuantities(0, 3)),
                        P4,
                        P19,
                        P20),
                breaks("two bookings", happy().did(310, "book"), P5, P16),
                breaks("booked, unbooked and booked", happy().did(310, "unbook").did(320, "book"), P5),
                breaks(
                        "a replay charges again",
                        accepted()
                                .served(100)
                                .did(500, "capture")
                                .end(confirmed().setReplays(1)),
                        P3,
                        P13));
    }

    @TestFactory
    Stream<DynamicTest> goingBack() {
        return Stream.of(
                breaks("a stale read", happy().read(150, authorized()).read(170, pending()), P6),
                breaks("a stale list", happy().read(150, authorized()).page(170, "", "", pending()), P6),
                breaks(
                        "a stale repeat of the 202",
                        happy().read(150, authorized()).accept(170, pending()),
                        P6),
                breaks(
                        "a lower attempt",
                        happy().read(20, pending().setVersion(2).setAttempt(3))
                                .read(40, pending().setVersion(3).setAttempt(2)),
                        P6),
                breaks(
                        "another final state",
                        happy().read(
                                        20,
                                        pending()
                                                .setVersion(9)
                                                .setStatus("cancelled")
                                                .setStep("done")),
                        P6),
                breaks(
                        "pending again",
                        accepted()
                                .read(60_000, stuck())
                                .read(61_000, pending().setVersion(11).setReplays(1))
                                .served(62_000)
                                .end(confirmed().setReplays(1)),
                        P6),
                breaks(
                        "unstuck by a late result",
                        accepted().read(60_000, stuck()).served(70_000).end(confirmed()),
                        P6),
                breaks(
                        "unstuck by nothing",
                        accepted()
                                .read(60_000, stuck())
                                .read(61_000, stuck().setVersion(11).setStatus("replaying"))
                                .served(62_000)
                                .end(confirmed()),
                        P6),
                breaks(
                        "charged, then charging",
                        happy().read(500, confirmed().setVersion(48))
                                .read(600, confirmed().setVersion(49).setCharge("charging")),
                        P6));
    }

    @TestFactory
    Stream<DynamicTest> lists() {
        return Stream.of(
                breaks("without the order", happy().page(20, "", ""), P7),
                breaks("without the newest", three().page(5_000, "", "c", second(), confirmed()), P7),
                breaks("paging skips one", three().page(5_000, "", "c", third()).page(5_100, "c", "", confirmed()), P7),
                breaks(
                        "paging repeats one",
                        three().page(5_000, "", "c", third(), second()).page(5_100, "c", "", second(), confirmed()),
                        P7),
                breaks(
                        "another customer's order",
                        happy().page(500, "", "", confirmed(), second().setCustomer("bob")),
                        P7),
                breaks(
                        "oldest first",
                        three().page(5_000, "", "c", second(), third()).page(5_100, "c", "", confirmed()),
                        CONTRACT),
                breaks("over the limit", three().page(5_000, "", "", third(), second(), confirmed()), CONTRACT));
    }

    @TestFactory
    Stream<DynamicTest> outages() {
        SeenOrder.Builder waiting = pending().setReason("payment_unavailable");
        return Stream.of(
                breaks(
                        "refused early",
                        happy().next("k2", "o2").answer(50, 503, "backlog_full").limited(100, 1),
                        P8),
                breaks("an accepted key is refused", happy().answer(50, 503, "backlog_full"), P9),
                breaks(
                        "a try that was given up makes the order after a refusal",
                        new Story()
                                .timeout(0)
                                .answer(20_000, 503, "storage_full")
                                .served(30_000)
                                .end(confirmed()),
                        P9),
                breaks(
                        "a key that a ledger shows is refused",
                        new Story()
                                .timeout(0)
                                .served(100)
                                .answer(200, 503, "storage_full")
                                .end(confirmed()),
                        P9),
                breaks(
                        "blocked with no reason",
                        accepted()
                                .got(100, "authorize", "refused")
                                .read(30_000, pending())
                                .served(40_000)
                                .end(confirmed()),
                        P10),
                breaks(
                        "silent at the warehouse",
                        accepted()
                                .did(100, "authorize")
                                .read(1_000, authorized())
                                .read(15_000, authorized())
                                .did(20_000, "reserve")
                                .did(20_100, "book")
                                .did(20_200, "capture")
                                .end(confirmed()),
                        P10),
                breaks(
                        "an attempt ahead of the back-off",
                        accepted()
                                .read(2_000, waiting.setVersion(2).setAttempt(6))
                                .served(3_000)
                                .end(confirmed()),
                        P10),
                breaks(
                        "an attempt beyond the budget",
                        accepted()
                                .read(200_000, waiting.setVersion(2).setAttempt(10))
                                .served(201_000)
                                .end(confirmed()),
                        P11),
                breaks(
                        "stuck after three quarters of the budget",
                        accepted().read(45_000, stuck()).end(stuck()).allowingStuck(),
                        P11),
                breaks(
                        "stuck with no reason",
                        accepted().end(stuck().setReason("")).allowingStuck(),
                        P10),
                breaks(
                        "stuck far too early",
                        accepted().read(2_000, stuck()).end(stuck()).allowingStuck(),
                        P10,
                        P11),
                breaks(
                        "retrying long past the budget",
                        accepted()
                                .read(2_000, waiting.setVersion(2).setAttempt(2))
                                .read(300_000, waiting.setVersion(3).setAttempt(9))
                                .read(400_000, waiting.setVersion(4).setAttempt(11))
                                .served(500_000)
                                .end(confirmed()),
                        P11),
                breaks(
                        "stuck with a hidden hold",
                        accepted()
                                .did(100, "authorize")
                                .end(stuck().setHold("none"))
                                .allowingStuck(),
                        P12),
                breaks(
                        "a late hold after hold: none",
                        accepted()
                                .read(60_000, stuck().setHold("none"))
                                .did(70_000, "authorize")
                                .did(71_000, "void")
                                .end(stuck().setHold("none"))
                                .allowingStuck(),
                        P12),
                breaks("stuck and captured", accepted().served(100).end(stuck()).allowingStuck(), P12),
                breaks(
                        "a replay is lost",
                        accepted()
                                .read(60_000, stuck())
                                .replayAll(70_000)
                                .end(stuck())
                                .allowingStuck(),
                        P13),
                breaks("a replay doesn't help", accepted().end(stuck().setReplays(1)), P13, P14),
                breaks(
                        "a replay revives a final order",
                        accepted()
                                .got(50, "authorize", "declined")
                                .read(60, rejected("payment_declined").setVersion(2))
                                .served(100)
                                .end(confirmed().setReplays(1)),
                        P6,
                        P13,
                        P15),
                breaks("stuck at the end", accepted().end(stuck()), P14),
                breaks(
                        "waiting at the end",
                        accepted()
                                .end(pending().setVersion(2).setReason("payment_unavailable"))
                                .allowingStuck(),
                        P14));
    }

    @TestFactory
    Stream<DynamicTest> dishonesty() {
        return Stream.of(
                breaks(
                        "held too early",
                        happy().read(50, pending().setVersion(2).setHold("held")),
                        P15),
                breaks("past payment too early", happy().read(50, authorized().setHold("unknown")), P15),
                breaks(
                        "confirmed before the booking",
                        happy().read(250, confirmed().setVersion(9).setCharge("charging")),
                        P15),
                breaks("charged before the capture", happy().read(350, confirmed()), P15),
                breaks(
                        "uncharged after a capture was sent",
                        happy().got(150, "capture", "refused").read(170, authorized()),
                        P15),
                breaks("another tracking number", happy().doctor("book", call -> call.setTrackingNumber("T2")), P15),
                breaks(
                        "hold: none while it is live",
                        soldOut()
                                .read(250, rejected("out_of_stock"))
                                .did(300, "void")
                                .end(rejected("out_of_stock")),
                        P15),
                breaks(
                        "still charging at the end",
                        accepted().served(100).end(confirmed().setCharge("charging")),
                        P15),
                breaks(
                        "still held at the end",
                        soldOut().did(300, "void").end(rejected("out_of_stock").setHold("held")),
                        P15),
                breaks(
                        "declined for a temporary error",
                        accepted().got(100, "authorize", "refused").end(rejected("payment_declined")),
                        P15,
                        P16));
    }

    @TestFactory
    Stream<DynamicTest> partialOrders() {
        return Stream.of(
                breaks(
                        "never captured",
                        accepted()
                                .served(100)
                                .without("capture")
                                .end(confirmed().setCharge("charging")),
                        P16),
                breaks(
                        "its capture failed",
                        accepted()
                                .served(100)
                                .without("capture")
                                .got(400, "capture", "no_hold")
                                .end(confirmed().setCharge("failed")),
                        P16),
                breaks("confirmed, then unbooked", happy().did(500, "unbook"), P16),
                breaks("confirmed, then released", happy().did(500, "release"), P16, P20),
                breaks(
                        "rejected with its hold",
                        soldOut().end(rejected("out_of_stock").setHold("held")),
                        P16),
                breaks(
                        "rejected with its stock",
                        accepted()
                                .did(100, "authorize")
                                .did(200, "reserve")
                                .got(300, "book", "undeliverable")
                                .did(400, "void")
                                .end(rejected("undeliverable")),
                        P16,
                        P20),
                breaks(
                        "falsely sold out",
                        accepted().did(100, "authorize").did(300, "void").end(rejected("out_of_stock")),
                        P15,
                        P16,
                        P20),
                breaks("oversold", three().stocked(1, 5), P20));
    }

    @TestFactory
    Stream<DynamicTest> keys() {
        SeenOrder.Builder twin = pending().setId("o2");
        return Stream.of(
                breaks(
                        "two ids for one key",
                        happy().next("k1", "o2")
                                .accept(5, twin)
                                .served(1_000)
                                .end(confirmed().setId("o2")),
                        P3,
                        P4,
                        P5,
                        P17),
                breaks(
                        "a hidden second order",
                        happy().timeout(5)
                                .next("k1", "o2")
                                .served(1_000)
                                .end(confirmed().setId("o2")),
                        P3,
                        P4,
                        P5,
                        P17,
                        P18),
                breaks(
                        "a changed body is accepted",
                        happy().asking(place -> place.setPaymentToken("other")).accept(20, pending()),
                        P17),
                breaks("two keys are merged", happy().next("k2", "o1").accept(20, pending()), P17),
                breaks(
                        "two customers are merged",
                        new Story().accept(0, pending().setCustomer("bob")),
                        P17),
                breaks("the same body is turned away", happy().answer(20, 422, "key_reused"), P17),
                breaks(
                        "a refused key has an order",
                        new Story().answer(0, 503, "backlog_full").served(100).end(confirmed()),
                        P18),
                breaks(
                        "an invalid request has an order",
                        new Story()
                                .answer(0, 400, "invalid_request")
                                .served(100)
                                .end(confirmed()),
                        P18));
    }

    @TestFactory
    Stream<DynamicTest> wrongThings() {
        return Stream.of(
                breaks("amount held", happy().doctor("authorize", call -> call.setAmount(1)), P19),
                breaks("amount captured", happy().doctor("capture", call -> call.setAmount(9999)), P19),
                breaks("currency", happy().doctor("capture", call -> call.setCurrency("EUR")), P19),
                breaks("card", happy().doctor("authorize", call -> call.setPaymentToken("other")), P19),
                breaks(
                        "card, after a timeout",
                        new Story()
                                .timeout(0)
                                .served(100)
                                .doctor("authorize", call -> call.setPaymentToken("other"))
                                .end(confirmed()),
                        P19),
                breaks("customer", happy().doctor("reserve", call -> call.setCustomer("bob")), P19),
                breaks("lines", happy().doctor("book", call -> call.setSkus(0, "KETTLE")), P19),
                breaks("address", happy().doctor("book", call -> call.setShipTo(1, "2 Low Road")), P19),
                breaks("booked before reserved", happy().without("reserve").did(350, "reserve"), P19),
                breaks("captured before booked", happy().without("book").did(450, "book"), P19),
                breaks(
                        "by hand, with the wrong amount",
                        new Story()
                                .served(100)
                                .doctor("capture", call -> call.setAmount(1))
                                .end(confirmed()),
                        P19));
    }

    @TestFactory
    Stream<DynamicTest> contract() {
        return Stream.of(
                breaks(
                        "a change without a version",
                        happy().read(150, authorized().setVersion(1)),
                        CONTRACT),
                breaks(
                        "a higher version further back",
                        happy().read(150, authorized()).read(152, pending().setVersion(3)),
                        CONTRACT),
                breaks(
                        "a wrong total",
                        new Story()
                                .accept(0, pending().setTotal(1))
                                .served(100)
                                .end(confirmed().setTotal(1)),
                        CONTRACT),
                breaks(
                        "an unknown status",
                        happy().read(20, pending().setVersion(2).setStatus("lost")),
                        CONTRACT),
                breaks(
                        "charging before confirmed",
                        happy().read(150, authorized().setCharge("charging")),
                        CONTRACT),
                breaks(
                        "no tracking number",
                        accepted().served(100).end(confirmed().setTrackingNumber("")),
                        CONTRACT));
    }

    @Test
    void aCollapseIsAStampede() {
        var judge = happy().judge();
        judge.judgeProvider("payment", 2);
        assertThat(judge.conclude().broken()).containsExactly(P21);
    }

    @Test
    void aFindingSaysWhereToLook() {
        assertThat(happy().did(500, "capture", call -> call.setKey("again"))
                        .findings()
                        .examples(P3))
                .containsExactly("order o1 of alice: captured more than once: capture under key capture at"
                        + " 1970-01-01T00:00:00.400Z (ledger seq 400) and capture under key again at"
                        + " 1970-01-01T00:00:00.500Z (ledger seq 500)");
    }

    /** A hold is made and voided, and the order is served under another. */
    static Story rehold(Story story) {
        return story.did(70_000, "authorize", call -> call.setKey("old"))
                .did(71_000, "void", call -> call.setOf("old"))
                .served(90_000);
    }

    static Story soldOut() {
        return accepted().did(100, "authorize").got(200, "reserve", "out_of_stock");
    }

    static SeenOrder.Builder second() {
        return confirmed().setId("o2").setAcceptedMicros(1_005_000);
    }

    static SeenOrder.Builder third() {
        return confirmed().setId("o3").setAcceptedMicros(2_005_000);
    }

    static Story three() {
        return happy().next("k2", "o2")
                .accept(1_000, pending().setId("o2").setAcceptedMicros(1_005_000))
                .served(1_100)
                .end(second())
                .next("k3", "o3")
                .accept(2_000, pending().setId("o3").setAcceptedMicros(2_005_000))
                .served(2_100)
                .end(third());
    }

    static DynamicTest breaks(String name, Story story, Promise... promises) {
        return dynamicTest(name, () -> {
            Findings findings = story.findings();
            List<String> words = Stream.of(Promise.values())
                    .flatMap(promise -> findings.examples(promise).stream())
                    .toList();
            assertThat(findings.broken()).as("%s: %s", name, words).containsExactlyInAnyOrder(promises);
            assertThat(words).noneMatch(example -> example.contains(Story.TOKEN));
        });
    }
}
