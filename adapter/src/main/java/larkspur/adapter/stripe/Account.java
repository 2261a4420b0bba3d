package larkspur.adapter.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stripe.exception.StripeException;
import com.stripe.service.PaymentIntentService;
import java.util.List;
import java.util.UUID;
import larkspur.adapter.Operation;
import larkspur.adapter.Plan;
import larkspur.adapter.Plans;
import larkspur.adapter.ProviderFailure;

/** Ties the database to one Stripe account and mode. A key of any other can't read the database's intents, and would decline every order. */
final class Account {
    /** More than one, so that an intent which Stripe fails to read stops no other order. */
    private static final int INTENTS_TRIED = 5;

    private final PaymentIntentService intents;
    private final Plans plans;
    private final String keyDigest;
    private volatile boolean verified;

    Account(PaymentIntentService intents, Plans plans, String secretKey) {
        this.intents = intents;
        this.plans = plans;
        keyDigest = UUID.nameUUIDFromBytes(secretKey.getBytes(UTF_8)).toString();
    }

    /** Throws if the key is another account's. Returns false while the database has no intent to tell by. */
    boolean verifyKey() throws ProviderFailure {
        if (verified) {
            return true;
        }
        List<Plan> latest = plans.latest(Operation.AUTHORIZE, INTENTS_TRIED);
        if (latest.isEmpty()) {
            new ListMarks(plans.database()).resetUnlessReadWith(keyDigest);
            return false;
        }
        ProviderFailure failure = new ProviderFailure(
                ProviderFailure.Kind.UNAVAILABLE,
                "the Stripe key is of another account or mode than this database, whose "
                        + latest.getFirst().get(Intents.INTENT)
                        + " it doesn't know. Correct the key, or give that account a database of its own");
        for (Plan plan : latest) {
            try {
                intents.retrieve(plan.get(Intents.INTENT));
                verified = true;
                return true;
            } catch (StripeException e) {
                if (Failures.statusOf(e) == 0 || Failures.causeOf(e) == Failures.Cause.RATE_LIMIT) {
                    throw Failures.of(e);
                }
                failure = Failures.statusOf(e) == 404 ? failure : Failures.of(e);
            }
        }
        throw failure;
    }

    /** The key has made an intent for the database, which is its account's from now on. */
    void noteIntentMade() {
        verified = true;
    }
}
