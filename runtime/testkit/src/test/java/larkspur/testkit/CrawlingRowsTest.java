package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import larkspur.platform.LoadMonitor;
import larkspur.replication.Machine;
import larkspur.storage.Database;
import larkspur.storage.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk of a node's rows takes seconds for each piece of work, while its log is fast. */
class CrawlingRowsTest {
    private final Set<Integer> crawling = new HashSet<>();
    private boolean allShort;
    private final Office office = new Office(1, 3, Office.TINY, this::withSlowCheckpoints);

    @Test
    void itsGroupsGoOnAtItsPeers() {
        office.awaitLeader(0);
        crawling.add(0);

        for (int second = 0; second < 60; second++) {
            office.run(1);
            assertThat(office.awaitAnswer(office.histories.getFirst())).isLessThan(Duration.ofSeconds(3));
        }

        crawling.clear();
        office.run(120);
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theyDoSoThoughThatDiskIsAlsoNearlyFull(int node) {
        office.awaitLeader(0);
        office.run(5);
        crawling.add(node);
        SimulatedDisk disk = office.cluster.disk(node);
        disk.setCapacity(disk.usedBytes() * 3 / 2);

        for (int second = 0; second < 15; second++) {
            office.run(1);
            assertThat(office.awaitAnswer(office.histories.getFirst())).isLessThan(Duration.ofSeconds(2));
        }
        assertThat(office.isReady(node))
                .as("it has stayed behind to spare its log")
                .isFalse();

        crawling.clear();
        disk.setCapacity(Long.MAX_VALUE);
        office.run(240);
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theyPauseOnlyOnceIfItsPeersAreShortOfDiskToo(int node) {
        office.awaitLeader(0);
        office.run(5);
        allShort = true;
        crawling.add(node);
        SimulatedDisk disk = office.cluster.disk(node);
        disk.setCapacity(disk.usedBytes() * 3 / 2);

        Duration waited = Duration.ZERO;
        for (int second = 0; second < 15; second++) {
            office.run(1);
            waited = waited.plus(office.awaitAnswer(office.histories.getFirst()));
            assertThat(waited).isLessThan(Duration.ofSeconds(5));
        }

        allShort = false;
        crawling.clear();
        disk.setCapacity(Long.MAX_VALUE);
        office.run(240);
        office.checkEveryReplica();
    }

    @Test
    void aLeaderIsStrainedByThem() {
        office.awaitLeader(0);
        office.run(5);
        LoadMonitor load = office.cluster.process(0).loop().load();
        assertThat(load.isStrained()).isFalse();

        crawling.add(0);
        office.simulation.runUntil(load::isStrained, Office.PATIENCE);

        assertThat(load.isStrained()).isTrue();
    }

    @Test
    void nothingIsLostIfAllDisksCrawl() {
        office.awaitLeader(0);
        crawling.addAll(office.nodes);
        office.run(60);

        crawling.clear();
        office.run(120);
        office.checkEveryReplica();
    }

    private Machine withSlowCheckpoints(Machine real) {
        return new Machine(
                real.node(),
                real.loop(),
                real.ticker(),
                real.network(),
                real.random(),
                real.disk(),
                shortAtWill(real.engine()),
                name -> name.equals("checkpoints")
                        ? slowed(real, real.threads().apply(name))
                        : real.threads().apply(name));
    }

    private Database.Engine shortAtWill(Database.Engine real) {
        return new Database.Engine() {
            @Override
            public Database open(String folder, Runnable onDamage) {
                return real.open(folder, onDamage);
            }

            @Override
            public void verify(String folder, Runnable onDamage) {
                real.verify(folder, onDamage);
            }

            @Override
            public Position lastCheckpoint(String folder) {
                return real.lastCheckpoint(folder);
            }

            @Override
            public boolean isShortWith(long bytes, long databaseBytes) {
                return allShort;
            }
        };
    }

    private Executor slowed(Machine machine, Executor thread) {
        Queue<Runnable> tasks = new ArrayDeque<>();
        return task -> {
            tasks.add(task);
            Duration delay = Duration.ofSeconds(crawling.contains(machine.node()) ? 20 : 0);
            machine.loop().schedule(delay, () -> thread.execute(tasks.remove()));
        };
    }
}
