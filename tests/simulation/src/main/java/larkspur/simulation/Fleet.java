package larkspur.simulation;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.api.HttpApi;
import larkspur.api.Keys;
import larkspur.archive.ArchiveSettings;
import larkspur.backup.BackupSettings;
import larkspur.directory.ClusterMap;
import larkspur.directory.Directory;
import larkspur.directory.Founding;
import larkspur.directory.MapFile;
import larkspur.directory.RestoreCount;
import larkspur.directory.v1.ChangeSettings;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.News;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Profile;
import larkspur.engine.transactions.NodeContext;
import larkspur.feed.FeedSettings;
import larkspur.load.history.Micros;
import larkspur.node.ClusterOption;
import larkspur.node.ClusterSettings;
import larkspur.node.LoadSignals;
import larkspur.node.Node;
import larkspur.node.NodeSettings;
import larkspur.node.PrivacySettings;
import larkspur.node.ProviderConnector;
import larkspur.node.SettingCodec;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Releases;
import larkspur.platform.StorageFailure;
import larkspur.platform.v1.Release;
import larkspur.replication.Machine;
import larkspur.replication.Stores;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedDisk;
import larkspur.testkit.SimulatedNetwork;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import larkspur.testkit.Tap;
import larkspur.transport.HttpClient;
import org.jspecify.annotations.Nullable;

/** The nodes, wired as a process wires them, with the levers that faults pull. */
final class Fleet {
    static final String STOREFRONT_KEY = "storefront";
    static final String OPERATOR_KEY = "operator";
    static final String CLUSTER_SECRET = "cluster";
    static final String POISONED_CUSTOMER = "customer-0";

    /** Longer than a run and shorter than a step of the clock, which must not expire a key. */
    private static final Duration KEY_WINDOW = Duration.ofMinutes(20);

    private static final Duration CLOCK_STEP = Duration.ofHours(1);

    /** What a node keeps from one life to the next, besides its disk. */
    private static final class Host {
        final Profile profile;
        /** The map that a member gave it when it joined. A founder has none. */
        final News welcome;

        Release release;
        int clockSteps;
        boolean poisoned;

        /** Two while a frozen one has been started again. */
        final List<SimulatedProcess> processes = new ArrayList<>();

        boolean overloaded;
        boolean shortOfDisk;
        boolean keptFromNews;
        boolean retired;
        Wire.@Nullable Server server;

        @Nullable
        Node node;

        Host(Profile profile, News welcome, Release release) {
            this.release = release;
            this.profile = profile;
            this.welcome = welcome;
        }
    }

    private final Plan plan;
    private final Plant plant;
    private final Simulation simulation;
    private final Story story;
    private final Wire wire;
    private final Cues cues;
    private final Providers providers;
    private final ObjectStores objectStores;
    private final BackupStore backupStore;
    private final SimulatedCluster cluster;
    private final SortedMap<Integer, Host> hosts = new TreeMap<>();
    private final Poison poison;
    private final Leaders leaders;
    private final Closures closures;
    private final HeardLeases leases;
    /** The options that have had new values since the founding. An operator repeats them after putting copies back. */
    private final Set<ClusterOption> changed = EnumSet.noneOf(ClusterOption.class);
    /** Those that the cluster has yet to be given. */
    private final Set<ClusterOption> unsent = EnumSet.noneOf(ClusterOption.class);

    /** Those that a restore has left out. Requests may still be on their way to them. */
    private final Map<Integer, Host> formerHosts = new HashMap<>();

    private Release releaseOfNewNodes;
    private boolean judgesHealth;
    private ClusterSettings settings;
    private ClusterSettings lastOptions;

    Fleet(
            Plan plan,
            Plant plant,
            Simulation simulation,
            SimulatedNetwork network,
            Story story,
            Wire wire,
            Cues cues,
            Providers providers,
            ObjectStores objectStores,
            BackupStore backupStore) {
        this.backupStore = backupStore;
        this.objectStores = objectStores;
        this.plan = plan;
        this.plant = plant;
        this.simulation = simulation;
        this.story = story;
        this.wire = wire;
        this.cues = cues;
        this.providers = providers;
        this.settings = settings(plan, plan.backlogLimit(), KEY_WINDOW, plant.firstBackup());
        this.releaseOfNewNodes = plant.firstRelease();
        this.lastOptions = options(FeedSettings.NONE);
        this.poison = new Poison(new Dice(simulation.newRandom()));
        this.closures = new Closures(plan, story);
        this.leases = new HeardLeases(plan, story);
        this.leaders = new Leaders(plan, plant, poison, story, cues, closures, leases, this::mappedShards);
        this.cluster = new SimulatedCluster(simulation, network, plan.storage(), this::planted, this::boot);
    }

