package larkspur.simulation;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UncheckedClockTest {
    private static final Plant CLOCK_AHEAD = new Plant() {
        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return (request, timeout, callback) -> {
                Headers headers = request.headers().get("execute-before") == null
                        ? request.headers()
                        : Providers.without("execute-before", request.headers())
                                .with("execute-before", Story.START.toString());
                client.send(
                        HttpRequest.of(request.method(), request.target(), headers, request.body()), timeout, callback);
            };
        }
    };

    @Test
    void aWarehouseThatBlocksEveryCallIsFoundDown() {
        Shop shop =
                new Shop(new World(1, Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 4000), CLOCK_AHEAD));
        shop.awaitNodes();
        shop.sell(10);
        long before = shop.world.providers.callsTo(Provider.WAREHOUSE);
        shop.sell(5);

        assertThat(shop.world.providers.callsTo(Provider.WAREHOUSE) - before).isLessThan(25);
        assertThat(shop.get("/v1/cluster").findValues("down_operations").toString())
                .contains("reserve");
    }

    @Test
    void aWarehouseThatFindsEveryHoldEndedIsBackedOffFromAndNamed() {
        Shop shop = new Shop(new World(1, Shop.small(Duration.ofSeconds(10), Duration.ofSeconds(1), 2), CLOCK_AHEAD));
        shop.awaitNodes();
        SeenOrder order = shop.place(1).getFirst().getOrders(0);
        shop.idle(60);

        assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
        assertThat(shop.get("/v1/dead-letters").at("/dead_letters/0/error").asString())
                .contains("check its clock");
        assertThat(shop.world.providers.calls()).hasSizeLessThan(15);
    }

    @Test
    void aNodeThatIsAheadAndStartsWhilePaymentIsSilentGivesUpNoHold() {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':1800}");
            shop.fail("refuse reserve");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.fail("refuse reserve", "hang authorize", "hang lookup");
            // A node learns the time from the fences that it reads and the leases that it renews.
            shop.world.providers.put(
                    Provider.PAYMENT,
                    "faults",
                    "[{'fault':'hang','operation':'authorize'},{'fault':'hang','operation':'lookup'},{'fault':'hang','operation':'fences'},{'fault':'hang','operation':'leases'}]");
            shop.world.fleet.stepClock(0, 1);
            shop.world.fleet.cluster().kill(0);
            shop.world.fleet.startIfDead(0);
            shop.awaitNodes();
            shop.idle(20);

            assertThat(shop.read(order).getReason()).isEqualTo("payment_unavailable");
            shop.world.fleet.stepClock(0, -1);
            shop.heal();
        });
    }

    /** The warehouse is back, ignores deadlines, and gives no date. */
    @Test
    void aNodeThatIsBehindAndStartsWhilePaymentIsSilentBooksNothingOnAHoldThatHasEnded() {
        Plant heedless = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, callback) -> HoldExpiryTest.withoutDeadlines(client)
                        .send(
                                request,
                                timeout,
                                result -> callback.accept(
                                        result instanceof HttpResponse answer
                                                        && request.path().matches("/v1/(reserve|book)")
                                                ? new HttpResponse(answer.status(), Headers.NONE, answer.body())
                                                : result));
            }
        };
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2), heedless, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':40}");
            shop.fail("refuse book");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            restartBehindWithPaymentSilent(shop);
            shop.idle(40);
            shop.world.providers.put(Provider.WAREHOUSE, "faults", "[]");
            shop.idle(70);
            assertThat(shop.executed()).doesNotContain("book");

            shop.heal();
            shop.idle(70);
            assertThat(shop.read(order).getReason()).isEqualTo("hold_expired");
            shop.world.plan.founders().forEach(node -> shop.world.fleet.stepClock(node, 1));
        });
    }

    /** A gateway dates payment's answers, and its clock is an hour behind the one that ends the holds. */
    @Test
    void aDateThatIsBehindGetsNothingBookedAtAWarehouseThatKeepsDeadlines() {
        Plant lagging = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                String date =
                        RFC_1123_DATE_TIME.format(Story.START.minusSeconds(3600).atOffset(ZoneOffset.UTC));
                return (request, timeout, callback) -> client.send(
                        request,
                        timeout,
                        result -> callback.accept(
                                result instanceof HttpResponse answer
                                        ? new HttpResponse(answer.status(), Headers.of("date", date), answer.body())
                                        : result));
            }
        };
        List<String> executed = BeyondARestoreTest.outcome(
                Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2), lagging, shop -> {
                    shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':30}");
                    shop.fail("refuse book");
                    shop.place(1);
                    shop.idle(35);
                    shop.heal();
                    shop.idle(70);
                    return shop.executed();
                });

        assertThat(executed).containsExactly("authorize", "reserve");
    }

    @Test
    void aCallThatWaitedOnlyForTheTimeCastsNoDoubtOnItsOrder() {
        Shop.run(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':86400}");
            shop.fail("refuse reserve");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            RestoreTest.awaitStuck(shop, order);
            restartBehindWithPaymentSilent(shop);
            shop.intervene("replay", order);
            shop.idle(30);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold)
                    .containsExactly("stuck", "held");
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.heal();
            shop.world.plan.founders().forEach(node -> shop.world.fleet.stepClock(node, 1));
        });
    }

    @Test
    void aBookingThatWaitsForTheTimeNeedsNoOperator() {
        List<Integer> intake = List.of(0, 1, 2);
        Shop.run(Shop.apart(Duration.ofMinutes(15)), Plant.NONE, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':86400}");
            shop.fail("refuse book");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse'}]");
            for (int node : intake) {
                shop.world.fleet.cluster().kill(node);
                shop.world.fleet.startIfDead(node);
                shop.awaitNodes();
            }
            shop.world.providers.put(Provider.WAREHOUSE, "faults", "[]");
            shop.idle(120);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason)
                    .containsExactly("pending", "delayed");
            shop.idle(300);

            assertThat(shop.read(order).getStatus()).isEqualTo("confirmed");
            shop.heal();
            shop.idle(70);
        });
    }

    @ParameterizedTest
    @CsvSource({"30, unknown", "86400, held"})
    void aNodeThatHasHeardNoProviderClaimsNoHold(int lifetimeSeconds, String onceHeard) {
        Shop.run(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':" + lifetimeSeconds + "}");
            shop.fail("refuse reserve");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            RestoreTest.awaitStuck(shop, order);
            shop.world.providers.put(Provider.WAREHOUSE, "faults", "[{'fault':'hang'}]");
            restartBehindWithPaymentSilent(shop);
            shop.idle(30);

            assertThat(shop.read(order).getHold()).isEqualTo("unknown");
            shop.heal();
            shop.idle(20);
            assertThat(shop.read(order).getHold()).isEqualTo(onceHeard);
            shop.world.plan.founders().forEach(node -> shop.world.fleet.stepClock(node, 1));
        });
    }

    /** One at a time, so that it is no cold start. */
    private static void restartBehindWithPaymentSilent(Shop shop) {
        shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'hang'}]");
        for (int node : shop.world.plan.founders()) {
            shop.world.fleet.stepClock(node, -1);
            shop.world.fleet.cluster().kill(node);
            shop.world.fleet.startIfDead(node);
            shop.awaitNodes();
        }
    }
}
