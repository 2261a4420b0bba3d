package larkspur.loyalty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import larkspur.engine.Participant;
import larkspur.engine.Saga;
import larkspur.engine.calls.LedgerSource;
import larkspur.engine.calls.Provider;
import larkspur.engine.fence.Origin;
import larkspur.engine.fence.Region;
import larkspur.engine.fence.VersionMark;
import larkspur.engine.fence.Witness;
import larkspur.engine.gate.AdaptiveGate;
import larkspur.engine.routing.Placement;
import larkspur.engine.routing.Requests;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.StoreId;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.intake.Intake;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.payment.Payment;
import larkspur.platform.Loop;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Stores;
import larkspur.shipping.Shipping;
import larkspur.spi.Call;
import larkspur.spi.Position;
import larkspur.spi.Subject;
import larkspur.spi.v1.Verdict;
import larkspur.step.StepService;
import larkspur.stock.Stock;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;

/** The example beside the four real services, on three simulated nodes with the real runtime and Raft. */
class LoyaltyTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final GroupId GROUP = new GroupId("orders", 0);
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private record Doors(Requests<Request, Reply> orders, Requests<StringValue, UInt64Value> points) {}

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, this::boot);
    private final Map<Integer, Doors> doors = new HashMap<>();
    private boolean released = true;
    /** The shard's nodes, as the map has them. */
    private List<Integer> placed = NODES;

    @Test
    void eachConfirmedOrderCountsOnceThoughNodesLosePower() {
        NODES.forEach(cluster::start);

        for (int order = 0; order < 30; order++) {
            place("ada", "key-" + order);
            place("ada", "key-" + order);
            // At a different moment of each order's way.
            simulation.runFor(Duration.ofMillis(order));
            cluster.losePower(order % 3);
            cluster.start(order % 3);
        }
        simulation.runFor(MINUTE.multipliedBy(3));

        assertThat(points("ada")).isEqualTo(300);
        assertThat(points("bob")).isZero();
    }

    @Test
    void theServiceCanBeAddedToAClusterThatHasOrders() {
        released = false;
        NODES.forEach(cluster::start);
        place("ada", "before");
        simulation.runFor(MINUTE);

        released = true;
        for (int node : NODES) {
            cluster.kill(node);
            cluster.start(node);
            simulation.runFor(MINUTE);
        }
        place("ada", "after");
        simulation.runFor(MINUTE);

        assertThat(points("ada")).isEqualTo(10);
    }

    @Test
    void theServiceHearsOfAnOrderThatAnOldLeaderConfirmsInItsRollOut() {
        released = false;
        NODES.forEach(cluster::start);
        simulation.runFor(MINUTE);

        released = true;
        for (int node : NODES.reversed()) {
            if (node == 0) {
                place("ada", "during");
                simulation.runFor(MINUTE);
            }
            cluster.kill(node);
            cluster.start(node);
            simulation.runFor(MINUTE);
        }

        assertThat(points("ada")).isEqualTo(10);
    }

    @Test
    void theServiceHearsOfAnOrderThoughTheOnlyNodeThatRunsItIsDown() {
        released = false;
        NODES.forEach(cluster::start);
        simulation.runFor(MINUTE);
        restart(2, true);
        restart(0, false);
        cluster.kill(2);
        simulation.runFor(MINUTE);
        place("ada", "during");
        simulation.runFor(MINUTE);

        released = true;
        cluster.start(2);
        simulation.runFor(MINUTE);
        restart(1, true);
        restart(0, true);

        assertThat(points("ada")).isEqualTo(10);
    }

    @Test
    void theServiceHearsOfAnOrderThoughTheOnlyNodeThatRunsItLeavesTheShard() {
        released = false;
        NODES.forEach(cluster::start);
        simulation.runFor(MINUTE);
        restart(2, true);
        restart(0, false);
        cluster.kill(2);
        place("ada", "during");
        simulation.runFor(MINUTE);
        placed = List.of(0, 1);
        simulation.runFor(MINUTE);

        placed = NODES;
        restart(2, true);
        restart(1, true);
        restart(0, true);

        assertThat(points("ada")).isEqualTo(10);
    }

    @Test
    void noEventIsKeptForTheServiceOnceNoNodeRunsIt() {
        NODES.forEach(cluster::start);
        simulation.runFor(MINUTE);
        NODES.forEach(node -> restart(node, false));
        place("ada", "without");
        simulation.runFor(MINUTE);

        NODES.forEach(node -> restart(node, true));

        assertThat(points("ada")).isZero();
    }

    @Test
    void noEventIsKeptForTheServiceOnceItsOnlyNodeIsRolledBack() {
        released = false;
        NODES.forEach(cluster::start);
        simulation.runFor(MINUTE);
        restart(2, true);
        restart(2, false);
        place("ada", "without");
        simulation.runFor(MINUTE);

        NODES.forEach(node -> restart(node, true));

        assertThat(points("ada")).isZero();
    }

    private void restart(int node, boolean withLoyalty) {
        released = withLoyalty;
        cluster.kill(node);
        cluster.start(node);
        simulation.runFor(MINUTE);
    }

    private void boot(SimulatedProcess process, Stores stores) {
        Loop loop = process.loop();
        var world = new NodeContext(
                process.node(),
                loop,
                process.ticker(),
                process.network(),
                () -> Instant.EPOCH.plusNanos(loop.nanoTime()),
                simulation.newRandom());
        var intake = new Intake(1000, Duration.ofDays(1), _ -> false, _ -> {}, _ -> FeedMode.AS_IT_IS);
        var loyalty = new Loyalty();
        List<Participant> participants = new ArrayList<>(List.of(Participant.of(intake)
                .consulting(new LedgerSource(
                        new YesToAll(loop), new AdaptiveGate(loop::nanoTime, world.random(), () -> 3)))));
        for (var step : List.of(new Payment(), new Stock(), new Shipping())) {
            var gate = new AdaptiveGate(loop::nanoTime, world.random(), () -> 3);
            participants.add(
                    Participant.calling(new StepService(step), new YesToAll(loop), gate, Duration.ofMinutes(15)));
        }
        if (released) {
            participants.add(Participant.of(loyalty));
        }
        var saga = new Saga(world, stores, new OneGroup(), participants);
        doors.put(process.node(), new Doors(saga.requestsTo(intake, 0), saga.requestsTo(loyalty, 0)));
        stores.place(GROUP, Assignment.founding(NODES), store -> saga.lead(GROUP, store));
    }

    private void place(String customer, String key) {
        var basket = Basket.newBuilder()
                .setCurrency("USD")
                .addLines(Line.newBuilder().setSku("TEAPOT-1").setQuantity(1).setUnitPrice(1999));
        var order = PlaceOrder.newBuilder()
                .setCustomer(customer)
                .setIdempotencyKey(key)
                .setPaymentToken("tok")
                .setBasket(basket.build().toByteString());
        assertThat(ask(Doors::orders, Request.newBuilder().setPlace(order).build())
                        .hasOrder())
                .isTrue();
    }

    private long points(String customer) {
        return ask(Doors::points, StringValue.of(customer)).getValue();
    }

    /** Asks again until the shard has a leader, as a client would. */
    private <Q extends MessageLite, R extends MessageLite> R ask(Function<Doors, Requests<Q, R>> door, Q request) {
        for (int attempt = 0; attempt < 100; attempt++) {
            List<Optional<R>> outcome = new ArrayList<>();
            cluster.process(0)
                    .loop()
                    .execute(() -> door.apply(doors.get(0))
                            .ask(
                                    0,
                                    request,
                                    Duration.ZERO,
                                    reply -> outcome.add(Optional.of(reply)),
                                    _ -> outcome.add(Optional.empty())));
            simulation.runUntil(() -> !outcome.isEmpty(), MINUTE);
            if (outcome.getFirst().isPresent()) {
                return outcome.getFirst().get();
            }
            simulation.runFor(Duration.ofMillis(200));
        }
        throw new AssertionError("the shard never answered");
    }

    private final class OneGroup implements Placement {
        @Override
        public List<Integer> nodesSharingShardsWith(int node) {
            List<Integer> all = nodesOf(groupOf(new StoreId(Intake.NAME, 0)));
            return all.contains(node) ? all : List.of();
        }

        @Override
        public int shards() {
            return 1;
        }

        @Override
        public GroupId groupOf(StoreId store) {
            return GROUP;
        }

        @Override
        public List<Integer> nodesOf(GroupId group) {
            return placed;
        }
    }

    private record YesToAll(Loop loop) implements Provider, Witness {
        @Override
        public void reversals(String cursor, Consumer<ReversalsAnswer> callback) {
            loop.execute(() -> callback.accept(Reversals.NONE));
        }

        private static final Map<String, String> RESULTS =
                Map.of("authorize", "authorized", "capture", "captured", "reserve", "reserved", "book", "booked");

        @Override
        public void send(Subject subject, Call call, Origin origin, Consumer<Answer> callback) {
            var verdict =
                    Verdict.newBuilder().setResult(RESULTS.get(call.operation().word()));
            loop.execute(() -> callback.accept(new Decided(verdict.build())));
        }

        @Override
        public void close(Subject subject, Call call, Origin origin, Consumer<Answer> callback) {
            send(subject, call, origin, callback);
        }

        @Override
        public void closeAndLookUp(Subject subject, String key, Origin origin, Consumer<Answer> callback) {
            lookUp(subject, callback);
        }

        @Override
        public void lookUp(Subject subject, Consumer<Answer> callback) {
            loop.execute(() -> callback.accept(new Listed(List.of())));
        }

        @Override
        public List<Region> regions() {
            return List.of(new Region("anyone", 0, this));
        }

        @Override
        public void describe(Consumer<DescribeAnswer> callback) {
            throw new UnsupportedOperationException("only a node's wiring asks for this");
        }

        @Override
        public void install(Installation request, Consumer<InstallAnswer> callback) {
            loop.execute(() -> callback.accept(new Installed()));
        }

        @Override
        public void renew(Map<String, Position> positions, Consumer<RenewAnswer> callback) {
            loop.execute(() -> callback.accept(new KeepsNoLeases()));
        }

        @Override
        public void calls(String caller, Optional<Position> after, String cursor, Consumer<CallsAnswer> callback) {
            loop.execute(() -> callback.accept(new Forgotten()));
        }

        @Override
        public void erasures(String caller, Optional<Position> after, String cursor, Consumer<CallsAnswer> callback) {
            loop.execute(() -> callback.accept(new Page(List.of(), "")));
        }

        @Override
        public void install(VersionMark mark, Consumer<InstallAnswer> callback) {
            loop.execute(() -> callback.accept(new Installed()));
        }

        @Override
        public void fences(String prefix, Consumer<FencesAnswer> callback) {
            loop.execute(() -> callback.accept(new Fences(List.of())));
        }

        @Override
        public void ping(Call.Operation operation, Consumer<Boolean> callback) {
            loop.execute(() -> callback.accept(true));
        }
    }
}