    /** Starts the founders on empty disks. */
    void found() {
        lastOptions = options(FeedSettings.NONE);
        MapFile.found(cluster.disk(0), "simulated");
        for (int node = 0; node < plan.zones().size(); node++) {
            Profile profile = NodeSettings.founder(settings, node).toBuilder()
                    .setZone(plan.zones().get(node))
                    .setMachine(plan.machines().get(node))
                    .build();
            add(node, profile, News.getDefaultInstance());
        }
    }

    /** Undoes the steps of the clock that told a time. They are whole hours, and a run ends within its first. */
    static long trueMicros(long toldMicros) {
        long start = Micros.of(Story.START);
        return start + Math.floorMod(toldMicros - start, CLOCK_STEP.toNanos() / 1000);
    }

    SimulatedCluster cluster() {
        return cluster;
    }

    Plant plant() {
        return plant;
    }

    Poison poison() {
        return poison;
    }

    Leaders leaders() {
        return leaders;
    }

    HeardLeases leases() {
        return leases;
    }

    Closures closures() {
        return closures;
    }

    /** Starts a second cluster on copies of these nodes' disks. Its nodes reach each other, the providers and the archive. */
    Fleet twinOn(SortedMap<Integer, SimulatedDisk> copies, boolean announced) {
        Fleet twin = new Fleet(
                plan,
                plant,
                simulation,
                simulation.newNetwork(),
                story.toldBy("twin"),
                wire,
                new Cues(simulation.loop()),
                providers,
                objectStores,
                backupStore);
        twin.settings = settings(plan, plan.backlogLimit(), KEY_WINDOW, settings.backup());
        twin.releaseOfNewNodes = releaseOfNewNodes;
        twin.closures.giveCause();
        copies.forEach((node, copy) -> twin.putBack(node, copy, announced));
        copies.keySet().forEach(node -> twin.add(node, profile(node), host(node).welcome));
        return twin;
    }

    /** Replaces the disk of a node that is down, and marks it as {@code larkspur restore} does if the restore is announced. */
    void putBack(int node, SimulatedDisk copy, boolean announced) {
        cluster.disk(node).restore(copy);
        // A folder from the continuous backup has the latest settings, and has not numbered them yet.
        if (!changed.isEmpty() && MapFile.load(cluster.disk(node)).getSettings().getNumber() > 0) {
            unsent.addAll(changed);
        }
        if (announced) {
            RestoreCount.mark(cluster.disk(node));
        }
    }

    List<Integer> all() {
        return List.copyOf(hosts.keySet());
    }

    /** Those that are up, or are to be started again. */
    List<Integer> inService() {
        return hosts.keySet().stream().filter(this::isInService).toList();
    }

    boolean isInService(int node) {
        return hosts.containsKey(node) && !host(node).retired;
    }

    /** Its latest life, which may be over. */
    Node node(int node) {
        return Objects.requireNonNull(host(node).node);
    }

    ClusterMap map(int node) {
        return node(node).directory().clusterMap();
    }

    ClusterMap newestMap() {
        return hosts.keySet().stream()
                .map(this::map)
                .max(Comparator.comparingLong(ClusterMap::version))
                .orElseThrow();
    }

    Profile profile(int node) {
        return host(node).profile;
    }

    List<Stores.ReplicaStatus> replicas(int node) {
        return cluster.stores(node).status();
    }

    Wire.Server server(int node) {
        return Objects.requireNonNull(host(node).server);
    }

    boolean awaitsCopyOfAFile() {
        return inService().stream()
                .filter(this::isAlive)
                .anyMatch(node -> cluster.stores(node).absentFiles().damagedBytes() > 0);
    }

    boolean isAlive(int node) {
        return cluster.process(node).isAlive();
    }

