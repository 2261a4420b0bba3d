package larkspur.adapter.stripe;

import com.stripe.model.HasId;
import com.stripe.model.StripeCollection;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import larkspur.adapter.ProviderFailure;

/** Pages through Stripe's lists. The library's own paging would turn a failure into an unchecked exception. */
final class Pages {
    /** The most that Stripe gives at once. */
    static final long SIZE = 100;

    private Pages() {}

    /** Empty on the last page. A page that doesn't say whether it is the last is never taken for it. */
    static Optional<String> lastIdIfMore(StripeCollection<? extends HasId> page) throws ProviderFailure {
        if (Boolean.FALSE.equals(page.getHasMore())) {
            return Optional.empty();
        }
        if (page.getData().isEmpty()) {
            throw new ProviderFailure(
                    ProviderFailure.Kind.UNAVAILABLE, "Stripe gave an empty page that is not its list's last");
        }
        return Optional.of(page.getData().getLast().getId());
    }

    /** When Stripe answered, by its own clock. */
    static Instant dateOf(StripeCollection<?> page) throws ProviderFailure {
        String date = page.getLastResponse()
                .headers()
                .firstValue("Date")
                .orElseThrow(() ->
                        new ProviderFailure(ProviderFailure.Kind.UNAVAILABLE, "Stripe's answer has no Date header"));
        return DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from);
    }
}
