package larkspur.adapter.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.Refund;
import com.stripe.model.StripeCollection;
import com.stripe.param.RefundListParams;
import com.stripe.service.RefundService;
import java.time.Duration;
import java.util.List;
import larkspur.adapter.Database;
import larkspur.adapter.Plans;
import larkspur.adapter.ProviderFailure;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the refunds that Stripe has and a restored database has lost. All tries of a refund have the same metadata, so that can't name a
 * position as an intent's does, and no caller's list can show them. Their orders are named to the next recovery instead.
 */
final class LostRefunds implements ListMarks.Source<Refund> {
    private static final Logger LOG = LoggerFactory.getLogger(LostRefunds.class);

    /** A database that gets this list begins it where its intents are, so that it need not read all refunds that were ever made. */
    static final String SCHEMA = """
            INSERT INTO stripe_marks SELECT 'refunds', mark, reader FROM stripe_marks WHERE list = 'payment_intents' ON CONFLICT DO NOTHING;
            """;

    /** It ends before the nodes' default --call-timeout. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private final RefundService refunds;
    private final SharedRun reading;

    LostRefunds(RefundService refunds, IntentCopy intents, Database database) {
        this.refunds = refunds;
        reading = new SharedRun(() -> {
            intents.catchUp();
            new ListMarks(database).catchUp(this);
        });
    }

    /** It brings the copy of the intents up to date too. */
    void catchUp() throws ProviderFailure {
        try {
            if (!reading.await(PATIENCE)) {
                throw new ProviderFailure(
                        ProviderFailure.Kind.UNAVAILABLE,
                        "the adapter is still reading the account's PaymentIntents and refunds, of which its database may lack some");
            }
        } catch (ProviderFailure failure) {
            if (failure.kind() != ProviderFailure.Kind.REFUSED) {
                throw failure;
            }
            LOG.warn("An order may lack a refund after a restore, until its next change: {}", failure.getMessage());
        }
    }

    @Override
    public String name() {
        return "refunds";
    }

    @Override
    public Duration overlap() {
        return Duration.ofSeconds(10);
    }

    /** A key that may not read refunds makes none, and must not keep the shards from recovering. */
    @Override
    public StripeCollection<Refund> page(long since, @Nullable String after) throws StripeException, ProviderFailure {
        try {
            return refunds.list(RefundListParams.builder()
                    .setCreated(RefundListParams.Created.builder().setGte(since).build())
                    .setLimit(Pages.SIZE)
                    .setStartingAfter(after)
                    .build());
        } catch (StripeException e) {
            if (after == null && (Failures.statusOf(e) == 403 || Failures.statusOf(e) == 404)) {
                throw new ProviderFailure(
                        ProviderFailure.Kind.REFUSED, Failures.describe(e) + ". Let the Stripe key read refunds");
            }
            throw e;
        }
    }

    @Override
    public @Nullable Long createdAt(Refund refund) {
        return refund.getCreated();
    }

    /** A call's row is committed before Stripe hears of it, so a refund that no key names has been lost. Other adapters' orders have no rows. */
    @Override
    public void store(Database.Transaction tx, List<Refund> page) {
        List<String> orders = tx.query(
                """
                SELECT DISTINCT i.order_id FROM unnest(?, ?) AS page (intent, name) JOIN stripe_intents i ON i.id = page.intent
                WHERE name IS NOT NULL AND EXISTS (SELECT FROM calls WHERE order_id = i.order_id AND was_lost IS NULL)
                    AND NOT EXISTS (SELECT FROM calls WHERE order_id = i.order_id AND caller IS NOT NULL AND strpos(key, name) > 0)""",
                row -> row.getString(1),
                page.stream().map(Refund::getPaymentIntent).toArray(String[]::new),
                page.stream()
                        .map(refund -> Reconciler.nameInKeys(refund).orElse(null))
                        .toArray(String[]::new));
        orders.forEach(order -> Plans.listLostRefund(tx, order));
    }
}
