package larkspur.simulation;

import static larkspur.simulation.RestoreTest.awaitStuck;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** The closing restart comes when nothing is under way, and must then move no stuck order. */
class ClosingTest {
    private static final Plan PATIENT = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(10), 2);

    @Test
    void aLookUpThatHangsIsWaitedFor() {
        Shop.run(PATIENT, Plant.NONE, shop -> {
            restoreAnOrderThatWasChargedSince(shop, () -> shop.fail("hang lookup"));
            shop.heal();
        });
    }

    @Test
    void anOrderThatOnlyTheRestartMovesIsCaught() {
        EmptyLedgers bug = new EmptyLedgers();
        assertThatThrownBy(() -> Shop.run(PATIENT, bug, shop -> {
                    restoreAnOrderThatWasChargedSince(shop, () -> bug.inNewProcesses = true);
                    bug.inNewProcesses = false;
                }))
                .hasMessageContaining("A restart changed the dead letters");
    }

    private static void restoreAnOrderThatWasChargedSince(Shop shop, Runnable whileDown) {
        shop.world.restartsAtRest = true;
        shop.fail("refuse reserve");
        SeenOrder order = shop.place(1).getFirst().getOrders(0);
        awaitStuck(shop, order);
        Backups.Copy copy = shop.world.backups.take();
        shop.heal();
        shop.intervene("replay", order);
        shop.awaitRest();
        shop.world.backups.restore(copy, whileDown);
        shop.world.simulation.runUntil(
                () -> shop.world.plan.founders().stream().allMatch(shop.world.fleet::isReady), Duration.ofMinutes(1));
        shop.idle(1);
    }

    /** A process with this bug overlooks all that the providers show. */
    private static final class EmptyLedgers implements Plant {
        private static final HttpResponse EMPTY =
                new HttpResponse(200, Headers.NONE, "{\"verdicts\":[]}".getBytes(StandardCharsets.UTF_8));

        boolean inNewProcesses;

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            if (!inNewProcesses) {
                return client;
            }
            return (request, timeout, callback) -> client.send(
                    request, timeout, answer -> callback.accept(request.path().equals("/v1/lookup") ? EMPTY : answer));
        }
    }
}
