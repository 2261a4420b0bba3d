package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes to an order whose notes a provider can't take. */
class WaitingNotesTest {
    private static final Plan PLAN = Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), 5);

    @ParameterizedTest
    @ValueSource(strings = {"authorize", "reserve", "book"})
    void anOrderWhoseCancellationHasNoNoteGetsStuckAndSendsNothing(String operation) {
        Shop.run(PLAN, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse " + operation, "refuse void", "refuse unbook");
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(503);
            shop.idle(5);
            shop.fail("refuse void", "refuse unbook");

            shop.idle(20);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");

            shop.heal();
            shop.idle(70);
            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
            assertThat(shop.executed()).doesNotContain(operation);
        });
    }

    @ParameterizedTest
    @EnumSource
    void afterAPowerCutOneProviderIsEnough(Provider down) {
        Shop.run(PLAN, Plant.NONE, shop -> {
            SeenOrder charged = shop.placeHeldUpBy();
            shop.awaitRest();
            shop.cutPowerInAnOutageOf(down);
            SeenOrder pending = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);

            assertThat(shop.intervene("cancel", pending).getHttpStatus()).isEqualTo(202);
            if (down == Provider.PAYMENT) {
                assertThat(shop.decide(Clients.shipping(charged, "a")).getHttpStatus())
                        .isEqualTo(202);
            }
            shop.heal();
        });
    }

    @Test
    void aNoteThatIsCalledInvalidGetsADeadLetterAndIsStillTried() {
        var adapter = new Plant() {
            boolean fixed;

            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, callback) -> {
                    if (fixed || !new String(request.body(), UTF_8).contains("\"reason\"")) {
                        client.send(request, timeout, callback);
                    } else {
                        loop.execute(() -> callback.accept(HttpResponse.of(400, "application/json", new byte[0])));
                    }
                };
            }
        };
        Shop.run(PLAN, adapter, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.awaitRest();
            shop.world.clients.shop(Clients.refunding(order, "return", 1), _ -> {});
            shop.world.clients.shop(Clients.shipping(order, "a"), _ -> {});

            shop.idle(90);
            assertThat(shop.get(Operators.DEAD_LETTERS).findValuesAsString("error"))
                    .hasSize(2)
                    .allMatch(error -> error.contains("400"));

            adapter.fixed = true;
            shop.idle(70);
            assertThat(shop.intervene("replay", order).getOrders(0))
                    .extracting(SeenOrder::getAmountRefunded, SeenOrder::getShipmentsCount)
                    .containsExactly(1L, 1);
            assertThat(shop.get(Operators.DEAD_LETTERS).get("dead_letters")).isEmpty();
        });
    }
}
