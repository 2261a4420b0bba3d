package larkspur.adapter;

import static larkspur.adapter.FakeAccount.GOOD_CARD;
import static larkspur.adapter.TestAdapter.ORDER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import larkspur.adapter.FakeAccount.Money;
import larkspur.adapter.FakeStripe.Fault;
import larkspur.adapter.TestAdapter.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The database goes back to a dump under a running adapter, which keeps its connections and is told nothing. */
class RestoredDatabaseTest extends StripeFixture {
    private static final String CARD = "'amount':1000,'currency':'USD','payment_token':'" + GOOD_CARD + "'";
    private static final String KEYED = CARD + ",'client_key_digest':'d1'";

    /** The dump has an order of two hours ago. The tests' own are from an hour ago, so that later ones can take the mark past them. */
    @BeforeEach
    void dumpAfterAnEarlierOrder() {
        stripe.account.backdate(Duration.ofHours(2));
        adapter.post("ord_earlier", "authorize", "earlier", CARD);
        assertThat(adapter.health()).isEqualTo(200);
        dump();
        stripe.account.backdate(Duration.ofHours(1));
    }

    @Test
    void aLookUpShowsALostHold() {
        authorize();
        passTheMarkAndRestore(1);

        assertThat(adapter.post("lookup", "none", "'other':1").body().findValuesAsString("result"))
                .containsExactly("authorized");
        assertThat(adapter.closeKey("hold")).isEqualTo("authorized");
        assertDuplicate(authorizeAt(adapter, "second", GOOD_CARD));
        assertThat(money()).isEqualTo(HELD);
    }

    @ParameterizedTest
    @CsvSource({"void, voided, 0", "capture, captured, 1000"})
    void aLostHoldCanBeEndedBehindManyLaterIntents(String operation, String result, long charged) {
        authorize();
        passTheMarkAndRestore(250);

        assertThat(adapter.post(operation, "end", "'of':'hold','amount':1000,'currency':'USD'")
                        .summary())
                .isEqualTo(result);
        assertThat(money()).isEqualTo(new Money(0, charged, 0));
    }

    @Test
    void nothingIsDeniedOrHeldWhileStripeListsNothing() {
        authorize();
        passTheMarkAndRestore(1);
        stripe.refuse("list", 503);

        assertThat(voidHold().summary()).isEqualTo("503 not_executed");
        assertThat(capture().summary()).isEqualTo("503 not_executed");
        assertThat(adapter.closeKey("hold")).isEqualTo("503");
        assertThat(authorizeAt(adapter, "second", GOOD_CARD).summary()).isEqualTo("503 not_executed");
        stripe.heal();
        assertThat(voidHold().summary()).isEqualTo("voided");
    }

    @Test
    void aReplayWithAnotherCustomersCardDoesNotChargeAgain() {
        authorize();
        capture();
        passTheMarkAndRestore(1);

        assertDuplicate(authorizeAt(adapter, "second", "cus_other/pm_good"));
        assertThat(voidHold().summary()).isEqualTo("already_captured");
        assertDuplicate(authorizeAt(adapter, "third", "cus_other/pm_good"));
        assertThat(capture().summary()).isEqualTo("captured");
        assertThat(money()).isEqualTo(CHARGED);
    }

    @Test
    void aClientKeyWhoseOrderIsLostIsNotChargedAgainThoughItsHoldWasRenewed() {
        adapter.post("authorize", "hold", KEYED);
        voidHold();
        adapter.post("authorize", "renewed", CARD);
        passTheMarkAndRestore(1);

        assertDuplicate(adapter.post("ord_2", "authorize", "second", KEYED));
        assertThat(stripe.account.of("ord_2")).isEqualTo(NONE);
    }

