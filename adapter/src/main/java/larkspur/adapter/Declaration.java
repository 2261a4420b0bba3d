package larkspur.adapter;

import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What the adapter tells the nodes about itself. Its id is drawn when its tables are created, and so names those records at any address. */
public record Declaration(Database database) {
    /** What the library does for every backend. */
    private static final Set<String> ABILITIES = Set.of("last_guard", "lease", "memo");

    /**
     * Stores the id of the adapter that served this region before, so that a recovery can't overlook that adapter's calls. It stays
     * stored when a later start does not name it.
     */
    public void namePredecessor(String id) {
        if (!id.matches("[A-Za-z0-9_-]{1,64}")) {
            throw new IllegalArgumentException(
                    "the predecessor must be the id that the earlier adapter gives at GET /v1/adapter");
        }
        if (database.query("UPDATE identity SET predecessor = ? WHERE id <> ? RETURNING id", _ -> true, id, id)
                .isEmpty()) {
            throw new IllegalArgumentException("the predecessor is this adapter's own id. Name the earlier adapter's");
        }
    }

    /** It is read anew each time, since the database's address may come to lead to another database. */
    String id() {
        return database.query("SELECT id FROM identity", row -> row.getString(1))
                .getFirst();
    }

    ObjectNode of(Set<Operation> operations) {
        Set<String> abilities = new TreeSet<>(ABILITIES);
        if (operations.contains(Operation.DISPATCH)) {
            abilities.add("dispatch");
        }
        return database.query(
                        "SELECT id, predecessor FROM identity",
                        row -> JsonMapper.shared()
                                .createObjectNode()
                                .put("id", row.getString(1))
                                .putPOJO("abilities", abilities)
                                .put("predecessor", row.getString(2)))
                .getFirst();
    }
}
