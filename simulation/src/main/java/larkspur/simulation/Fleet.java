package larkspur.simulation;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import larkspur.api.Cluster;
import larkspur.api.HttpApi;
import larkspur.api.Keys;
import larkspur.load.history.Micros;
import larkspur.node.ClusterSettings;
import larkspur.node.Node;
import larkspur.node.NodeSettings;
import larkspur.node.Strain;
import larkspur.platform.Loop;
import larkspur.replication.Machine;
import larkspur.replication.Stores;
import larkspur.saga.Surroundings;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import larkspur.transport.HttpClient;
import org.jspecify.annotations.Nullable;

/** The nodes, wired as a process wires them, with the levers that faults pull. */
final class Fleet {
    static final String STOREFRONT_KEY = "storefront";
    static final String OPERATOR_KEY = "operator";
    static final String POISONED_CUSTOMER = "customer-0";

    /** Longer than a run and shorter than a step of the clock, which must not expire a key. */
    private static final Duration KEY_WINDOW = Duration.ofMinutes(20);

    private static final Duration CLOCK_STEP = Duration.ofHours(1);

    /** What a node keeps from one life to the next, besides its disk. */
    private static final class Host {
        int clockSteps;
        boolean poisoned;
        boolean overloaded;
        Wire.@Nullable Server server;
    }

    private final Plan plan;
    private final Plant plant;
    private final Simulation simulation;
    private final Story story;
    private final Wire wire;
    private final Cues cues;
    private final Providers providers;
    private final SimulatedCluster cluster;
    private final List<Host> hosts;
    private final Poison poison;
    private final Leaders leaders;
    private Duration keyWindow = KEY_WINDOW;

    Fleet(Plan plan, Plant plant, Simulation simulation, Story story, Wire wire, Cues cues, Providers providers) {
        this.plan = plan;
        this.plant = plant;
        this.simulation = simulation;
        this.story = story;
        this.wire = wire;
        this.cues = cues;
        this.providers = providers;
        this.hosts = Stream.generate(Host::new).limit(plan.nodes()).toList();
        this.poison = new Poison(new Dice(simulation.newRandom()));
        this.leaders = new Leaders(plan, plant, poison, story, cues);
        this.cluster = new SimulatedCluster(simulation, plan.storage(), this::planted, this::boot);
        plan.nodeNumbers().forEach(cluster::start);
    }

    /** Undoes the steps of the clock that told a time. They are whole hours, and a run ends within its first. */
    static long trueMicros(long toldMicros) {
        long start = Micros.of(Story.START);
        return start + Math.floorMod(toldMicros - start, CLOCK_STEP.toNanos() / 1000);
    }

    SimulatedCluster cluster() {
        return cluster;
    }

    Poison poison() {
        return poison;
    }

    Leaders leaders() {
        return leaders;
    }

    Wire.Server server(int node) {
        return Objects.requireNonNull(hosts.get(node).server);
    }

    boolean isAlive(int node) {
        return cluster.process(node).isAlive();
    }

    boolean isReady(int node) {
        return isAlive(node) && cluster.stores(node).status().stream().allMatch(Stores.ReplicaStatus::ready);
    }

    void startIfDead(int node) {
        if (!isAlive(node)) {
            story.tell("node " + node + " starts");
            cluster.start(node);
        }
    }

    void stepClock(int node, int steps) {
        hosts.get(node).clockSteps += steps;
    }

    void setOverloaded(int node, boolean overloaded) {
        hosts.get(node).overloaded = overloaded;
    }

    /** Restarts the node on a build whose payment handler throws on one customer's orders, or on one that is fixed. */
    void deploy(int node, boolean poisoned) {
        if (hosts.get(node).poisoned != poisoned) {
            hosts.get(node).poisoned = poisoned;
            cluster.kill(node);
            cluster.start(node);
        }
    }

    /** Restarts every node with another window. */
    void setKeyWindow(Duration window) {
        keyWindow = window;
        plan.nodeNumbers().forEach(cluster::kill);
        plan.nodeNumbers().forEach(cluster::start);
    }

    private Machine planted(Machine machine) {
        return new Machine(
                machine.node(),
                machine.loop(),
                machine.ticker(),
                plant.network(machine.network(), machine.loop()),
                machine.random(),
                plant.disk(machine.disk(), machine.loop()),
                machine.engine(),
                machine.threads());
    }

    private void boot(SimulatedProcess process, Stores stores) {
        int node = process.node();
        Host host = hosts.get(node);
        Loop loop = process.loop();
        RandomGenerator random = simulation.newRandom();
        InstantSource clock = () -> story.now().plus(CLOCK_STEP.multipliedBy(host.clockSteps));
        Cluster view = Node.start(
                        settings(node),
                        new Surroundings(node, loop, process.ticker(), process.network(), clock, random),
                        leaders.watch(process, stores),
                        cluster.disk(node),
                        List.of(client(process, Provider.PAYMENT)),
                        List.of(client(process, Provider.WAREHOUSE)),
                        new Strain(() -> host.overloaded, () -> false))
                .cluster();
        HttpApi api = new HttpApi(
                loop,
                view,
                Keys.of(STOREFRONT_KEY, OPERATOR_KEY),
                clock,
                random,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
        host.server = new Wire.Server(loop, api, process::isAlive);
    }

    private HttpClient client(SimulatedProcess process, Provider provider) {
        HttpClient connection = wire.connect(process.loop(), () -> providers.server(provider));
        return plant.providerClient(
                (request, timeout, callback) -> {
                    connection.send(providers.throughProxy(provider, request), timeout, callback);
                    cues.happened(Cues.Moment.CALLED_A_PROVIDER, process.node());
                },
                process.loop());
    }

    /** The addresses and the folder are only labels here: nothing opens them. */
    private NodeSettings settings(int node) {
        List<URI> urls = plan.nodeNumbers().stream()
                .map(number -> URI.create("http://node" + number + ".invalid:8080"))
                .toList();
        ClusterSettings shared = new ClusterSettings(
                urls,
                urls.stream()
                        .map(url -> NodeSettings.defaultPeer("--nodes", url))
                        .toList(),
                plan.shards(),
                plan.serviceNodes(),
                List.of(URI.create("http://payment.invalid")),
                List.of(URI.create("http://warehouse.invalid")),
                Keys.of(STOREFRONT_KEY, OPERATOR_KEY),
                plan.backlogLimit(),
                plan.retryBudget(),
                keyWindow,
                plan.callTimeout(),
                Duration.ofMinutes(1));
        return new NodeSettings(
                node,
                NodeSettings.founder(shared, node, ""),
                Path.of("unused"),
                "unused",
                "cluster",
                Optional.of(POISONED_CUSTOMER).filter(_ -> hosts.get(node).poisoned),
                shared);
    }
}
