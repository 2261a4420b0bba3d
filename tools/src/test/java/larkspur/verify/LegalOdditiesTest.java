package larkspur.verify;

import static larkspur.verify.BrokenPromisesTest.rehold;
import static larkspur.verify.BrokenPromisesTest.second;
import static larkspur.verify.BrokenPromisesTest.soldOut;
import static larkspur.verify.BrokenPromisesTest.third;
import static larkspur.verify.BrokenPromisesTest.three;
import static larkspur.verify.Story.accepted;
import static larkspur.verify.Story.authorized;
import static larkspur.verify.Story.confirmed;
import static larkspur.verify.Story.happy;
import static larkspur.verify.Story.pending;
import static larkspur.verify.Story.rejected;
import static larkspur.verify.Story.stuck;
import static larkspur.verify.checks.Promise.P15;
import static larkspur.verify.checks.Promise.P16;
import static larkspur.verify.checks.Promise.P6;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.verify.checks.Promise;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** What looks odd but is allowed must pass. */
class LegalOdditiesTest {
    @TestFactory
    Stream<DynamicTest> clients() {
        return Stream.of(
                holds(
                        "a plain order",
                        happy().read(50, pending()).read(150, authorized()).read(500, confirmed())),
                holds("a double click", happy().accept(2, pending()).accept(500, confirmed())),
                holds("a timeout that made nothing", new Story().timeout(0)),
                holds(
                        "a timeout that made an order",
                        new Story().timeout(0).served(100).end(confirmed())),
                holds(
                        "a timeout, then a resend",
                        new Story().timeout(0).accept(50, pending()).served(100).end(confirmed())),
                holds(
                        "refused, then accepted",
                        new Story()
                                .answer(0, 503, "backlog_full")
                                .accept(50, pending())
                                .served(100)
                                .end(confirmed())),
                holds(
                        "refused, and then a try whose answer is lost",
                        new Story()
                                .answer(0, 503, "backlog_full")
                                .timeout(20)
                                .served(100)
                                .end(confirmed())),
                holds(
                        "refused at the limit",
                        happy().next("k2", "o2").answer(50, 503, "backlog_full").limited(1, 1)),
                holds(
                        "refused behind orders that nobody recorded",
                        happy().next("k2", "o2").answer(50, 503, "backlog_full").limited(100, 95)),
                holds("no decision on a resend", happy().answer(50, 503, "overloaded")),
                holds(
                        "a changed body is turned away",
                        happy().asking(place -> place.setPaymentToken("other")).answer(20, 422, "key_reused")),
                holds("equal baskets under three keys", three()),
                holds(
                        "equal baskets, one refused and one unanswered",
                        new Story()
                                .answer(0, 503, "backlog_full")
                                .next("k2", "o1")
                                .timeout(20)
                                .served(100)
                                .end(confirmed())),
                holds(
                        "equal baskets, both unanswered, and the later one's order never reached its card",
                        new Story()
                                .timeout(0)
                                .served(100)
                                .next("k2", "o2")
                                .asking(place -> place.setPaymentToken("other"))
                                .timeout(1_000)
                                .got(1_100, "check", "out_of_stock")
                                .end(rejected("out_of_stock").setId("o2").setAcceptedMicros(1_005_000))
                                .end(confirmed())),
                holds("reads that overlap", happy().read(150, authorized()).read(155, pending())),
                holds("reads that fail", happy().readFails(50, 503).readFails(70, 0)),
                holds("a status that trails the ledger", happy().read(350, pending())),
                holds("a list that overlaps the 202", happy().page(5, "", "")),
                holds("only the first page", three().page(5_000, "", "c", third(), second())),
                holds(
                        "an order arrives during paging",
                        three().page(1_900, "", "c", second()).page(5_100, "c", "", confirmed())));
    }

