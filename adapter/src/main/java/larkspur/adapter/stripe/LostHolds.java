package larkspur.adapter.stripe;

import com.stripe.model.PaymentIntent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.adapter.Attempt;
import larkspur.adapter.Call;
import larkspur.adapter.Operation;
import larkspur.adapter.Plan;
import larkspur.adapter.Plans;
import larkspur.adapter.ProviderFailure;
import org.jspecify.annotations.Nullable;

/** Gives a restored database back the holds and charges that it has lost. Whatever rests on a call's absence asks here first. */
record LostHolds(Intents intents, IntentCopy copy, Plans plans) {
    /** Also puts back those of other orders under the call's client key, which the last guard then finds. */
    List<Attempt> putBack(Call call) throws ProviderFailure {
        return putBack(
                call.order(),
                call.text("customer"),
                call.body().path("client_key_digest").stringValue(null));
    }

    /** Returns the order's own. */
    List<Attempt> putBack(String order, String customer, @Nullable String clientKeyDigest) throws ProviderFailure {
        copy.catchUp();
        List<Attempt> own = new ArrayList<>();
        for (IntentCopy.Row row : copy.withoutKeys(order, customer, clientKeyDigest)) {
            Optional<Attempt> hold = copy.takeAsLost(row) ? settle(row) : Optional.empty();
            hold.ifPresent(found -> plans.putBack(found, row.order(), customer, row.clientKeyDigest()));
            hold.filter(_ -> row.order().equals(order)).ifPresent(own::add);
        }
        return own;
    }

    /** An intent that holds nothing yet is cancelled, since its confirmation may still be on its way, or come from its shopper. */
    private Optional<Attempt> settle(IntentCopy.Row row) throws ProviderFailure {
        Plan plan = new Plan(Map.of(Intents.INTENT, row.intent()));
        PaymentIntent intent = intents.read(plan);
        if (!Holds.stands(intent) && Status.of(intent) != Status.CANCELED) {
            intent = intents.cancel(plan);
        }
        if (!Holds.stands(intent)) {
            copy.spend(row.intent());
            return Optional.empty();
        }
        String key = Metadata.get(intent.getMetadata(), Metadata.KEY).orElse(row.intent());
        return Optional.of(
                new Attempt(key, Operation.AUTHORIZE, Optional.of(plan), Optional.of(Holds.authorized(intent))));
    }
}
