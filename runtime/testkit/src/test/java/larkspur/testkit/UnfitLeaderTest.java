package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import larkspur.platform.Disk;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.replication.Machine;
import org.junit.jupiter.api.Test;

/** A node with a slow disk or cold code votes, and leaves the lead to a peer that is better off. */
class UnfitLeaderTest {
    private static final Duration SLOW_SYNC = Duration.ofMillis(80);

    private final Set<Integer> slow = new HashSet<>();
    private final Office office = new Office(1, 3, Office.TINY, this::withSlowDisk);

    @Test
    void aSlowDiskLosesItsGroupsOnceAndGetsThemBackWhenItIsMended() {
        office.awaitLeader(0);
        slow.add(0);
        office.run(5);
        office.awaitLeader(1);
        assertNoLeaderChanges();
        slow.clear();
        office.run(30);
        office.checkEveryReplica();
    }

    @Test
    void nothingMovesIfAllDisksAreSlow() {
        slow.addAll(office.nodes);
        office.awaitLeader(0);
        office.run(5);
        assertNoLeaderChanges();
    }

    @Test
    void aNodeThatIsWarmingUpKeepsItsGroupsGoingThroughAPeersFreeze() {
        office.awaitLeader(0);
        office.cluster.kill(0);
        office.cluster.start(0);
        office.cluster.stores(0).setWarmingUp(true);
        office.awaitReady(0);
        office.awaitLeader(1);
        assertNoLeaderChanges();

        office.cluster.process(1).pause();
        assertThat(office.awaitAnswer(office.histories.getFirst())).isLessThan(Duration.ofSeconds(2));
        office.run(5);
        office.cluster.process(1).resume();
        office.cluster.stores(0).setWarmingUp(false);
        office.run(5);
        office.checkEveryReplica();
    }

    private void assertNoLeaderChanges() {
        List<Office.Shift> before = List.copyOf(office.shifts);
        office.run(30);
        assertThat(office.shifts).isEqualTo(before);
    }

    private Machine withSlowDisk(Machine machine) {
        SlowSyncs both = new SlowSyncs(machine);
        return new Machine(
                machine.node(),
                both,
                machine.ticker(),
                machine.network(),
                machine.random(),
                both,
                machine.engine(),
                machine.threads());
    }

    /** Simulated time stands still in a task, so a slow sync only moves the next reading of the clock. */
    private final class SlowSyncs implements Loop, Disk {
        private final Machine machine;
        private long owedNanos;

        SlowSyncs(Machine machine) {
            this.machine = machine;
        }

        @Override
        public LoadMonitor load() {
            return machine.loop().load();
        }

        @Override
        public long nanoTime() {
            long nanos = machine.loop().nanoTime() + owedNanos;
            owedNanos = 0;
            return nanos;
        }

        @Override
        public void execute(Runnable task) {
            machine.loop().execute(task);
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            return machine.loop().schedule(delay, task);
        }

        @Override
        public List<String> list(String folder) {
            return machine.disk().list(folder);
        }

        @Override
        public void rename(String from, String to) {
            machine.disk().rename(from, to);
        }

        @Override
        public void link(String from, String to) {
            machine.disk().link(from, to);
        }

        @Override
        public void delete(String path) {
            machine.disk().delete(path);
        }

        @Override
        public File open(String path) {
            File file = machine.disk().open(path);
            return new File() {
                private boolean wroteFrame;

                @Override
                public long size() {
                    return file.size();
                }

                @Override
                public byte[] read(long offset, int length) {
                    return file.read(offset, length);
                }

                @Override
                public void write(long offset, ByteBuffer bytes) {
                    // The zeros of a new segment are written on another thread.
                    wroteFrame = path.startsWith("log/")
                            && bytes.remaining() >= Long.BYTES
                            && bytes.getLong(bytes.position()) != 0;
                    file.write(offset, bytes);
                }

                @Override
                public void sync() {
                    file.sync();
                    owedNanos = wroteFrame && slow.contains(machine.node()) ? SLOW_SYNC.toNanos() : 0;
                }

                @Override
                public void close() {
                    file.close();
                }
            };
        }
    }
}