    @Test
    void aLostConfirmationThatIsStillOnItsWayCanNeverHold() {
        stripe.failNext("confirm", Fault.LATE_REQUEST);
        authorize();
        passTheMarkAndRestore(1);

        assertThat(adapter.closeKey("hold")).isEqualTo("closed");
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void theIntentOfAThrottledTryIsNotConfirmedBesideItsLostSuccessor() {
        stripe.failNext("confirm", Fault.RATE_LIMIT);
        stripe.beforeNextAnswer("confirm", this::dump);
        assertThat(authorize().summary()).isEqualTo("429 not_executed");
        String reference = authorize().field("payment_reference");
        passTheMarkAndRestore(1);

        assertThat(adapter.post("lookup", "none", "'close':'hold'").body().findValuesAsString("payment_reference"))
                .containsExactly(reference);
        assertThat(money()).isEqualTo(HELD);
    }

    @Test
    void anIntentThatIsListedOnlyOnceTheMarkHasPassedItIsNotConfirmed() {
        stripe.account.addOtherIntents(1);
        stripe.account.backdate(Duration.ofMinutes(90));

        assertThat(authorize().summary()).isEqualTo("202");
        assertThat(adapter.closeKey("hold")).isEqualTo("closed");
        assertThat(money()).isEqualTo(NONE);
        stripe.account.backdate(Duration.ZERO);
        assertThat(authorizeAt(adapter, "next", GOOD_CARD).summary()).isEqualTo("authorized");
    }

    @Test
    void anIntentThatIsDatedAheadStopsNoOrder() {
        stripe.account.backdate(Duration.ofDays(-1));
        stripe.account.addOtherIntents(1);
        stripe.account.backdate(Duration.ZERO);

        assertThat(authorize().summary()).isEqualTo("authorized");
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "250, 1", "250, 2"})
    void aRestoreInTheMiddleOfAReadingLeavesNoGap(int later, int page) {
        authorize();
        stripe.account.backdate(Duration.ofMinutes(30));
        stripe.account.addOtherIntents(1);
        adapter.post("ord_2", "lookup", "none", "'other':1");
        stripe.account.backdate(Duration.ofMinutes(20));
        stripe.account.addOtherIntents(later);
        atPage(page, this::restore);
        adapter.post("ord_2", "lookup", "none", "'other':1");

        assertThat(adapter.closeKey("hold")).isEqualTo("authorized");
    }

    @Test
    void aLongReadingThatBreaksOffIsFinishedByAnotherProcess() {
        authorize();
        passTheMarkAndRestore(350);
        stripe.account.backdate(Duration.ofMinutes(1));
        stripe.account.addOtherIntents(1);
        atPage(2, () -> stripe.refuse("list", 429));
        assertThat(authorizeAt(adapter, "second", GOOD_CARD).summary()).isEqualTo("429 not_executed");
        stripe.heal();
        long before = stripe.count("list");

        try (var second = adapterWith(FakeStripe.KEY)) {
            assertDuplicate(authorizeAt(second, "second", GOOD_CARD));
        }
        assertThat(stripe.count("list"))
                .as("two old pages, and one from the top")
                .isEqualTo(before + 3);
    }

    @Test
    void callsThatComeDuringAReadingShareTheNext() {
        CompletableFuture<Void> release = new CompletableFuture<>();
        stripe.beforeNextAnswer("list", release::join);
        long before = stripe.count("list");
        Thread.startVirtualThread(() -> {
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> adapter.database
                                    .query("SELECT FROM keys WHERE state = 'open'", _ -> true)
                                    .size()
                            == 20);
            release.complete(null);
        });

