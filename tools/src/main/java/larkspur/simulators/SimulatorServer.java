package larkspur.simulators;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.random.RandomGenerator;
import larkspur.transport.Batches;
import larkspur.transport.BearerCheck;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpServer;
import larkspur.transport.Identity;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;

/** A simulator on a real port and disk. */
public final class SimulatorServer implements AutoCloseable {
    /** Room for the largest order, even if its characters come escaped. */
    private static final int MOST_BODY_BYTES = 512 * 1024;

    /** Answers that fall due within this time share a packet, which saves the pipeline more than it saves us. */
    private static final Duration FLUSH_GAP = Duration.ofMillis(5);

    private final List<NettyLoop> loops;
    private final FileStore store;
    private final HttpServer http;

    private SimulatorServer(List<NettyLoop> loops, FileStore store, HttpServer http) {
        this.loops = loops;
        this.store = store;
        this.http = http;
    }

    /** Returns once it serves. Port 0 takes a free one. With no keys it demands none. */
    public static SimulatorServer start(
            Provider provider,
            Regions regions,
            Path dataDir,
            InetSocketAddress address,
            @Nullable Identity identity,
            List<String> keys,
            InstantSource clock,
            RandomGenerator random)
            throws IOException {
        NettyLoop sockets = new NettyLoop("http", FLUSH_GAP);
        NettyLoop logic = new NettyLoop(provider.toString());
        NettyLoop parser = new NettyLoop("parser");
        List<NettyLoop> loops = List.of(sockets, parser, logic);
        FileStore store = null;
        try {
            store = new FileStore(dataDir, logic);
            Simulator simulator = new Simulator(
                    provider,
                    regions,
                    regions.urls().stream()
                            .<HttpClient>map(url ->
                                    new Http2Client(logic, url, identity == null ? Trust.SYSTEM : identity.trust()))
                            .toList(),
                    store,
                    logic,
                    clock,
                    random);
            HttpHandler open = new Batches(new Handoff(sockets, parser, logic, simulator));
            HttpServer http = HttpServer.start(
                    sockets,
                    address,
                    identity,
                    MOST_BODY_BYTES,
                    keys.isEmpty() ? open : new BearerCheck("/v1/", keys, open));
            return new SimulatorServer(loops, store, http);
        } catch (IOException | UncheckedIOException | IllegalArgumentException failure) {
            loops.forEach(NettyLoop::close);
            if (store != null) {
                store.close();
            }
            throw new IOException(
                    "The " + provider + " simulator can't start in " + dataDir + ": " + failure.getMessage(), failure);
        }
    }

    public InetSocketAddress address() {
        return http.address();
    }

    @Override
    public void close() {
        http.close();
        loops.forEach(NettyLoop::close);
        store.close();
    }
}
