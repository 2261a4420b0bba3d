package larkspur.adapter;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import larkspur.transport.Batches;
import larkspur.transport.BearerCheck;
import larkspur.transport.Exchange;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.HttpServer;
import larkspur.transport.Identity;
import larkspur.transport.NettyLoop;
import org.jspecify.annotations.Nullable;

/** Serves an adapter's routes to callers that have one of its keys. A request runs to its end on a virtual thread, also if its caller hangs up. */
public final class AdapterServer implements AutoCloseable {
    /** Room for the largest order, even if its characters come escaped. */
    private static final int MOST_BODY_BYTES = 512 << 10;

    /** Bounds the heap that their bodies take, and the connections to the provider. */
    private static final int MOST_REQUESTS = 512;

    /** These need only the database, so they have room of their own, which requests that hang at the provider can't take. */
    private static final Set<String> OF_THE_DATABASE = Set.of("/v1/adapter", "/v1/fence", "/v1/fences", "/v1/leases");

    private final NettyLoop loop = new NettyLoop("http");
    private final Semaphore roomAtProvider = new Semaphore(MOST_REQUESTS);
    private final Semaphore roomAtDatabase = new Semaphore(MOST_REQUESTS);
    private final Routes routes;
    private final HttpServer http;

    /** Returns once it serves. With no identity it speaks plain text. */
    public AdapterServer(
            Backend backend,
            Database database,
            InetSocketAddress address,
            @Nullable Identity identity,
            List<String> keys) {
        routes = new Routes(backend, database);
        http = HttpServer.start(
                loop,
                address,
                identity,
                MOST_BODY_BYTES,
                new Probes(database, new BearerCheck("/", keys, new Batches(this::handle))));
    }

    public InetSocketAddress address() {
        return http.address();
    }

    @Override
    public void close() {
        http.close();
        loop.close();
    }

    private void handle(Exchange exchange) {
        HttpRequest request = exchange.request();
        Semaphore room = OF_THE_DATABASE.contains(request.path()) ? roomAtDatabase : roomAtProvider;
        if (!room.tryAcquire()) {
            exchange.respond(Answers.error(429, "the adapter has " + MOST_REQUESTS + " requests under way"));
            return;
        }
        Thread.startVirtualThread(() -> {
            try {
                HttpResponse response = routes.answer(request);
                loop.execute(() -> exchange.respond(response));
            } finally {
                room.release();
            }
        });
    }
}
