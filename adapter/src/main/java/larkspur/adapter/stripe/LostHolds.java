package larkspur.adapter.stripe;

import static java.util.function.Predicate.not;

import com.stripe.exception.StripeException;
import com.stripe.model.PaymentIntent;
import com.stripe.model.StripeCollection;
import com.stripe.param.PaymentIntentListParams;
import com.stripe.param.PaymentIntentSearchParams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import larkspur.adapter.Attempt;
import larkspur.adapter.ListCopy;
import larkspur.adapter.Operation;
import larkspur.adapter.Plan;
import larkspur.adapter.ProviderFailure;
import org.jspecify.annotations.Nullable;

/** Asks Stripe for an order's holds and charges, which a restored database may have lost. */
record LostHolds(Intents intents, ListCopy lists) {
    private static final Set<String> STANDING = Set.of("requires_capture", "succeeded");

    /** Stripe's lists show the latest writes. Each throttled confirmation leaves an idle intent, which later tries must not have to read. */
    List<Attempt> listed(String order, String customer) throws ProviderFailure {
        Set<String> idle = new HashSet<>();
        List<String> ids = lists.idsOf(order, customer, after -> pageOf(customer, after, idle));
        return standingAmong(ids.stream().filter(not(idle::contains)).toList());
    }

    /** For a call that names no Stripe customer. The search trails the writes, usually by under a minute. */
    List<Attempt> searched(String order) throws ProviderFailure {
        String query = "metadata['%s']:'%s'".formatted(Intents.ORDER, order.replaceAll("['\\\\]", "\\\\$0"));
        try {
            return standingAmong(intents
                    .service()
                    .search(PaymentIntentSearchParams.builder()
                            .setQuery(query)
                            .setLimit(100L)
                            .build())
                    .getData()
                    .stream()
                    .filter(intent -> order.equals(intent.getMetadata().get(Intents.ORDER)))
                    .map(PaymentIntent::getId)
                    .toList());
        } catch (StripeException e) {
            // Accounts in some countries have no search, and their ordinary voids must go on.
            if (Failures.statusOf(e) != 400 && Failures.statusOf(e) != 404) {
                throw Failures.of(e);
            }
            return List.of();
        }
    }

    private List<Attempt> standingAmong(List<String> ids) throws ProviderFailure {
        List<Attempt> found = new ArrayList<>();
        for (String id : ids) {
            Plan plan = new Plan(Map.of(Intents.INTENT, id));
            PaymentIntent intent = intents.read(plan);
            String key = intent.getMetadata().get(Intents.KEY);
            if (key != null && STANDING.contains(intent.getStatus())) {
                found.add(new Attempt(key, Operation.AUTHORIZE, Optional.of(plan), AuthorizeAction.verdictOf(intent)));
            }
        }
        return found;
    }

    private ListCopy.Page pageOf(String customer, @Nullable String after, Set<String> idle) throws ProviderFailure {
        try {
            StripeCollection<PaymentIntent> page = intents.service()
                    .list(PaymentIntentListParams.builder()
                            .setCustomer(customer)
                            .setLimit(100L)
                            .setStartingAfter(after)
                            .build());
            page.getData().stream()
                    .filter(intent -> !STANDING.contains(intent.getStatus()))
                    .map(PaymentIntent::getId)
                    .forEach(idle::add);
            return new ListCopy.Page(
                    page.getData().stream()
                            .map(intent -> new ListCopy.Item(
                                    intent.getId(), intent.getMetadata().get(Intents.ORDER)))
                            .toList(),
                    page.getHasMore());
        } catch (StripeException e) {
            // A customer that Stripe doesn't know must still be declined.
            if (after != null || !"resource_missing".equals(e.getCode())) {
                throw Failures.of(e);
            }
            return new ListCopy.Page(List.of(), false);
        }
    }
}
