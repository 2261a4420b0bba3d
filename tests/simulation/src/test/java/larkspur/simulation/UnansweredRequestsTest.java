package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.api.SettingsAccess;
import larkspur.api.Topology;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** A store or an adapter gives no usable answer. The nodes must not wait for ever, ask ever more often, or take it for an answer. */
class UnansweredRequestsTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);

    @Test
    void aMoveOfTheArchiveToAMountThatHangsIsRefused() {
        List<Topology.Result> answers = BeyondARestoreTest.outcome(SMALL, Plant.NONE, shop -> {
            ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofDays(7)));
            SMALL.founders().forEach(node -> shop.world.objectStores.begin(node, ObjectStores.Trouble.HANGING));
            List<Topology.Result> results = new ArrayList<>();

            shop.world
                    .fleet
                    .node(0)
                    .cluster()
                    .settingsAccess()
                    .change(Map.of("archive", ObjectStores.ELSEWHERE), SettingsAccess.Requester.UNNAMED, results::add);
            shop.idle(120);
            return results;
        });

        assertThat(answers).singleElement().isInstanceOf(Topology.Refused.class);
    }

    @Test
    void requestsToAnAdapterThatIsDownDoNotGrowWithTheChangesOfASetting() {
        AtomicInteger requests = new AtomicInteger();
        Plant counting = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, then) -> {
                    if (request.path().equals("/v1/fences") && request.query().contains("settings")) {
                        requests.incrementAndGet();
                    }
                    client.send(request, timeout, then);
                };
            }
        };
        List<Integer> inAMinute = BeyondARestoreTest.outcome(SMALL, counting, shop -> {
            shop.takeDown(WAREHOUSE);
            List<Integer> counts = new ArrayList<>();
            for (int change = 1; change <= 10; change++) {
                assertThat(FeedTest.change(shop, Map.of("waiting_limit", change + "000")))
                        .isEqualTo(new Topology.Done());
                shop.idle(1);
                requests.set(0);
                shop.idle(60);
                counts.add(requests.get());
            }
            return counts;
        });

        assertThat(inAMinute.getFirst()).isPositive();
        assertThat(inAMinute.getLast()).isLessThan(2 * inAMinute.getFirst());
    }

    @Test
    void aReturnedRefundReadsFailedAfterARestoreThoughItsListWasUnreadableAtFirst() {
        List<String> returned = new ArrayList<>();
        AtomicInteger unreadableAnswers = new AtomicInteger();
        Plant withList = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, then) -> {
                    if (!request.path().equals("/v1/returned-refunds")) {
                        client.send(request, timeout, then);
                        return;
                    }
                    String page = "{'refunds':%s,'cursor':'end'}"
                            .formatted(request.query().endsWith("end") ? List.of() : returned);
                    String json = unreadableAnswers.getAndDecrement() > 0 ? "{}" : page.replace('\'', '"');
                    loop.execute(() -> then.accept(HttpResponse.of(200, "application/json", json.getBytes(UTF_8))));
                };
            }
        };
        String status = BeyondARestoreTest.outcome(SMALL, withList, shop -> {
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.awaitRest();
            String refund = shop.refund(order, "all", 0).getRefund().getId();
            shop.idle(5);
            Backups.Copy copy = shop.world.backups.take();
            returned.add("{'order':'%s','customer':'%s','refund':'%s'}"
                    .formatted(order.getId(), order.getCustomer(), refund));
            shop.idle(65);
            assertThat(shop.read(order).getRefunds(0).getStatus()).isEqualTo("failed");

            shop.world.backups.restore(copy, () -> unreadableAnswers.set(3));
            shop.awaitRecovery();
            return shop.read(order).getRefunds(0).getStatus();
        });

        assertThat(status).isEqualTo("failed");
    }
}
