package larkspur.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import larkspur.api.Cluster.Answered;
import larkspur.api.Cluster.Undecided;
import larkspur.api.v1.ClusterHealth;
import larkspur.api.v1.NodeReport;
import larkspur.events.PackedBasket;
import larkspur.health.HealthGathering;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;
import larkspur.platform.Releases;
import larkspur.platform.RequestQueue;
import larkspur.platform.ShardMap;
import larkspur.providers.Adapters;

/** Nodes and shards, three of each at first, that answer as a test tells them to, and record what they were asked. */
final class FakeCluster implements Cluster {
    static final long NOW_MILLIS = 1_799_141_400_000L;
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    record Asked(int shard, Request request, Duration patience) {}

    final List<Asked> asked = new ArrayList<>();
    final Map<Integer, NodeReport> reports = new HashMap<>();
    final Set<Integer> down = new HashSet<>();
    BiFunction<Integer, Request, Outcome> shards =
            (_, request) -> answer(Reply.newBuilder().setOrder(order(request.getPlace())));

    final List<Topology.State> states = new ArrayList<>(Collections.nCopies(3, Topology.State.ACTIVE));
    final List<Topology.Group> groups = new ArrayList<>();
    BiFunction<Integer, Topology.Action, Topology.Result> directory = (_, _) -> new Topology.NoAnswer();
    int shardCount = 3;
    int version = Releases.CURRENT.getNewestVersion();

    /** How long a shard that is up takes to answer. */
    Duration latency = Duration.ZERO;

    Duration recentPause = Duration.ZERO;

    /** The most requests that such shards had at one moment. */
    int mostInFlight;

    private final MemoryBudget budget = new MemoryBudget(MemoryBudget.DEFAULT_HEAP_BYTES);
    private final Loop loop;
    private Consumer<NodeReport.Builder> addition = _ -> {};
    private int inFlight;

    Optional<Duration> overloadedFor = Optional.empty();

    FakeCluster(Loop loop) {
        this.loop = loop;
    }

    static Outcome answer(Reply.Builder reply) {
        return new Answered(reply.build());
    }

    static Order.Builder order(PlaceOrder placed) {
        return Order.newBuilder()
                .setId("o1")
                .setCustomer(placed.getCustomer())
                .setBasket(placed.getBasket())
                .setTotal(PackedBasket.of(placed.getBasket()).sumOfLines() + placed.getAdjustedBy())
                .setAcceptedAt(NOW_MILLIS)
                .setVersion(1)
                .setAttempt(1);
    }

    void reply(BiFunction<Integer, Request, Reply.Builder> replies) {
        shards = replies.andThen(FakeCluster::answer);
    }

    @Override
    public int self() {
        return 0;
    }

    @Override
    public int shards() {
        return shardCount;
    }

    @Override
    public List<Integer> nodesOf(int shard) {
        return List.of(shard, (shard + 1) % 3, (shard + 2) % 3);
    }

    @Override
    public Duration recentPause() {
        return recentPause;
    }

    @Override
    public void ask(int shard, Request request, Duration wait, Listener callback) {
        asked.add(new Asked(shard, request, wait));
        if (down.contains(shard)) {
            loop.schedule(TIMEOUT, () -> callback.accept(Undecided.UNAVAILABLE));
        } else if (latency.isZero()) {
            callback.accept(shards.apply(shard, request));
        } else {
            mostInFlight = Math.max(mostInFlight, ++inFlight);
            loop.schedule(latency, () -> {
                inFlight--;
                callback.accept(shards.apply(shard, request));
            });
        }
    }

    @Override
    public Optional<String> whyUseless() {
        return Optional.empty();
    }

    @Override
    public SettingsAccess settingsAccess() {
        return new SettingsAccess() {
            @Override
            public int clusterVersion() {
                return version;
            }

            @Override
            public long number() {
                return 1;
            }

            @Override
            public Map<String, SettingsAccess.Value> values() {
                return Map.of();
            }

            @Override
            public List<SettingsAccess.Change> changes() {
                return List.of();
            }

            @Override
            public void change(Map<String, String> texts, Requester requester, Consumer<Topology.Result> then) {
                then.accept(new Topology.NoAnswer());
            }
        };
    }

    @Override
    public void splitTo(int shards, String by, Consumer<Topology.Result> callback) {
        callback.accept(shards < shards() ? new Topology.Refused("No.") : new Topology.Done());
    }

    @Override
    public Adapters adapters() {
        return new Adapters(loop, () -> 0);
    }

    @Override
    public Topology topology() {
        return new Topology(
                7,
                0,
                ClusterEndpoints.upTo(states.size()).stream()
                        .map(id -> new Topology.Node(
                                id,
                                "http://" + id + ".test",
                                id == 0 ? "" : "z" + id,
                                id == 0 ? "" : "m" + id,
                                states.get(id)))
                        .toList(),
                groups,
                Topology.Splits.NONE);
    }

    @Override
    public void act(int node, Topology.Action action, String by, Consumer<Topology.Result> callback) {
        callback.accept(directory.apply(node, action));
    }

    @Override
    public void latencyHistory(int node, Consumer<Optional<NodeReport>> callback) {
        report(node, callback);
    }

    @Override
    public void health(Consumer<ClusterHealth> callback) {
        new HealthGathering(loop, this::report).gather(topology(), shards(), callback);
    }

    @Override
    public void addToReports(Consumer<NodeReport.Builder> part) {
        addition = part;
    }

    @Override
    public void countRefused(int bucket) {}

    @Override
    public RequestQueue queue() {
        return new RequestQueue(loop, budget);
    }

    @Override
    public MemoryBudget budget() {
        return budget;
    }

    @Override
    public boolean makesRoomFor(int bucket, int keyHash) {
        return false;
    }

    @Override
    public Optional<Duration> overloadedFor() {
        return overloadedFor;
    }

    @Override
    public void report(int node, Consumer<Optional<NodeReport>> callback) {
        Optional<NodeReport> report = Optional.ofNullable(reports.get(node)).map(known -> {
            NodeReport.Builder whole = known.toBuilder();
            addition.accept(whole);
            return whole.build();
        });
        loop.schedule(report.isPresent() ? Duration.ZERO : Duration.ofSeconds(1), () -> callback.accept(report));
    }

    @Override
    public ShardMap shardMap() {
        return ShardMap.unsplit(shards());
    }
}
