package larkspur.adapter;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Each caller's fence. Calls share an advisory lock on their caller, and a new fence takes it alone, so calls update no common row. */
record FenceTable(Database database) {
    private static final Logger LOG = LoggerFactory.getLogger(FenceTable.class);

    /** A request that gets 412, with this body. */
    static final class Refusal extends RuntimeException {
        private static final long serialVersionUID = 1;

        final ObjectNode body;

        private Refusal(ObjectNode body) {
            this.body = body;
        }
    }

    /** Keeps the fence in place until the transaction ends. */
    static void requireFence(Database.Transaction tx, String caller, String position) {
        String fence = lockFence(tx, caller);
        if (!covers(fence, position)) {
            throw new Refusal(describe(caller, fence, highestOf(tx, caller)));
        }
    }

    /** Returns the caller's fence, or "", and keeps it in place until the transaction ends. */
    static String lockFence(Database.Transaction tx, String caller) {
        // The fence is read by a later statement, whose snapshot has any fence that this one waited for.
        tx.run("SELECT pg_advisory_xact_lock_shared(hashtextextended(?, 0))", caller);
        return fenceOf(tx, caller);
    }

    static boolean covers(String fence, String position) {
        return !fence.isEmpty() && position.startsWith(fence + "-");
    }

    /** The database has lost a call of this caller, so its word on any other's is worth no more. check-provider only pretends that. */
    static Refusal dropAfterLoss(Database.Transaction tx, String caller) {
        if (caller.startsWith("check-provider/")) {
            tx.run("DELETE FROM fences WHERE caller = ?", caller);
        } else {
            LOG.error(
                    "The database has lost a call of {} that was answered, as after a restore, so it drops its fences."
                            + " Run 'larkspur recover'",
                    caller);
            tx.run("DELETE FROM fences");
        }
        return new Refusal(describe(caller, "", highestOf(tx, caller)));
    }

    /** Nodes before 0.4.0 send no position. They are served until a cluster has a fence, which check-provider's don't count as. */
    static void requireNoFencedCluster(Database.Transaction tx) {
        Input.require(
                tx.query("SELECT FROM fences WHERE caller NOT LIKE 'check-provider/%' LIMIT 1", _ -> true)
                        .isEmpty(),
                "a cluster has a fence here, so a call needs a Caller and a Position");
    }

    void install(String caller, String fence, List<String> replaces, String upTo) {
        database.transact(tx -> {
            tx.run("SELECT pg_advisory_xact_lock(hashtextextended(?, 0))", caller);
            String current = fenceOf(tx, caller);
            String highest = highestOf(tx, caller);
            if (!current.equals(fence) && (!replaces.contains(current) || highest.compareTo(upTo) > 0)) {
                throw new Refusal(describe(caller, current, highest));
            }
            tx.run(
                    "INSERT INTO fences VALUES (?, ?) ON CONFLICT (caller) DO UPDATE SET fence = excluded.fence",
                    caller,
                    fence);
            return fence;
        });
    }

    /** With the callers that have calls and no fence. It skips through the index from one to the next, so it reads one row for each. */
    List<ObjectNode> list(String prefix) {
        return database.query(
                """
                WITH RECURSIVE heard (caller) AS (
                    SELECT min(caller) FROM calls WHERE caller >= ?
                    UNION ALL
                    SELECT (SELECT min(caller) FROM calls WHERE caller > heard.caller) FROM heard WHERE starts_with(heard.caller, ?))
                SELECT caller, coalesce(fence, ''), greatest('', leases.position, (SELECT max(position) FROM calls WHERE caller = known.caller)),
                    coalesce(renewal, 0)
                FROM (SELECT caller FROM heard UNION SELECT caller FROM fences) known LEFT JOIN fences USING (caller) LEFT JOIN leases USING (caller)
                WHERE starts_with(caller, ?) ORDER BY caller""",
                row -> describe(row.getString(1), row.getString(2), row.getString(3))
                        .put("renewal", row.getLong(4)),
                prefix,
                prefix,
                prefix);
    }

    private static String fenceOf(Database.Transaction tx, String caller) {
        return tx.query("SELECT coalesce(max(fence), '') FROM fences WHERE caller = ?", row -> row.getString(1), caller)
                .getFirst();
    }

    /** Of the caller's calls and its lease, or "". */
    static String highestOf(Database.Transaction tx, String caller) {
        return tx.query(
                        "SELECT greatest('', (SELECT max(position) FROM calls WHERE caller = ?), (SELECT position FROM leases WHERE caller = ?))",
                        row -> row.getString(1),
                        caller,
                        caller)
                .getFirst();
    }

    static ObjectNode describe(String caller, String fence, String highest) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("caller", caller)
                .put("fence", fence.isEmpty() ? null : fence)
                .put("highest", highest.isEmpty() ? null : highest);
    }
}
