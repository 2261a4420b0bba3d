package larkspur.simulation;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import larkspur.platform.Loop;
import larkspur.transport.Urls;
import tools.jackson.databind.JsonNode;

/** Lists the open waits throughout a storm. A whole list must have each wait that was open before it began, and still is afterwards. */
final class WaitListings {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private record Listed(String customer, String order, String name, String until) {}

    private final Loop loop;
    private final Clients clients;
    private final BooleanSupplier shopping;
    private Set<Listed> earlier = Set.of();

    WaitListings(Loop loop, Clients clients, BooleanSupplier shopping) {
        this.loop = loop;
        this.clients = clients;
        this.shopping = shopping;
    }

    void start() {
        loop.schedule(PAUSE, () -> {
            if (shopping.getAsBoolean()) {
                list("", new LinkedHashSet<>());
            }
        });
    }

    private void list(String cursor, Set<Listed> listed) {
        clients.operate("GET", "/v1/waits?cursor=" + cursor, "", page -> {
            if (page == null || !page.path("unanswered_shards").isEmpty() || clients.hasHadATwin()) {
                start();
                return;
            }
            page.path("waits")
                    .forEach(wait -> listed.add(new Listed(
                            text(wait, "customer"), text(wait, "order"), text(wait, "name"), text(wait, "until"))));
            if (page.hasNonNull("next_cursor")) {
                list(text(page, "next_cursor"), listed);
            } else {
                earlier.stream().filter(wait -> !listed.contains(wait)).forEach(this::requireEnded);
                earlier = listed;
                start();
            }
        });
    }

    private void requireEnded(Listed wait) {
        String customer = Urls.segment(wait.customer);
        clients.operate("GET", "/v1/customers/" + customer + "/orders/" + wait.order, "", order -> {
            if (order != null
                    && !clients.hasHadATwin()
                    && order.path("waits")
                            .valueStream()
                            .anyMatch(shown -> text(shown, "name").equals(wait.name)
                                    && text(shown, "state").equals("open")
                                    && text(shown, "until").equals(wait.until))) {
                throw new AssertionError("The list of open waits lacked " + wait);
            }
        });
    }

    private static String text(JsonNode object, String field) {
        return object.path(field).asString();
    }
}
