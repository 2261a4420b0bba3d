package larkspur.simulation;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import tools.jackson.databind.JsonNode;

/** Finds orders without their customers, as finance and support do, and holds that against the customers' own lists. */
record Searches(World world) {
    /** Returns what is broken, in words. No order may be accepted meanwhile. */
    List<String> judge(List<Exchange> audit) {
        List<String> listed = audit.stream()
                .flatMap(page -> page.getOrdersList().stream())
                .map(SeenOrder::getId)
                .sorted()
                .toList();
        List<JsonNode> all = export("limit=17", "");
        if (!ids(all).equals(listed)) {
            return List.of("The export has " + ids(all) + ", and the lists have " + listed);
        }
        if (all.isEmpty()) {
            return List.of();
        }
        JsonNode one = all.get(all.size() / 2);
        List<Instant> times = all.stream().map(Searches::acceptedAt).sorted().toList();
        Instant from = times.get(times.size() / 4);
        Instant before = times.get(3 * times.size() / 4);
        List<String> inSpan = ids(all.stream()
                .filter(order ->
                        !acceptedAt(order).isBefore(from) && acceptedAt(order).isBefore(before))
                .toList());
        List<String> exported = ids(export("accepted_from=" + from + "&accepted_before=" + before, ""));
        if (!exported.equals(inSpan)) {
            return List.of("The export from %s to %s has %s instead of %s".formatted(from, before, exported, inSpan));
        }
        JsonNode found = get("/v1/orders/" + one.get("id").asString());
        return found.equals(one) ? List.of() : List.of("The id of " + one + " finds " + found);
    }

    List<JsonNode> export(String query, String firstCursor) {
        List<JsonNode> orders = new ArrayList<>();
        String cursor = firstCursor;
        do {
            JsonNode page = get("/v1/orders?" + query + "&cursor=" + cursor);
            page.get("orders").forEach(orders::add);
            cursor = page.get("next_cursor").stringValue("");
        } while (!cursor.isEmpty());
        return orders;
    }

    static List<String> ids(List<JsonNode> orders) {
        return orders.stream().map(order -> order.get("id").asString()).sorted().toList();
    }

    private JsonNode get(String target) {
        return world.insist(target, then -> world.clients.operate("GET", target, "", then));
    }

    private static Instant acceptedAt(JsonNode order) {
        return Instant.parse(order.get("accepted_at").asString());
    }
}
