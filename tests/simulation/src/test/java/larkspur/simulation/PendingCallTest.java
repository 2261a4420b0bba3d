package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.v1.Call;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** An adapter answers 202, since its provider is still working on a call. */
class PendingCallTest {
    /** Hides the verdicts of some operations' calls until the provider has finished. */
    private static final class SlowProvider implements Plant {
        private final List<String> operations;
        boolean finished;
        int questions;

        SlowProvider(String... operations) {
            this.operations = List.of(operations);
        }

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return (request, timeout, callback) -> client.send(request, timeout, answer -> {
                String body = new String(request.body(), UTF_8);
                boolean pending = !finished
                        && request.method().equals("POST")
                        && operations.stream()
                                .anyMatch(operation -> request.path().equals("/v1/" + operation)
                                        || body.matches(".*\"close\":\"[^\"]*-" + operation + "-.*"));
                if (pending && answer instanceof HttpResponse response) {
                    questions++;
                    callback.accept(new HttpResponse(202, response.headers(), new byte[0]));
                } else {
                    callback.accept(answer);
                }
            });
        }
    }

    @Test
    void aPendingRefundIsNeverParkedAndEndsByItself() {
        SlowProvider provider = new SlowProvider("refund");
        Shop.run(Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), 2), provider, shop -> {
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.awaitRest();
            shop.refund(order, "return", 0);
            shop.idle(1200);

            assertThat(shop.get(Operators.DEAD_LETTERS).get("dead_letters")).isEmpty();
            assertThat(shop.read(order).getRefunds(0).getStatus()).isEqualTo("pending");
            int earlier = provider.questions;
            shop.idle(600);
            assertThat(provider.questions - earlier).isBetween(1, 4);

            provider.finished = true;
            shop.idle(600);
            assertThat(shop.read(order).getAmountRefunded()).isEqualTo(order.getTotal());
            assertThat(shop.world.providers.calls()).map(Call::getOperation).containsOnlyOnce("refund");
        });
    }

    @Test
    void aPendingAuthorizationBlamesNoOutageAndGoesOnOnceItHasEnded() {
        SlowProvider provider = new SlowProvider("authorize");
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2), provider, shop -> {
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(400);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason)
                    .containsExactly("pending", "delayed");

            provider.finished = true;
            shop.idle(70);
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            assertThat(shop.world.providers.calls()).map(Call::getOperation).containsOnlyOnce("authorize");
        });
    }

    @Test
    void anAuthorizationThatOutlastsTheBudgetIsParkedAndItsVoidEndsByItself() {
        SlowProvider provider = new SlowProvider("authorize", "void");
        Shop.run(Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), 2), provider, shop -> {
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            for (int replays = 0; replays < 2; replays++) {
                shop.idle(400);
                assertThat(shop.read(order))
                        .extracting(SeenOrder::getStatus, SeenOrder::getReason, SeenOrder::getHold)
                        .containsExactly("stuck", "processing_error", "unknown");
                if (replays == 0) {
                    shop.intervene("replay", order);
                }
            }

            provider.finished = true;
            shop.idle(70);
            assertThat(shop.read(order).getHold()).isEqualTo("none");
            shop.intervene("replay", order);
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }
}
