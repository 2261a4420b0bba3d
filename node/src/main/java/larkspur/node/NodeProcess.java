package larkspur.node;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import larkspur.api.Cluster;
import larkspur.api.HttpApi;
import larkspur.replication.DiskStores;
import larkspur.replication.Stores;
import larkspur.saga.Surroundings;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import larkspur.transport.PeerNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node on real sockets, disks and clocks. */
final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    /** A loop that runs this late already has more work than it can do within the latency limits. */
    private static final Duration OVERLOAD_LAG = Duration.ofMillis(50);
    /** Lets requests that were forwarded during the hand-over get their answers. */
    private static final Duration LAST_ANSWERS = Duration.ofMillis(200);

    /** For open orders, the log and compaction. A small disk keeps a quarter. */
    private static final long DISK_RESERVE_BYTES = 1L << 30;

    private static final Duration LONGEST_STOP = Duration.ofSeconds(8);

    private NodeProcess() {}

    /** Returns only by throwing. On SIGTERM it hands its leaderships on; it has nothing to save. */
    static void run(NodeSettings settings) throws IOException, InterruptedException {
        String layout = Node.placement(settings).fingerprint();
        LayoutFile.check(settings.dataDir(), "node " + settings.id() + " in " + layout, settings.clusterSecret());
        NettyLoop loop = new NettyLoop("loop");
        InetSocketAddress peerAddress = new InetSocketAddress(
                settings.listen(), settings.peers().get(settings.id()).getPort());
        PeerNetwork network =
                new PeerNetwork(loop, settings.id(), peerAddress, settings.peers(), layout, settings.clusterSecret());
        Stores stores = loop.call(() -> start(settings, loop, network));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(loop, stores), "stop"));
        LOG.info("Started {}", settings);
        Thread.currentThread().join();
    }

    private static Stores start(NodeSettings settings, NettyLoop loop, PeerNetwork network) {
        RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
        Stores stores =
                new DiskStores(loop, loop.ticker(), network, settings.id(), settings.dataDir(), random).stores();
        Cluster cluster = Node.start(
                settings,
                new Surroundings(settings.id(), loop, loop.ticker(), network, InstantSource.system(), random),
                stores,
                clients(loop, settings.paymentUrls()),
                clients(loop, settings.warehouseUrls()),
                new Strain(
                        () -> loop.lagNanos() > OVERLOAD_LAG.toNanos(),
                        () -> isShortOfDisk(settings.dataDir().toFile())));
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        new NodeMetrics(loop, cluster, registry).start(settings.dataDir());
        HttpServer.start(
                loop,
                new InetSocketAddress(
                        settings.listen(), settings.nodes().get(settings.id()).getPort()),
                HttpApi.MAX_BODY_BYTES,
                new HttpApi(loop, cluster, settings.storefrontKey(), settings.operatorKey(), random, registry));
        return stores;
    }

    private static List<HttpClient> clients(NettyLoop loop, List<URI> urls) {
        return urls.stream().<HttpClient>map(url -> new Http2Client(loop, url)).toList();
    }

    private static boolean isShortOfDisk(File folder) {
        return folder.getUsableSpace() < Math.min(DISK_RESERVE_BYTES, folder.getTotalSpace() / 4);
    }

    private static void stop(NettyLoop loop, Stores stores) {
        CountDownLatch handedOver = new CountDownLatch(1);
        loop.execute(() -> stores.handOver(() -> loop.schedule(LAST_ANSWERS, handedOver::countDown)));
        try {
            boolean orderly = handedOver.await(LONGEST_STOP.toMillis(), TimeUnit.MILLISECONDS);
            LOG.info(orderly ? "Stopped" : "Stopped without handing over");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        // An ordinary exit would run RocksDB's destructors under the threads that still use it.
        Runtime.getRuntime().halt(0);
    }
}
