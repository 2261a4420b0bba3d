package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large orders pile up while their shard is slow to answer. */
class BudgetTest {
    private static final byte[] LARGE = (Rig.ORDER + " ".repeat(60_000)).getBytes(UTF_8);

    private final Rig rig = new Rig();

    @Test
    void oneCustomerGetsAShareAndAnotherIsStillServed() {
        List<HttpRequest> requests = new ArrayList<>(Collections.nCopies(3000, order("alice")));
        requests.add(order("bob"));
        rig.cluster.latency = Duration.ofSeconds(1);

        assertThat(rig.statusesOf(requests)).containsOnly(202, 503);
        assertThat(rig.cluster.mostInFlight).isBetween(100, 300);
        assertThat(rig.cluster.asked.getLast().request().getPlace().getCustomer())
                .isEqualTo("bob");
        assertThat(rig.cluster.budget().heldBytes()).isZero();
    }

    @Test
    void manyCustomersShareOneBudgetWhichFailuresGiveBack() {
        List<HttpRequest> requests = new ArrayList<>();
        for (int i = 0; i < 3000; i++) {
            requests.add(order("customer-" + i));
        }
        rig.cluster.down.addAll(List.of(0, 1, 2));

        assertThat(rig.statusesOf(requests)).containsOnly(503);
        assertThat(rig.cluster.asked.size()).isBetween(2000, 2300);
        assertThat(rig.cluster.budget().heldBytes()).isZero();
    }

    @Test
    void writesThatAreHeldBackAfterAPauseAreChargedMeanwhile() {
        rig.cluster.recentPause = Duration.ofSeconds(1);
        List<HttpResponse> responses = new ArrayList<>();

        IntStream.range(0, 3000).forEach(i -> rig.api.handle(new RecordedExchange(order("customer-" + i), responses)));

        assertThat(rig.cluster.asked).isEmpty();
        assertThat(responses)
                .hasSizeBetween(700, 1000)
                .allMatch(refusal -> refusal.text().contains("not_executed"));
        rig.simulation.runFor(Duration.ofSeconds(1));
        assertThat(responses).hasSize(3000);
        assertThat(rig.cluster.budget().heldBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/dead-letters", "/v1/replays", "/v1/actions", "/v1/cluster"})
    void anOperatorsPagesHaveAShareTooAndLeaveRoomToStopAJob(String page) {
        List<HttpRequest> requests = new ArrayList<>(Collections.nCopies(3000, HttpRequest.get(page, Rig.OPERATOR)));
        requests.add(HttpRequest.post("/v1/replays/replay_1/stop", Rig.OPERATOR, new byte[0]));
        rig.cluster.latency = Duration.ofMillis(100);

        assertThat(rig.statusesOf(requests)).containsOnly(200, 404, 503);
        assertThat(rig.cluster.mostInFlight).isBetween(100, 600);
        assertThat(rig.cluster.budget().heldBytes()).isZero();
    }

    @Test
    void aFloodOfScrapesSharesOneText() {
        AtomicLong nanos = new AtomicLong();
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        registry.gauge("slow", nanos, it -> (double) it.addAndGet(1_000_000));
        RequestMetrics metrics = new RequestMetrics(new ClockOnly(nanos), registry);

        HttpResponse first = metrics.scrape();
        assertThat(metrics.scrape().body()).isSameAs(first.body());
        nanos.addAndGet(Duration.ofSeconds(1).toNanos());
        assertThat(metrics.scrape().text()).isNotEqualTo(first.text());
    }

    private record ClockOnly(AtomicLong nanos) implements Loop {
        @Override
        public LoadMonitor load() {
            throw new UnsupportedOperationException();
        }

        @Override
        public long nanoTime() {
            return nanos.get();
        }

        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            throw new UnsupportedOperationException();
        }
    }

    private static HttpRequest order(String customer) {
        return HttpRequest.post("/v1/customers/" + customer + "/orders", Rig.PLACING, LARGE);
    }
}
