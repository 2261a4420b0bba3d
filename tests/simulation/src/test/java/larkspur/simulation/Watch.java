package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import tools.jackson.databind.JsonNode;

/** An operator who reads the health report every second, beside a shop whose orders make every kind of call. */
final class Watch {
    /** Of the cards whose calls a fault can single out. */
    static final String MARKED = "tok_marked";

    static final int PROMISED_SECONDS = 15;

    private static final int CUSTOMERS = 300;
    private static final int ORDERS_A_SECOND = 8;

    /** A call that has been failing for a while is tried once a minute. */
    private static final int SECONDS_TO_CLEAR = 150;

    final Shop shop;
    final World world;
    private final Deque<SeenOrder> refundable = new ArrayDeque<>();
    private boolean selling;
    private int orders;

    private Watch(Shop shop) {
        this.shop = shop;
        this.world = shop.world;
    }

    /** With the default call time-out and retry budget, since they decide how soon a fault can show. */
    static Plan plan(int nodes, int shards) {
        return Plan.scripted(
                Collections.nCopies(nodes, ""),
                shards,
                5_000_000,
                Duration.ofMinutes(15),
                Duration.ofSeconds(10),
                SimulatedCluster.SMALL,
                CUSTOMERS);
    }

    static void run(Consumer<Watch> script) {
        run(plan(3, 3), script);
    }

    /** The script begins at an all-clear. */
    static void run(Plan plan, Consumer<Watch> script) {
        Shop.run(plan, Plant.NONE, shop -> {
            Watch watch = new Watch(shop);
            shop.world.providers.put(Provider.WAREHOUSE, "stock/" + Providers.SCARCE_SKU, "{'units':0}");
            shop.world.fleet.judgeHealth();
            watch.awaitAllClear();
            script.accept(watch);
            watch.selling = false;
        });
    }

    /** Bookings take long enough for a cancellation to come in the middle of one. */
    void sell() {
        world.providers.put(Provider.WAREHOUSE, "settings", "{'latency_ms':{'book':{'p50':400,'p99':500}}}");
        selling = true;
        order();
    }

    JsonNode report() {
        return shop.get("/v1/health");
    }

    /** Returns the first finding that passes the test, which must come within the promised time. */
    JsonNode awaitFinding(String about, Predicate<JsonNode> test) {
        return awaitFinding(about, PROMISED_SECONDS, test);
    }

    JsonNode awaitFinding(String about, int seconds, Predicate<JsonNode> test) {
        JsonNode report =
                within(seconds, about, latest -> findingsOf(latest).stream().anyMatch(test));
        assertThat(report.path("status").asString()).isNotEqualTo("ok");
        return findingsOf(report).stream().filter(test).findFirst().orElseThrow();
    }

    void awaitAllClear() {
        within(SECONDS_TO_CLEAR, "the all-clear", Watch::isAllClear);
    }

    /** Reads the report every second for so long. */
    void holds(int seconds, Predicate<JsonNode> test) {
        for (int second = 0; second < seconds; second++) {
            JsonNode report = report();
            assertThat(test.test(report))
                    .as("after %d s the report has %s", second, report.path("findings"))
                    .isTrue();
            shop.idle(1);
        }
    }

    static boolean isAllClear(JsonNode report) {
        return report.path("status").asString().equals("ok");
    }

    /** Without the notices. */
    static List<JsonNode> findingsOf(JsonNode report) {
        return report.path("findings")
                .valueStream()
                .filter(finding -> !finding.path("severity").asString().equals("notice"))
                .toList();
    }

    static Predicate<JsonNode> kind(String kind) {
        return finding -> finding.path("kind").asString().equals(kind);
    }

    /** The region is one such as payment-r0. */
    static Predicate<JsonNode> blames(String region, String operation) {
        return finding -> finding.path("subject").asString("").startsWith(region)
                && !kind("provider_unknown").test(finding)
                && finding.path("operations")
                        .valueStream()
                        .anyMatch(each -> each.asString().equals(operation));
    }

    static Predicate<JsonNode> subject(String subject) {
        return finding -> finding.path("subject").asString("").equals(subject);
    }

    private JsonNode within(int seconds, String what, Predicate<JsonNode> test) {
        long endMicros = world.story.micros() + seconds * 1_000_000L;
        while (true) {
            JsonNode report = report();
            assertThat(world.story.micros())
                    .as("%s comes within %d s, but the report has %s", what, seconds, report.path("findings"))
                    .isLessThanOrEqualTo(endMicros);
            if (test.test(report)) {
                return report;
            }
            world.simulation.runFor(Duration.ofMillis(500));
        }
    }

    /** Of every eight orders one is declined, one sold out, one undeliverable, one cancelled, and two are refunded. Every third has a marked card. */
    private void order() {
        if (!selling) {
            return;
        }
        world.simulation.loop().schedule(Duration.ofSeconds(1).dividedBy(ORDERS_A_SECOND), this::order);
        int kind = ++orders % 8;
        Exchange.Builder order =
                world.shoppers.newOrder(world.shoppers.customers().get(1 + orders % (CUSTOMERS - 1)));
        order.getPlaceBuilder()
                .setPaymentToken((kind == 0 ? "tok_decline" : orders % 3 == 0 ? MARKED : "tok_") + orders);
        var contents = order.getPlaceBuilder().getContentsBuilder();
        if (kind == 1) {
            contents.getLinesBuilder(0).setSku(Providers.SCARCE_SKU);
        } else if (kind == 2) {
            contents.getShipToBuilder().setPostalCode("00000");
        } else if (kind >= 6 && orders % 3 != 0) {
            order.getPlaceBuilder()
                    .setPaymentToken("tok_challenge_pass_" + orders)
                    .getCheckoutBuilder()
                    .setTries(1)
                    .setTimeoutMillis(5000);
        }
        world.clients.shop(order, answer -> answer.getOrdersList().forEach(placed -> follow(placed, kind)));
    }

    private void follow(SeenOrder order, int kind) {
        if (kind == 3) {
            world.simulation.loop().schedule(Duration.ofMillis(200), () -> world.clients.cancel(order, _ -> {}));
        } else if (kind == 4 || kind == 5) {
            refundable.add(order);
            if (refundable.size() > 4) {
                world.clients.shop(Clients.refunding(refundable.remove(), "refund", 0), _ -> {});
            }
        } else if (kind >= 6) {
            world.clients.shop(Checkouts.waking(order), _ -> {});
        }
    }
}
