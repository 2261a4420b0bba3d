package larkspur.adapter.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.HasId;
import com.stripe.model.StripeCollection;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import larkspur.adapter.Database;
import larkspur.adapter.ProviderFailure;
import org.jspecify.annotations.Nullable;

/**
 * Reads what is new in one of Stripe's lists, which have their newest items first. A list's <em>mark</em> is a time on Stripe's clock, and the
 * database has all that was created before it. A restore takes the mark back together with the rows, so what was lost is read again, and
 * nothing has to notice the restore.
 */
record ListMarks(Database database) {
    static final String SCHEMA = """
            CREATE TABLE IF NOT EXISTS stripe_marks (list text PRIMARY KEY, mark bigint NOT NULL, reader text);
            INSERT INTO stripe_marks VALUES ('payment_intents', 0), ('events', 0) ON CONFLICT DO NOTHING;
            CREATE TABLE IF NOT EXISTS stripe_readings (
                id text PRIMARY KEY,
                list text NOT NULL,
                since bigint NOT NULL,
                until bigint NOT NULL,
                after text NOT NULL);
            """;

    /** A reading that moves the mark by more than this is worth finishing for whoever finds it unfinished. */
    private static final long LONG_READING_SECONDS = 30;

    /** One of the lists. */
    interface Source<T extends HasId> {
        /** Its row in {@code stripe_marks}. */
        String name();

        /** How far the mark stays behind the newest item, since an item can show later than one that was created after it. */
        Duration overlap();

        /** One page of the items that were created at or after a second. Without an item to go on after, it is the first. */
        StripeCollection<T> page(long since, @Nullable String after) throws StripeException, ProviderFailure;

        @Nullable
        Long createdAt(T item);

        /** May be given an item again. */
        void store(Database.Transaction tx, List<T> items);
    }

    /**
     * A reading that needs more than one page. Its row shows that the database still has its earlier pages.
     *
     * @param until where the mark goes once the last page is stored
     */
    private record Reading(String id, long since, long until, String after) {}

    /** On return the database has every item that Stripe listed when this was called. */
    <T extends HasId> void catchUp(Source<T> list) throws ProviderFailure {
        try {
            while (true) {
                Optional<Reading> unfinished = longReadingOf(list);
                if (unfinished.isPresent()) {
                    finish(list, unfinished.get());
                } else if (readFromTheTop(list)) {
                    return;
                }
            }
        } catch (StripeException e) {
            throw Failures.statusOf(e) == 403
                    ? new ProviderFailure(
                            ProviderFailure.Kind.UNAVAILABLE,
                            Failures.describe(e) + ". Let the Stripe key read " + list.name())
                    : Failures.of(e);
        }
    }

    /** Starts all lists anew unless they were last read with this key, whose account may be another. */
    void resetUnlessReadWith(String keyDigest) {
        var _ = database.query("""
                WITH other AS (UPDATE stripe_marks SET mark = 0, reader = ? WHERE reader IS DISTINCT FROM ? RETURNING list)
                DELETE FROM stripe_readings WHERE list IN (TABLE other)""", _ -> true, keyDigest, keyDigest);
    }

    private Optional<Reading> longReadingOf(Source<?> list) {
        return database
                .query(
                        "SELECT id, since, until, after FROM stripe_readings JOIN stripe_marks USING (list)"
                                + " WHERE list = ? AND since <= mark AND until > mark + ? ORDER BY until, id LIMIT 1",
                        row -> new Reading(row.getString(1), row.getLong(2), row.getLong(3), row.getString(4)),
                        list.name(),
                        LONG_READING_SECONDS)
                .stream()
                .findFirst();
    }

    /** Returns false if the database was restored meanwhile, or another process has taken the reading over. */
    private <T extends HasId> boolean readFromTheTop(Source<T> list) throws StripeException, ProviderFailure {
        long since = database.query("SELECT mark FROM stripe_marks WHERE list = ?", row -> row.getLong(1), list.name())
                .getFirst();
        StripeCollection<T> page = list.page(since, null);
        // An item that is dated ahead must not take the mark past those that are yet to be created.
        long now = Pages.dateOf(page).getEpochSecond();
        long until = page.getData().stream()
                .map(list::createdAt)
                .filter(Objects::nonNull)
                .map(created -> Math.min(created, now) - list.overlap().toSeconds())
                .reduce(since, Math::max);
        String after = Pages.lastIdIfMore(page).orElse(null);
        Reading reading = new Reading(UUID.randomUUID().toString(), since, until, after == null ? "" : after);
        if (after == null) {
            return database.transact(tx -> {
                list.store(tx, page.getData());
                return moveMark(tx, list, reading);
            });
        }
        database.transact(tx -> {
            list.store(tx, page.getData());
            tx.run(
                    "INSERT INTO stripe_readings VALUES (?, ?, ?, ?, ?)",
                    reading.id,
                    list.name(),
                    since,
                    reading.until,
                    after);
            return true;
        });
        return finish(list, reading);
    }

    private <T extends HasId> boolean finish(Source<T> list, Reading reading) throws StripeException, ProviderFailure {
        String after = reading.after;
        while (true) {
            StripeCollection<T> page = nextPage(list, reading, after);
            Optional<String> next = Pages.lastIdIfMore(page);
            String before = after;
            boolean kept = database.transact(tx -> {
                list.store(tx, page.getData());
                return next.isPresent()
                        ? changes(
                                tx,
                                "UPDATE stripe_readings SET after = ? WHERE id = ? AND after = ? RETURNING 1",
                                next.get(),
                                reading.id,
                                before)
                        : changes(
                                        tx,
                                        "DELETE FROM stripe_readings WHERE id = ? AND after = ? RETURNING 1",
                                        reading.id,
                                        before)
                                && moveMark(tx, list, reading);
            });
            if (!kept || next.isEmpty()) {
                return kept;
            }
            after = next.get();
        }
    }

    /** Stripe may have dropped the item at which an old reading broke off, and the next one then starts from the top. */
    private <T extends HasId> StripeCollection<T> nextPage(Source<T> list, Reading reading, String after)
            throws StripeException, ProviderFailure {
        try {
            return list.page(reading.since, after);
        } catch (StripeException e) {
            if ("resource_missing".equals(e.getCode())) {
                var _ = database.query("DELETE FROM stripe_readings WHERE id = ?", _ -> true, reading.id);
            }
            throw e;
        }
    }

    /** A mark that is below the reading's start has been restored, and the reading then leaves a gap. */
    private static boolean moveMark(Database.Transaction tx, Source<?> list, Reading reading) {
        tx.run(
                "DELETE FROM stripe_readings WHERE list = ? AND until < ?",
                list.name(),
                reading.since - LONG_READING_SECONDS);
        return changes(
                tx,
                "UPDATE stripe_marks SET mark = greatest(mark, ?) WHERE list = ? AND mark >= ? RETURNING 1",
                reading.until,
                list.name(),
                reading.since);
    }

    private static boolean changes(Database.Transaction tx, String sql, Object... values) {
        return !tx.query(sql, _ -> true, values).isEmpty();
    }
}
