package larkspur.verify;

import static larkspur.verify.BrokenPromisesTest.breaks;
import static larkspur.verify.BrokenPromisesTest.second;
import static larkspur.verify.Story.accepted;
import static larkspur.verify.Story.authorized;
import static larkspur.verify.Story.confirmed;
import static larkspur.verify.Story.happy;
import static larkspur.verify.Story.pending;
import static larkspur.verify.Story.rejected;
import static larkspur.verify.Story.stuck;
import static larkspur.verify.checks.Promise.CONTRACT;
import static larkspur.verify.checks.Promise.P1;
import static larkspur.verify.checks.Promise.P13;
import static larkspur.verify.checks.Promise.P15;
import static larkspur.verify.checks.Promise.P16;
import static larkspur.verify.checks.Promise.P17;
import static larkspur.verify.checks.Promise.P18;
import static larkspur.verify.checks.Promise.P2;
import static larkspur.verify.checks.Promise.P29;
import static larkspur.verify.checks.Promise.P3;
import static larkspur.verify.checks.Promise.P4;
import static larkspur.verify.checks.Promise.P5;
import static larkspur.verify.checks.Promise.P6;

import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenRefund;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** What a restore may cost and what it may not, and the notes by which decisions outlast one. */
class RestoresTest {
    private static final String POSITION = "00000000-00000001-0123456789abcdef-00000001-0000000000000007";
    private static final String LATER_POSITION = "00000001-00000002-0123456789abcdef-00000002-0000000000000009";
    private static final String THIRD_POSITION = "00000002-00000003-0123456789abcdef-00000003-000000000000000b";

    @TestFactory
    Stream<DynamicTest> lostOrders() {
        return Stream.of(
                breaks(
                        "no provider heard of it",
                        accepted().got(100, "authorize", "refused").recovered()),
                breaks(
                        "payment fenced its call",
                        accepted().got(100, "authorize", "fenced").recovered()),
                breaks("there was no recovery", accepted(), P1, P2),
                breaks("it was placed since the recovery", placedSince(new Story().accept(2_000, pending())), P2),
                breaks("a later order was placed since the recovery", placedSince(accepted())),
                breaks("it has a hold", accepted().did(100, "authorize").recovered(), P1, P2),
                breaks(
                        "payment stored its call",
                        heard(accepted().got(100, "authorize", "declined"), "authorize")
                                .recovered(),
                        P1,
                        P2),
                breaks("the backup had a later order", withALaterOrderWhole(accepted()), P2),
                breaks("its key is placed again", placedAgain(accepted())));
    }

    @TestFactory
    Stream<DynamicTest> lostRefunds() {
        return Stream.of(
                breaks(
                        "it awaited its note",
                        showsARefund(true).end(anew(confirmed())).recovered()),
                breaks(
                        "it got its 202, though the order said that it awaited its note",
                        showsARefund(true)
                                .acceptRefund(900, pendingRefund())
                                .end(anew(confirmed()))
                                .recovered(),
                        P29),
                breaks(
                        "it was paid, though the order said that it awaited its note",
                        showsARefund(true)
                                .did(
                                        1_100,
                                        "refund",
                                        call -> call.setRefund("ref_1")
                                                .setAmount(1)
                                                .setCurrency("USD"))
                                .end(anew(confirmed()))
                                .recovered(),
                        P29),
                breaks(
                        "it had its note",
                        showsARefund(false).end(anew(confirmed())).recovered(),
                        P29),
                breaks(
                        "there was no recovery",
                        showsARefund(true).end(confirmed().setVersion(52)),
                        P29));
    }

    private static SeenRefund.Builder pendingRefund() {
        return SeenRefund.newBuilder().setId("ref_1").setAmount(1).setStatus("pending");
    }

    private static Story showsARefund(boolean awaitsNote) {
        SeenRefund.Builder refund = pendingRefund().setAwaitsNote(awaitsNote);
        return accepted().served(100).read(1_000, confirmed().setVersion(51).addRefunds(refund));
    }

