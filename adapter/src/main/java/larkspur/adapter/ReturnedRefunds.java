package larkspur.adapter;

import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The list of refunds that have come back. It is stored, since a provider tells of them only for a while. */
final class ReturnedRefunds {
    /** Even with the longest names, a page fits into what a node reads of one answer. */
    private static final int MOST_PAGE_ROWS = 100;

    /** In place of a refund's id, it only has a recovery look the order up. */
    static final String LOST = "lost";

    private record Listed(String cursor, Map<String, String> fields) {}

    private final Backend backend;
    private final Database database;
    private final Lock asking = new ReentrantLock();

    ReturnedRefunds(Backend backend, Database database) {
        this.backend = backend;
        this.database = database;
    }

    /** The provider is asked for more only when the caller has read all that is stored. A recovery doesn't wait for the provider. */
    Map<String, Object> after(String cursor, boolean storedOnly) throws ProviderFailure {
        Input.require(cursor.matches("\\d{0,18}"), "cursor must be that of an earlier page");
        List<Listed> page = stored(cursor);
        if (page.isEmpty() && !storedOnly && asking.tryLock()) {
            try {
                backend.findReturnedRefunds(this::add);
            } finally {
                asking.unlock();
            }
            page = stored(cursor);
        }
        return Map.of(
                "refunds",
                page.stream().map(Listed::fields).toList(),
                "cursor",
                page.isEmpty() ? cursor : page.getLast().cursor);
    }

    private List<Listed> stored(String cursor) {
        return database.query(
                "SELECT id, order_id, customer, refund FROM returned_refunds WHERE id > ? ORDER BY id LIMIT ?",
                row -> new Listed(
                        row.getString(1),
                        Map.of("order", row.getString(2), "customer", row.getString(3), "refund", row.getString(4))),
                cursor.isEmpty() ? 0 : Long.parseLong(cursor),
                MOST_PAGE_ROWS);
    }

    static boolean names(Database database, String order) {
        return !database.query("SELECT FROM returned_refunds WHERE order_id = ? LIMIT 1", _ -> true, order)
                .isEmpty();
    }

    private void add(String order, @Nullable String customer, String refund) {
        database.transact(tx -> {
            add(tx, order, customer, refund);
            return refund;
        });
    }

    /**
     * No cursor may skip a row. So the lock makes rows commit in the order of their ids, and an id is a time in microseconds, since a
     * restored database would count through the same numbers again.
     */
    static void add(Database.Transaction tx, String order, @Nullable String customer, String refund) {
        tx.run("LOCK returned_refunds IN EXCLUSIVE MODE");
        tx.run("""
                INSERT INTO returned_refunds (id, order_id, customer, refund) OVERRIDING SYSTEM VALUE
                SELECT greatest((SELECT max(id) + 1 FROM returned_refunds), (extract(epoch FROM clock_timestamp()) * 1e6)::bigint), ?, customer, ?
                FROM coalesce((SELECT customer FROM calls WHERE order_id = ? LIMIT 1), ?::text) customer
                WHERE customer IS NOT NULL ON CONFLICT DO NOTHING""", order, refund, order, customer);
    }
}
