package larkspur.simulators;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.random.RandomGenerator;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;

/** A simulator on a real port and disk. */
public final class SimulatorServer implements AutoCloseable {
    /** Room for the largest order, even if its characters come escaped. */
    private static final int MOST_BODY_BYTES = 512 * 1024;

    /** Answers that fall due within this time share a packet, which saves the pipeline more than it saves us. */
    private static final Duration FLUSH_GAP = Duration.ofMillis(2);

    private final NettyLoop loop;
    private final RocksStore store;
    private final HttpServer http;

    private SimulatorServer(NettyLoop loop, RocksStore store, HttpServer http) {
        this.loop = loop;
        this.store = store;
        this.http = http;
    }

    /** Returns once it serves. Port 0 takes a free one. */
    public static SimulatorServer start(
            Provider provider, Path dataDir, InetSocketAddress address, RandomGenerator random) throws IOException {
        NettyLoop loop = new NettyLoop(provider.toString(), FLUSH_GAP);
        RocksStore store = null;
        try {
            store = new RocksStore(dataDir, loop);
            Simulator simulator = new Simulator(provider, store, loop, InstantSource.system(), random);
            return new SimulatorServer(loop, store, HttpServer.start(loop, address, MOST_BODY_BYTES, simulator));
        } catch (IOException | UncheckedIOException | IllegalArgumentException failure) {
            loop.close();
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
        loop.close();
        store.close();
    }
}
