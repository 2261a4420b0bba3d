package larkspur.adapter.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.PaymentIntent;
import com.stripe.model.StripeCollection;
import com.stripe.param.PaymentIntentListParams;
import com.stripe.service.PaymentIntentService;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.adapter.Database;
import larkspur.adapter.Operation;
import larkspur.adapter.Plans;
import larkspur.adapter.ProviderFailure;
import org.jspecify.annotations.Nullable;

/**
 * The ids of all the account's intents that name an order. No intent is confirmed unless every state of the database either has it or would
 * list it again. So after {@link #catchUp} the copy has every hold, however the database was restored.
 *
 * <p>A row's {@code fate} says who may act on its intent. It is null for one that has only been listed. It is {@code confirm} once a call
 * has taken it, {@code lost} once it has been found without a call, and {@code spent} once it can never hold anything.
 */
final class IntentCopy implements ListMarks.Source<PaymentIntent> {
    /** Only the id is unique. A call and a reading can insert one row at once, and ON CONFLICT excuses only the index that it names. */
    static final String SCHEMA = """
            CREATE TABLE IF NOT EXISTS stripe_intents (
                id text PRIMARY KEY,
                order_id text NOT NULL,
                customer text,
                client_key_digest text,
                fate text CHECK (fate IN ('confirm', 'lost', 'spent')));
            DO $$ BEGIN
                IF to_regclass('stripe_intents_by_order') IS NULL THEN
                    CREATE INDEX stripe_intents_by_order ON stripe_intents (order_id);
                    CREATE INDEX stripe_intents_by_client_key ON stripe_intents (client_key_digest);
                END IF;
            END $$;
            """;

    private static final String OF_CLIENT_KEY = """
            order_id = ANY (?::text || ARRAY(SELECT order_id FROM stripe_intents WHERE client_key_digest = ?::text AND customer = ?))
                AND fate IS DISTINCT FROM 'spent'""";

    private static final String ITS_KEY =
            "SELECT FROM keys k WHERE k.order_id = i.order_id AND k.operation = 'authorize' AND k.plan ->> 'intent' = i.id";

    /** It leaves room for two slow pages, and ends before the nodes' default --call-timeout. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    /** One intent. Releases before 0.6.0 gave Stripe neither the customer nor the digest. */
    record Row(
            String intent,
            String order,
            @Nullable String customer,
            @Nullable String clientKeyDigest,
            @Nullable String fate) {}

    private final PaymentIntentService intents;
    private final Database database;
    private final SharedRun reading;

    IntentCopy(PaymentIntentService intents, Account account, Database database) {
        this.intents = intents;
        this.database = database;
        reading = new SharedRun(() -> {
            // Another account's list would move the mark past intents that were never read.
            account.verifyKey();
            new ListMarks(database).catchUp(this);
        });
    }

    void catchUp() throws ProviderFailure {
        if (!reading.await(PATIENCE)) {
            throw new ProviderFailure(
                    ProviderFailure.Kind.UNAVAILABLE,
                    "the adapter is still reading the account's PaymentIntents, of which its database may lack some");
        }
    }

    /** The intents that no key has, of this order and of the customer's other orders under the same client key. */
    List<Row> withoutKeys(String order, String customer, @Nullable String clientKeyDigest) {
        return rows(OF_CLIENT_KEY + " AND NOT EXISTS (" + ITS_KEY + ")", order, clientKeyDigest, customer);
    }

    /** The same orders' intents whose keys show a hold, or may yet, and no void of it. */
    List<Row> unvoided(String order, String customer, @Nullable String clientKeyDigest) {
        return rows(OF_CLIENT_KEY + " AND EXISTS (" + ITS_KEY + """
                    AND k.state <> 'closed' AND k.verdict ->> 'result' IS DISTINCT FROM 'declined'
                    AND k.key NOT IN (
                        SELECT of_key FROM keys WHERE order_id = i.order_id AND of_key IS NOT NULL AND verdict ->> 'result' = 'voided'))
                """, order, clientKeyDigest, customer);
    }

    Optional<Row> find(String intent) {
        return rows("id = ?", intent).stream().findFirst();
    }