    @TestFactory
    Stream<DynamicTest> ordersWithoutABasket() {
        return Stream.of(
                breaks("it comes back confirmed", cameBack(accepted()).recovered()),
                breaks("its 202 was lost too", cameBack(new Story().timeout(0)).recovered()),
                breaks(
                        "its key returns it",
                        cameBack(accepted()).accept(9_000, bare(confirmed())).recovered()),
                breaks("there was no recovery", cameBack(accepted()), P1),
                breaks("it was placed since the recovery", lostItsBasketSince(), P1),
                breaks("the backup had a later order", withALaterOrderWhole(cameBack(accepted())), P2),
                breaks("a later order was placed since a second recovery", afterTwoRecoveries(THIRD_POSITION)),
                breaks("the backup of a second recovery had a later order", afterTwoRecoveries(LATER_POSITION), P2),
                breaks("its key is charged again", placedAgain(cameBack(accepted())), P3, P4, P5, P17),
                breaks(
                        "the same, with the first 202 lost",
                        placedAgain(cameBack(new Story().timeout(0))),
                        P3,
                        P4,
                        P5,
                        P17,
                        P18));
    }

    @TestFactory
    Stream<DynamicTest> aLaterOrderThatHasItsBasket() {
        return Stream.of(
                breaks(
                        "the archive gave it back",
                        withALaterOrderLookedUp(cameBack(accepted())).recoveredWithAnArchive()),
                breaks(
                        "the same, after an order that no provider heard of",
                        withALaterOrderLookedUp(accepted()).recoveredWithAnArchive()),
                breaks(
                        "there is no archive",
                        withALaterOrderLookedUp(cameBack(accepted())).recovered(),
                        P2),
                breaks(
                        "recovery never asked about it, so the backup had it",
                        withALaterOrderWhole(cameBack(accepted())).recoveredWithAnArchive(),
                        P2),
                breaks(
                        "it was unfinished, so the backup had it",
                        withALaterOrderLookedUp(cameBack(accepted()))
                                .doctor("capture", call -> call.setPosition(LATER_POSITION))
                                .recoveredWithAnArchive(),
                        P2),
                breaks(
                        "it read as open after the restore, so the backup had it",
                        withALaterOrderVoided(POSITION)
                                .read(4_500, anew(pending()).setId("o2").setAcceptedMicros(1_005_000))
                                .endInstead(anew(rejected("out_of_stock"))
                                        .setId("o2")
                                        .setAcceptedMicros(1_005_000)),
                        P2),
                breaks("it had been sold out and voided", withALaterOrderVoided(POSITION)),
                breaks("its void was still owed, so the backup had it", withALaterOrderVoided(LATER_POSITION), P2),
                breaks(
                        "an order with a hold is lost all the same",
                        withALaterOrderLookedUp(accepted().did(100, "authorize"))
                                .recoveredWithAnArchive(),
                        P1,
                        P2));
    }

    private static Story withALaterOrderVoided(String position) {
        Story story = withALaterOrderLookedUp(cameBack(accepted()));
        story.calls.removeIf(call -> call.getOrder().equals("o2")
                && call.getExecuted()
                && !call.getOperation().equals("authorize"));
        return story.stocked(0, 2)
                .got(1_200, "reserve", "out_of_stock")
                .did(4_000, "void", call -> call.setPosition(position))
                .endInstead(rejected("out_of_stock").setId("o2").setAcceptedMicros(1_005_000))
                .recoveredWithAnArchive();
    }

    private static Story withALaterOrderLookedUp(Story story) {
        return withALaterOrderWhole(story)
                .did(
                        5_000,
                        "void",
                        call -> call.setOperation("lookup")
                                .setResult("looked_up")
                                .setExecuted(false)
                                .clearOf());
    }

    @TestFactory
    Stream<DynamicTest> twoOrdersUnderOneKey() {
        return Stream.of(
                breaks("the copy held one that the cluster had dropped", rivalled(new Story().timeout(0), POSITION)),
                breaks(
                        "its rival was placed since the recovery",
                        rivalled(new Story().timeout(0), LATER_POSITION),
                        P17,
                        P18),
                breaks(
                        "both were placed since the recovery",
                        rivalled(new Story().accept(0, anew(pending())), LATER_POSITION),
                        P17));
    }

