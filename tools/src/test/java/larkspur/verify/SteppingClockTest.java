package larkspur.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import larkspur.load.ClockProbe;
import larkspur.load.Part;
import larkspur.load.RunClock;
import larkspur.load.Target;
import larkspur.load.history.History;
import larkspur.load.history.HistoryWriter;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Run;
import larkspur.simulators.CallStream;
import larkspur.simulators.Provider;
import larkspur.simulators.Regions;
import larkspur.simulators.SimulatorServer;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.gather.Timeline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real simulators and a real probe. Steps are hours, so that no delay of a busy machine can hide one. */
class SteppingClockTest {
    private final RunClock clock = new RunClock();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<Exchange> exchanges = new ArrayList<>();
    private volatile Duration step = Duration.ZERO;

    @TempDir
    private Path dir;

    @Test
    void everyCallFallsWithinTheRequestThatMadeIt() throws Exception {
        List<Call> calls = new ArrayList<>();
        try (SimulatorServer payment = start(Provider.PAYMENT, Duration.ofDays(1));
                SimulatorServer warehouse = start(Provider.WAREHOUSE, Duration.ofDays(-2));
                HistoryWriter history = new HistoryWriter(dir.resolve("histories"), Run.getDefaultInstance());
                var _ = new ClockProbe(
                        new Target(List.of(), "", "", url(payment), url(warehouse), dir),
                        Part.WHOLE,
                        clock,
                        history::add)) {
            for (int hours : List.of(0, 3, -5, 0)) {
                step = Duration.ofHours(hours);
                call(
                        payment,
                        "authorize",
                        "\"amount\":1,\"currency\":\"USD\",\"payment_token\":\"t\",\"skus\":[\"A\"]");
                call(payment, "resume", "\"of\":\"0\"");
                call(warehouse, "reserve", "\"lines\":[{\"sku\":\"A\",\"quantity\":1}]");
            }
            calls.addAll(ledger(payment));
            calls.addAll(ledger(warehouse));
        }

        CustomerEvidence evidence = new Timeline(History.all(dir.resolve("histories")), 1, 1)
                .evidence("alice", exchanges, List.of(), calls);
        assertThat(evidence.orders()).hasSize(12);
        for (OrderEvidence order : evidence.orders()) {
            Exchange request = evidence.exchanges().get(Integer.parseInt(order.id()));
            long slack =
                    order.ledgerErrorMicros() + Verifier.DEFAULT.clockError().toNanos() / 1_000;
            Call call = order.calls().getFirst();
            assertThat(List.of(call.getReceivedMicros(), call.getExecutedMicros()))
                    .allSatisfy(time -> assertThat(time)
                            .isBetween(request.getSentMicros() - slack, request.getAnsweredMicros() + slack));
            assertThat(request.getAnsweredMicros() - request.getSentMicros() + slack)
                    .isLessThan(Duration.ofHours(1).toNanos() / 1_000);
        }
    }

    private SimulatorServer start(Provider provider, Duration ahead) throws IOException {
        return SimulatorServer.start(
                provider,
                Regions.ALONE,
                dir.resolve(provider.toString()),
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                null,
                List.of(),
                () -> Instant.now().plus(ahead).plus(step),
                new SplittableRandom(1));
    }

    /** Its order is named after its place among the exchanges. */
    private void call(SimulatorServer simulator, String operation, String fields) throws Exception {
        String order = Integer.toString(exchanges.size());
        long sent = clock.micros();
        HttpResponse<String> answer = http.send(
                HttpRequest.newBuilder(url(simulator).resolve("/v1/" + operation))
                        .header("idempotency-key", order)
                        .POST(HttpRequest.BodyPublishers.ofString(
                                "{\"order\":\"%s\",\"customer\":\"alice\",%s}".formatted(order, fields)))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
        exchanges.add(Exchange.newBuilder()
                .setRun(1)
                .setSentMicros(sent)
                .setAnsweredMicros(clock.micros())
                .build());
    }

    private static List<Call> ledger(SimulatorServer simulator) throws IOException {
        try (InputStream body = url(simulator).resolve("/sim/own/calls").toURL().openStream()) {
            return CallStream.parse(body.readAllBytes());
        }
    }

    private static URI url(SimulatorServer simulator) {
        return URI.create("http://127.0.0.1:" + simulator.address().getPort());
    }
}
