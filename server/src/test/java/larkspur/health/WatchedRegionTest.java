package larkspur.health;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import larkspur.api.v1.Finding;
import larkspur.api.v1.OperationHealth.Probe;
import larkspur.testkit.Simulation;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchedRegionTest {
    private final Simulation simulation = new Simulation(1);
    private int status = 200;
    private String body = "{}";
    private Duration latency = Duration.ZERO;
    private final WatchedRegion region = new WatchedRegion(simulation.loop(), "payment", 0, false, (_, _, callback) -> {
        HttpResponse answer = HttpResponse.of(status, "application/json", body.getBytes(UTF_8));
        simulation.loop().schedule(latency, () -> callback.accept(answer));
    });

    @ParameterizedTest
    @CsvSource({
        "refund, 200, ' {} ', false",
        "refund, 202, '', false",
        "refund, 200, <html>, true",
        "refund, 200, '', true",
        "refund, 404, '', true",
        "refund, 412, {}, false",
        "leases, 404, '', false",
        "leases, 503, '', true",
        "never-heard-of, 500, '', true"
    })
    void anAnswerIsAFailureUnlessTheProtocolAllowsIt(String operation, int answered, String text, boolean fails) {
        status = answered;
        body = text;
        call(operation);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(kinds()).isEqualTo(fails ? List.of("provider_failing") : List.of());
    }

    /** The last calls to end are the slowest, and for a moment they are the only ones that have ended lately. */
    @Test
    void theEndOfAHealthySaleIsNotSlowness() {
        for (int number = 0; number < 2000; number++) {
            latency = Duration.ofMillis(number % 100 == 99 || number > 1996 ? 3000 : 100);
            call("authorize");
            simulation.runFor(Duration.ofMillis(10));
        }
        for (int second = 0; second < 30; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(kinds()).isEmpty();
        }
    }

    @Test
    void aHealthCheckMayBeAbsentButMayNotGoAway() {
        assertThat(probeTwice(404)).isEqualTo(Probe.NOT_OFFERED);
        assertThat(probeTwice(200)).isEqualTo(Probe.PASSED);
        assertThat(probeTwice(404)).isEqualTo(Probe.FAILED);
    }

    private Probe probeTwice(int answered) {
        status = answered;
        for (int count = 0; count < 2; count++) {
            region.send(HttpRequest.get("/v1/refund", Headers.NONE), Duration.ofSeconds(3), _ -> {});
            simulation.runFor(Duration.ofSeconds(1));
        }
        return region.report(Set.of("refund")).getFirst().getProbe();
    }

    private void call(String operation) {
        region.send(HttpRequest.post("/v1/" + operation, Headers.NONE, new byte[0]), Duration.ofSeconds(10), _ -> {});
    }

    private List<String> kinds() {
        Findings findings = new Findings();
        region.report(Set.of()).forEach(operation -> OperationRules.judgeSum(operation, findings));
        return findings.found().stream().map(Finding.Builder::getKind).toList();
    }
}
