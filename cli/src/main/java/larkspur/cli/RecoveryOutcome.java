package larkspur.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What one run of {@code recover} has found. A shard keeps the findings of its last recovery, so only those that opened during the run
 * count.
 *
 * @param firstSeen each shard's first report in this run
 */
record RecoveryOutcome(Map<Integer, JsonNode> firstSeen, RecoveryProgress after) {
    private static final List<String> COUNTS = List.of("calls", "orders", "lost", "confirmed", "rejected", "cancelled");

    ObjectNode json() {
        ObjectNode json = Json.MAPPER.createObjectNode();
        json.putPOJO(
                "recovered_shards", recovered().stream().map(FenceStatus::shard).toList());
        COUNTS.forEach(name -> json.put(name, found(name)));
        return json.setAll((ObjectNode) after.json());
    }

    void print(PrintWriter out, boolean nothingToDo) {
        List<JsonNode> recovered = recovered();
        if (!recovered.isEmpty()) {
            out.printf(
                    """
                    Recovered and opened %,d of the shards.
                    Calls that only the providers knew of: %,d
                    Orders decided: %,d, of which %,d were confirmed, %,d rejected and %,d cancelled.
                    Lost orders that are back, with their totals and keys, and with their baskets only if they were archived: %,d
                    """,
                    recovered.size(),
                    found("calls"),
                    found("orders"),
                    found("confirmed"),
                    found("rejected"),
                    found("cancelled"),
                    found("lost"));
        } else if (nothingToDo) {
            out.println("No shard is closed, so nothing was changed."
                    + (after.isDone() ? "" : " A provider has not shown its fences yet, and the nodes keep asking."));
        }
        if (recovered.stream()
                .anyMatch(shard -> shard.at("/findings/forgot_lost_orders").asBoolean())) {
            out.println(
                    "A provider had deleted calls, so more orders may be lost. Look for them in the providers' own records.");
        }
        if (recovered.stream()
                .anyMatch(shard -> shard.at("/findings/earlier_release").asBoolean())) {
            out.println(
                    "The backup was made by release 0.3.0 or earlier. Orders that such a release took after it can't be found, and a repeat of their keys"
                            + " would be charged again. Look for them in the providers' own records.");
        }
        after.reservations().ifPresent(out::println);
    }

    List<JsonNode> recovered() {
        return after.shards().stream()
                .filter(RecoveryProgress::isOpen)
                .filter(shard -> {
                    JsonNode was = firstSeen.getOrDefault(FenceStatus.shard(shard), shard);
                    return RecoveryProgress.isClosed(was)
                            || !was.path("timeline").equals(shard.path("timeline"));
                })
                .toList();
    }

    private long found(String name) {
        return RecoveryProgress.sum(recovered().stream(), "/findings/" + name);
    }
}
