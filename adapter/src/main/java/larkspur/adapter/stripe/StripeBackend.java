package larkspur.adapter.stripe;

import com.stripe.StripeClient;
import com.stripe.exception.StripeException;
import com.stripe.net.RequestOptions;
import com.stripe.param.PaymentIntentListParams;
import java.net.URI;
import java.util.Map;
import java.util.function.BiConsumer;
import larkspur.adapter.Action;
import larkspur.adapter.Backend;
import larkspur.adapter.Claims;
import larkspur.adapter.Database;
import larkspur.adapter.ListCopy;
import larkspur.adapter.Operation;
import larkspur.adapter.Plans;
import larkspur.adapter.ProviderFailure;

/** Stripe as a payment provider. An order's hold is a PaymentIntent with manual capture. */
public final class StripeBackend implements Backend {
    /** Together they stay under the nodes' default --call-timeout. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    private static final int READ_TIMEOUT_MILLIS = 7_000;

    private final String apiBase;
    private final String secretKey;
    private final StripeClient stripe;
    private final Account account;
    private final Database database;
    private final FailedRefunds failedRefunds;

    /** Needs a JVM with -Dsun.net.http.retryPost=false. The JDK would otherwise resend a POST in silence, and a 429 could hide an earlier try. */
    public StripeBackend(URI api, String secretKey, Plans plans) {
        apiBase = api.toString().replaceFirst("/+$", "");
        this.secretKey = secretKey;
        stripe = StripeClient.builder()
                .setApiBase(apiBase)
                .setApiKey(secretKey)
                .setMaxNetworkRetries(0)
                .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
                .setReadTimeout(READ_TIMEOUT_MILLIS)
                .build();
        account = new Account(stripe.v1().paymentIntents(), plans);
        database = plans.database();
        failedRefunds = new FailedRefunds(stripe.v1().events(), stripe.v1().paymentIntents());
    }

    @Override
    public Map<Operation, Action> actions() {
        Intents intents = new Intents(stripe.v1().paymentIntents());
        LostHolds lost = new LostHolds(intents, new ListCopy(database));
        return Map.of(
                Operation.AUTHORIZE,
                        new AuthorizeAction(
                                intents, account, new Refusals(stripe.v1().paymentMethods(), account), lost),
                Operation.CAPTURE, new CaptureAction(intents, lost),
                Operation.VOID, new VoidAction(intents, lost),
                Operation.REFUND,
                        new RefundAction(stripe.v1().refunds(), intents, new Claims(database), this::optionsWith));
    }

    @Override
    public void findReturnedRefunds(BiConsumer<String, String> found) throws ProviderFailure {
        failedRefunds.find(found);
    }

    /** The client's settings, for a request over another HTTP client. This version of StripeClient can't be given one. */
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
        account.verifyKey();
        try {
            stripe.v1()
                    .paymentIntents()
                    .list(PaymentIntentListParams.builder().setLimit(1L).build());
        } catch (StripeException e) {
            throw Failures.of(e);
        }
    }
}
