package larkspur.adapter.stripe;

import com.stripe.StripeClient;
import com.stripe.net.RequestOptions;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import larkspur.adapter.Action;
import larkspur.adapter.Backend;
import larkspur.adapter.Claims;
import larkspur.adapter.Database;
import larkspur.adapter.Operation;
import larkspur.adapter.Plans;
import larkspur.adapter.ProviderFailure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stripe as a payment provider. An order's hold is a PaymentIntent with manual capture. */
public final class StripeBackend implements Backend {
    private static final Logger LOG = LoggerFactory.getLogger(StripeBackend.class);

    /** Together they stay under the nodes' default --call-timeout. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    private static final int READ_TIMEOUT_MILLIS = 7_000;

    private static final Duration PAUSE_AFTER_A_FAILURE = Duration.ofSeconds(2);

    private final String apiBase;
    private final String secretKey;
    private final StripeClient stripe;
    private final Database database;
    private final Intents intents;
    private final IntentCopy copy;
    private final RefundList refunds;
    private final Reconciler reconciler;
    private final FailedRefunds failedRefunds;
    private final LostRefunds lostRefunds;

    /** Needs a JVM with -Dsun.net.http.retryPost=false. The JDK would otherwise resend a POST in silence, and a 429 could hide an earlier try. */
    public StripeBackend(URI api, String secretKey, Plans plans) {
        apiBase = api.toString().replaceFirst("/+$", "");
        this.secretKey = secretKey;
        stripe = Clients.of(StripeClient.builder()
                .setApiBase(apiBase)
                .setApiKey(secretKey)
                .setMaxNetworkRetries(0)
                .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
                .setReadTimeout(READ_TIMEOUT_MILLIS));
        database = plans.database();
        database.define(ListMarks.SCHEMA + IntentCopy.SCHEMA + LostRefunds.SCHEMA);
        Account account = new Account(stripe.v1().paymentIntents(), plans, secretKey);
        intents = new Intents(stripe.v1().paymentIntents(), account);
        copy = new IntentCopy(stripe.v1().paymentIntents(), account, database);
        refunds = new RefundList(stripe.v1().refunds(), intents);
        reconciler = new Reconciler(intents, copy, refunds, plans);
        failedRefunds = new FailedRefunds(stripe.v1().events(), account, copy, new ListMarks(database));
        lostRefunds = new LostRefunds(stripe.v1().refunds(), copy, database);
    }

    @Override
    public Map<Operation, Action> actions() {
        Refusals refusals = new Refusals(stripe.v1().paymentMethods(), intents.account());
        return Map.of(
                Operation.AUTHORIZE, new AuthorizeAction(intents, copy, refusals, reconciler),
                Operation.CAPTURE, new CaptureAction(intents, reconciler),
                Operation.RESUME, new ResumeAction(intents, reconciler),
                Operation.VOID, new VoidAction(intents, reconciler, new Plans(database)),
                Operation.REFUND,
                        new RefundAction(refunds, intents, reconciler, new Claims(database), this::optionsWith));
    }

    @Override
    public boolean takesAmendments() {
        return true;
    }

    @Override
    public Map<String, Long> amountSteps() {
        return Amounts.STEPS;
    }

    @Override
    public void putBackLostCalls(String order, String customer) throws ProviderFailure {
        reconciler.putBackHolds(order, customer, null);
    }

    @Override
    public void listLostCalls() throws ProviderFailure {
        lostRefunds.catchUp();
    }

    @Override
    public void findReturnedRefunds(Returns found) throws ProviderFailure {
        failedRefunds.find(found);
        // Otherwise a recovery would have to read all refunds since the one before.
        lostRefunds.catchUp();
    }

    /** Returns once the database has the account's intents. Calls would read them too, but a first start may have many to read before any comes. */
    void awaitIntents() throws InterruptedException {
        while (true) {
            try {
                copy.catchUp();
                return;
            } catch (ProviderFailure | Database.Failure failure) {
                LOG.warn("Holds and look-ups must wait: {}", failure.getMessage());
                Thread.sleep(PAUSE_AFTER_A_FAILURE);
            }
        }
    }

    /** The client's settings, for a request over another HTTP client. */
    private RequestOptions optionsWith(String idempotencyKey) {
        return RequestOptions.builder()
                .setBaseUrl(apiBase)
                .setApiKey(secretKey)
                .setMaxNetworkRetries(0)
                .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
                .setReadTimeout(READ_TIMEOUT_MILLIS)
                .setIdempotencyKey(idempotencyKey)
                .build();
    }

    @Override
    public void checkHealth() throws ProviderFailure {
        copy.catchUp();
    }
}
