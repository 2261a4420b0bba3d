package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery meets a call whose outcome the adapter can't find out. */
class UnclosedKeyTest {
    private static final Plan PLAN = Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 4);

    private static final class Undecided implements Plant {
        private final int status;
        boolean decided;

        Undecided(int status) {
            this.status = status;
        }

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return (request, timeout, callback) -> {
                if (!decided && new String(request.body(), UTF_8).contains("\"close\":")) {
                    loop.execute(() -> callback.accept(new HttpResponse(status, Headers.NONE, new byte[0])));
                } else {
                    client.send(request, timeout, callback);
                }
            };
        }
    }

    private static void leaveUnanswered(Shop shop, String operation) {
        shop.world.providers.put(
                Provider.PAYMENT, "faults", "[{'fault':'saved_error','effect':false,'operation':'" + operation + "'}]");
    }

    @ParameterizedTest
    @ValueSource(ints = {409, 503})
    void aRefundStaysPendingThroughTheRecoveryAndIsThenPaidOnce(int status) {
        Undecided adapter = new Undecided(status);
        Shop.run(PLAN, adapter, shop -> {
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.awaitRest();
            Backups.Copy copy = shop.world.backups.take();
            leaveUnanswered(shop, "refund");
            shop.refund(order, "refund", 1);
            shop.idle(2);

            shop.restore(copy);

            shop.idle(10);
            assertThat(shop.read(order).getRefunds(0).getStatus()).isEqualTo("pending");
            assertThat(shop.executed()).doesNotContain("refund");
            adapter.decided = true;
            shop.idle(70);
            assertThat(shop.read(order).getRefunds(0).getStatus()).isEqualTo("refunded");
            assertThat(shop.executed()).containsOnlyOnce("refund");
        });
    }

    @Test
    void aCaptureHoldsUpOnlyItsOwnOrder() {
        Undecided adapter = new Undecided(503);
        Shop.run(PLAN, adapter, shop -> {
            leaveUnanswered(shop, "capture");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);

            shop.restore(shop.world.backups.take());

            SeenOrder other = shop.place(1).getFirst().getOrders(0);
            shop.idle(5);
            assertThat(shop.read(other).getCharge()).isEqualTo("charged");
            assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(503);
            adapter.decided = true;
            shop.idle(15);
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }
}