        List<String> results = IntStream.range(0, 20)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        20,
                        (Integer n) -> adapter.post("ord_" + n, "authorize", "hold" + n, CARD)
                                .summary()))
                .toList();

        assertThat(results).containsOnly("authorized");
        assertThat(stripe.count("list") - before).isLessThan(20);
    }

    @Test
    void readingsAndCallsThatStoreTheSameIntentsFailNoCall() {
        stripe.account.backdate(Duration.ZERO);

        List<String> results = IntStream.range(0, 400)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        16,
                        (Integer n) -> adapter.post("ord_" + n, "authorize", "hold" + n, CARD)
                                .summary()))
                .toList();

        assertThat(results).containsOnly("authorized");
    }

    @Test
    void aPaidRefundIsFoundThoughItsWholeOrderIsLost() {
        authorize();
        capture();
        refund("first", "r1", 300);
        passTheMarkAndRestore(1);
        stripe.forgetKeys();

        assertThat(refund("again", "r1", 300).summary()).isEqualTo("refunded");
        assertThat(money()).isEqualTo(PARTLY_REFUNDED);
    }

    @Test
    void aReturnedRefundIsListedAgainThoughItsWholeOrderIsLost() {
        authorize();
        capture();
        refund("first", "r1", 300);
        stripe.account.failRefunds();
        assertThat(adapter.get("returned-refunds").body().path("refunds")).hasSize(1);
        passTheMarkAndRestore(1);

        assertThat(adapter.get("returned-refunds")
                        .body()
                        .at("/refunds/0")
                        .valueStream()
                        .map(field -> field.asString()))
                .containsExactlyInAnyOrder(ORDER, "ada", "r1");
    }

    @Test
    void aRefundThatComesBackAfterARestoreIsListedAfterEveryEarlierCursor() {
        authorize();
        capture();
        dump();
        refund("first", "r1", 300);
        stripe.account.failRefunds();
        String cursor = adapter.get("returned-refunds").field("cursor");
        restore();
        refund("second", "r2", 300);
        stripe.account.failRefunds();

        assertThat(adapter.get("returned-refunds?cursor=" + cursor).body().findValuesAsString("refund"))
                .contains("r2");
    }

    @Test
    void aHoldOfAnEarlierReleaseIsFoundAfterAnUpgrade() {
        authorize();
        stripe.account.editIntents(intent -> intent.withObject("metadata").remove("larkspur_customer"));
        passTheMarkAndRestore(1);
        var _ = adapter.database.query("""
                DROP TABLE stripe_intents, stripe_marks, stripe_readings;
                CREATE TABLE listed (id text PRIMARY KEY);
                UPDATE keys SET plan = plan - 'order' - 'created'""", _ -> true);

        try (var upgraded = adapterWith(FakeStripe.KEY)) {
            assertThat(upgraded.post("void", "void", "'of':'hold'").summary()).isEqualTo("voided");
            assertThat(upgraded.post("ord_earlier", "void", "other", "'of':'earlier'")
                            .summary())
                    .isEqualTo("voided");
        }
        assertThat(money()).isEqualTo(NONE);
    }

    @Test
    void anEmptyDatabaseForgetsHowFarItReadWithAnotherKey() {
        authorize();
        var _ = adapter.database.query("""
                TRUNCATE calls, keys, stripe_intents;
                UPDATE stripe_marks SET reader = 'another', mark = extract(epoch FROM now())""", _ -> true);

        try (var corrected = adapterWith(FakeStripe.KEY)) {
            assertThat(corrected.closeKey("hold")).isEqualTo("authorized");
        }
    }

    @ParameterizedTest
    @CsvSource({"capture, captured", "resume, authorized"})
    void aHoldWhoseVerdictIsLostIsNotDenied(String operation, String result) {
        stripe.beforeNextAnswer("confirm", this::dump);
        authorize();
        passTheMarkAndRestore(1);

        assertThat(adapter.post(operation, "later", "'of':'hold','amount':1000,'currency':'USD'")
                        .summary())
                .isEqualTo(result);
    }

    @Test
    void aHoldWhoseVoidIsLostBlocksNoLaterOne() {
        authorize();
        dump();
        voidHold();
        authorizeAt(adapter, "second", GOOD_CARD);
        passTheMarkAndRestore(1);

        assertThat(adapter.post("void", "void2", "'of':'second'").summary()).isEqualTo("voided");
        assertThat(authorizeAt(adapter, "third", GOOD_CARD).summary()).isEqualTo("authorized");
        assertThat(lookUp().findValuesAsString("result"))
                .containsExactly("authorized", "voided", "authorized", "voided", "authorized");
        assertDuplicate(authorizeAt(adapter, "fourth", GOOD_CARD));
        assertThat(money()).isEqualTo(HELD);
    }

    @Test
    void aVoidWhoseVerdictIsLostIsListedBeforeTheNextHold() {
        authorize();
        stripe.beforeNextAnswer("cancel", this::dump);
        voidHold();
        authorizeAt(adapter, "second", GOOD_CARD);
        passTheMarkAndRestore(1);
        lookUp();

        assertThat(adapter.closeKey("void")).isEqualTo("voided");
        assertThat(lookUp().findValuesAsString("key")).containsExactly("hold", "hold-ended", "void", "second");
        assertThat(money()).isEqualTo(HELD);

        adapter.post("void", "void2", "'of':'second'");
        assertThat(lookUp().findValuesAsString("key")).endsWith("void", "second", "void2");
    }

    @Test
    void aLookUpShowsALostCaptureWithItsAmountAndItsRefunds() {
        String paid = "a".repeat(32);
        String pending = "b".repeat(32);
        authorize("cus_1/pm_good", 1000, "ISK");
        dump();
        adapter.post("capture", "capture", "'of':'hold','amended':true,'amount':600,'currency':'ISK'");
        adapter.post("refund", "paid", "'refund':'ref_%s','amount':100,'currency':'ISK'".formatted(paid));
        stripe.account.setRefunds("pending");
        adapter.post("refund", "pending", "'refund':'ref_%s','amount':200,'currency':'ISK'".formatted(pending));
        stripe.account.refundByHand(5000);
        passTheMarkAndRestore(1);

        JsonNode calls = lookUp();
        assertThat(calls.findValuesAsString("result")).containsExactly("authorized", "captured", "refunded");
        assertThat(calls.at("/verdicts/1/amount").asString()).isEqualTo("600");
        assertThat(calls.at("/verdicts/2/key").asString()).endsWith("-ref" + paid + "-100");
        assertThat(calls.at("/unanswered/0/key").asString()).endsWith("-ref" + pending + "-200");
        assertThat(lookUp()).isEqualTo(calls);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostRefundComesBackWithItsNotesMemoUnlessThatWasEdited(boolean edited) {
        String digest = "a".repeat(32);
        String memo = "m".repeat(4096);
        authorize();
        capture();
        dump();
        adapter.post("void", "note-ref" + digest + "-300", "'of':'none','reason':'refund','memo':'" + memo + "'");
        refund("paid", "ref_" + digest, 300);
        if (edited) {
            stripe.account.editRefunds(refund -> refund.withObject("metadata").remove("larkspur_memo_3"));
        }
        restore();

        JsonNode calls = lookUp();
        assertThat(calls.findValuesAsString("memo")).isEqualTo(edited ? List.of() : List.of(memo));
        assertThat(calls.findValuesAsString("result")).endsWith(edited ? "captured" : "nothing", "refunded");
        assertThat(lookUp()).isEqualTo(calls);
        assertDuplicate(authorizeAt(adapter, "second", GOOD_CARD));
    }

    @Test
    void aLostRefundThatHasFailedComesBack() {
        authorize();
        capture();
        dump();
        stripe.account.setRefunds("failed");
        refund("failed", "ref_" + "a".repeat(32), 300);
        stripe.account.editIntents(intent -> intent.withObject("latest_charge").put("amount_refunded", 0));
        restore();
        assertThat(adapter.get("calls?caller=shard").status()).isEqualTo(200);

        assertThat(lookUp().findValuesAsString("result")).containsExactly("authorized", "captured", "not_refunded");
    }

    @Test
    void aLookUpTellsAnOrdersOwnCaptureFromOneByHand() {
        authorize();
        adapter.post("ord_3", "authorize", "other", CARD);
        capture();
        stripe.account.captureByHand(1000);
        passTheMarkAndRestore(1);

        assertThat(lookUp().findValuesAsString("result")).containsExactly("authorized", "captured");
        assertThat(adapter.post("ord_3", "lookup", "none", "'other':1").body().findValuesAsString("result"))
                .containsExactly("authorized");
    }

    @Test
    void aLostAuthorizationIsListedForItsCallerAgainAndHidesNoLoss() {
        String fence = "00000000-00000001-5be1c0de93f27a10";
        String position = fence + "-00000002-00000000000004d2";
        adapter.post("fence", "none", "'caller':'shard','fence':'" + fence + "','replaces':[''],'up_to':''");
        dump();
        adapter.post(ORDER, "authorize", "hold", KEYED, "Caller", "shard", "Position", position);
        passTheMarkAndRestore(1);

        assertThat(adapter.get("calls?caller=shard").body().path("calls"))
                .singleElement()
                .satisfies(call -> assertThat(call.valueStream().map(field -> field.asString()))
                        .containsExactlyInAnyOrder(position, ORDER, "ada", "hold", "authorize", "1000", "USD", "d1"));
        assertThat(adapter.get("calls?caller=shard").body().path("calls")).hasSize(1);
        assertThat(adapter.post(
                                ORDER,
                                "void",
                                "void",
                                "'of':'hold'",
                                "Caller",
                                "shard",
                                "Position",
                                position,
                                "Answered",
                                position)
                        .status())
                .isEqualTo(412);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderIsNamedToARecoveryOnlyIfItsRefundIsLost(boolean lost) {
        String fence = "00000000-00000001-5be1c0de93f27a10";
        String digest = "0123456789abcdef".repeat(2);
        authorize();
        capture();
        adapter.post("fence", "none", "'caller':'shard','fence':'" + fence + "','replaces':[''],'up_to':''");
        dump();
        String refund = "'refund':'ref_%s','amount':300,'currency':'USD'".formatted(digest);
        String position = fence + "-00000002-00000000000004d2";
        assertThat(adapter.post(
                                ORDER,
                                "refund",
                                "ref" + digest + "-300",
                                refund,
                                "Caller",
                                "shard",
                                "Position",
                                position)
                        .summary())
                .isEqualTo("refunded");
        if (lost) {
            restore();
        }

        assertThat(adapter.get("calls?caller=shard").status()).isEqualTo(200);

        assertThat(adapter.get("returned-refunds").body().findValuesAsString("order"))
                .isEqualTo(lost ? List.of(ORDER) : List.of());
        assertThat(lookUp().findValuesAsString("result")).contains("refunded");
    }

    @Test
    void aLookUpShowsALostDeclineBeforeTheHoldThatFollowedIt() {
        authorizeAt(adapter, "first", FakeAccount.EMPTY_CARD);
        authorize();
        passTheMarkAndRestore(1);

        assertThat(lookUp().findValuesAsString("result")).containsExactly("declined", "authorized");
    }

    /** Nodes renew their leases all the time, and a renewal locks its tables in another order than a dump drops them. */
    @Test
    void restoresSucceedBesideRenewals() {
        String fence = "00000000-00000001-5be1c0de93f27a10";
        String leases = "'leases':[{'caller':'shard','position':'" + fence + "-00000002-00000000000004d2'}]";
        adapter.post("fence", "none", "'caller':'shard','fence':'" + fence + "','replaces':[''],'up_to':''");
        dump();

        var restores = CompletableFuture.runAsync(
                () -> IntStream.range(0, 20).forEach(_ -> restore()), Thread::startVirtualThread);
        while (!restores.isDone()) {
            adapter.post("leases", "none", leases);
        }

        restores.join();
        assertThat(adapter.post("leases", "none", leases).status()).isEqualTo(200);
    }

    private JsonNode lookUp() {
        return adapter.post("lookup", "none", "'other':1").body();
    }

    private void atPage(int page, Runnable hook) {
        stripe.beforeNextAnswer("list", page == 1 ? hook : () -> atPage(page - 1, hook));
    }

    private void passTheMarkAndRestore(int laterIntents) {
        stripe.account.backdate(Duration.ofMinutes(30));
        stripe.account.addOtherIntents(laterIntents);
        assertThat(adapter.post("ord_2", "lookup", "none", "'other':1").status())
                .isEqualTo(200);
        stripe.account.backdate(Duration.ZERO);
        restore();
    }

    private void dump() {
        try {
            postgres.dump(databaseUrl);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void restore() {
        try {
            postgres.restore(databaseUrl);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertDuplicate(Reply reply) {
        assertThat(reply.summary()).isEqualTo("blocked");
        assertThat(reply.body().at("/duplicate_of/order").asString("")).isEqualTo(ORDER);
    }
}