    /**
     * Takes an intent whose plan has been committed. Returns false if it must not be confirmed, as when the mark has passed it before Stripe
     * listed it. A backup from just then would never find it.
     */
    boolean takeToConfirm(String intent, String order, long createdAt) {
        return !database.query("""
                        INSERT INTO stripe_intents (id, order_id, fate) SELECT ?, ?, 'confirm' FROM stripe_marks
                        WHERE list = ? AND (mark <= ? OR EXISTS (SELECT FROM stripe_intents WHERE id = ?))
                        ON CONFLICT (id) DO UPDATE SET fate = 'confirm' WHERE coalesce(stripe_intents.fate, 'confirm') = 'confirm'
                        RETURNING 1""", _ -> true, intent, order, name(), createdAt, intent)
                .isEmpty();
    }

    /** Returns false if a call that is under way has taken the intent since the row was read. Otherwise none can. */
    boolean takeAsLost(Row row) {
        return !database.query(
                        "UPDATE stripe_intents SET fate = 'lost' WHERE id = ? AND (fate IS NOT DISTINCT FROM ?::text OR fate = 'lost') RETURNING 1",
                        _ -> true,
                        row.intent,
                        row.fate)
                .isEmpty();
    }

    /** The intent holds nothing and never will, so nobody need read it again. */
    void spend(String intent) {
        var _ = database.query("UPDATE stripe_intents SET fate = 'spent' WHERE id = ?", _ -> true, intent);
    }

    @Override
    public String name() {
        return "payment_intents";
    }

    /** Safety doesn't depend on it. An intent that shows later than this is only replaced by another. */
    @Override
    public Duration overlap() {
        return Duration.ofSeconds(2);
    }

    @Override
    public StripeCollection<PaymentIntent> page(long since, @Nullable String after) throws StripeException {
        return intents.list(PaymentIntentListParams.builder()
                .setCreated(
                        PaymentIntentListParams.Created.builder().setGte(since).build())
                .setLimit(Pages.SIZE)
                .setStartingAfter(after)
                .build());
    }

    @Override
    public @Nullable Long createdAt(PaymentIntent intent) {
        return intent.getCreated();
    }

    /** Rows are written in one order, so that two processes' pages can't deadlock. */
    @Override
    public void store(Database.Transaction tx, List<PaymentIntent> page) {
        tx.run(
                """
                INSERT INTO stripe_intents SELECT * FROM unnest(?, ?, ?, ?) AS page (id, order_id, customer, digest)
                WHERE order_id IS NOT NULL ORDER BY id
                ON CONFLICT (id) DO UPDATE SET customer = excluded.customer, client_key_digest = excluded.client_key_digest
                WHERE stripe_intents.customer IS NULL AND excluded.customer IS NOT NULL""",
                page.stream().map(PaymentIntent::getId).toArray(String[]::new),
                column(page, Metadata.ORDER),
                column(page, Metadata.CUSTOMER),
                column(page, Metadata.CLIENT_KEY_DIGEST));
        Plans.listLost(
                tx, page.stream().flatMap(intent -> callOf(intent).stream()).toList());
    }

    private static Optional<Plans.Found> callOf(PaymentIntent intent) {
        List<String> names = Stream.of(Metadata.ORIGIN, Metadata.ORDER, Metadata.CUSTOMER, Metadata.KEY)
                .flatMap(field -> Metadata.get(intent.getMetadata(), field).stream())
                .toList();
        return names.size() < 4
                ? Optional.empty()
                : Optional.of(new Plans.Found(
                        names.get(0),
                        names.get(1),
                        names.get(2),
                        names.get(3),
                        Operation.AUTHORIZE,
                        intent.getAmount() == null ? null : Amounts.inMinorUnits(intent.getAmount(), intent),
                        intent.getCurrency() == null
                                ? null
                                : intent.getCurrency().toUpperCase(Locale.ROOT),
                        Metadata.get(intent.getMetadata(), Metadata.CLIENT_KEY_DIGEST)
                                .orElse(null)));
    }

    private static Object column(List<PaymentIntent> page, String field) {
        return page.stream()
                .map(intent -> Metadata.get(intent.getMetadata(), field).orElse(null))
                .toArray(String[]::new);
    }

    /** A renewed hold has no digest of its own, so each row is given its order's. */
    private List<Row> rows(String condition, @Nullable Object... values) {
        return database.query(
                "SELECT id, order_id, customer, (SELECT max(client_key_digest) FROM stripe_intents WHERE order_id = i.order_id), fate"
                        + " FROM stripe_intents i WHERE " + condition,
                row -> new Row(
                        row.getString(1), row.getString(2), row.getString(3), row.getString(4), row.getString(5)),
                values);
    }
}
