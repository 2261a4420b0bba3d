package larkspur.load;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import larkspur.client.Router;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;

/** For all but shopping: a loop with a connection to each server that it has called. Any thread may use it. */
final class Client implements AutoCloseable {
    /** Nothing here is timed, so it can spare the simulators packets. */
    final NettyLoop loop = new NettyLoop("load-control", Duration.ofMillis(20));

    private final Map<String, Http2Client> connections = new ConcurrentHashMap<>();

    private final Trust trust;

    Client(Trust trust) {
        this.trust = trust;
    }

    CompletableFuture<HttpClient.Result> ask(String server, HttpRequest request, Duration timeout) {
        CompletableFuture<HttpClient.Result> result = new CompletableFuture<>();
        loop.execute(() -> connections
                .computeIfAbsent(server, url -> new Http2Client(loop, URI.create(url), trust))
                .send(request, timeout, result::complete));
        return result;
    }

    HttpClient.Result await(String server, HttpRequest request) {
        return ask(server, request, Router.TIMEOUT).join();
    }

    /** 0 if nothing came back. */
    static int status(HttpClient.Result result) {
        return result instanceof HttpResponse response ? response.status() : 0;
    }

    @Override
    public void close() {
        connections.values().forEach(Http2Client::close);
        loop.close();
    }
}
