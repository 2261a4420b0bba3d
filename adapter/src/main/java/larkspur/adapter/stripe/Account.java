package larkspur.adapter.stripe;

import com.stripe.exception.StripeException;
import com.stripe.service.PaymentIntentService;
import java.util.Optional;
import larkspur.adapter.Operation;
import larkspur.adapter.Plans;
import larkspur.adapter.ProviderFailure;

/** Ties the database to one Stripe account and mode. A key of any other can't read the database's intents, and would decline every order. */
final class Account {
    private final PaymentIntentService intents;
    private final Plans plans;
    private volatile boolean verified;

    Account(PaymentIntentService intents, Plans plans) {
        this.intents = intents;
        this.plans = plans;
    }

    /** Throws if the key is another account's. Returns false while the database has no intent to tell by. */
    boolean verifyKey() throws ProviderFailure {
        if (verified) {
            return true;
        }
        Optional<String> intent = plans.latest(Operation.AUTHORIZE).map(plan -> plan.get(Intents.INTENT));
        if (intent.isEmpty()) {
            return false;
        }
        try {
            intents.retrieve(intent.get());
        } catch (StripeException e) {
            throw Failures.statusOf(e) == 404
                    ? new ProviderFailure(
                            ProviderFailure.Kind.UNAVAILABLE,
                            "the Stripe key is of another account or mode than this database, whose " + intent.get()
                                    + " it doesn't know. Correct the key, or give that account a database of its own")
                    : Failures.of(e);
        }
        verified = true;
        return true;
    }
}
