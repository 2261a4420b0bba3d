package larkspur.adapter.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.Event;
import com.stripe.model.StripeCollection;
import com.stripe.param.EventListParams;
import com.stripe.service.EventService;
import com.stripe.service.PaymentIntentService;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import larkspur.adapter.ProviderFailure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Finds failed refunds in Stripe's events, which it lists for 30 days with the newest first. Its list of refunds has no filter by status. */
final class FailedRefunds {
    private final EventService events;
    private final PaymentIntentService intents;
    private final Set<String> seen = ConcurrentHashMap.newKeySet();

    /** Whether the last search ran to its end. Only then does a page with nothing new show that the later pages have nothing either. */
    private volatile boolean caughtUp;

    FailedRefunds(EventService events, PaymentIntentService intents) {
        this.events = events;
        this.intents = intents;
    }

    void find(BiConsumer<String, String> found) throws ProviderFailure {
        EventListParams.Builder query =
                EventListParams.builder().setType("refund.failed").setLimit(100L);
        boolean mayStopEarly = caughtUp;
        caughtUp = false;
        try {
            while (true) {
                StripeCollection<Event> page = events.list(query.build());
                boolean news = false;
                for (Event event : page.getData()) {
                    if (!seen.contains(event.getId())) {
                        report(event, found);
                        seen.add(event.getId());
                        news = true;
                    }
                }
                if (!page.getHasMore() || (mayStopEarly && !news)) {
                    caughtUp = true;
                    return;
                }
                query.setStartingAfter(page.getData().getLast().getId());
            }
        } catch (StripeException e) {
            throw Failures.statusOf(e) == 403
                    ? new ProviderFailure(
                            ProviderFailure.Kind.UNAVAILABLE, Failures.describe(e) + ". Let the Stripe key read events")
                    : Failures.of(e);
        }
    }

    /** An event is in the account's version of the API, and the library makes objects only of those in its own. */
    private void report(Event event, BiConsumer<String, String> found) throws StripeException {
        JsonNode refund =
                JsonMapper.shared().readTree(event.getDataObjectDeserializer().getRawJson());
        JsonNode id = refund.path("metadata").path(RefundAction.REFUND);
        JsonNode intent = refund.path("payment_intent");
        if (id.isString() && intent.isString()) {
            Optional.ofNullable(intents.retrieve(intent.asString()).getMetadata())
                    .map(metadata -> metadata.get(Intents.ORDER))
                    .ifPresent(order -> found.accept(order, id.asString()));
        }
    }
}
