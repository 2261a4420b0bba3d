package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Refusals that don't name the call's key: a proxy's, or those of an adapter that never does. */
class ProxyRefusalTest {
    private static final Plan PLAN = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2);

    /** Passes an operation's calls on, and puts a refusal in the place of the first few answers. */
    private static final class Proxy implements Plant {
        private final String path;
        private final int status;
        int refusals;

        Proxy(String operation, int status, int refusals) {
            this.path = "/v1/" + operation;
            this.status = status;
            this.refusals = refusals;
        }

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return (request, timeout, callback) -> client.send(request, timeout, answer -> {
                if (request.method().equals("POST") && request.path().equals(path) && refusals-- > 0) {
                    loop.schedule(Duration.ofMillis(200), () -> callback.accept(bare(status)));
                } else {
                    callback.accept(answer);
                }
            });
        }
    }

    /** An adapter whose refusals have no body. */
    record TerseAdapter() implements Plant {
        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return (request, timeout, callback) -> client.send(
                    request,
                    timeout,
                    answer -> callback.accept(
                            answer instanceof HttpResponse response && response.status() != 200
                                    ? bare(response.status())
                                    : answer));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "authorize, 400",
        "authorize, 429",
        "authorize, 503",
        "book, 400",
        "book, 429",
        "book, 503",
        "capture, 400"
    })
    void aCallThatHadExecutedIsAdoptedThoughItsKeyIsForgotten(String operation, int status) {
        Shop.run(PLAN, new Proxy(operation, status, 1), shop -> {
            for (Provider provider : Provider.values()) {
                shop.world.providers.put(provider, "settings", "{'key_lifetime_s':0.05}");
            }
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(4);

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            assertThat(shop.executed()).containsExactly("authorize", "reserve", "book", "capture", "dispatch");
        });
    }

    @Test
    void aHoldBehindARefusalIsNotDeniedAndIsVoided() {
        Shop.run(PLAN, new Proxy("authorize", 503, 1), shop -> {
            shop.fail("refuse lookup", "refuse void");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.fail("refuse lookup", "refuse void", "refuse authorize");
            shop.idle(10);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold)
                    .containsExactly("stuck", "unknown");

            shop.heal();
            shop.idle(30);
            assertThat(shop.read(order).getHold()).isEqualTo("none");
            assertThat(shop.executed()).containsExactly("authorize", "void");
        });
    }

    /** Each 429 then costs a look-up, which the gate must count, and must not take for a sign that the order is singled out. */
    @ParameterizedTest
    @ValueSource(longs = {1, 9})
    void aFragileProviderThatNeverNamesTheKeySurvivesItsReturn(long seed) {
        int orders = 10 * Shop.ORDERS_A_SECOND;
        Plan plan = Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), orders + 1);
        Shop.run(seed, plan, new TerseAdapter(), shop -> {
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse'}]");
            shop.sell(10);
            shop.idle(20);
            assertThat(shop.world.providers.callsTo(Provider.PAYMENT)).isLessThan(orders / 10);

            shop.world.providers.put(
                    Provider.PAYMENT,
                    "settings",
                    "{'capacity':150,'collapse':{'over_ratio':1.5,'for_s':3,'down_s':20}}");
            shop.heal();
            shop.awaitRest();
            assertThat(shop.backlog("stuck")).isZero();
            assertThat(shop.world.providers.get(Provider.PAYMENT, "stats").getFirst())
                    .contains("\"collapses\":0");
        });
    }

    /** As nginx's {@code limit_req} with no burst. Its default status is 503. */
    @ParameterizedTest
    @ValueSource(ints = {429, 503})
    void ordersGetThroughALimiterThatSpacesRequests(int status) {
        Plan plan = Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), Shop.ORDERS_A_SECOND + 1);
        Shop.run(plan, spacing(status), shop -> {
            shop.world.providers.put(Provider.WAREHOUSE, "settings", "{'latency_ms':{'book':{'p50':120,'p99':700}}}");
            List<Exchange> orders = shop.sell(1);
            shop.idle(status == 429 ? 60 : 300);
            assertThat(shop.read(orders)).extracting(SeenOrder::getCharge).containsOnly("charged");
        });
    }

    /** In 45 s it passes the two calls of 1,125 orders. */
    @Test
    void moreThanHalfOfSuchALimitersRateIsUsed() {
        assertThat(chargedBehind(429)).isGreaterThan(600);
    }

    @Test
    void moreThanHalfOfALimitersRateIsUsedIfItAnswers503() {
        assertThat(chargedBehind(503)).isGreaterThan(600);
    }

    private static long chargedBehind(int status) {
        Plan plan = Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 5 * Shop.ORDERS_A_SECOND + 1);
        Shop shop = new Shop(new World(1, plan, spacing(status)));
        shop.awaitNodes();
        shop.world.providers.put(Provider.WAREHOUSE, "settings", "{'latency_ms':{'book':{'p50':120,'p99':700}}}");
        shop.sell(5);
        shop.idle(40);
        return shop.executed().stream().filter("capture"::equals).count();
    }

    /** Passes one of payment's requests in 20 ms. */
    private static Plant spacing(int status) {
        return new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                long[] freeAt = {loop.nanoTime()};
                return (request, timeout, callback) -> {
                    String path = request.path();
                    boolean limited =
                            !List.of("/v1/reserve", "/v1/book", "/v1/dispatch").contains(path);
                    if (limited && loop.nanoTime() - freeAt[0] < 0) {
                        loop.execute(() -> callback.accept(bare(status)));
                    } else {
                        freeAt[0] = limited ? loop.nanoTime() + 20_000_000 : freeAt[0];
                        client.send(request, timeout, callback);
                    }
                };
            }
        };
    }

    private static HttpResponse bare(int status) {
        return new HttpResponse(status, Headers.NONE, new byte[0]);
    }
}