    /** A dead node's map may be of a history that a restore has given up. */
    private int mappedShards() {
        return hosts.keySet().stream()
                .filter(this::isAlive)
                .map(this::map)
                .max(Comparator.comparingLong(ClusterMap::version))
                .orElseGet(this::newestMap)
                .shardMap()
                .count();
    }

    boolean isReady(int node) {
        return isAlive(node) && replicas(node).stream().allMatch(Stores.ReplicaStatus::ready);
    }

    /** Starts a node for the first time. */
    void add(int node, Profile profile, News welcome) {
        hosts.put(node, new Host(profile, welcome, releaseOfNewNodes));
        start(node);
    }

    /** Kills a node, which no end of a fault starts again. */
    void retire(int node) {
        host(node).retired = true;
        cluster.kill(node);
    }

    /** Puts a new machine, with an empty disk and a sound build, under a retired node's URL. */
    void rebuild(int node) {
        host(node).retired = false;
        host(node).poisoned = false;
        cluster.disk(node).wipe();
        startIfDead(node);
    }

    /** Starts a running node again, on another disk. The task that is returned kills the second process and keeps the first. */
    Runnable startTwin(int node, SimulatedDisk disk) {
        Node firstNode = node(node);
        Wire.Server firstServer = server(node);
        boolean firstPoisoned = host(node).poisoned;
        SimulatedCluster.Twin first = cluster.startTwin(node, disk);
        return () -> {
            // The first process has missed any deployment since it froze.
            host(node).poisoned |= firstPoisoned;
            cluster.revertTo(first);
            host(node).node = firstNode;
            host(node).server = firstServer;
        };
    }

    void startIfDead(int node) {
        if (isInService(node) && !isAlive(node)) {
            story.tell("node " + node + " starts");
            start(node);
        }
    }

    private void start(int node) {
        try {
            cluster.start(node);
        } catch (StorageFailure failure) {
            if (!SimulatedDisk.wasAskedFor(failure)) {
                throw failure;
            }
            story.tell("node " + node + " can't start: " + failure.getMessage());
            story.count("starts that failed on a full disk", 1);
            cluster.kill(node);
        }
    }

    List<Integer> onTheEarlierRelease() {
        return hosts.keySet().stream()
                .filter(node -> !host(node).release.equals(Releases.CURRENT))
                .toList();
    }

    void upgrade(int node) {
        story.tell("node " + node + " is upgraded");
        releaseOfNewNodes = Releases.CURRENT;
        host(node).release = Releases.CURRENT;
        boolean ran = isAlive(node);
        host(node).processes.forEach(SimulatedProcess::kill);
        if (ran) {
            start(node);
        }
    }

    /** Returns what makes today's nodes the members again, once all are down. Those that have joined since lose their disks. */
    Runnable noteMembers() {
        Set<Integer> known = Set.copyOf(hosts.keySet());
        List<Integer> serving = inService();
        return () -> {
            for (int node : List.copyOf(hosts.keySet())) {
                host(node).retired = !serving.contains(node);
                if (!known.contains(node)) {
                    formerHosts.put(node, hosts.remove(node));
                    cluster.disk(node).wipe();
                }
            }
        };
    }

    BackupSettings backup() {
        return settings.backup();
    }

    /** From now on the nodes compute their health, as real ones always do. Until then they give no report, as release 0.5.0 gives none. */
    void judgeHealth() {
        judgesHealth = true;
        inService().forEach(node -> node(node).health().start());
    }

    void stepClock(int node, int steps) {
        host(node).clockSteps += steps;
    }

    void setOverloaded(int node, boolean overloaded) {
        host(node).overloaded = overloaded;
        host(node).processes.forEach(process -> process.setSaturated(overloaded));
    }

    void setShortOfDisk(int node, boolean shortOfDisk) {
        host(node).shortOfDisk = shortOfDisk;
    }

    /** While it is, the directory's messages from and to it are lost. */
    void setKeptFromNews(int node, boolean kept) {
        host(node).keptFromNews = kept;
    }

    /** Restarts the node on a build whose payment handler throws on one customer's orders, or on one that is fixed. */
    void deploy(int node, boolean poisoned) {
        if (host(node).poisoned != poisoned) {
            host(node).poisoned = poisoned;
            cluster.kill(node);
            start(node);
        }
    }

