package larkspur.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import larkspur.load.history.Micros;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Measures the pipeline's own part of settling: from due to final, less the time that providers held the forward calls. */
final class Overhead {
    private static final Set<String> FORWARD = Set.of("authorize", "reserve", "book");
    private static final long LEAST_SAMPLE = 100_000;
    private static final long SAMPLE_A_MINUTE = 10_000;
    private static final int ORDERS_AT_ONCE = 500;

    private record Call(long fromMicros, long untilMicros) {}

    private final Client control;
    private final Target target;
    private final Meter meter;
    private final Stop stop;
    private final double share;

    Overhead(Client control, Target target, Meter meter, Stop stop, long orders, Duration run) {
        this.control = control;
        this.target = target;
        this.meter = meter;
        this.stop = stop;
        this.share = (double) Math.max(LEAST_SAMPLE, SAMPLE_A_MINUTE * run.toMinutes()) / orders;
    }

    boolean sampled() {
        return share < 1;
    }

    /** Leaves out orders that were final before they were due, which an earlier run with this seed placed. */
    void measure(List<Settlement.Order> orders) {
        orders.stream()
                .filter(order -> order.isFinal && order.finalMicros > order.dueMicros - 1_000)
                .filter(_ -> ThreadLocalRandom.current().nextDouble() < share)
                .takeWhile(_ -> !stop.requested())
                .map(this::measure)
                .gather(Gatherers.windowFixed(ORDERS_AT_ONCE))
                .forEach(batch -> batch.forEach(CompletableFuture::join));
    }

    private CompletableFuture<Void> measure(Settlement.Order order) {
        return ledger(target.paymentUrl(), order)
                .thenAcceptBoth(ledger(target.warehouseUrl(), order), (payment, warehouse) -> {
                    try {
                        meter.overhead(
                                order.dueMicros,
                                micros(
                                        order.dueMicros,
                                        order.finalMicros,
                                        Stream.concat(lines(payment), lines(warehouse))));
                    } catch (LoadException | JacksonException | DateTimeParseException e) {
                        stop.request("Can't read the ledgers of order " + order.id + ": " + e.getMessage());
                    }
                });
    }

    private CompletableFuture<HttpClient.Result> ledger(URI simulator, Settlement.Order order) {
        return control.ask(
                simulator.toString(),
                HttpRequest.get("/sim/ledger?order=" + URLEncoder.encode(order.id, UTF_8), Headers.NONE));
    }

    private static Stream<String> lines(HttpClient.Result ledger) {
        if (ledger instanceof HttpResponse response && response.status() == 200) {
            return response.text().lines();
        }
        throw new LoadException(Client.describe(ledger));
    }

    /**
     * Calls that overlap are taken off once. A call that was never answered takes nothing off, since its line doesn't say how
     * long the pipeline waited.
     */
    static long micros(long dueMicros, long finalMicros, Stream<String> ledgerLines) {
        List<Call> calls = ledgerLines
                .map(JsonMapper.shared()::readTree)
                .filter(line -> FORWARD.contains(line.path("operation").asString("")) && line.hasNonNull("answered_at"))
                .map(line -> new Call(time(line, "received_at"), time(line, "answered_at")))
                .sorted(Comparator.comparingLong(Call::fromMicros))
                .toList();
        long held = 0;
        long counted = dueMicros;
        for (Call call : calls) {
            long until = Math.min(call.untilMicros(), finalMicros);
            held += Math.max(0, until - Math.max(counted, call.fromMicros()));
            counted = Math.max(counted, until);
        }
        return finalMicros - dueMicros - held;
    }

    private static long time(JsonNode line, String field) {
        return Micros.of(Instant.parse(line.path(field).asString("")));
    }
}
