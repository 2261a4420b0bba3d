package larkspur.adapter.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.Refund;
import com.stripe.model.StripeCollection;
import com.stripe.param.RefundListParams;
import com.stripe.service.RefundService;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import larkspur.adapter.Plan;
import larkspur.adapter.ProviderFailure;
import org.jspecify.annotations.Nullable;

/** Finds a refund among those of its intent, by the id in its metadata. */
record RefundList(RefundService refunds, Intents intents) {
    /** Whether Stripe listed the refund, and when by its own clock. */
    record Listing(Optional<Refund> refund, Instant at) {}

    /** Whether a refund of this status has not reached the card, and never will. */
    static boolean hasFailed(@Nullable String status) {
        return "failed".equals(status) || "canceled".equals(status);
    }

    Listing find(String intent, String id) throws ProviderFailure {
        return readUntil(
                intent,
                refund -> Metadata.get(refund.getMetadata(), Metadata.REFUND).equals(Optional.of(id)));
    }

    /** The oldest come first. */
    List<Refund> all(String intent) throws ProviderFailure {
        List<Refund> all = new ArrayList<>();
        var _ = readUntil(intent, refund -> !all.add(refund));
        return all.reversed();
    }

    private Listing readUntil(String intent, Predicate<Refund> wanted) throws ProviderFailure {
        RefundListParams.Builder query =
                RefundListParams.builder().setPaymentIntent(intent).setLimit(Pages.SIZE);
        try {
            while (true) {
                StripeCollection<Refund> page = refunds.list(query.build());
                Optional<Refund> found = page.getData().stream().filter(wanted).findFirst();
                Optional<String> last = found.isPresent() ? Optional.empty() : Pages.lastIdIfMore(page);
                if (last.isEmpty()) {
                    return new Listing(found, Pages.dateOf(page));
                }
                query.setStartingAfter(last.get());
            }
        } catch (StripeException e) {
            if (Failures.statusOf(e) == 0 || Failures.causeOf(e) == Failures.Cause.RATE_LIMIT) {
                throw Failures.of(e);
            }
            // A key without permission for refunds can still read the intent, which shows that this is no outage.
            intents.read(new Plan(Map.of(Intents.INTENT, intent)));
            throw Failures.of(e).afterARead();
        }
    }
}