    @TestFactory
    Stream<DynamicTest> providers() {
        return Stream.of(
                holds("declined", accepted().got(100, "authorize", "declined").end(rejected("payment_declined"))),
                holds(
                        "rejected while the undo is under way",
                        soldOut()
                                .read(
                                        250,
                                        rejected("out_of_stock").setVersion(9).setHold("held"))
                                .did(300, "void")
                                .end(rejected("out_of_stock"))),
                holds(
                        "a void that overlaps the read",
                        soldOut()
                                .read(295, rejected("out_of_stock"))
                                .did(300, "void")
                                .end(rejected("out_of_stock"))),
                holds(
                        "lost replies and repeats",
                        happy().got(50, "authorize", "hung")
                                .got(150, "authorize", "authorized")
                                .got(500, "capture", "captured")),
                holds(
                        "a closed key, then a new one",
                        happy().did(
                                        50,
                                        "authorize",
                                        call -> call.setKey("old")
                                                .setExecuted(false)
                                                .setResult("blocked"))),
                holds(
                        "reversal, then replay",
                        rehold(accepted().read(60_000, stuck()))
                                .read(80_000, stuck().setVersion(11).setHold("none"))
                                .end(confirmed().setReplays(1))),
                holds(
                        "stuck with a hold that it shows",
                        accepted()
                                .did(100, "authorize")
                                .end(stuck().setStep("stock").setHold("held"))
                                .allowingStuck()),
                holds(
                        "stuck and unsure",
                        accepted().did(100, "authorize").end(stuck()).allowingStuck()),
                holds(
                        "replayed after the audit",
                        accepted()
                                .end(stuck().setHold("none"))
                                .did(Story.END + 500, "authorize")
                                .allowingStuck()),
                holds(
                        "cancelled by an operator",
                        accepted()
                                .did(100, "authorize")
                                .read(60_000, stuck())
                                .did(70_000, "void")
                                .end(rejected("").setStatus("cancelled"))),
                holds(
                        "a hold that expired",
                        soldOut()
                                .doctor("authorize", call -> call.setExpiresMicros(900_000))
                                .got(1_000, "void", "nothing")
                                .end(rejected("out_of_stock"))),
                holds("sold to the last unit", three().stocked(1, 6)),
                holds("restocked", three().stocked(1, 2).stocked(900, 4)));
    }

    @Test
    void anOrderThatOwesItsDispatchCountsTowardTheLimit() {
        Story story = happy().read(500, confirmed().setVersion(49).setAwaitsDispatch(true))
                .next("k2", "o2")
                .answer(20_000, 503, "backlog_full")
                .limited(1, 1);
        assertThat(story.findings().broken()).doesNotContain(Promise.P8);
    }

    @Test
    void aRefusalMayBeAsOldAsItsRequest() {
        Story story = happy().read(500, confirmed())
                .next("k2", "o2")
                .answer(20_000, 503, "backlog_full")
                .limited(1, 1);
        assertThat(story.findings().broken()).containsExactly(Promise.P8);
        story.history.add(
                story.history.removeLast().toBuilder().setSentMicros(100_000).build());
        assertThat(story.findings().broken()).isEmpty();
    }

    @Test
    void clockErrorExcusesOnlyWhatItCovers() {
        Story story = happy().read(150, authorized()).read(170, pending()).read(380, confirmed());
        assertThat(story.findings().broken()).containsExactly(P6, P15);
        story.clockError = Duration.ofMillis(20);
        assertThat(story.findings().broken()).isEmpty();
    }

    @Test
    void anOrderPlacedByHandIsCheckedAndCountedApart() {
        var judge = happy().next("none", "o2")
                .asking(place -> place.setPaymentToken("other"))
                .served(1_100)
                .end(second())
                .judge();
        assertThat(judge.conclude().broken()).isEmpty();
        assertThat(judge.conclude().checked(P16)).isEqualTo(2);
        assertThat(judge.census().recorded()).isEqualTo(Map.of("confirmed", 1L));
        assertThat(judge.census().byHand()).isEqualTo(Map.of("confirmed", 1L));
    }

    private static DynamicTest holds(String name, Story story) {
        return BrokenPromisesTest.breaks(name, story);
    }
}
