package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A provider fails some orders and serves the rest. The rest must not notice. */
class BadOrdersTest {
    private static final int RATE = 100;
    private static final int CUSTOMERS = 200;
    static final Plan PLAN = Shop.small(Duration.ofSeconds(10), Duration.ofSeconds(2), CUSTOMERS);

    /** Bad orders have this token, and a customer of their own. */
    static final String BAD_TOKEN = "tok_bad";

    private static final String BAD_CUSTOMER = "customer-1";
    static final long AT_ONCE_MICROS = 500_000;

    static final Plant POOLED = new Plant() {
        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return new Pool(client, loop);
        }
    };

    /** Answers one operation of the bad orders with 429, until it is lifted. */
    static final class Limiter implements Plant {
        private final String path;
        private int calls;
        int servingOneIn = Integer.MAX_VALUE;
        boolean lifted;

        Limiter(String operation) {
            this.path = "/v1/" + operation;
        }

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return (request, timeout, callback) -> {
                if (!lifted
                        && request.path().equals(path)
                        && new String(request.body(), UTF_8).contains('"' + BAD_CUSTOMER + '"')
                        && ++calls % servingOneIn != 0) {
                    loop.execute(() -> callback.accept(HttpResponse.of(429, "text/plain", new byte[0])));
                } else {
                    client.send(request, timeout, callback);
                }
            };
        }
    }

    /** A few connections of HTTP/1.1. A request waits for one with its time-out running. */
    private static final class Pool implements HttpClient {
        private static final int CONNECTIONS = 100;

        private final HttpClient client;
        private final Loop loop;
        private final Queue<Runnable> waiting = new ArrayDeque<>();
        private int busy;

        Pool(HttpClient client, Loop loop) {
            this.client = client;
            this.loop = loop;
        }

        @Override
        public int concurrency() {
            return CONNECTIONS;
        }

        @Override
        public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
            long deadline = loop.nanoTime() + timeout.toNanos();
            waiting.add(() ->
                    client.send(request, Duration.ofNanos(Math.max(1, deadline - loop.nanoTime())), result -> {
                        busy--;
                        startWaiting();
                        callback.accept(result);
                    }));
            startWaiting();
        }

        private void startWaiting() {
            for (; busy < CONNECTIONS && !waiting.isEmpty(); busy++) {
                waiting.remove().run();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"refuse, authorize, 100", "hang, authorize, 100", "refuse, reserve, 100", "refuse, capture, 100"})
    void whenNearlyAllOrdersFailTheFewOthersSettleAtOnce(String fault, String operation, int oneIn) {
        Shop.run(PLAN, Plant.NONE, shop -> {
            boolean payment = !operation.equals("reserve");
            shop.world.providers.put(
                    payment ? PAYMENT : WAREHOUSE,
                    "faults",
                    "[{'fault':'%s','operation':'%s','match':'%s'}]"
                            .formatted(fault, operation, payment ? BAD_TOKEN : Shoppers.FRAGILE_SKU));
            assertChargedAtOnce(shop, sell(shop, 25, order -> order % oneIn != 0));
            shop.heal();
        });
    }

    /** Orders come at even intervals here, so a bad one is always right behind a sound one, and may pass for a limiter's refusal. */
    @ParameterizedTest
    @CsvSource({"2, true", "3, false", "10, true", "100, true"})
    void refusalsThatNameNoKeyHoldUpNoOtherOrder(int oneIn, boolean mostlyBad) {
        Shop.run(PLAN, new ProxyRefusalTest.TerseAdapter(), shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','match':'" + BAD_TOKEN + "'}]");
            assertChargedAtOnce(shop, sell(shop, 12, order -> (order % oneIn != 0) == mostlyBad));
            shop.heal();
        });
    }

    /** Many at once use up the spare rate until the gate has told them from a provider that is full. */
    @ParameterizedTest
    @CsvSource({"authorize, 1, 1", "capture, 1, 1", "authorize, 24, 2", "book, 24, 2"})
    void aFewOrdersThatAreAlwaysThrottledHoldUpNoOther(String operation, int throttled, int slack) {
        Limiter limiter = new Limiter(operation);
        Shop.run(PLAN, limiter, shop -> {
            sell(shop, 8, _ -> false);
            assertChargedWithin(slack * AT_ONCE_MICROS, shop, sell(shop, 25, order -> order < throttled));
            assertThat(shop.backlog("stuck")).isEqualTo(operation.equals("capture") ? 0 : throttled);
            limiter.lifted = true;
        });
    }

    /** No order has been served when the 429s begin, and the throttled ones fill the head of the queue. */
    @ParameterizedTest
    @ValueSource(ints = {30, 400})
    void aSaleThatOpensWithThrottledOrdersSoonServesTheOthers(int opening) {
        Limiter limiter = new Limiter("authorize");
        Shop.run(PLAN, limiter, shop -> {
            List<Exchange> early = sell(shop, 20, order -> order < opening || order % 10 == 0);
            assertChargedAtOnce(shop, sell(shop, 5, order -> order % 10 == 0));
            assertChargedWithin(20 * AT_ONCE_MICROS, shop, early);

            shop.idle(20);
            assertChargedAtOnce(shop, sell(shop, 1, _ -> false));
            limiter.lifted = true;
        });
    }

    /** At first this looks like a provider that is full. */
    @ParameterizedTest
    @ValueSource(ints = {2, 10})
    void whenMostOrdersAreThrottledTheOthersSoonSettleAtOnce(int oneIn) {
        Limiter limiter = new Limiter("authorize");
        Shop.run(PLAN, limiter, shop -> {
            sell(shop, 15, order -> order % oneIn != 0);
            assertChargedAtOnce(shop, sell(shop, 10, order -> order % oneIn != 0));
            limiter.lifted = true;
        });
    }

    @Test
    void aHealthyOrdersVoidWaitsBehindNoBadOnes() {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'hang','match':'" + BAD_TOKEN + "'}]");
            sell(shop, 25, order -> order % 5 == 0);
            Exchange.Builder undeliverable = shop.world.shoppers.newOrder("customer-2");
            undeliverable
                    .getPlaceBuilder()
                    .getContentsBuilder()
                    .getShipToBuilder()
                    .setPostalCode("00000");
            SeenOrder order = shop.ask(undeliverable).getOrders(0);
            shop.idle(1);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold)
                    .containsExactly("rejected", "none");
            shop.heal();
        });
    }

    @Test
    void aHealthyOrdersRetryWaitsBehindNoBadOnes() {
        assertRetriedInTime(Duration.ofMillis(200));
    }

    /** While half of all orders fail, a healthy one is refused for this long. Its next retry is due within three seconds. */
    static void assertRetriedInTime(Duration refusedFor) {
        Shop.run(PLAN, Plant.NONE, shop -> {
            String bad = "{'fault':'refuse','operation':'authorize','match':'" + BAD_TOKEN + "'}";
            shop.world.providers.put(PAYMENT, "faults", "[" + bad + "]");
            sell(shop, 8, order -> order % 2 == 0);
            shop.world.providers.put(PAYMENT, "faults", "[" + bad + ",{'fault':'refuse','match':'tok_once'}]");
            Exchange.Builder once = shop.world.shoppers.newOrder("customer-2");
            once.getPlaceBuilder().setPaymentToken("tok_once");
            SeenOrder order = shop.ask(once).getOrders(0);
            shop.world.simulation.runFor(refusedFor);
            assertThat(shop.read(order).getReason()).isEqualTo("payment_unavailable");

            shop.world.providers.put(PAYMENT, "faults", "[" + bad + "]");
            sell(shop, 2, each -> each % 2 == 0);
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            shop.heal();
        });
    }

    /** The retries' share is ten a second, so most of these orders get no call for rounds on end. */
    @Test
    void anOrderThatWaitsForTheRetriesShareCountsItsRounds() {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(2), CUSTOMERS), Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','match':'" + BAD_TOKEN + "'}]");
            sell(shop, 6, order -> order % 50 != 0);
            Exchange.Builder bad = shop.world.shoppers.newOrder(BAD_CUSTOMER);
            bad.getPlaceBuilder().setPaymentToken(BAD_TOKEN);
            bad.getPlaceBuilder().getContentsBuilder().getLinesBuilder(0).setSku(Shoppers.FRAGILE_SKU);
            SeenOrder order = shop.ask(bad).getOrders(0);
            shop.idle(16);

            assertThat(shop.read(order).getAttempt()).isEqualTo(5);
            shop.heal();
            shop.idle(60);
        });
    }

    @Test
    void aReplayOfManyOrdersThatStillFailHoldsUpNoNewOne() {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','match':'" + BAD_TOKEN + "'}]");
            sell(shop, 15, order -> order % 20 != 0);
            shop.awaitRest();
            shop.post("/v1/replays", "{}");
            shop.idle(5);
            List<Exchange> healthy = shop.place(1);
            shop.idle(1);
            assertChargedAtOnce(shop, healthy);
            shop.heal();
        });
    }

    /** After a restart of all nodes, an order must be looked up before it is replayed. */
    @ParameterizedTest
    @ValueSource(strings = {"hang", "refuse"})
    void aBulkReplayPassesOrdersWhoseLookUpsFail(String fault) {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','match':'tok_'}]");
            List<Exchange> healthy = sell(shop, 4, order -> order % 2 == 0);
            shop.idle(20);
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'" + fault + "','match':'" + BAD_TOKEN + "'}]");
            shop.world.fleet.restartAll();
            shop.awaitNodes();
            // A few callers give up within a millisecond. Without a key, trying again would start a second job.
            JsonNode started =
                    shop.world.insist("replay", then -> shop.world.clients.startJob("/v1/replays", "{}", "all", then));
            String job = "/v1/replays/" + started.get("id").asString();
            shop.idle(15);
            assertThat(shop.read(healthy)).extracting(SeenOrder::getCharge).containsOnly("charged");

            shop.heal();
            assertThat(shop.await(job, state -> state.get("state").asString().equals("finished"))
                            .get("done")
                            .asLong())
                    .isEqualTo(shop.backlog("accepted"))
                    .isGreaterThanOrEqualTo(4 * RATE - 4);
        });
    }

    /** The health check is wrong, so the provider is called for a while, but not for every order. */
    @Test
    void aProviderThatPassesItsHealthCheckAndFailsEveryOrderIsDownAfterAll() {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','match':'" + BAD_TOKEN + "'}]");
            sell(shop, 15, _ -> true);
            long before = shop.world.providers.callsTo(PAYMENT);
            sell(shop, 10, _ -> true);
            assertThat(shop.world.providers.callsTo(PAYMENT) - before).isLessThan(25);
            assertThat(shop.get("/v1/cluster").findValues("down_operations").toString())
                    .contains("authorize");
            shop.heal();
        });
    }

    @Test
    void aWaitForAConnectionIsNoFailureOfTheProviders() {
        Shop.run(PLAN, POOLED, shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'slow','delay_ms':1000}]");
            List<Exchange> orders = sell(shop, 20, _ -> false);
            shop.awaitRest();
            assertThat(shop.read(orders)).extracting(SeenOrder::getCharge).containsOnly("charged");
            assertThat(shop.world.providers.calls())
                    .noneMatch(call -> call.getOperation().equals("lookup"));
        });
    }

    /** Returns the requests of the healthy orders. */
    static List<Exchange> sell(Shop shop, int seconds, IntPredicate isBad) {
        List<Exchange> healthy = new ArrayList<>();
        for (int number = 0; number < seconds * RATE; number++) {
            if (isBad.test(number)) {
                Exchange.Builder order = shop.world.shoppers.newOrder(BAD_CUSTOMER);
                order.getPlaceBuilder().setPaymentToken(BAD_TOKEN);
                order.getPlaceBuilder().getContentsBuilder().getLinesBuilder(0).setSku(Shoppers.FRAGILE_SKU);
                shop.world.clients.shop(order, _ -> {});
            } else {
                String customer = "customer-" + (2 + number % (CUSTOMERS - 2));
                shop.world.clients.shop(shop.world.shoppers.newOrder(customer), healthy::add);
            }
            shop.world.simulation.runFor(Duration.ofSeconds(1).dividedBy(RATE));
        }
        shop.world.simulation.runFor(Duration.ofNanos(1000 * AT_ONCE_MICROS));
        return healthy;
    }

    static void assertChargedAtOnce(Shop shop, List<Exchange> placings) {
        assertChargedWithin(AT_ONCE_MICROS, shop, placings);
    }

    private static void assertChargedWithin(long micros, Shop shop, List<Exchange> placings) {
        List<SeenOrder> orders = shop.read(placings);
        assertThat(orders).extracting(SeenOrder::getCharge).containsOnly("charged");
        assertThat(orders.stream()
                        .mapToLong(order -> order.getFinalMicros() - order.getAcceptedMicros())
                        .max()
                        .orElseThrow())
                .as("the longest time to settle")
                .isLessThan(micros);
    }
}
