package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Failures that other systems of this kind have reported. journal/known-failures.md has the reports. */
class KnownFailuresTest {
    private static final String REFUSE = "[{'fault':'refuse'}]";

    /** A recreated replication slot lost the events that were waiting in it. */
    @Test
    void eventsForAStageThatIsDownOutlastTheDiskOfTheirSendersLeader() {
        List<Integer> later = List.of(3, 4, 5);
        Shop.run(6, Map.of("intake", List.of(0, 1, 2), "payment", later, "stock", later, "shipping", later), shop -> {
            later.forEach(shop.world.fleet.cluster()::kill);
            List<Exchange> waiting = shop.sell(3);
            assertThat(shop.read(waiting))
                    .isNotEmpty()
                    .allMatch(order -> order.getStatus().equals("pending"));

            shop.world.fleet.cluster().kill(0);
            shop.world.fleet.cluster().disk(0).wipe();
            shop.world.fleet.startIfDead(0);
            shop.idle(5);
            later.forEach(shop.world.fleet::startIfDead);
            shop.awaitNodes();
            shop.awaitRest();

            assertCharged(shop.read(waiting));
        });
    }

    /** Cleaning up old keys got in the way, or took what a late replay needed. */
    @Test
    void anOrderThatWasStuckForSeveralKeyWindowsKeepsItsKeyAndIsChargedOnce() {
        Shop.run(shop -> {
            shop.world.fleet.setKeyWindow(Duration.ofSeconds(4));
            shop.awaitNodes();
            List<Exchange> stuck = strand(shop, "[{'fault':'lose_reply'}]", 1);
            shop.world.providers.put(PAYMENT, "settings", "{'key_lifetime_s':0.05}");
            shop.sell(16);

            Exchange first = stuck.getFirst();
            Exchange again = shop.ask(
                    Exchange.newBuilder().setCustomer(first.getCustomer()).setPlace(first.getPlace()));
            assertThat(again.getOrders(0).getId()).isEqualTo(first.getOrders(0).getId());
            shop.post("/v1/replays", "{}");
            shop.idle(10);

            assertCharged(shop.read(stuck));
        });
    }

    /** A bulk retry crowded out heartbeats, and one message that could not be sent stalled all behind it. */
    @Test
    void aBulkReplayWithOneBadEntryUnseatsNoLeaderAndKeepsTheProviderStanding() {
        Shop.run(shop -> {
            shop.deploy(true);
            shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER));
            List<Exchange> orders = new ArrayList<>(strand(shop, REFUSE, 5));
            shop.world.providers.put(
                    PAYMENT, "settings", "{'capacity':700,'collapse':{'over_ratio':1.5,'for_s':3,'down_s':20}}");
            shop.idle(5);
            List<JsonNode> terms = shop.get("/v1/cluster").findValues("term");

            shop.post("/v1/replays", "{}");
            List<Exchange> live = shop.sell(8);
            shop.awaitRest();

            assertThat(live).extracting(Exchange::getHttpStatus).containsOnly(202);
            orders.addAll(live);
            assertCharged(shop.read(orders));
            assertThat(shop.get("/v1/dead-letters").findValuesAsString("customer"))
                    .containsExactly(Fleet.POISONED_CUSTOMER);
            assertThat(shop.get("/v1/cluster").findValues("term")).isNotEmpty().isEqualTo(terms);
            assertThat(shop.world.providers.get(PAYMENT, "stats").getFirst()).contains("\"collapses\":0");
            shop.deploy(false);
        });
    }

    /** A consumer that had lost its partition went on working, and its successor repeated a great deal. */
    @Test
    void aLeaderThatWakesAfterItsTermRepeatsNoMoreThanItHadInFlight() {
        Shop.run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'latency_ms':{'authorize':{'p50':400,'p99':500}}}");
            List<Exchange> orders = new ArrayList<>(shop.sell(3));
            int inFlight = shop.get("/v1/cluster").at("/nodes/0/gates").findValues("in_flight").stream()
                    .mapToInt(JsonNode::asInt)
                    .sum();
            long before = paymentCalls(shop, "lookup");
            shop.world.fleet.cluster().process(0).pause();
            shop.idle(6);
            shop.world.fleet.cluster().process(0).resume();
            shop.awaitNodes();
            shop.awaitRest();

            assertCharged(shop.read(orders));
            assertThat(paymentCalls(shop, "lookup") - before).isBetween(1L, (long) inFlight);
            assertThat(paymentCalls(shop, "authorize") - shop.backlog("accepted"))
                    .isBetween(0L, (long) inFlight);
        });
    }

    /** A step of the clock dropped timers, or stopped the scheduler. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void aClockThatStepsByAnHourDuringBackOffNeitherStopsRetriesNorSpendsTheBudget(int hours) {
        Shop.run(shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','operation':'authorize','share':0.3}]");
            List<Exchange> orders = shop.sell(1);
            assertThat(shop.read(orders)).anyMatch(order -> order.getStatus().equals("pending"));

            shop.world.plan.founders().forEach(node -> shop.world.fleet.stepClock(node, hours));
            shop.world.providers.put(PAYMENT, "faults", "[]");
            shop.idle(5);

            assertCharged(shop.read(orders));
            Exchange first = orders.getFirst();
            assertThat(shop.ask(Exchange.newBuilder()
                                    .setCustomer(first.getCustomer())
                                    .setPlace(first.getPlace()))
                            .getReplayed())
                    .isTrue();
            shop.world.plan.founders().forEach(node -> shop.world.fleet.stepClock(node, -hours));
        });
    }

    /** Writes that arrived after their transaction's abort took effect. */
    @Test
    void anAuthorizationThatArrivesAfterItsCancellationHoldsNothing() {
        Shop.run(shop -> {
            List<Exchange> stuck = strand(shop, "[{'fault':'late','operation':'authorize'}]", 1);
            shop.post("/v1/cancellations", "{}");
            shop.idle(40);

            assertThat(shop.world.providers.calls())
                    .as("authorizations that came too late")
                    .anyMatch(call -> call.getOperation().equals("authorize")
                            && call.getResult().equals("blocked"));
            assertThat(shop.read(stuck))
                    .filteredOn(order -> !order.getStatus().equals("confirmed"))
                    .isNotEmpty()
                    .allMatch(order -> order.getStatus().equals("cancelled")
                            && order.getHold().equals("none"));
        });
    }

    /** Sells while payment has these faults, and lifts them once every order is stuck. */
    private static List<Exchange> strand(Shop shop, String faults, int seconds) {
        shop.world.providers.put(PAYMENT, "faults", faults);
        List<Exchange> orders = shop.sell(seconds);
        shop.await("/v1/cluster", status -> status.at("/backlog/moving").asLong() == 0);
        shop.world.providers.put(PAYMENT, "faults", "[]");
        assertThat(shop.backlog("stuck")).isPositive();
        return orders;
    }

    private static long paymentCalls(Shop shop, String operation) {
        return shop.world.providers.calls().stream()
                .map(Call::getOperation)
                .filter(operation::equals)
                .count();
    }

    private static void assertCharged(List<SeenOrder> orders) {
        assertThat(orders).extracting(SeenOrder::getCharge).containsOnly("charged");
    }
}