    @TestFactory
    Stream<DynamicTest> status() {
        return Stream.of(
                breaks(
                        "an order that was stuck since the backup is pending",
                        wasStuck().recovered(),
                        P6),
                breaks(
                        "it is parked, replayed and charged",
                        wasParked(parked().setMayLackReplays(true).setAttempt(0), 1)),
                breaks("its attempt falls", wasParked(parked().setAttempt(1), 1), P6),
                breaks(
                        "it is charged with no replay",
                        wasParked(parked().setMayLackReplays(true).setAttempt(0), 0),
                        P6,
                        P13),
                breaks("it got its hold in a replay that the restore has lost", heldAfterBeingStuck(61_000, POSITION)),
                breaks(
                        "it gets a hold with no replay, and goes no further",
                        heldAfterBeingStuck(69_000, LATER_POSITION),
                        P13),
                breaks("its version jumps with no recovery", wasStuck(), P6),
                breaks(
                        "an earlier timeline is shown after a later one",
                        happy().read(150, anew(authorized())).recovered(),
                        P6),
                breaks(
                        "a confirmed order is open again",
                        accepted()
                                .served(100)
                                .read(320, confirmed().setCharge("charging"))
                                .read(350, anew(authorized()))
                                .end(anew(confirmed()))
                                .recovered(),
                        P6));
    }

    @TestFactory
    Stream<DynamicTest> notes() {
        SeenOrder.Builder failed = confirmed().setCharge("failed").setHold("unknown");
        return Stream.of(
                breaks("cancelled after its note", noted(cancelledAt(70_000), 69_000, "cancelled")),
                breaks("cancelled before its note", noted(cancelledAt(70_000), 71_000, "cancelled"), P15),
                breaks("cancelled as a duplicate of an order from before the history", blockedFor("o0")),
                breaks("cancelled as a duplicate of no order", blockedFor(""), CONTRACT),
                breaks(
                        "cancelled as a duplicate of another key's order",
                        withALaterOrderWhole(blockedFor("o2")),
                        CONTRACT),
                breaks("cancelled with no note", cancelledAt(70_000), P15),
                breaks(
                        "a failed capture is dismissed",
                        noted(shipped("no_hold"), 500, "dismissed").end(failed)),
                breaks(
                        "a refused release is dismissed",
                        dismissedRelease().did(600, "void").end(rejected("undeliverable"))),
                breaks(
                        "that dismissal is followed by no void",
                        dismissedRelease().end(rejected("undeliverable").setHold("held")),
                        P16),
                breaks("it is not dismissed", shipped("no_hold").end(failed), P16),
                breaks("a fenced capture is called failed", shipped("fenced").end(failed), P15, P16),
                breaks(
                        "a dismissed order is charged",
                        noted(shipped("no_hold"), 500, "dismissed")
                                .did(600, "capture")
                                .end(confirmed()),
                        P3));
    }

    /** As the next timeline shows it. */
    private static SeenOrder.Builder parked() {
        return anew(stuck().setReason("restored"));
    }

    private static Story wasParked(SeenOrder.Builder parked, int replays) {
        Story story = accepted().read(60_000, stuck()).read(70_000, parked);
        long at = 71_000;
        for (String operation : List.of("authorize", "reserve", "book", "capture")) {
            story.did(at += 100, operation, call -> call.setPosition("00000001"));
        }
        return story.end(anew(confirmed()
                        .setMayLackReplays(parked.getMayLackReplays())
                        .setReplays(replays)))
                .recovered();
    }

    private static Story heldAfterBeingStuck(long at, String position) {
        return accepted()
                .read(60_000, stuck().setHold("none"))
                .did(at, "authorize", call -> call.setPosition(position))
                .end(parked().setMayLackReplays(true)
                        .setAttempt(0)
                        .setStep("stock")
                        .setHold("held"))
                .allowingStuck()
                .recovered();
    }

    private static SeenOrder.Builder anew(SeenOrder.Builder order) {
        return order.setVersion(order.getVersion() + (1L << 42));
    }

    private static SeenOrder.Builder bare(SeenOrder.Builder order) {
        return anew(order).setBasketLost(true).setContentsDigest(0);
    }