    /** Restarts every node with another window. */
    void setKeyWindow(Duration window) {
        settings = settings(plan, settings.backlogLimit(), window, settings.backup());
        restartAll();
    }

    Founding founding() {
        return settings.founding();
    }

    long backlogLimit() {
        return settings.backlogLimit();
    }

    void setBacklogLimit(long limit) {
        settings = settings(plan, limit, settings.keyWindow(), settings.backup());
        restartAll();
    }

    /** For nodes that start from now on, and for the cluster at the next {@link #restartAll}. */
    void setBackup(BackupSettings backup) {
        settings = settings(plan, settings.backlogLimit(), settings.keyWindow(), backup);
    }

    /** An operator also sets whatever is new in their options. */
    void restartAll() {
        ClusterSettings options = options(FeedSettings.NONE);
        Stream.of(ClusterOption.values())
                .filter(option -> !option.textIn(options).equals(option.textIn(lastOptions)))
                .forEach(unsent::add);
        changed.addAll(unsent);
        lastOptions = options;
        inService().forEach(cluster::kill);
        inService().forEach(this::start);
    }

    /** Options change no setting. This goes past the API's checks, which would refuse times that are short enough for a run. */
    private void sendSettings(Directory directory) {
        if (unsent.isEmpty()) {
            return;
        }
        SettingCodec codec = new SettingCodec(ClusterSecret.of(CLUSTER_SECRET));
        ChangeSettings.Builder change = ChangeSettings.newBuilder()
                .setNumber(directory.clusterMap().settings().getNumber());
        unsent.forEach(option -> change.putByName(option.flag, codec.encode(option, option.textIn(lastOptions))));
        directory.submit(Command.newBuilder().setChangeSettings(change), outcome -> {
            if (outcome instanceof Directory.Done) {
                unsent.clear();
            }
            sendSettings(directory);
        });
    }

    private ClusterSettings options(FeedSettings feed) {
        return settings(
                plan, settings.backlogLimit(), settings.keyWindow(), settings.backup(), objectStores.settings(), feed);
    }

    private Host host(int node) {
        return Objects.requireNonNull(hosts.getOrDefault(node, formerHosts.get(node)));
    }

    private boolean isKeptFromNews(int node) {
        return hosts.containsKey(node) && host(node).keptFromNews;
    }

    private Machine planted(Machine machine) {
        Network watched =
                new Tap(machine.network(), (_, _, message) -> VoterWatch.judge(this, machine.node(), message));
        return plant.machine(machine.with(
                plant.network(machine.node(), watched, machine.loop()), plant.disk(machine.disk(), machine.loop())));
    }

