package larkspur.load;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import larkspur.platform.Loop;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A loop with a connection to each server that it has called. */
final class Client implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final NettyLoop loop;
    private final Map<String, Http2Client> connections = new ConcurrentHashMap<>();

    Client(String threadName, Duration flushGap) {
        loop = new NettyLoop(threadName, flushGap);
    }

    Loop loop() {
        return loop;
    }

    /** Call it on the loop. */
    void send(String server, HttpRequest request, Duration timeout, Consumer<HttpClient.Result> callback) {
        connections
                .computeIfAbsent(server, url -> new Http2Client(loop, URI.create(url)))
                .send(request, timeout, callback);
    }

    /** Call it from any thread. */
    CompletableFuture<HttpClient.Result> ask(String server, HttpRequest request) {
        CompletableFuture<HttpClient.Result> result = new CompletableFuture<>();
        loop.execute(() -> send(server, request, TIMEOUT, result::complete));
        return result;
    }

    /** 0 if nothing came back. */
    static int status(HttpClient.Result result) {
        return result instanceof HttpResponse response ? response.status() : 0;
    }

    /** For an error message. */
    static String describe(HttpClient.Result result) {
        return switch (result) {
            case HttpClient.NotSent(String cause) -> cause;
            case HttpClient.InDoubt(String cause) -> cause;
            case HttpResponse response -> {
                try {
                    yield "it answered %d %.400s"
                            .formatted(response.status(), JsonMapper.shared().readTree(response.body()));
                } catch (JacksonException _) {
                    yield "it answered " + response.status();
                }
            }
        };
    }

    @Override
    public void close() {
        connections.values().forEach(Http2Client::close);
        loop.close();
    }
}
