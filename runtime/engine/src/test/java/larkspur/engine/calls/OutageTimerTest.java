package larkspur.engine.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.fence.Leases;
import larkspur.engine.fence.RegionList;
import larkspur.engine.flow.Share;
import larkspur.engine.gate.Gate;
import larkspur.engine.transactions.GroupStore;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.StoreId;
import larkspur.platform.Loop;
import larkspur.platform.Ticker;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.v1.LogPosition;
import larkspur.spi.Caller;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;

class OutageTimerTest {
    private final Simulation simulation = new Simulation(1);
    private final Loop loop = simulation.loop();
    private final long beganNanos = loop.nanoTime();
    private boolean down;

    /** As when the gate reopens just before the wait for a lost fence counts as an outage. Calls were held throughout. */
    @Test
    void anOutageThatIsNoticedTwiceSpendsItsTimeOnce() {
        OutageTimer timer = newTimer();
        simulation.runFor(Gate.DOWN_AFTER);
        for (boolean found : List.of(true, false, true)) {
            simulation.runFor(Duration.ofMillis(100));
            down = found;
            timer.tick();
        }

        assertThat(timer.spentMillis()).isEqualTo(3300);
    }

    private OutageTimer newTimer() {
        NodeContext world = new NodeContext(
                0, loop, new Ticker(loop, () -> Duration.ZERO), null, () -> Instant.EPOCH, simulation.newRandom());
        Store empty = answering(
                Store.class,
                Map.of(
                        "isColdStart",
                        () -> false,
                        "lastFork",
                        Optional::empty,
                        "lastWrite",
                        LogPosition::getDefaultInstance));
        GroupFence fence = new GroupFence(
                empty,
                new GroupId("payment", 0),
                1,
                loop,
                world.random(),
                world.lineage(),
                new RegionList(List.of(), List.of(), List.of(), ""),
                new Leases(loop, world.clusterVersion()),
                false);
        Caller caller = answering(Caller.class, Map.of("number", () -> 0, "layout", Optional::empty));
        ServiceStore store = new ServiceStore(
                world,
                new StoreId("payment", 0),
                new GroupStore(empty, fence, () -> 1, () -> {}),
                caller,
                new Share(),
                null);
        Provider provider = answering(Provider.class, Map.of());
        Gate.Circuit circuit = answering(
                Gate.Circuit.class,
                Map.of("isDown", () -> down, "heldFor", () -> Duration.ofNanos(loop.nanoTime() - beganNanos)));
        return new OutageTimer(
                store,
                new ProviderBinding(caller, provider, null, () -> Duration.ofMinutes(1)),
                new FencedCircuit(circuit, new CallFences(store, provider, List.of(provider)), () -> "authorize"));
    }

    /** Its other methods do nothing, and return null. */
    private static <T> T answering(Class<T> type, Map<String, Supplier<Object>> answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) ->
                        answers.getOrDefault(method.getName(), () -> null).get()));
    }
}