    private void boot(SimulatedProcess process, Stores stores) {
        int node = process.node();
        Host host = host(node);
        process.onHalt(halt -> haltIfGone(node, halt));
        host.processes.removeIf(earlier -> !earlier.isAlive());
        host.processes.add(process);
        process.setSaturated(host.overloaded);
        Loop loop = plant.loop(node, process.loop());
        RandomGenerator random = simulation.newRandom();
        InstantSource clock = clockOf(host);
        Network network = new Tap(
                plant.network(node, process.network(), loop),
                (to, topic, message) -> topic == Network.Topic.DIRECTORY && (isKeptFromNews(node) || isKeptFromNews(to))
                        ? null
                        : message);
        if (host.welcome.getVersion() > 0) {
            MapFile.saveWelcome(cluster.disk(node), host.welcome);
        }
        host.node = Node.start(
                host.release,
                new NodeSettings(
                        node,
                        host.profile,
                        Path.of("unused"),
                        "unused",
                        CLUSTER_SECRET,
                        Optional.of(POISONED_CUSTOMER).filter(_ -> host.poisoned),
                        options(plant.feed(node))
                                .withProviders(
                                        providers.listed(Provider.PAYMENT), providers.listed(Provider.WAREHOUSE))),
                new NodeContext(node, loop, process.ticker(), network, clock, random).with(poison),
                leaders.watch(process, plant.stores(stores)),
                cluster.disk(node),
                (kind, url, _) -> new ProviderConnector.Connection(client(process, Provider.valueOf(kind.name()), url)),
                // A real node's floor is above the rates here, so with it no order would be turned away.
                new LoadSignals(1, () -> host.shortOfDisk, () -> host.shortOfDisk),
                objectStores.setup(node, loop),
                feed -> plant.sink(node, loop, feed),
                backupStore.setup(node, loop));
        host.node.directory().onAbandoned(reason -> simulation.loop().execute(() -> leaveOut(node, reason)));
        HttpApi api = new HttpApi(
                loop,
                host.node.cluster(),
                Keys.of(STOREFRONT_KEY, OPERATOR_KEY),
                clock,
                random,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
        host.node.settings().govern(api);
        if (judgesHealth) {
            host.node.health().start();
        }
        host.server = new Wire.Server(loop, api, process::isAlive);
        sendSettings(host.node.directory());
    }

    /** Only a node that joined after a backup may find that the cluster has gone on without it. */
    private void leaveOut(int node, String reason) {
        if (node < map(0).seats().size()) {
            throw new AssertionError("Node " + node + " stops: " + reason);
        }
        story.tell("node " + node + " stops: " + reason);
        cluster.kill(node);
        hosts.remove(node);
    }

    /** A node that learns that it has been declared gone throws, which ends a real process. */
    private void haltIfGone(int node, IllegalStateException halt) {
        if (map(node).seats().get(node).getState() != NodeRecord.State.GONE
                || !String.valueOf(halt.getMessage()).contains("has been declared gone")) {
            throw halt;
        }
        story.tell("node " + node + " halts: " + halt.getMessage());
        story.count("nodes that came back after they were gone", 1);
        retire(node);
    }

    private InstantSource clockOf(Host host) {
        return () -> story.now().plus(CLOCK_STEP.multipliedBy(host.clockSteps));
    }

    private HttpClient client(SimulatedProcess process, Provider provider, URI address) {
        HttpClient connection = leases.watch(
                providers.throughProxy(provider, wire.connect(process.loop(), () -> providers.at(provider, address))));
        return plant.providerClient(
                (request, timeout, callback) -> {
                    connection.send(
                            request,
                            timeout,
                            result -> callback.accept(
                                    providers.asSeenBy(clockOf(host(process.node())), provider, result)));
                    // Leases are renewed all the time, and would draw the faults away from the calls.
                    if (request.path().equals(HeardLeases.PATH)) {
                        return;
                    }
                    cues.happened(Cues.Moment.CALLED_A_PROVIDER, process.node());
                    if (!closures.closedShards().isEmpty()) {
                        cues.happened(Cues.Moment.CALLED_IN_A_RECOVERY, process.node());
                    }
                },
                process.loop());
    }

    /** The addresses are only labels here: nothing opens them. */
    private static ClusterSettings settings(Plan plan, long backlogLimit, Duration keyWindow, BackupSettings backup) {
        return settings(plan, backlogLimit, keyWindow, backup, ArchiveSettings.NONE, FeedSettings.NONE);
    }

    private static ClusterSettings settings(
            Plan plan,
            long backlogLimit,
            Duration keyWindow,
            BackupSettings backup,
            ArchiveSettings archive,
            FeedSettings feed) {
        List<URI> urls = plan.founders().stream()
                .map(number -> URI.create("http://node" + number + ".invalid:8080"))
                .toList();
        return new ClusterSettings(
                urls,
                urls.stream()
                        .map(url -> NodeSettings.defaultPeer("--nodes", url))
                        .toList(),
                plan.shards(),
                plan.serviceNodes(),
                Providers.addresses(
                        Provider.PAYMENT, IntStream.range(0, plan.regions().payment())),
                Providers.addresses(
                        Provider.WAREHOUSE, IntStream.range(0, plan.regions().warehouse())),
                Keys.of(STOREFRONT_KEY, OPERATOR_KEY),
                backlogLimit,
                plan.retryBudget(),
                keyWindow,
                plan.callTimeout(),
                plan.repairAfter(),
                false,
                backup,
                archive,
                feed,
                // Seeds reach purges and sweeps of the archive under faults.
                plan.orders() == 0 ? PrivacySettings.DEFAULT : new PrivacySettings(Duration.ofMinutes(1), List.of()));
    }
}
