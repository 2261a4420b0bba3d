package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UncheckedClockTest {
    @Test
    void aWarehouseThatFindsEveryHoldEndedIsBackedOffFromAndNamed() {
        Plant clockAhead = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, callback) -> {
                    Headers headers = request.headers().get("execute-before") == null
                            ? request.headers()
                            : Headers.of("idempotency-key", request.headers().get("idempotency-key"))
                                    .with("execute-before", Story.START.toString());
                    client.send(
                            HttpRequest.of(request.method(), request.target(), headers, request.body()),
                            timeout,
                            callback);
                };
            }
        };
        Shop shop = new Shop(new World(1, Shop.small(Duration.ofSeconds(10), Duration.ofSeconds(1), 2), clockAhead));
        shop.awaitNodes();
        SeenOrder order = shop.place(1).getFirst().getOrders(0);
        shop.idle(60);

        assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
        assertThat(shop.get("/v1/dead-letters").at("/dead_letters/0/error").asString())
                .contains("check its clock");
        assertThat(shop.world.providers.calls()).hasSizeLessThan(15);
    }

    @Test
    @ExpectedToFail(
            value = "A node goes by its own time of day until payment has answered it",
            withExceptions = AssertionError.class)
    void aNodeThatIsAheadAndStartsWhilePaymentIsSilentGivesUpNoHold() {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':1800}");
            shop.fail("refuse reserve");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.fail("refuse reserve", "hang authorize", "hang lookup");
            shop.world.fleet.stepClock(0, 1);
            shop.world.fleet.cluster().kill(0);
            shop.world.fleet.startIfDead(0);
            shop.awaitNodes();
            shop.idle(20);

            assertThat(shop.read(order).getReason()).isEqualTo("warehouse_unavailable");
            shop.world.fleet.stepClock(0, -1);
            shop.heal();
        });
    }
}
