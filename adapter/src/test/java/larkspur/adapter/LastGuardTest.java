package larkspur.adapter;

import static larkspur.adapter.TestAdapter.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import larkspur.adapter.FakeAccount.Money;
import larkspur.adapter.TestAdapter.Reply;
import larkspur.adapter.stripe.StripeBackend;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A second hold that is asked for because the first has been forgotten. */
class LastGuardTest {
    private static final String TOTAL = "'amount':1000,'currency':'USD'";
    private static final String CARD = TOTAL + ",'payment_token':'" + FakeAccount.GOOD_CARD + "'";
    private static final String KEYED = CARD + ",'client_key_digest':'d1'";
    private static final String REFUND = "'refund':'ref_1','amount':300,'currency':'USD'";
    private static final Money NONE = new Money(0, 0, 0);
    private static final Money HELD = new Money(1000, 0, 0);

    @AutoClose
    private static Postgres postgres;

    @AutoClose
    private final FakeStripe stripe = new FakeStripe();

    @AutoClose
    private TestAdapter adapter;

    private String databaseUrl;

    @BeforeAll
    static void startPostgres() throws IOException {
        System.setProperty("sun.net.http.retryPost", "false");
        postgres = new Postgres();
    }

    @BeforeEach
    void startAdapter() throws IOException {
        databaseUrl = postgres.createDatabase();
        adapter = newAdapter();
    }

    @Test
    void aKeyThatWasChargedOnARenewedHoldIsNotChargedAgain() {
        adapter.post("authorize", "hold", KEYED);
        adapter.post("void", "void", "'of':'hold'");
        adapter.post("authorize", "renewed", CARD);
        adapter.post("capture", "capture", "'of':'renewed'," + TOTAL);

        assertDuplicate(adapter.post("ord_2", "authorize", "second", KEYED));
        assertThat(stripe.account.of("ord_2")).isEqualTo(NONE);
    }

    @Test
    void aHoldStandsThroughANoteAndTheVoidOfAnotherKey() {
        adapter.post("authorize", "hold", CARD);
        adapter.post("void", "note", "'of':'unused','reason':'cancelled'");
        adapter.post("void", "void", "'of':'earlier'");

        assertDuplicate(adapter.post("authorize", "second", CARD));
        assertThat(stripe.account.of(ORDER)).isEqualTo(HELD);
    }

    @Test
    void ofManyOrdersOfOneKeyThatRaceOneGetsAHold() {
        List<String> results = IntStream.range(0, 16)
                .boxed()
                .gather(Gatherers.mapConcurrent(16, (Integer n) -> authorizeAsANodeDoes("ord_" + n)))
                .toList();

        assertThat(results).containsOnlyOnce("authorized").containsOnly("authorized", "blocked");
        assertThat(IntStream.range(0, 16).mapToObj(n -> stripe.account.of("ord_" + n)))
                .containsExactlyElementsOf(results.stream()
                        .map(result -> result.equals("authorized") ? HELD : NONE)
                        .toList());
    }

    /** A rival may find the winner's intent before its key has it, and take it for lost. The winner then needs another key. */
    private String authorizeAsANodeDoes(String order) {
        for (int key = 0; key < 5; key++) {
            String result =
                    adapter.post(order, "authorize", order + "-" + key, KEYED).summary();
            if (!result.equals("202")) {
                return result;
            }
            assertThat(adapter.closeKey(order, order + "-" + key)).isEqualTo("closed");
        }
        return "undecided";
    }

    @Test
    void theRowsOfAnEarlierReleaseGuardTheirKeysUnlessTheyWereVoided() {
        adapter.post("authorize", "hold", KEYED);
        adapter.post("void", "note", "'of':'unused','reason':'refund'");
        adapter.post("ord_2", "authorize", "voided", CARD);
        adapter.post("ord_2", "void", "void", "'of':'voided'");
        adapter.database.query("DROP INDEX calls_by_client_key; ALTER TABLE keys DROP of_key", _ -> true);
        adapter.close();
        adapter = newAdapter();

        assertDuplicate(adapter.post("ord_3", "authorize", "second", KEYED));
        assertThat(adapter.post("ord_2", "authorize", "renewed", CARD).summary())
                .isEqualTo("authorized");
    }

    @Test
    void theIntentsThatThrottledConfirmationsLeaveAreNotRead() {
        stripe.refuse("confirm", 429);
        IntStream.range(0, 5).forEach(_ -> adapter.post("authorize", "hold", CARD));
        stripe.heal();

        assertThat(adapter.post("authorize", "hold", CARD).summary()).isEqualTo("authorized");
        assertThat(stripe.count("create")).isEqualTo(6);
        assertThat(stripe.count("read")).isZero();
    }

    @Test
    void aPaidRefundIsNotDeniedThoughTheDatabaseHasLostItAndItsCapture() {
        chargeAndRefund();
        adapter.database.query("DELETE FROM keys WHERE key <> 'hold'", _ -> true);

        assertThat(adapter.post("refund", "again", REFUND).summary()).isEqualTo("refunded");
        assertThat(stripe.account.of(ORDER)).isEqualTo(new Money(0, 1000, 300));
    }

    @Test
    void aChargeThatOnlyAVoidHasSeenCanBeRefunded() {
        adapter.post("authorize", "hold", CARD);
        adapter.post("capture", "capture", "'of':'hold'," + TOTAL);
        adapter.database.query("DELETE FROM keys WHERE key = 'capture'", _ -> true);
        assertThat(adapter.post("void", "void", "'of':'hold'").summary()).isEqualTo("already_captured");

        assertThat(adapter.post("refund", "refund", REFUND).summary()).isEqualTo("refunded");
    }

    private void chargeAndRefund() {
        adapter.post("authorize", "hold", CARD);
        adapter.post("capture", "capture", "'of':'hold'," + TOTAL);
        adapter.post("refund", "refund", REFUND);
    }

    private TestAdapter newAdapter() {
        return new TestAdapter(plans -> new StripeBackend(stripe.url(), FakeStripe.KEY, plans), databaseUrl);
    }

    private static void assertDuplicate(Reply reply) {
        assertThat(reply.summary()).isEqualTo("blocked");
        assertThat(reply.body().at("/duplicate_of/order").asString("")).isEqualTo(ORDER);
    }
}
