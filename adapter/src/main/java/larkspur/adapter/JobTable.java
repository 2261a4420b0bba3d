package larkspur.adapter;

import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The bookings that {@link KeptJobs} has yet to pass on, by their keys. A row has an address, so it is deleted as soon as it can be. */
record JobTable(Database database) {
    /** An order's dispatches that have executed or may yet. */
    private static final String DISPATCHES = """
            SELECT FROM keys WHERE order_id = ? AND operation = 'dispatch'
                AND (state IN ('sent', 'settling', 'closing') OR verdict ->> 'result' = 'dispatched')""";

    /**
     * Stores the call's lines and address. Returns false if its key has been closed meanwhile, since nothing would delete the row then, or if
     * an undo of the order's booking or reservation has begun and the call is a dispatch.
     */
    boolean put(Call call) {
        return !database.query("""
                        INSERT INTO jobs SELECT key, order_id, ? FROM keys own
                        WHERE key = ? AND state = 'open' AND NOT EXISTS (
                            SELECT FROM keys WHERE own.operation = 'dispatch' AND order_id = own.order_id
                                AND operation IN ('unbook', 'release') AND plan IS NOT NULL AND state <> 'closed')
                        FOR SHARE
                        ON CONFLICT (key) DO UPDATE SET order_id = excluded.order_id, body = excluded.body RETURNING 1""", _ -> true, call.body().toString(), call.key())
                .isEmpty();
    }

    /** For the transaction that closes this key. */
    static void deleteClosed(Database.Transaction tx, String key) {
        tx.run("DELETE FROM jobs WHERE key = ?", key);
    }

    /** For the transaction that stores this key's verdict "dispatched". Until then a look-up may call the dispatch off, and the next needs the job. */
    static void deleteDispatched(Database.Transaction tx, String key) {
        tx.run("DELETE FROM jobs WHERE order_id = (SELECT order_id FROM keys WHERE key = ?)", key);
    }

    Optional<ObjectNode> find(String key) {
        return database
                .query(
                        "SELECT body FROM jobs WHERE key = ?",
                        row -> (ObjectNode) JsonMapper.shared().readTree(row.getString(1)),
                        key)
                .stream()
                .findFirst();
    }

    /**
     * Deletes the job, unless a dispatch of its order has executed or may yet. A dispatch is admitted under the same lock and looks for its
     * job afterwards, so exactly one of the two wins.
     */
    boolean cancel(String order, String key) {
        return database.transact(tx -> {
            Standing.lockOrder(tx, order);
            boolean undispatched = tx.query(DISPATCHES, _ -> true, order).isEmpty();
            if (undispatched) {
                tx.run("DELETE FROM jobs WHERE key = ?", key);
            }
            return undispatched;
        });
    }

    /** Whether the job has gone without leaving the warehouse. A dispatch deletes it too, so dispatches are looked for second. */
    boolean isCancelled(String order, String key) {
        return find(key).isEmpty()
                && database.query(DISPATCHES, _ -> true, order).isEmpty();
    }

    void deleteAllOf(String order) {
        var _ = database.query("DELETE FROM jobs WHERE order_id = ?", _ -> true, order);
    }
}
