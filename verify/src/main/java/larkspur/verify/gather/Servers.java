package larkspur.verify.gather;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import larkspur.load.history.Micros;
import larkspur.transport.Headers;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;

/** Servers of which any can answer a GET. Callers block, and a request is repeated until one of them decides it. */
final class Servers implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration SHUNNED_FOR = Duration.ofSeconds(2);
    private static final int LONGEST_PAUSE_MILLIS = 500;

    /** The times are those of the try that was answered. */
    record Answer(URI from, long sentMicros, long answeredMicros, HttpResponse response) {}

    private record Server(URI url, NettyLoop loop, Http2Client client, AtomicLong shunnedUntilNanos) {}

    private final String name;
    private final List<String> urls;
    private final List<Server> servers;
    private final List<NettyLoop> loops;

    Servers(String name, List<URI> urls, int threads) {
        this.name = name;
        this.urls = urls.stream().map(URI::toString).toList();
        this.loops = IntStream.range(0, Math.min(threads, urls.size()))
                .mapToObj(_ -> new NettyLoop("verify"))
                .toList();
        this.servers = IntStream.range(0, urls.size())
                .mapToObj(i -> {
                    NettyLoop loop = loops.get(i % loops.size());
                    return new Server(
                            urls.get(i), loop, new Http2Client(loop, urls.get(i)), new AtomicLong(System.nanoTime()));
                })
                .toList();
    }

    /** Every server gets a try, however short the patience. The preferred one, if there is such a server, is first. */
    Answer get(String preferred, String target, Headers headers, Duration patience)
            throws IOException, InterruptedException {
        long began = System.nanoTime();
        int first = firstToAsk(preferred);
        for (int tries = 1; ; tries++) {
            Server server = servers.get((first + tries - 1) % servers.size());
            CompletableFuture<HttpClient.Result> result = new CompletableFuture<>();
            long sentMicros = Micros.now();
            server.loop.execute(() -> server.client.send(HttpRequest.get(target, headers), TIMEOUT, result::complete));
            if (result.join() instanceof HttpResponse response && response.status() < 500) {
                return new Answer(server.url, sentMicros, Micros.now(), response);
            }
            String cause = switch (result.join()) {
                case HttpResponse response -> response.status() + " " + response.text();
                case HttpClient.NotSent(String why) -> shun(server, why);
                case HttpClient.InDoubt(String why) -> shun(server, why);
            };
            if (tries >= servers.size() && System.nanoTime() - began > patience.toNanos()) {
                throw new IOException("Can't reach %s: GET %s%s: %s".formatted(name, server.url, target, cause));
            }
            Thread.sleep(ThreadLocalRandom.current().nextInt(Math.min(10 * tries, LONGEST_PAUSE_MILLIS)));
        }
    }

    @Override
    public void close() {
        servers.forEach(server -> server.client.close());
        loops.forEach(NettyLoop::close);
    }

    private int firstToAsk(String preferred) {
        int known = urls.indexOf(preferred);
        int drawn = known >= 0 ? known : ThreadLocalRandom.current().nextInt(servers.size());
        for (int i = drawn; i < drawn + servers.size(); i++) {
            if (servers.get(i % servers.size()).shunnedUntilNanos.get() - System.nanoTime() <= 0) {
                return i;
            }
        }
        return drawn;
    }

    private static String shun(Server server, String cause) {
        server.shunnedUntilNanos.set(System.nanoTime() + SHUNNED_FOR.toNanos());
        return cause;
    }

    static String escape(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
