package larkspur.adapter;

import java.util.Collections;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps release 0.5.0 from recovering an order of cluster version 6, which it would charge wrongly. Release 0.6.0 raised clusters to that
 * version without a mark, and sends the same requests in a recovery, so the answer itself must be one that only 0.6.0 can read.
 *
 * <p>Both releases refuse a look-up whose verdicts hold over 64 KiB, and overlook operations that they don't know. Only 0.6.0 lets
 * {@code short} replace a {@code decline_code}, so only 0.5.0 counts the padding. See journal/way-back.md.
 */
record LookUpPadding(Database database) {
    private static final int ENTRIES = 256;
    private static final ObjectNode ENTRY = JsonMapper.shared()
            .createObjectNode()
            .put("key", "padding")
            .put("operation", "none")
            .put("result", "none")
            .put("decline_code", "-".repeat(255))
            .putNull("short");

    /** For a request without a cursor, since later releases always send one. */
    ObjectNode addIfNeeded(String order, ObjectNode answer) {
        boolean isOfVersion6 = answer.findValue("awaits") != null
                || answer.findValuesAsString("reason").contains("passed");
        if (isOfVersion6 && mayBeRecoveredByRelease050(order)) {
            answer.withArrayProperty("verdicts").addAll(Collections.nCopies(ENTRIES, ENTRY));
        }
        return answer;
    }

    /** Any later release renews its lease as soon as its shard is open under a new fence. */
    private boolean mayBeRecoveredByRelease050(String order) {
        return !database.query("""
                SELECT FROM calls JOIN fences USING (caller) JOIN leases USING (caller)
                WHERE order_id = ? AND NOT starts_with(leases.position, fence || '-') LIMIT 1""", _ -> true, order).isEmpty();
    }
}
