package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.api.Topology;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** Trouble that fails no call at the moment, and must withhold the all-clear all the same. */
class MisleadingHealthReportTest {
    private static final Plan PLAN = Watch.plan(3, 1);

    @Test
    void thereIsNoAllClearWhileTheListOfReturnedRefundsFails() {
        List<String> reports = reportsWhileTheListAnswers(503);

        assertThat(reports).doesNotContain("ok");
    }

    @Test
    void thereIsNoAllClearWhileTheListOfReturnedRefundsIsUnreadable() {
        List<String> reports = reportsWhileTheListAnswers(200);

        assertThat(reports).doesNotContain("ok");
    }

    @Test
    void thereIsNoAllClearWhileAShardIsAtItsWaitingLimit() {
        String status = Shop.outcome(PLAN, Plant.NONE, shop -> {
            assertThat(FeedTest.change(shop, Map.of("waiting_limit", "1"))).isEqualTo(new Topology.Done());
            beginAtAnAllClear(shop);
            Duration month = Duration.ofDays(30);
            SeenOrder first = WaitsTest.place(shop, "stock", month, "cancel");
            Exchange.Builder second = WaitsTest.waiting(shop, "customer-2", "stock", month, "cancel");
            assertThat(shop.askOnce(second).getProblem()).isEqualTo("waiting_full");
            // The finding about that one 503 ends, but the next such order would get another.
            shop.idle(2 * Watch.PROMISED_SECONDS);

            String shown = shop.get("/v1/health").required("status").asString();
            assertThat(shop.askOnce(second).getProblem()).isEqualTo("waiting_full");
            WaitsTest.pass(shop, first);
            return shown;
        });

        assertThat(status).isNotEqualTo("ok");
    }

    /** Timeouts wait while half of the backlog's limit is in use. */
    @Test
    void timeoutsThatAreLongOverdueAreNamed() {
        Plan plan = Plan.scripted(
                List.of("", "", ""), 1, 10, Duration.ofMinutes(10), Duration.ofSeconds(1), SimulatedCluster.SMALL, 10);
        Shop.run(plan, Plant.NONE, shop -> {
            beginAtAnAllClear(shop);
            WaitsTest.place(shop, "payment", Duration.ofSeconds(10), "cancel");
            shop.takeDown(Provider.PAYMENT);
            shop.place(6);
            shop.idle(60);
            assertThat(shop.get("/v1/health").findValuesAsString("kind")).doesNotContain("job_late");

            shop.idle(20);

            assertThat(shop.get("/v1/health").findValuesAsString("kind")).contains("job_late");
            shop.heal();
            shop.idle(70);
            shop.await("/v1/health", Watch::isAllClear);
        });
    }

    /** Six minutes of the report's status, from 12 s after that list first had an empty object for its body. */
    private static List<String> reportsWhileTheListAnswers(int status) {
        AtomicBoolean failing = new AtomicBoolean();
        AtomicInteger failures = new AtomicInteger();
        Plant unreadableList = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, then) -> {
                    if (failing.get() && request.path().equals("/v1/returned-refunds")) {
                        failures.incrementAndGet();
                        loop.execute(
                                () -> then.accept(HttpResponse.of(status, "application/json", "{}".getBytes(UTF_8))));
                    } else {
                        client.send(request, timeout, then);
                    }
                };
            }
        };
        return Shop.outcome(PLAN, unreadableList, shop -> {
            beginAtAnAllClear(shop);
            failing.set(true);
            shop.world.simulation.runUntil(() -> failures.get() > 0, Duration.ofMinutes(2));
            shop.idle(12);
            List<String> shown = new ArrayList<>();
            for (int look = 0; look < 360; look++) {
                shown.add(shop.get("/v1/health").required("status").asString());
                shop.idle(1);
            }
            failing.set(false);
            return shown;
        });
    }

    private static void beginAtAnAllClear(Shop shop) {
        shop.world.fleet.judgeHealth();
        shop.await("/v1/health", Watch::isAllClear);
    }
}
