package larkspur.adapter;

import java.util.Map;
import java.util.SortedMap;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Each caller's lease: how far it had got when it last renewed it, and the number of that renewal. The adapter keeps no time, since a node that
 * starts measures on its own clock for how long the number has stood still.
 */
record LeaseTable(Database database) {
    /**
     * Renews each lease whose position is under its caller's fence, and answers with what was stored for each caller before.
     *
     * @param positions by caller. Their order is that of the locks, so two requests can't wait for each other
     */
    ObjectNode renew(SortedMap<String, String> positions) {
        return database.transact(tx -> {
            long renewal = tx.query("SELECT nextval('renewals')", row -> row.getLong(1))
                    .getFirst();
            ObjectNode answer = JsonMapper.shared().createObjectNode().put("renewal", renewal);
            ArrayNode leases = answer.putArray("leases");
            for (Map.Entry<String, String> each : positions.entrySet()) {
                leases.add(renew(tx, each.getKey(), each.getValue(), renewal));
            }
            return answer;
        });
    }

    private static ObjectNode renew(Database.Transaction tx, String caller, String position, long renewal) {
        String fence = FenceTable.lockFence(tx, caller);
        String previous = tx
                .query("SELECT position FROM leases WHERE caller = ? FOR UPDATE", row -> row.getString(1), caller)
                .stream()
                .findAny()
                .orElse(null);
        ObjectNode before = FenceTable.describe(caller, fence, FenceTable.highestOf(tx, caller))
                .put("previous", previous);
        if (FenceTable.covers(fence, position)) {
            tx.run("""
                    INSERT INTO leases VALUES (?, ?, ?) ON CONFLICT (caller) DO UPDATE
                    SET position = greatest(leases.position, excluded.position), renewal = greatest(leases.renewal, excluded.renewal)""", caller, position, renewal);
        }
        return before;
    }
}
