package larkspur.node;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import larkspur.api.HttpApi;
import larkspur.api.RecentAccepts;
import larkspur.archive.Archive;
import larkspur.backup.Backup;
import larkspur.backup.LastFlush;
import larkspur.directory.ClusterVersion;
import larkspur.directory.MapFile;
import larkspur.engine.transactions.FaultHook;
import larkspur.engine.transactions.NodeContext;
import larkspur.feed.Sink;
import larkspur.intake.v1.LetterCounts;
import larkspur.node.v1.JoinResponse;
import larkspur.node.v1.Regions;
import larkspur.pages.Pages;
import larkspur.platform.Disk;
import larkspur.platform.Folders;
import larkspur.platform.MemoryBudget;
import larkspur.platform.Releases;
import larkspur.replication.DiskStores;
import larkspur.replication.Stores;
import larkspur.storage.IndexCache;
import larkspur.tracing.Tracing;
import larkspur.transport.Halt;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import larkspur.transport.Pace;
import larkspur.transport.PeerNetwork;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/** A node on real sockets, disks and clocks. */
final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    /** Orders that a late loop takes all the same: about a tenth of what one core can. */
    private static final int FLOOR_PER_SECOND = 300;

    /** What a node that starts from its cache takes before it has learned how much fits: a little more than its part of a sale. */
    private static final int CACHED_PER_SECOND = 2500;

    /** With the time that the process takes to end, that is within the promised 8 s. */
    private static final Duration LONGEST_STOP = Duration.ofSeconds(7);

    private static final String WARMING_UP = "It is warming up.";

    /** How the node reaches what is neither a node nor a provider. */
    record Outside(Archive.Setup archive, Backup.Setup backup, Trust receivers) {}

    /**
     * @param addresses empty for a founder
     * @param server empty until the HTTP port is open
     */
    private record Running(
            Node node,
            Disk disk,
            Optional<JoinedAddresses> addresses,
            HttpApi api,
            Opening opening,
            AtomicReference<@Nullable HttpServer> server,
            AtomicBoolean warmingUp) {}

    private NodeProcess() {}

    static void claimDataDir(NodeSettings settings) throws IOException {
        LayoutFile.check(
                settings.dataDir(),
                LayoutFile.of(settings.id(), settings.cluster().founding()),
                settings.secret(),
                ReleaseCheck.isTakenOver(DataFolder.settingsIn(settings.dataDir())));
        // Release 0.3.0 kept a founder's keys there.
        Files.deleteIfExists(settings.dataDir().resolve("revoked-keys"));
        Folders.makeDurableWithContents(settings.dataDir(), MachineShare.otherNodesIn(settings.dataDir()));
    }

    /**
     * Returns only by throwing. On SIGTERM it hands its leaderships on and answers the requests that it has; it has nothing to save.
     *
     * @param admission empty for a founder
     * @param member what another node has answered at this start, if one has
     */
    static void run(
            NodeSettings settings,
            Security security,
            Optional<JoinState> admission,
            Optional<JoinResponse> member,
            Outside outside,
            DiskRoom room,
            WarmUp warmUp)
            throws InterruptedException {
        // Callers are then better off at the other nodes until this one has reached its peers.
        boolean clusterWorks = member.filter(JoinResponse::getConfirmed).isPresent();
        Regions own = ProviderSettings.in(settings.cluster());
        Regions clusters = member.map(JoinResponse::getRegions)
                .or(() -> ProviderSettings.in(DataFolder.settingsIn(settings.dataDir())))
                .orElse(own);
        boolean othersCallElsewhere = member.filter(JoinResponse::getCalls)
                .filter(other -> !ProviderSettings.in(ClusterSettings.of(other)).equals(own))
                .isPresent();
        // Protobuf builds this at the first use of a map field. That would stall the loop just as the node first leads.
        var _ = LetterCounts.getDescriptor();
        Pace pace = new Pace();
        NettyLoop loop = new NettyLoop("loop", pace);
        PeerNetwork network = new PeerNetwork(
                loop,
                settings.id(),
                new InetSocketAddress(
                        settings.listen(), peer(settings.profile().getPeer()).getPort()),
                settings.cluster().peers().stream().map(NodeProcess::peer).toList(),
                settings.cluster().founding().fingerprint(),
                new RegionTerms(own, clusters),
                settings.clusterSecret(),
                security.identity());
        Running running = loop.call(() -> {
            Running started = start(settings, security, admission, outside, room, loop, pace, network);
            if (othersCallElsewhere) {
                started.node.routes().refuseOtherAdapters(reason -> halt(reason, ExitCode.USAGE));
            }
            started.warmingUp.set(clusterWorks || warmUp.isPending());
            // If all nodes start together none is warmer than another, and the first to finish must not be given every
            // group.
            started.node.stores().setWarmingUp(clusterWorks);
            if (!started.warmingUp.get()) {
                started.opening.open();
            }
            return started;
        });
        Thread hook = new Thread(() -> stop(loop, running), "stop");
        Runtime.getRuntime().addShutdownHook(hook);
        try {
            if (running.warmingUp.get()) {
                finishWarmUp(loop, running, warmUp, clusterWorks);
            }
            LOG.info("Started {}", settings);
            ThreadPriorities.putOptimizerLast();
            ThreadPriorities.start();
            if (warmUp.claimsAhead()) {
                AotCache.makeWhenIdle(() -> loop.call(() -> loop.load().busyShare()));
            }
            StolenTime.reportTo(loop);
            IdleCores.reportTo(cores -> loop.execute(() -> pace.noteCores(cores)));
            warmUp.useSpareTime(running.disk, () -> loop.call(running.opening::isInDemand));
            if (admission.isPresent()) {
                admission
                        .get()
                        .awaitFounder(welcome -> loop.execute(
                                () -> running.addresses.orElseThrow().take(welcome)));
            }
            Thread.currentThread().join();
        } finally {
            // It would turn a failure's exit code into 0.
            Runtime.getRuntime().removeShutdownHook(hook);
        }
    }

    private static void finishWarmUp(NettyLoop loop, Running running, WarmUp warmUp, boolean clusterWorks)
            throws InterruptedException {
        CountDownLatch settled = new CountDownLatch(1);
        loop.execute(() -> {
            if (clusterWorks) {
                running.opening.rejoin(settled::countDown);
            } else {
                running.opening.startCold(running.node::isLedAsPlanned, settled::countDown);
            }
        });
        if (!clusterWorks && AotCache.isInUse()) {
            // The core is mostly idle while the nodes find each other and check their leases.
            warmUp.rehearse(running.disk, () -> !loop.call(running.opening::isOpen));
        }
        settled.await();
        warmUp.finish(running.disk, () -> loop.call(running.opening::isInDemand));
        loop.call(() -> {
            running.warmingUp.set(false);
            running.opening.open();
            running.node.stores().setWarmingUp(false);
            return running;
        });
    }

    private static Running start(
            NodeSettings settings,
            Security security,
            Optional<JoinState> admission,
            Outside outside,
            DiskRoom room,
            NettyLoop loop,
            Pace pace,
            PeerNetwork network) {
        network.onDuplicate(NodeProcess::stopAsDuplicate);
        RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
        IndexCache indexes = new IndexCache(NodeMemory.ofThisProcess().indexBytes());
        DiskStores folder = new DiskStores(
                loop,
                loop.ticker(),
                network,
                settings.id(),
                settings.dataDir(),
                random,
                NodeMemory.ofThisProcess().fit(room.limits()),
                SealedTables.sealing(),
                indexes,
                room::isShortWith);
        room.reserve(folder::reservedBytes);
        Stores stores = folder.stores();
        admission.flatMap(JoinState::map).ifPresent(map -> MapFile.saveWelcome(folder.disk(), map));
        Tracing tracing = new Tracing(settings.id(), outside.receivers());
        Node node = Node.start(
                Releases.CURRENT,
                settings,
                new NodeContext(
                        settings.id(),
                        loop,
                        loop.ticker(),
                        network,
                        InstantSource.system(),
                        random,
                        new MemoryBudget(Runtime.getRuntime().maxMemory()),
                        FaultHook.NONE),
                stores,
                folder.disk(),
                new ProviderClients(security.providers(), loop, tracing),
                new LoadSignals(FLOOR_PER_SECOND, room::isShort, room::isFilling),
                outside.archive(),
                feed -> Sink.open(feed, outside.receivers()),
                outside.backup());
        BooleanSupplier isCalling =
                () -> node.directory().hasCaughtUp() && node.routes().areOpen();
        RegionTerms.serveRelease050(network, isCalling);
        network.belongTo(new ClusterTerms(node.directory().clusterMap()));
        network.knowClusterVersion(() -> Releases.versionOfData(
                Releases.CURRENT,
                ClusterVersion.in(node.directory().clusterMap().settings())));
        node.directory().onAbandoned(reason -> halt(reason, WrongFolder.EXIT_CODE));
        new ForeignFolderWatch(
                        new JoinClient(settings.clusterSecret(), security.members()),
                        admission
                                .map(given -> given.joiner().members())
                                .orElse(settings.cluster().nodes()),
                        loop,
                        node.directory())
                .start(reason -> halt(reason, WrongFolder.EXIT_CODE));
        admission
                .flatMap(JoinState::map)
                .ifPresent(map -> loop.execute(() -> node.directory().takeWelcome(map)));
        new FolderWatch(settings.dataDir()).start(reason -> halt(reason, NettyLoop.EXIT_INTERNAL_ERROR));

        network.locateOthers(id -> peerOrNull(node.directory().peerAddress(id)));
        network.locateMoved(id -> peerOrNull(node.directory().movedFounder(id)));
        network.knowSeats(node.directory().clusterMap()::eraOfSeat);
        network.knowLeavers(node.directory().clusterMap()::hasLeft);
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        registry.config().meterFilter(new MetricHelp());
        new NodeMetrics(loop, node, registry).start(settings.dataDir());
        NodeMetrics.show(node, registry);
        NodeMetrics.show(indexes, registry);
        security.report(registry, node.health());
        node.health().add(new ProcessChecks(room));
        HttpApi api =
                new HttpApi(loop, node.cluster(), settings.cluster().keys(), InstantSource.system(), random, registry);
        node.health()
                .add((report, _) -> RecentAccepts.tell(
                        pace, report, node.cluster().topology().nodes().size()));
        node.settings().govern(api);
        node.settings().follow(() -> tracing.follow(node.settings().collector()));
        api.traceWith(tracing);
        tracing.report(registry);
        JoinEndpoint joinEndpoint =
                new JoinEndpoint(settings, admission.isEmpty(), isCalling, node.directory(), pace, new Pages(api));
        Optional<JoinedAddresses> addresses =
                admission.map(given -> new JoinedAddresses(given.welcome(), node, network, joinEndpoint));
        AtomicReference<@Nullable HttpServer> server = new AtomicReference<>();
        AtomicBoolean warmingUp = new AtomicBoolean();
        Opening opening = new Opening(loop, node::replicas, pace::requests, () -> {
            if (warmingUp.get()) {
                node.requests().expectColdCode(AotCache.isInUse() ? CACHED_PER_SECOND : 0);
            }
            server.set(listen(settings, security, loop, joinEndpoint, node));
        });
        Running running = new Running(node, folder.disk(), addresses, api, opening, server, warmingUp);
        node.cluster().addToReports(report -> {
            if (running.warmingUp.get()) {
                report.setDoubt(WARMING_UP);
            }
        });
        return running;
    }

    private static HttpServer listen(
            NodeSettings settings, Security security, NettyLoop loop, JoinEndpoint joinEndpoint, Node node) {
        HttpServer server = HttpServer.start(
                loop,
                new InetSocketAddress(
                        settings.listen(),
                        URI.create(settings.profile().getUrl()).getPort()),
                security.identity(),
                HttpApi.MAX_BODY_BYTES,
                joinEndpoint);
        server.paceStrangers();
        server.reserveFor(HttpApi.MONITORED_PATHS);
        server.countIn(node.cluster().budget());
        return server;
    }

    static InetSocketAddress peer(String address) {
        return Checks.address("--peer", address);
    }

    private static @Nullable InetSocketAddress peerOrNull(@Nullable String address) {
        return address == null ? null : peer(address);
    }

    /** Nothing is handed over, since peers no longer hear this process. A restart would only stop the other one. */
    private static void stopAsDuplicate(String evidence) {
        halt(
                evidence + ". Only one process may run as a node. To go on with this one, stop the other first",
                WrongFolder.EXIT_CODE);
    }

    private static void halt(String reason, int exitCode) {
        LOG.error("Stopping: {}", reason);
        Halt.with(exitCode);
    }

    private static void stop(NettyLoop loop, Running running) {
        CountDownLatch drained = new CountDownLatch(1);
        AtomicBoolean backedUp = new AtomicBoolean();
        loop.execute(() -> {
            backedUp.set(!running.node.settings().backup().isOn());
            long closeAt = loop.nanoTime() + running.api.announceStop().toNanos();
            running.node.stop(
                    closed -> loop.schedule(
                            Duration.ofNanos(closeAt - loop.nanoTime()),
                            () -> Optional.ofNullable(running.server.get())
                                    .ifPresentOrElse(server -> server.drain(closed), closed)),
                    flushed -> {
                        backedUp.set(flushed);
                        drained.countDown();
                    });
        });
        try {
            boolean orderly = drained.await(LONGEST_STOP.toMillis(), TimeUnit.MILLISECONDS);
            LOG.info(orderly ? "Stopped" : "Stopped with requests still open");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        if (!backedUp.get()) {
            LOG.error(LastFlush.FAILED);
        }
        // An ordinary exit would run native libraries' destructors under the threads that still use them.
        Halt.with(backedUp.get() ? 0 : LastFlush.EXIT_CODE);
    }
}
