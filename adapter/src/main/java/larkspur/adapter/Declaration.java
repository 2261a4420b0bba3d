package larkspur.adapter;

import java.util.Set;
import java.util.TreeSet;
import larkspur.transport.Batches;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What the adapter tells the nodes about itself. Its id is drawn when its tables are created, and so names those records at any address. */
record Declaration(Database database) {
    /** What the library does for every backend. */
    private static final Set<String> ABILITIES = Set.of(Batches.ABILITY, "erasures", "last_guard", "lease", "memo");

    /** It is read anew each time, since the database's address may come to lead to another database. */
    String id() {
        return database.query("SELECT id FROM identity", row -> row.getString(1))
                .getFirst();
    }

    ObjectNode of(Set<Operation> operations, Backend backend) {
        Set<String> abilities = new TreeSet<>(ABILITIES);
        if (operations.contains(Operation.DISPATCH)) {
            abilities.add("dispatch");
        }
        if (backend.takesAmendments()) {
            abilities.add("amendments");
        }
        backend.amountSteps().forEach((currency, step) -> abilities.add("amount_step:" + currency + ":" + step));
        return JsonMapper.shared().createObjectNode().put("id", id()).putPOJO("abilities", abilities);
    }
}
