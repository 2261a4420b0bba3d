package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import larkspur.api.HttpApi;
import larkspur.api.Keys;
import larkspur.api.RecordedExchange;
import larkspur.archive.Archive;
import larkspur.archive.ArchiveSettings;
import larkspur.archive.Sizes;
import larkspur.archive.StoreAddress;
import larkspur.archive.StoreThreads;
import larkspur.backup.Backup;
import larkspur.backup.BackupSettings;
import larkspur.directory.ClusterMap;
import larkspur.directory.Directory;
import larkspur.directory.MapFile;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.Profile;
import larkspur.engine.transactions.NodeContext;
import larkspur.feed.FeedSettings;
import larkspur.feed.KafkaSink;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Releases;
import larkspur.replication.Stores;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedDisk;
import larkspur.testkit.SimulatedNetwork;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** Simulated nodes with their APIs, each started with storefront keys of its own. Every start sets the node's clock further back. */
final class KeyedCluster {
    static final String FIRST_KEY = "first-storefront-key";
    static final String OPERATOR_KEY = "the-operator-key";
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration STEP = Duration.ofMillis(10);

    final Simulation simulation = new Simulation(1);
    ClusterSecret secret = ClusterSecret.of("secret");

    /** No work on the archive's or the backup's store ever ends. */
    boolean storesHang;

    /** For each piece of that work, its node, on which it would keep a thread. */
    final List<Integer> hungWork = new ArrayList<>();

    final MarkKeeper payment = new MarkKeeper();
    final MarkKeeper warehouse = new MarkKeeper();

    private final SimulatedCluster cluster = new SimulatedCluster(simulation, this::boot);
    private final int founders;
    private final Map<Integer, List<String>> options = new HashMap<>();
    private final Map<Integer, Node> nodes = new HashMap<>();
    private final Map<Integer, HttpApi> apis = new HashMap<>();
    private Instant clock = Instant.parse("2030-01-01T00:00:00Z");

    KeyedCluster(int founders) {
        this(founders, Collections.nCopies(founders, FIRST_KEY));
    }

    /** Starts as many of the founders as there are keys. */
    KeyedCluster(int founders, List<String> keys) {
        this.founders = founders;
        MapFile.found(cluster.disk(0), "shop");
        IntStream.range(0, keys.size()).forEach(node -> start(node, keys.get(node)));
        run(20);
    }

    /** Stops the node first if it runs. With no key it is given none of the cluster's options, as a node that joins needn't be. */
    void start(int node, String... keys) {
        if (nodes.containsKey(node)) {
            stop(node);
        }
        options.put(node, List.of(keys));
        cluster.start(node);
    }

    /** Restarts these nodes one at a time. */
    void roll(List<Integer> numbers, String... keys) {
        for (int node : numbers) {
            start(node, keys);
            run(15);
        }
    }

    void stop(int node) {
        cluster.kill(node);
    }

    SimulatedDisk disk(int node) {
        return cluster.disk(node);
    }

    void join(int node, String... keys) {
        submit(Command.newBuilder().setJoin(profile(node)));
        MapFile.saveWelcome(cluster.disk(node), clusterMap(0).since(0));
        start(node, keys);
        run(20);
    }

    void drain(int node) {
        submit(Command.newBuilder().setDrain(node));
        simulation.runUntil(() -> clusterMap(0).hasLeft(node), PATIENCE);
        run(5);
    }

    ClusterMap clusterMap(int node) {
        return nodes.get(node).directory().clusterMap();
    }

    Node node(int number) {
        return nodes.get(number);
    }