    private static Story heard(Story story, String operation) {
        return story.doctor(operation, call -> call.setCaller("shard").setPosition(POSITION));
    }

    private static Story cameBack(Story story) {
        return heard(story.served(100), "authorize").end(bare(confirmed()));
    }

    private static Story lostItsBasketSince() {
        return new Story()
                .accept(0, anew(pending()))
                .served(100)
                .doctor("authorize", call -> call.setCaller("shard").setPosition(LATER_POSITION))
                .end(bare(confirmed()))
                .recovered();
    }

    /** The first order ends cancelled with no effect, and a second under its key is served. */
    private static Story rivalled(Story story, String rivalsPosition) {
        SeenOrder.Builder rival = pending().setId("o2").setAcceptedMicros(1_005_000);
        return noted(story, 5_000, "cancelled")
                .doctor("void", call -> call.setPosition(LATER_POSITION))
                .end(anew(rejected("").setStatus("cancelled")))
                .next("k1", "o2")
                .accept(1_000, rivalsPosition.equals(POSITION) ? rival : anew(rival))
                .served(1_100)
                .doctor("authorize", call -> call.setCaller("shard").setPosition(rivalsPosition))
                .end(anew(second()))
                .recovered();
    }

    private static Story withALaterOrderWhole(Story story) {
        return withSecondOrder(story.next("k2", "o2").asking(place -> place.setPaymentToken("two")), POSITION);
    }

    private static Story placedSince(Story story) {
        return withSecondOrder(story.next("k2", "o2").asking(place -> place.setPaymentToken("two")), LATER_POSITION);
    }

    private static Story placedAgain(Story story) {
        return withSecondOrder(story.next("k1", "o2"), LATER_POSITION);
    }

    /** Its versions start from 1 in any timeline. */
    private static Story withSecondOrder(Story story, String position) {
        return story.accept(1_000, pending().setId("o2").setAcceptedMicros(1_005_000))
                .served(1_100)
                .doctor("authorize", call -> call.getOrder().equals("o2") ? call.setPosition(position) : call)
                .end(second())
                .recovered();
    }

    /** The first order was placed between the two. From the second on, every order shows a version of the present timeline. */
    private static Story afterTwoRecoveries(String secondOrdersPosition) {
        return accepted()
                .served(100)
                .doctor("authorize", call -> call.setCaller("shard").setPosition(LATER_POSITION))
                .end(anew(bare(confirmed())))
                .next("k2", "o2")
                .asking(place -> place.setPaymentToken("two"))
                .accept(1_000, anew(anew(pending())).setId("o2").setAcceptedMicros(1_005_000))
                .served(1_100)
                .doctor(
                        "authorize",
                        call -> call.getOrder().equals("o2") ? call.setPosition(secondOrdersPosition) : call)
                .end(anew(anew(second())))
                .recovered(2);
    }

    private static Story wasStuck() {
        return accepted()
                .read(60_000, stuck())
                .read(70_000, anew(pending()))
                .served(71_000)
                .end(anew(confirmed()));
    }

    private static Story cancelledAt(long at) {
        SeenOrder.Builder cancelled = rejected("").setStatus("cancelled");
        return accepted()
                .got(100, "authorize", "refused")
                .doctor("authorize", call -> call.setCaller("shard"))
                .read(at, cancelled)
                .end(cancelled);
    }

    private static Story blockedFor(String other) {
        Story blocked =
                accepted().got(100, "authorize", "blocked").doctor("authorize", call -> call.setDuplicateOf(other));
        return noted(blocked, 200, "cancelled").end(rejected("duplicate").setStatus("cancelled"));
    }

    private static Story shipped(String captureResult) {
        return accepted().served(100).without("capture").got(400, "capture", captureResult);
    }

    private static Story dismissedRelease() {
        Story refused = accepted()
                .did(100, "authorize")
                .did(200, "reserve")
                .got(300, "book", "undeliverable")
                .got(400, "release", "invalid");
        return noted(refused, 500, "dismissed");
    }

    private static Story noted(Story story, long at, String reason) {
        return heard(story.got(at, "void", "nothing"), "void")
                .doctor("void", call -> call.setOf("unused").setReason(reason));
    }
}
