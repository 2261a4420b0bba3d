package larkspur.load;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.load.v1.ClockOffset;
import larkspur.transport.Headers;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * Measures how far the simulators' clocks are from this run's, until it is closed. A simulator read its clock at some instant
 * of the round trip, which bounds the offset on both sides. It has a thread and connections of its own, so that nothing queues
 * ahead of its requests.
 */
public final class ClockProbe implements AutoCloseable {
    /** Often enough that some recent round trip was quick, even on a busy machine. */
    private static final Duration PERIOD = Duration.ofMillis(200);
    /** Leaves a cold process time to connect. A run waits this long at its start for a simulator that hangs. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    /** The first round trips connect and load code, so several go at once, and only their joint result counts. */
    private static final int FIRST_TRIPS = 16;
    /** Clocks without time sync drifted 50 parts in a million apart. An earlier bound loosens at twice that. */
    private static final long MICROS_FOR_ONE_OF_DRIFT = 10_000;

    private final NettyLoop loop = new NettyLoop("clock-probe");
    private final List<Http2Client> connections = new ArrayList<>();
    private final Trust trust;
    private final RunClock clock;
    private final Consumer<ClockOffset> record;

    /**
     * Measures the regions that serve the part's customers, and payment's first, whose clock all parts share. It returns once
     * each has been measured or has failed to answer, and goes on trying those that failed.
     *
     * @param record called on the probe's thread
     */
    public ClockProbe(Target target, Part part, RunClock clock, Consumer<ClockOffset> record) {
        this.trust = target.trust();
        this.clock = clock;
        this.record = record;
        for (ClockOffset.Provider provider : List.of(ClockOffset.Provider.PAYMENT, ClockOffset.Provider.WAREHOUSE)) {
            URI entrance = provider == ClockOffset.Provider.PAYMENT ? target.paymentUrl() : target.warehouseUrl();
            CompletableFuture<Void> tried = new CompletableFuture<>();
            loop.execute(() -> discover(provider, connect(entrance), part, tried));
            tried.join();
        }
    }

    @Override
    public void close() {
        loop.call(() -> List.copyOf(connections)).forEach(Http2Client::close);
        loop.close();
    }

    /** Narrows a new measurement by the one before. If they contradict each other, as after a restart, the new one stands. */
    static ClockOffset narrowed(ClockOffset fresh, ClockOffset earlier) {
        long drift = Math.ceilDiv(fresh.getAtMicros() - earlier.getAtMicros(), MICROS_FOR_ONE_OF_DRIFT);
        long least = Math.max(fresh.getLeastMicros(), earlier.getLeastMicros() - drift);
        long most = Math.min(fresh.getMostMicros(), earlier.getMostMicros() + drift);
        return least > most
                ? fresh
                : fresh.toBuilder().setLeastMicros(least).setMostMicros(most).build();
    }

    /** Any one of a provider's regions names the others. */
    private void discover(
            ClockOffset.Provider provider, Http2Client entrance, Part part, CompletableFuture<Void> tried) {
        entrance.send(HttpRequest.get("/sim/regions", Headers.NONE), TIMEOUT, result -> {
            JsonNode urls = json(result).path("urls");
            if (!urls.isArray()) {
                tried.complete(null);
                loop.schedule(PERIOD, () -> discover(provider, entrance, part, tried));
                return;
            }
            List<Integer> own = part.regions(Math.max(1, urls.size()));
            List<Region> regions = IntStream.rangeClosed(0, own.getLast())
                    .filter(number -> own.contains(number) || (number == 0 && provider == ClockOffset.Provider.PAYMENT))
                    .mapToObj(number -> new Region(
                            provider,
                            number,
                            urls.size() > 1
                                    ? connect(URI.create(urls.get(number).asString()))
                                    : entrance))
                    .toList();
            regions.forEach(Region::measure);
            var _ = CompletableFuture.allOf(
                            regions.stream().map(region -> region.tried).toArray(CompletableFuture[]::new))
                    .thenAccept(tried::complete);
        });
    }

    private Http2Client connect(URI url) {
        connections.add(new Http2Client(loop, url, trust));
        return connections.getLast();
    }

    private static JsonNode json(HttpClient.Result result) {
        try {
            return result instanceof HttpResponse response && response.status() == 200
                    ? JsonMapper.shared().readTree(response.body())
                    : MissingNode.getInstance();
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }

    private final class Region {
        final CompletableFuture<Void> tried = new CompletableFuture<>();

        private final ClockOffset.Provider provider;
        private final int number;
        private final Http2Client connection;
        private @Nullable ClockOffset last;
        private int trips;

        Region(ClockOffset.Provider provider, int number, Http2Client connection) {
            this.provider = provider;
            this.number = number;
            this.connection = connection;
        }

        void measure() {
            long sent = clock.micros();
            connection.send(HttpRequest.get("/sim/own/clock", Headers.NONE), TIMEOUT, result -> {
                long answered = clock.micros();
                JsonNode theirs = json(result).path("steady_micros");
                if (theirs.isIntegralNumber()) {
                    ClockOffset fresh = ClockOffset.newBuilder()
                            .setProvider(provider)
                            .setRegion(number)
                            .setAtMicros(answered)
                            .setLeastMicros(theirs.asLong() - answered)
                            .setMostMicros(theirs.asLong() - sent)
                            .build();
                    last = last == null ? fresh : narrowed(fresh, last);
                    if (++trips < FIRST_TRIPS) {
                        measure();
                        return;
                    }
                    record.accept(last);
                }
                tried.complete(null);
                loop.schedule(PERIOD, this::measure);
            });
        }
    }
}