    void run(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    void runUntilAny(List<Integer> numbers, Predicate<Directory> condition) {
        simulation.runUntil(
                () -> numbers.stream().map(number -> node(number).directory()).anyMatch(condition), PATIENCE);
    }

    SimulatedNetwork network() {
        return simulation.network();
    }

    HttpResponse get(int node, String path, String key) {
        return await(send(node, path, key));
    }

    List<Integer> statuses(List<Integer> numbers, String key) {
        return numbers.stream()
                .map(node -> get(node, "/v1/topology", key).status())
                .toList();
    }

    /** Every status that these nodes give to a key that is sent all through the next seconds, by key. */
    Map<String, List<Integer>> watch(int seconds, List<Integer> numbers, String... keys) {
        Map<String, List<RecordedExchange>> sent = new HashMap<>();
        for (long step = Duration.ofSeconds(seconds).dividedBy(STEP); step > 0; step--) {
            for (String key : keys) {
                numbers.forEach(node ->
                        sent.computeIfAbsent(key, _ -> new ArrayList<>()).add(send(node, "/v1/topology", key)));
            }
            simulation.runFor(STEP);
        }
        Map<String, List<Integer>> statuses = new HashMap<>();
        sent.forEach((key, exchanges) -> statuses.put(
                key,
                exchanges.stream().map(exchange -> await(exchange).status()).toList()));
        return statuses;
    }

    void setKeys(int node, String... storefrontKeys) {
        HttpResponse answer = changeSettings(node, "{'storefront_key': '" + String.join(",", storefrontKeys) + "'}");
        assertThat(answer.status()).as(answer.text()).isEqualTo(200);
        run(1);
    }

    /** For a change that removes a key while some node is down or cut off. */
    void setKeysUnconfirmed(int node, String... storefrontKeys) {
        HttpResponse answer = changeSettings(node, "{'storefront_key': '" + String.join(",", storefrontKeys) + "'}");
        assertThat(answer.text()).contains("keys_unconfirmed");
    }

    HttpResponse changeSettings(int node, String json) {
        return changeSettings(node, OPERATOR_KEY, json);
    }

    HttpResponse changeSettings(int node, String key, String json) {
        return write(node, "PATCH", "/v1/settings", key, json);
    }

    HttpResponse write(int node, String method, String path, String key, String json) {
        return write(node, method, path, Headers.of("authorization", "Bearer " + key), json);
    }

    HttpResponse write(int node, String method, String path, Headers headers, String json) {
        return await(send(
                node,
                HttpRequest.of(method, path, headers, json.replace('\'', '"').getBytes(UTF_8))));
    }

    private RecordedExchange send(int node, String path, String key) {
        return send(node, HttpRequest.get(path, Headers.of("authorization", "Bearer " + key)));
    }

    private RecordedExchange send(int node, HttpRequest request) {
        var exchange = new RecordedExchange(request);
        cluster.process(node).loop().execute(() -> apis.get(node).handle(exchange));
        return exchange;
    }

    private HttpResponse await(RecordedExchange exchange) {
        simulation.runUntil(() -> !exchange.responses().isEmpty(), PATIENCE);
        return exchange.responses().getFirst();
    }

    void submit(Command.Builder command) {
        List<Directory.Outcome> outcomes = new ArrayList<>();
        nodes.get(0).directory().submit(command, outcomes::add);
        simulation.runUntil(() -> !outcomes.isEmpty(), PATIENCE);
        assertThat(outcomes).containsExactly(new Directory.Done());
    }

    private void boot(SimulatedProcess process, Stores stores) {
        int number = process.node();
        List<String> keys = options.get(number);
        Set<ClusterOption> given = keys.isEmpty() ? Set.of() : EnumSet.allOf(ClusterOption.class);
        ClusterSettings settings = settings(keys.isEmpty() ? List.of(FIRST_KEY) : keys);
        clock = clock.minus(Duration.ofDays(1));
        InstantSource wallClock = InstantSource.fixed(clock);
        Node node = Node.start(
                Releases.CURRENT,
                new NodeSettings(
                        number,
                        profile(number),
                        Path.of("unused"),
                        "unused",
                        secret,
                        Optional.empty(),
                        settings,
                        given),
                new NodeContext(
                        number, process.loop(), process.ticker(), process.network(), wallClock, simulation.newRandom()),
                stores,
                cluster.disk(number),
                (kind, _, _) -> new ProviderConnector.Connection(
                        clientOf(kind == ProviderKind.PAYMENT ? payment : warehouse, process)),
                new LoadSignals(Integer.MAX_VALUE, () -> false, () -> false),
                new Archive.Setup(
                        StoreAddress::open,
                        Sizes.PRODUCTION,
                        unlessHung(number, Runnable::run),
                        unlessHung(number, Runnable::run)),
                KafkaSink::new,
                new Backup.Setup(
                        StoreAddress::open,
                        unlessHung(number, process.loop()::execute),
                        unlessHung(number, process.loop()::execute)));
        HttpApi api = new HttpApi(
                process.loop(),
                node.cluster(),
                settings.keys(),
                wallClock,
                simulation.newRandom(),
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
        node.settings().govern(api);
        nodes.put(number, node);
        apis.put(number, api);
    }

    private static HttpClient clientOf(MarkKeeper adapter, SimulatedProcess process) {
        return (request, _, then) ->
                adapter.answer(request).ifPresent(answer -> process.loop().execute(() -> then.accept(answer)));
    }

    private ClusterSettings settings(List<String> storefrontKeys) {
        List<Profile> profiles =
                IntStream.range(0, founders).mapToObj(KeyedCluster::profile).toList();
        List<URI> provider = List.of(URI.create("http://provider.invalid"));
        Duration hour = Duration.ofHours(1);
        return new ClusterSettings(
                profiles.stream().map(profile -> URI.create(profile.getUrl())).toList(),
                profiles.stream().map(Profile::getPeer).toList(),
                6,
                Map.of(),
                provider,
                provider,
                new Keys(storefrontKeys, List.of(OPERATOR_KEY), List.of()),
                600,
                hour,
                hour,
                hour,
                hour,
                false,
                BackupSettings.OFF,
                ArchiveSettings.NONE,
                FeedSettings.NONE,
                PrivacySettings.DEFAULT);
    }

    private static Profile profile(int node) {
        return Profile.newBuilder()
                .setUrl("http://node" + node + ".invalid:8080")
                .setPeer("node" + node + ".invalid:8180")
                .build();
    }

    private StoreThreads unlessHung(int node, Executor threads) {
        return task -> {
            if (storesHang) {
                hungWork.add(node);
            } else {
                threads.execute(task);
            }
        };
    }
}
