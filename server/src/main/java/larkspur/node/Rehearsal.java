package larkspur.node;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import larkspur.api.HttpApi;
import larkspur.api.Keys;
import larkspur.archive.Archive;
import larkspur.archive.ArchiveSettings;
import larkspur.archive.StoreAddress;
import larkspur.backup.Backup;
import larkspur.backup.BackupSettings;
import larkspur.directory.MapFile;
import larkspur.engine.transactions.NodeContext;
import larkspur.feed.FeedSettings;
import larkspur.feed.KafkaSink;
import larkspur.platform.Disk;
import larkspur.platform.Releases;
import larkspur.replication.DiskStores;
import larkspur.replication.Limits;
import larkspur.transport.Batches;
import larkspur.transport.BatchingClient;
import larkspur.transport.Exchange;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;
import larkspur.transport.Pace;
import larkspur.transport.PeerNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Warms the JVM up before the node takes requests. On one core, code that is not yet compiled carries a fraction of a node's load, so a
 * node that took its shards back at once would turn their orders away. This runs a throw-away cluster of three on loopback, with
 * made-up shoppers and providers. It shares nothing with the real node but the compiled code.
 */
final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
    static final String FOLDER = "rehearsal";
    private static final int NODES = 3;
    private static final int REGIONS = 2;
    private static final int SHOPPERS = 300;
    private static final int BACKLOG_LIMIT = 30_000;

    /** The compiler leaves out what it has not seen, and a real hand-over would then have it start again on a busy node. */
    private static final Duration TERM = Duration.ofSeconds(3);

    private static final Duration LOOK = Duration.ofMillis(100);

    /** Checkpoints come so often that their files are merged too. */
    private static final Limits LIMITS = new Limits(4 << 20, 4, 32 << 20, Duration.ofSeconds(1), 1 << 16, 1 << 20);

    /** One shopper in so many comes through a load balancer, if the rehearsal has TLS. */
    private static final int ONE_BALANCED_IN = 4;

    /** Long enough for the gates to count the providers as down. */
    private static final Duration OUTAGE = Duration.ofSeconds(5);

    /** How many orders a rehearsal takes, and what for. */
    enum Kind {
        /** The compiler has its profiles from the {@link AotCache}, and needs only to see which code is hot. */
        BRIEF(2000),
        /** After a brief one, on a node that is ready and that nobody needs yet. It compiles what a sale would have to. */
        SPARE(20_000),
        FULL(30_000),
        /** For that cache. It also has an outage and an overload, so that neither sends a real node back to the interpreter. */
        TRAINING(40_000);

        final int orders;

        Kind(int orders) {
            this.orders = orders;
        }
    }

    private final NettyLoop loop = new NettyLoop("rehearsal", new Pace());
    private final RandomGenerator random = new SplittableRandom();
    private final String secret = UUID.randomUUID().toString();
    private final WarmUpTraffic extras = new WarmUpTraffic(loop, random);
    private final List<PeerNetwork> networks = new ArrayList<>();
    private final List<DiskStores> folders = new ArrayList<>();

    private final List<Node> running = new ArrayList<>();
    private final Kind kind;
    private final boolean secure;
    private final Path folder;
    private final RehearsalDoors doors;
    private boolean providersAreDown;

    private Rehearsal(Kind kind, boolean secure, Path folder) {
        this.kind = kind;
        this.secure = secure;
        this.folder = folder;
        this.doors = new RehearsalDoors(loop, folder);
    }

    /**
     * Returns how many orders were confirmed, once that is enough, the time is up or the disk has no more room.
     *
     * @param secure whether the real node has TLS
     */
    static int run(Disk disk, Path dataDir, Duration longest, Kind kind, boolean secure, BooleanSupplier hasRoom)
            throws InterruptedException {
        long endNanos = System.nanoTime() + longest.toNanos();
        LOG.info("Warming up, for {} s at most", longest.toSeconds());
        disk.delete(FOLDER);
        int confirmed = new Rehearsal(kind, secure, dataDir.resolve(FOLDER))
                .play(() -> System.nanoTime() - endNanos < 0 && hasRoom.getAsBoolean());
        disk.delete(FOLDER);
        LOG.info("Warmed up on {} made-up orders", confirmed);
        return confirmed;
    }

    private int play(BooleanSupplier goOn) throws InterruptedException {
        try (loop) {
            loop.call(this::start);
            while (goOn.getAsBoolean() && loop.call(extras::confirmed) < kind.orders) {
                Thread.sleep(LOOK);
            }
            networks.forEach(PeerNetwork::close);
            return loop.call(extras::confirmed);
        } finally {
            folders.forEach(DiskStores::close);
        }
    }

    private List<HttpHandler> start() {
        // The log shows only errors from this thread.
        MDC.put("phase", "rehearsal");
        if (kind == Kind.BRIEF) {
            ThreadPriorities.putOwnThreadLast();
        } else if (kind == Kind.SPARE) {
            ThreadPriorities.putOwnThreadInBackground();
        }
        URI providers = doors.servePlain(new Batches(this::provide));
        List<URI> labels = IntStream.range(0, NODES)
                .mapToObj(node -> URI.create("http://rehearsal-" + node + ".invalid:1"))
                .toList();
        Duration hour = Duration.ofHours(1);
        ClusterSettings cluster = new ClusterSettings(
                labels,
                labels.stream()
                        .map(url -> NodeSettings.defaultPeer("--nodes", url))
                        .toList(),
                1,
                Map.of(),
                Collections.nCopies(REGIONS, providers),
                Collections.nCopies(REGIONS, providers),
                new Keys(List.of(WarmUpTraffic.KEY), List.of(UUID.randomUUID().toString()), List.of()),
                BACKLOG_LIMIT,
                hour,
                hour,
                hour,
                hour,
                false,
                BackupSettings.OFF,
                ArchiveSettings.NONE,
                FeedSettings.NONE,
                PrivacySettings.DEFAULT);
        List<HttpHandler> nodes = IntStream.range(0, NODES)
                .mapToObj(id -> new NodeSettings(
                        id,
                        NodeSettings.founder(cluster, id),
                        folder.resolve("node-" + id),
                        "loopback",
                        secret,
                        Optional.empty(),
                        cluster))
                .map(this::startNode)
                .toList();
        List<HttpClient> direct =
                nodes.stream().map(secure ? doors::secure : doors::plain).toList();
        List<HttpClient> balanced = secure || kind == Kind.TRAINING
                ? nodes.stream().map(doors::asALoadBalancer).toList()
                : direct;
        for (int shopper = 0; shopper < SHOPPERS; shopper++) {
            List<HttpClient> way = shopper % ONE_BALANCED_IN == 0 ? balanced : direct;
            loop.schedule(Duration.ofMillis(10L * shopper), () -> extras.shop(way));
        }
        loop.schedule(TERM, () -> passLeadTo(1));
        if (kind == Kind.TRAINING) {
            awaitTroubles();
        }
        return nodes;
    }

    private void provide(Exchange exchange) {
        if (providersAreDown) {
            exchange.respond(HttpResponse.of(503, "text/plain", new byte[0]));
        } else {
            extras.provide(exchange);
        }
    }

    /** They come early, while the code still collects profiles. */
    private void awaitTroubles() {
        if (extras.confirmed() < SHOPPERS) {
            loop.schedule(LOOK, this::awaitTroubles);
            return;
        }
        providersAreDown = true;
        loop.schedule(OUTAGE, () -> {
            providersAreDown = false;
            running.forEach(node -> node.requests().expectColdCode(0));
        });
    }

    private void passLeadTo(int leader) {
        folders.getFirst().stores().setWarmingUp(leader != 0);
        extras.follow(leader);
        loop.schedule(TERM, () -> passLeadTo(1 - leader));
    }

    private HttpHandler startNode(NodeSettings settings) {
        PeerNetwork network = new PeerNetwork(
                loop,
                settings.id(),
                RehearsalDoors.ANY_PORT,
                List.of(),
                FOLDER,
                secret,
                secure ? doors.identity() : null);
        network.locateOthers(node -> networks.get(node).address());
        networks.add(network);
        DiskStores stores =
                new DiskStores(loop, loop.ticker(), network, settings.id(), settings.dataDir(), random, LIMITS);
        folders.add(stores);
        MapFile.found(stores.disk(), FOLDER);
        Node node = Node.start(
                Releases.CURRENT,
                settings,
                new NodeContext(settings.id(), loop, loop.ticker(), network, InstantSource.system(), random),
                stores.stores(),
                stores.disk(),
                (_, url, _) -> new ProviderConnector.Connection(new BatchingClient(new Http2Client(loop, url))),
                new LoadSignals(kind == Kind.TRAINING ? SHOPPERS : Integer.MAX_VALUE, () -> false, () -> false),
                Archive.Setup.real(StoreAddress::open),
                KafkaSink::new,
                Backup.Setup.real(StoreAddress::open));
        running.add(node);
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        new NodeMetrics(loop, node, registry).start(settings.dataDir());
        return new HttpApi(loop, node.cluster(), settings.cluster().keys(), InstantSource.system(), random, registry);
    }
}
