package larkspur.adapter;

import static larkspur.adapter.FakeAccount.GOOD_CARD;

import java.io.IOException;
import larkspur.adapter.FakeAccount.Money;
import larkspur.adapter.TestAdapter.Reply;
import larkspur.adapter.stripe.StripeBackend;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** Stripe's adapter on an empty database and an empty fake account, with the calls of one order of 1,000. */
abstract class StripeFixture {
    static final Money NONE = new Money(0, 0, 0);
    static final Money HELD = new Money(1000, 0, 0);
    static final Money CHARGED = new Money(0, 1000, 0);
    static final Money PARTLY_REFUNDED = new Money(0, 1000, 300);

    @AutoClose
    static Postgres postgres;

    @AutoClose
    final FakeStripe stripe = new FakeStripe();

    @AutoClose
    TestAdapter adapter;

    String databaseUrl;

    @BeforeAll
    static void startPostgres() throws IOException {
        System.setProperty("sun.net.http.retryPost", "false");
        postgres = new Postgres();
    }

    @BeforeEach
    void startAdapter() throws IOException {
        databaseUrl = postgres.createDatabase();
        adapter = adapterWith(FakeStripe.KEY);
    }

    TestAdapter adapterWith(String stripeKey) {
        return new TestAdapter(plans -> new StripeBackend(stripe.url(), stripeKey, plans), databaseUrl);
    }

    /** After every late request and effect has arrived. */
    Money money() {
        stripe.deliverLate();
        return stripe.account.of(TestAdapter.ORDER);
    }

    Reply authorize() {
        return authorize(GOOD_CARD, 1000, "USD");
    }

    Reply authorize(String token, long amount, String currency) {
        return adapter.post(
                "authorize",
                "hold",
                "'payment_token':'%s','amount':%d,'currency':'%s'".formatted(token, amount, currency));
    }

    static Reply authorizeAt(TestAdapter adapter, String key, String token) {
        return adapter.post("authorize", key, "'amount':1000,'currency':'USD','payment_token':'" + token + "'");
    }

    Reply capture() {
        return adapter.post("capture", "capture", "'of':'hold','amount':1000,'currency':'USD'");
    }

    Reply voidHold() {
        return adapter.post("void", "void", "'of':'hold'");
    }

    Reply refund(String key, String id, long amount) {
        return adapter.post("refund", key, "'refund':'%s','amount':%d,'currency':'USD'".formatted(id, amount));
    }
}
