package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.simulators.v1.Call;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds last 8 s, which is far less than the retry budget. */
class HoldExpiryTest {
    private static final int ORDERS = 20;

    @Test
    void withHealthyProvidersEveryOrderIsCharged() {
        run(shop -> {
            shop.world.providers.put(
                    WAREHOUSE,
                    "settings",
                    "{'latency_ms':{'reserve':{'p50':400,'p99':900},'book':{'p50':400,'p99':900}}}");
            List<Exchange> orders = shop.place(ORDERS);
            shop.awaitRest();

            assertCharged(shop, orders, 0);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"refuse reserve", "refuse book", "hang reserve", "hang book"})
    void anOrderThatOutwaitsItsHoldIsParkedAndAReplayAuthorizesAgain(String fault) {
        run(shop -> {
            List<Exchange> orders = outwait(shop, fault, 13);
            assertThat(shop.executed()).doesNotContain(fault.substring(fault.indexOf(' ') + 1), "capture");
            assertParked(shop, orders);

            replay(shop, orders);
            assertCharged(shop, orders, 1);
        });
    }

    /** The warehouse is back with under 2 s of the hold left. */
    @Test
    void nothingIsBookedOnAHoldThatIsAboutToExpire() {
        run(shop -> {
            List<Exchange> orders = outwait(shop, "refuse book", 6);

            assertThat(shop.executed()).doesNotContain("book");
            assertParked(shop, orders);
        });
    }

    /** The booking is made in time, but the news of it comes after the hold's end. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'fault':'slow','operation':'book','delay_ms':9000}",
                "{'fault':'lose_reply','operation':'book'}"
            })
    void anOrderWhoseBookingIsHeardOfTooLateIsParkedAndKeepsThatBooking(String fault) {
        run(shop -> {
            shop.world.providers.put(WAREHOUSE, "faults", "[" + fault + "]");
            List<Exchange> orders = shop.place(ORDERS);
            shop.idle(5);
            shop.heal();
            shop.idle(30);
            assertParked(shop, orders);

            replay(shop, orders);
            assertCharged(shop, orders, 1);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"refuse reserve", "refuse book", "lose_reply reserve", "lose_reply book"})
    void aReplayThatIsDeclinedRejectsTheOrderAndUndoesEverything(String fault) {
        run(shop -> {
            List<Exchange> orders = outwait(shop, fault, 13);
            assertParked(shop, orders);

            shop.world.providers.declineEveryCard(true);
            replay(shop, orders);
            assertThat(shop.read(orders))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason, SeenOrder::getHold, SeenOrder::getCharge)
                    .containsOnly(tuple("rejected", "payment_declined", "none", "uncharged"));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"refuse reserve", "refuse book", "lose_reply reserve", "lose_reply book"})
    void anOrderThatIsParkedForItsHoldCanBeCancelled(String fault) {
        run(shop -> {
            List<Exchange> orders = outwait(shop, fault, 13);
            assertParked(shop, orders);

            shop.post("/v1/cancellations", "{}");
            shop.idle(30);
            assertThat(shop.read(orders))
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold)
                    .containsOnly(tuple("cancelled", "none"));
        });
    }

    @Test
    void aSecondHoldMayExpireToo() {
        run(shop -> {
            List<Exchange> orders = outwait(shop, "refuse reserve", 13);
            assertParked(shop, orders);
            shop.fail("refuse book");
            replay(shop, orders);
            shop.heal();
            shop.idle(30);
            assertParked(shop, orders);

            replay(shop, orders);
            assertCharged(shop, orders, 2);
        });
    }

    /** The booking may execute at any moment until its key is closed, and must not find the card without a hold. */
    @Test
    void aReplayLeavesALiveHoldAloneWhileABookingIsInDoubt() {
        Shop.run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':1800}");
            shop.world.providers.put(
                    WAREHOUSE,
                    "faults",
                    "[{'fault':'lose_reply','operation':'book'},{'fault':'refuse','operation':'lookup'}]");
            List<Exchange> orders = shop.place(1);
            shop.idle(120);
            assertThat(shop.read(orders)).extracting(SeenOrder::getStatus).containsExactly("stuck");

            replay(shop, orders);
            assertThat(shop.executed()).containsExactly("authorize", "reserve", "book");
            shop.heal();
            shop.idle(30);
            shop.post("/v1/replays", "{}");
            shop.idle(30);
            assertThat(shop.executed())
                    .containsExactly("authorize", "reserve", "book", "void", "authorize", "capture", "dispatch");
        });
    }

    @Test
    void aNodeWhoseClockIsBehindBooksNothingOnAnExpiredHold() {
        run(shop -> {
            stepClocks(shop, -1);
            List<Exchange> orders = outwait(shop, "refuse reserve", 13);

            assertThat(shop.executed()).containsOnly("authorize");
            assertParked(shop, orders);
            stepClocks(shop, 1);
        });
    }

    /** With the services apart, only the nodes of payment have calls for that provider. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWhoseClockIsAheadConfirmsGoodOrders(boolean apart) {
        List<Integer> others = List.of(3, 4, 5);
        Shop.run(
                apart ? 6 : 3,
                apart
                        ? Map.of("payment", List.of(0, 1, 2), "intake", others, "stock", others, "shipping", others)
                        : Map.of(),
                shop -> {
                    shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':8}");
                    stepClocks(shop, 1);
                    List<Exchange> orders = shop.place(ORDERS);
                    shop.idle(30);

                    assertCharged(shop, orders, 0);
                    stepClocks(shop, -1);
                });
    }

    /** The call leaves in time, and would execute when its caller has given up, which is after the hold's end. */
    @Test
    void aSlowBookingDoesNotExecuteAfterTheHoldsEnd() {
        run(shop -> {
            shop.fail("late book", "refuse lookup");
            List<Exchange> orders = shop.place(ORDERS);
            shop.idle(20);
            shop.heal();
            shop.idle(60);

            assertThat(shop.executed()).doesNotContain("book");
            assertParked(shop, orders);
        });
    }

    /** The call still hangs when the hold is about to end. */
    @Test
    void aSlowBookingDoesNotExecuteLateAtAWarehouseThatIgnoresItsDeadline() {
        assertThat(executedAtAHeedlessWarehouse(true, "late book")).doesNotContain("book");
    }

    /** Nothing that a node sends gets through to such a warehouse, so only the wait for the dispatch keeps the goods. */
    @Test
    void aBookingThatExecutesAfterItsHoldShipsNothing() {
        assertThat(executedAtAHeedlessWarehouse(true, "late book", "refuse lookup"))
                .contains("book")
                .doesNotContain("capture", "dispatch");
    }

    /** A stated limit. This warehouse breaks its contract twice, and its silence looks the same as that of one which keeps it. */
    @Test
    void aWarehouseThatAlsoIgnoresTheDispatchShipsGoodsThatAreNeverChargedUnasked() {
        assertThat(executedAtAHeedlessWarehouse(false, "late book", "refuse lookup"))
                .contains("book and ship")
                .doesNotContain("capture");
    }

    /** As if the providers ignored Execute-Before. */
    static HttpClient withoutDeadlines(HttpClient client) {
        return (request, timeout, callback) -> {
            Headers rest = Providers.without("execute-before", request.headers());
            client.send(HttpRequest.of(request.method(), request.target(), rest, request.body()), timeout, callback);
        };
    }

    private static List<String> executedAtAHeedlessWarehouse(boolean awaitsDispatch, String... faults) {
        Plant heedless = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return withoutDeadlines(client);
            }
        };
        return BeyondARestoreTest.outcome(
                Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(10), ORDERS + 1), heedless, shop -> {
                    shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':8}");
                    shop.world.providers.put(
                            Provider.WAREHOUSE, "settings", "{'awaits_dispatch':" + awaitsDispatch + "}");
                    shop.fail(faults);
                    shop.place(ORDERS);
                    shop.idle(20);
                    return shop.world.providers.calls().stream()
                            .filter(Call::getExecuted)
                            .map(call -> call.getOperation().equals("book")
                                            && call.getAwaits().isEmpty()
                                    ? "book and ship"
                                    : call.getOperation())
                            .toList();
                });
    }

    private static void stepClocks(Shop shop, int hours) {
        shop.world.plan.founders().forEach(node -> shop.world.fleet.stepClock(node, hours));
    }

    private static void run(Consumer<Shop> script) {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(10), ORDERS + 1), Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':8}");
            script.accept(shop);
        });
    }

    private static List<Exchange> outwait(Shop shop, String fault, int seconds) {
        shop.fail(fault);
        List<Exchange> orders = shop.place(ORDERS);
        shop.idle(seconds);
        shop.heal();
        shop.idle(30);
        return orders;
    }

    private static void replay(Shop shop, List<Exchange> orders) {
        orders.forEach(placing -> assertThat(
                        shop.intervene("replay", placing.getOrders(0)).getHttpStatus())
                .isEqualTo(202));
        shop.idle(30);
    }

    private static void assertParked(Shop shop, List<Exchange> orders) {
        assertThat(shop.read(orders))
                .extracting(SeenOrder::getStatus, SeenOrder::getReason, SeenOrder::getCharge)
                .containsOnly(tuple("stuck", "hold_expired", "uncharged"));
        assertThat(shop.get(Operators.DEAD_LETTERS).findValuesAsString("reason"))
                .hasSize(ORDERS)
                .containsOnly("hold_expired");
    }

    private static void assertCharged(Shop shop, List<Exchange> orders, int replays) {
        assertThat(shop.read(orders))
                .extracting(SeenOrder::getCharge, SeenOrder::getReplays)
                .containsOnly(tuple("charged", replays));
        List<String> executed = shop.executed();
        assertThat(Collections.frequency(executed, "authorize")).isEqualTo(ORDERS * (1 + replays));
        for (String operation : List.of("reserve", "book", "capture")) {
            assertThat(Collections.frequency(executed, operation)).as(operation).isEqualTo(ORDERS);
        }
    }
}
