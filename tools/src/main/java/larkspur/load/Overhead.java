package larkspur.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import larkspur.client.Problem;
import larkspur.load.history.Micros;
import larkspur.load.v1.OpenOrder;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Buckets;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Measures the pipeline's own part of settling: from due to final, less the time that providers held the forward calls. It
 * draws its sample as orders are seen final, with the same chance for the slow as for the quick.
 */
final class Overhead {
    private static final Set<String> FORWARD = Set.of("check", "authorize", "reserve", "book");
    private static final long LEAST_SAMPLE = 10_000;
    private static final long SAMPLE_A_SECOND = 200;
    private static final int MOST_AT_ONCE = 20_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    /** How far a simulator's clock may be from a node's without cutting a call short. */
    private static final long CLOCK_ERROR_MICROS = 100_000;

    private record Call(long fromMicros, long untilMicros) {}

    private final Client control;
    private final Target target;
    private final Meter meter;
    private final double share;
    private final Semaphore room = new Semaphore(MOST_AT_ONCE);

    /** The orders are those of all parts. */
    Overhead(Client control, Target target, Meter meter, long orders, Duration run) {
        this.control = control;
        this.target = target;
        this.meter = meter;
        this.share = (double) Math.max(LEAST_SAMPLE, SAMPLE_A_SECOND * run.toSeconds()) / orders;
    }

    boolean sampled() {
        return share < 1;
    }

    /** Any thread may call it. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void consider(OpenOrder order, SeenOrder seen) {
        // The time that an order spends in a wait is not the pipeline's.
        if (order.getOld()
                || seen.getWaitsCount() > 0
                || seen.hasPaymentWait()
                || ThreadLocalRandom.current().nextDouble() >= share) {
            return;
        }
        if (seen.getFinalMicros() == 0 || !room.tryAcquire()) {
            meter.count(order.getDueMicros(), Tally.OVERHEAD_MISSED);
            return;
        }
        ledger(target.paymentUrls(), order)
                .thenAcceptBoth(ledger(target.warehouseUrls(), order), (payment, warehouse) -> {
                    try {
                        long from = seen.getAcceptedMicros() - CLOCK_ERROR_MICROS;
                        long until = seen.getFinalMicros() + CLOCK_ERROR_MICROS;
                        long held = heldMicros(from, until, lines(payment)) + heldMicros(from, until, lines(warehouse));
                        meter.overhead(
                                order.getDueMicros(),
                                seen.getFinalMicros() - order.getSkewMicros() - order.getDueMicros() - held);
                    } catch (LoadException | JacksonException | DateTimeException _) {
                        meter.count(order.getDueMicros(), Tally.OVERHEAD_MISSED);
                    } finally {
                        room.release();
                    }
                });
    }

    void awaitAnswers() {
        room.acquireUninterruptibly(MOST_AT_ONCE);
    }

    private CompletableFuture<HttpClient.Result> ledger(List<URI> regions, OpenOrder order) {
        return control.ask(
                regions.get(Buckets.shardOf(Buckets.of(order.getCustomer()), regions.size()))
                        .toString(),
                HttpRequest.get(
                        "/sim/ledger?order=" + URLEncoder.encode(order.getId(), UTF_8)
                                + (regions.size() > 1
                                        ? "&customer=" + URLEncoder.encode(order.getCustomer(), UTF_8)
                                        : ""),
                        Headers.NONE),
                TIMEOUT);
    }

    private static Stream<String> lines(HttpClient.Result ledger) {
        if (ledger instanceof HttpResponse response && response.status() == 200) {
            return response.text().lines();
        }
        throw new LoadException(Problem.of(ledger).toString());
    }

    /**
     * By one provider, on its own clock. Calls that overlap count once. A call that was never answered counts for nothing,
     * since its line doesn't say how long the pipeline waited.
     */
    static long heldMicros(long fromMicros, long untilMicros, Stream<String> ledgerLines) {
        List<Call> calls = ledgerLines
                .map(JsonMapper.shared()::readTree)
                .filter(line -> FORWARD.contains(line.path("operation").asString("")) && line.hasNonNull("answered_at"))
                .map(line -> new Call(time(line, "received_at"), time(line, "answered_at")))
                .sorted(Comparator.comparingLong(Call::fromMicros))
                .toList();
        long held = 0;
        long counted = fromMicros;
        for (Call call : calls) {
            long until = Math.min(call.untilMicros(), untilMicros);
            held += Math.max(0, until - Math.max(counted, call.fromMicros()));
            counted = Math.max(counted, until);
        }
        return held;
    }

    private static long time(JsonNode line, String field) {
        return Micros.parse(line.path(field).asString(""));
    }
}
