package larkspur.adapter.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.Event;
import com.stripe.model.StripeCollection;
import com.stripe.param.EventListParams;
import com.stripe.service.EventService;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import larkspur.adapter.Backend;
import larkspur.adapter.Database;
import larkspur.adapter.ProviderFailure;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Finds failed and cancelled refunds in Stripe's events, which it lists for 30 days. Its list of refunds has no filter by status. */
record FailedRefunds(EventService events, Account account, IntentCopy intents, ListMarks marks) {
    /** A cancelled refund may have only an update. Accounts on older versions of the API get only the last of these. */
    private static final List<String> TYPES = List.of("refund.failed", "refund.updated", "charge.refund.updated");

    void find(Backend.Returns found) throws ProviderFailure {
        account.verifyKey();
        marks.catchUp(new ListMarks.Source<Event>() {
            @Override
            public String name() {
                return "events";
            }

            @Override
            public Duration overlap() {
                return Duration.ofMinutes(10);
            }

            @Override
            public StripeCollection<Event> page(long since, @Nullable String after)
                    throws StripeException, ProviderFailure {
                StripeCollection<Event> page = events.list(EventListParams.builder()
                        .addAllType(TYPES)
                        .setCreated(
                                EventListParams.Created.builder().setGte(since).build())
                        .setLimit(Pages.SIZE)
                        .setStartingAfter(after)
                        .build());
                for (Event event : page.getData()) {
                    report(event, found);
                }
                return page;
            }

            @Override
            public @Nullable Long createdAt(Event event) {
                return event.getCreated();
            }

            // Each refund has been committed by itself while its page was read.
            @Override
            public void store(Database.Transaction tx, List<Event> page) {}
        });
    }

    /** An event is in the account's version of the API, and the library makes objects only of those in its own. */
    private void report(Event event, Backend.Returns found) throws ProviderFailure {
        if (event.getData() == null) {
            return;
        }
        JsonNode refund = JsonMapper.shared().readTree(event.getData().toJson()).path("object");
        Optional<String> id =
                Metadata.usable(refund.path("metadata").path(Metadata.REFUND).stringValue(null));
        Optional<String> intent = Metadata.usable(refund.path("payment_intent").stringValue(null));
        if (id.isEmpty()
                || intent.isEmpty()
                || !RefundList.hasFailed(refund.path("status").stringValue(null))) {
            return;
        }
        // The copy names each refund's order, so no request about one order can hold the others up.
        if (intents.find(intent.get()).isEmpty()) {
            intents.catchUp();
        }
        intents.find(intent.get()).ifPresent(row -> found.add(row.order(), row.customer(), id.get()));
    }
}
