package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import larkspur.platform.Loop;
import larkspur.replication.Limits;
import larkspur.replication.Machine;
import larkspur.replication.v1.Envelope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot's work grows with the store, so none of it may run against a fixed time. Slow threads stand in for size. */
class LargeSnapshotTest {
    private static final Duration LONG = Duration.ofSeconds(12);

    /** What the next task of a node's thread for snapshots takes. */
    private final Map<Integer, Duration> stalls = new HashMap<>();

    /** What the link into node 2 carries in a second, if that is limited. */
    private long linkBytes;

    /** For a link so slow that the clerks' writes alone would fill it. */
    private boolean onlyChunksCount;

    private long chunkBytes;

    private Office running() {
        return running(Office.TINY, 30);
    }

    private Office running(Limits limits, int seconds) {
        Office office = new Office(1, 3, limits, this::slowed);
        office.awaitLeader(0);
        office.run(seconds);
        return office;
    }

    private Machine slowed(Machine machine) {
        return new Machine(
                machine.node(),
                machine.loop(),
                machine.ticker(),
                new Tap(machine.network(), metered(machine)),
                machine.random(),
                machine.disk(),
                machine.engine(),
                name -> name.equals("snapshots")
                        ? stalling(machine)
                        : machine.threads().apply(name));
    }

    private Tap.Filter metered(Machine machine) {
        Loop loop = machine.loop();
        long[] freeAtNanos = {loop.nanoTime()};
        return (to, topic, message) -> {
            int chunk =
                    message instanceof Envelope sent ? sent.getChunk().getData().size() : 0;
            chunkBytes += chunk;
            if (linkBytes == 0 || to != 2) {
                return message;
            }
            long crossingNanos = (onlyChunksCount ? chunk : message.getSerializedSize()) * 1_000_000_000L / linkBytes;
            freeAtNanos[0] = Math.max(freeAtNanos[0], loop.nanoTime()) + crossingNanos;
            loop.schedule(
                    Duration.ofNanos(freeAtNanos[0] - loop.nanoTime()),
                    () -> machine.network().send(to, topic, message));
            return null;
        };
    }

    private Executor stalling(Machine machine) {
        Loop loop = machine.loop();
        long[] freeAtNanos = {loop.nanoTime()};
        return task -> {
            Duration stall = stalls.containsKey(machine.node()) ? stalls.remove(machine.node()) : Duration.ofMillis(1);
            freeAtNanos[0] = Math.max(freeAtNanos[0], loop.nanoTime()) + stall.toNanos();
            loop.schedule(Duration.ofNanos(freeAtNanos[0] - loop.nanoTime()), task);
        };
    }

    private static long rowBytes(Office office) {
        SimulatedDisk disk = office.cluster.disk(0);
        return disk.list("stores/test-0/rows").stream()
                .mapToLong(name -> disk.open("stores/test-0/rows/" + name).size())
                .sum();
    }

    private void wipeAndAwaitHalf(Office office) {
        office.cluster.kill(2);
        office.cluster.disk(2).wipe();
        office.cluster.start(2);
        long half = rowBytes(office) / 2;
        office.simulation.runUntil(() -> chunkBytes > half, Office.PATIENCE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aTransferWaitsForTheDiskOfEitherSide(int slowNode) {
        Office office = running();
        wipeAndAwaitHalf(office);
        stalls.put(slowNode, LONG);
        assertNothingIsFetchedTwice(office, () -> {});
    }

    @Test
    void aTransferGoesOnFromWhereTheNetworkFailed() {
        Office office = running();
        wipeAndAwaitHalf(office);
        office.simulation.network().isolate(2);
        assertNothingIsFetchedTwice(office, office.simulation.network()::heal);
    }

    /** A chunk that has grown takes this link longer than the reader waits before it asks again. */
    @Test
    void aSlowLinkCarriesEachChunkOnce() {
        Office office = running(new Limits(256 << 10, 32, 64 << 20, Duration.ofSeconds(30), 48 << 10, 48 << 20), 300);
        linkBytes = 150 << 10;
        wipeAndAwaitHalf(office);
        assertNothingIsFetchedTwice(office, () -> {});
    }

    @Test
    void aVerySlowLinkCarriesASnapshotInSmallChunks() {
        assertThat(isRebuiltOverAVerySlowLink(8 << 10)).isTrue();
    }

    @Test
    void aVerySlowLinkCarriesASnapshotInChunksOfTheUsualSize() {
        boolean rebuilt = isRebuiltOverAVerySlowLink(Limits.PRODUCTION.chunkBytes());

        assertThat(rebuilt).isTrue();
    }

    /** It has four times as long as the rows take to cross. */
    private boolean isRebuiltOverAVerySlowLink(int chunkSize) {
        Office office = running(new Limits(1 << 20, 32, 64 << 20, Duration.ofSeconds(60), chunkSize, 48 << 20), 70);
        linkBytes = 8 << 10;
        onlyChunksCount = true;
        office.cluster.kill(2);
        office.cluster.disk(2).wipe();
        office.cluster.start(2);
        office.run(4.0 * rowBytes(office) / linkBytes);
        return office.isReady(2);
    }

    private void assertNothingIsFetchedTwice(Office office, Runnable mend) {
        long half = chunkBytes;
        office.simulation.runFor(LONG);
        mend.run();
        office.awaitReady(2);
        assertThat(chunkBytes).isLessThan(rowBytes(office) + half / 2);
        office.checkEveryReplica();
    }

    @Test
    void aSnapshotThatIsOlderThanTheReplicasLogIsNotFetchedOverAndOver() {
        Office office = running(new Limits(1 << 20, 32, 64 << 20, Duration.ofSeconds(60), 8 << 10, 4 << 20), 70);
        office.cluster.kill(2);
        SimulatedDisk disk = office.cluster.disk(2);
        // Leaves a gap later than any checkpoint, with a few entries after it.
        for (String name : disk.segments()) {
            disk.flipBit("log/" + name, 20);
            for (int offset = 64 << 10; offset < 1 << 20; offset += 64 << 10) {
                disk.flipBit("log/" + name, offset + 20);
            }
        }
        office.cluster.start(2);
        office.run(5);
        assertThat(office.status(2).getFirst().damaged()).isTrue();
        assertThat(chunkBytes).isLessThan(2 * rowBytes(office));
        office.run(20);
        office.checkEveryReplica();
    }

    @Test
    void aSnapshotThatDoesNotFitWaitsForRoom() {
        Office office = running();
        office.cluster.kill(2);
        SimulatedDisk disk = office.cluster.disk(2);
        disk.wipe();
        disk.setCapacity(rowBytes(office) * 2 / 3);
        office.cluster.start(2);
        office.run(10);
        assertThat(office.status(2).getFirst().ready()).isFalse();
        disk.setCapacity(Long.MAX_VALUE);
        office.checkEveryReplica();
    }
}
