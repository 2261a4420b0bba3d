package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery sends no key that was closed since the copy, so a provider that blocks a key has failed like any other. */
class ClosedKeysTest {
    private static final int MANY = 40;

    @Test
    void aProviderThatBlocksEveryKeyIsBackedOffFrom() {
        assertThat(callsUntilStuck(shop -> shop.place(1))).isLessThan(15);
    }

    @Test
    void aProviderThatBlocksEveryKeyIsBackedOffFromAfterARestart() {
        assertThat(callsUntilStuck(shop -> {
                    restart(shop);
                    return shop.place(1);
                }))
                .isLessThan(15);
    }

    @Test
    void manyOrdersFromBeforeARestartBackOffFromBlockedKeys() {
        assertThat(callsUntilStuck(shop -> {
                    List<Exchange> old = waitThroughARestart(shop, MANY);
                    shop.heal();
                    shop.idle(400);
                    return old;
                }))
                .isLessThan(MANY * 15);
    }

    @Test
    void oneOrderFromBeforeARestartBacksOffFromBlockedKeys() {
        assertThat(callsUntilStuck(shop -> {
                    List<Exchange> old = waitThroughARestart(shop, 1);
                    shop.heal();
                    return old;
                }))
                .isLessThan(15);
    }

    private static List<Exchange> waitThroughARestart(Shop shop, int orders) {
        shop.fail("refuse lookup");
        List<Exchange> old = shop.place(orders);
        restart(shop);
        return old;
    }

    private static void restart(Shop shop) {
        shop.world.fleet.restartAll();
        shop.awaitNodes();
    }

    private static int callsUntilStuck(Function<Shop, List<Exchange>> placing) {
        AtomicInteger calls = new AtomicInteger();
        Plant blocking = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, callback) -> {
                    if (request.method().equals("POST") && request.path().equals("/v1/authorize")) {
                        calls.incrementAndGet();
                        byte[] body = "{\"result\":\"blocked\"}".getBytes(UTF_8);
                        loop.execute(() -> callback.accept(HttpResponse.of(200, "application/json", body)));
                    } else {
                        client.send(request, timeout, callback);
                    }
                };
            }
        };
        Shop shop =
                new Shop(new World(1, Shop.small(Duration.ofSeconds(10), Duration.ofSeconds(1), MANY + 1), blocking));
        shop.awaitNodes();
        SeenOrder order = placing.apply(shop).getFirst().getOrders(0);
        shop.idle(60);

        assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
        return calls.get();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void keysThatWereClosedSinceTheBackupAreNoFailureOfTheWarehouse(int count) {
        AtomicBoolean limiting = new AtomicBoolean(true);
        Plant limiter = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, callback) -> {
                    if (limiting.get() && request.path().equals("/v1/reserve")) {
                        loop.execute(() -> callback.accept(HttpResponse.of(429, "text/plain", new byte[0])));
                    } else {
                        client.send(request, timeout, callback);
                    }
                };
            }
        };
        Shop.run(Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), count + 1), limiter, shop -> {
            List<Exchange> orders = shop.place(count);
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            shop.idle(45);
            limiting.set(false);
            shop.world.backups.restore(copy);
            shop.awaitNodes();
            shop.idle(5);

            assertThat(shop.world.providers.calls())
                    .filteredOn(call -> call.getResult().equals("blocked"))
                    .isEmpty();
            assertThat(shop.read(orders)).extracting(SeenOrder::getCharge).containsOnly("charged");
        });
    }
}
