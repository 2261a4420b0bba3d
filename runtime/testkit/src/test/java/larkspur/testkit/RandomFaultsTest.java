package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import larkspur.testkit.SimulatedNetwork.Conditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The real stores and Raft library under seeded faults. Run more with {@code -Dseeds=1000}. */
class RandomFaultsTest {
    private static final int FAULTS = 40;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 25)).map(seed -> seed + Long.getLong("firstSeed", 0));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void threeReplicasLoseNothingAndConverge(long seed) {
        Office office = new Office(seed, 3, Office.TINY);
        new Faults(office).run();
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void oneReplicaSurvivesLossesOfPower(long seed) {
        Office office = new Office(seed, 1, Office.TINY);
        cutAllPowerOften(office);
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void oneReplicaSurvivesCallsThatFailHalfway(long seed) {
        Office office = new Office(seed, 1, Office.TINY);
        failCallsOften(office);
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void threeReplicasSurviveCallsThatFailHalfway(long seed) {
        Office office = new Office(seed, 3, Office.TINY);
        failCallsOften(office);
        office.checkEveryReplica();
    }

    /** Any number of nodes may have damaged rows, as long as one copy is sound. */
    @ParameterizedTest
    @MethodSource("seeds")
    void rowsThatKeepRottingOnTwoNodesLoseNothing(long seed) {
        Office office = new Office(seed, 3, Office.TINY);
        RandomGenerator random = office.simulation.newRandom();
        for (int fault = 0; fault < FAULTS; fault++) {
            office.run(random.nextBoolean() ? random.nextDouble(0.05) : random.nextDouble(2));
            int node = random.nextInt(3);
            office.cluster.losePower(node);
            SimulatedDisk disk = office.cluster.disk(node);
            String rows = "stores/test-" + random.nextInt(2) + "/rows";
            if (node != seed % 3) {
                disk.list(rows).stream()
                        .filter(name -> name.matches("\\d+\\.sst"))
                        .findFirst()
                        .ifPresent(name -> disk.flipBit(rows + "/" + name, random.nextInt(16)));
            }
            office.cluster.start(node);
            office.cluster.losePowerAtChange(node, random.nextInt(1, 400));
            office.nodes.stream()
                    .filter(other -> !office.cluster.process(other).isAlive())
                    .forEach(office.cluster::start);
        }
        office.nodes.forEach(office.cluster::losePower);
        office.nodes.forEach(office.cluster::start);
        office.checkEveryReplica();
    }

    @Test
    void aSeedRepeatsItsRun() {
        Office first = new Office(7, 3, Office.TINY);
        Office second = new Office(7, 3, Office.TINY);
        new Faults(first).run();
        new Faults(second).run();
        assertThat(second.answers()).isEqualTo(first.answers()).isPositive();
        assertThat(second.simulation.network().packetsSent())
                .isEqualTo(first.simulation.network().packetsSent());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void threeReplicasSurviveLossesOfAllPower(long seed) {
        Office office = new Office(seed, 3, Office.TINY);
        cutAllPowerOften(office);
        office.checkEveryReplica();
    }

    /** Only a cut that takes the last frame from both nodes that hold it can show this, so not every seed does. */
    @Test
    void anAcknowledgementBeforeItsFsyncIsCaughtByTheSameCuts() {
        assertThat(seeds().mapToObj(RandomFaultsTest::failureWithLateSyncs))
                .filteredOn(failure -> String.valueOf(failure).contains("An acknowledged write is missing"))
                .hasSizeGreaterThanOrEqualTo((int) seeds().count() / 5);
    }

    private static Throwable failureWithLateSyncs(long seed) {
        Office planted = new Office(seed, 3, Office.TINY);
        planted.nodes.forEach(node -> planted.cluster.disk(node).acknowledgeBeforeSyncing());
        return catchThrowable(() -> cutAllPowerOften(planted));
    }

    private static void cutAllPowerOften(Office office) {
        RandomGenerator random = office.simulation.newRandom();
        for (int cut = 0; cut < 20; cut++) {
            office.awaitLeader(0);
            office.run(random.nextDouble());
            office.nodes.forEach(node -> office.cluster.losePowerAtChange(node, random.nextInt(1, 4)));
            office.run(0.005);
            office.nodes.forEach(office.cluster::losePower);
            office.nodes.forEach(office.cluster::start);
        }
    }

    /** Half of the rounds begin with the start, and so hit votes. The loss of power shows what had not been stored. */
    private static void failCallsOften(Office office) {
        RandomGenerator random = office.simulation.newRandom();
        for (int round = 0; round < 20; round++) {
            if (random.nextBoolean()) {
                office.awaitLeader(0);
                office.run(random.nextDouble());
            }
            int within = 1 << random.nextInt(2, 6);
            office.nodes.forEach(node -> office.cluster.disk(node).failAtChange(random.nextInt(1, within)));
            office.run(1);
            office.nodes.forEach(random.nextBoolean() ? office.cluster::losePower : office.cluster::kill);
            office.nodes.forEach(office.cluster::start);
        }
    }

    private static final class Faults {
        private final Office office;
        private final SimulatedCluster cluster;
        private final SimulatedNetwork network;
        private final RandomGenerator random;
        private final Map<Integer, SimulatedDisk> backups = new HashMap<>();
        /** The promise covers one lost disk at a time: this node has not yet been seen to recover from its loss. */
        private int lostDisk = -1;

        Faults(Office office) {
            this.office = office;
            this.cluster = office.cluster;
            this.network = office.simulation.network();
            this.random = office.simulation.newRandom();
        }

        void run() {
            for (int fault = 0; fault < FAULTS; fault++) {
                if (lostDisk >= 0 && office.isReady(lostDisk)) {
                    lostDisk = -1;
                }
                inject(random.nextInt(3));
                office.run(random.nextBoolean() ? random.nextDouble(0.05) : random.nextDouble(3));
                if (random.nextInt(3) == 0) {
                    mend();
                    office.run(random.nextDouble(2));
                }
            }
            network.set(Conditions.CALM);
            office.nodes.forEach(node -> cluster.disk(node).keepPower());
            mend();
        }

        private void inject(int node) {
            switch (random.nextInt(15)) {
                case 0 -> cluster.kill(node);
                case 1 -> cluster.losePower(node);
                case 2, 3 -> cluster.losePowerAtChange(node, random.nextInt(1, 200));
                case 4 -> office.nodes.forEach(cluster::losePower);
                case 5 -> cluster.process(node).pause();
                case 6 -> network.isolate(node);
                case 7 -> network.cut(node, (node + random.nextInt(1, 3)) % 3);
                case 8 -> network.set(random.nextBoolean() ? Conditions.ROUGH : Conditions.CALM);
                case 9 -> backups.put(node, cluster.disk(node).backUp());
                case 10, 11 -> loseDisk(node);
                case 12, 13 -> cluster.delaySyncs(node, Duration.ofMillis(random.nextInt(1 << random.nextInt(4, 13))));
                default -> {
                    cluster.kill(node);
                    cluster.start(node);
                }
            }
        }

        private void loseDisk(int node) {
            if (lostDisk >= 0 && lostDisk != node) {
                return;
            }
            lostDisk = node;
            cluster.kill(node);
            if (backups.containsKey(node) && random.nextBoolean()) {
                cluster.disk(node).restore(backups.get(node));
            } else {
                cluster.disk(node).wipe();
            }
            if (random.nextBoolean()) {
                cluster.start(node);
            }
        }

        private void mend() {
            network.heal();
            for (int node : office.nodes) {
                cluster.delaySyncs(node, Duration.ZERO);
                if (cluster.process(node).isAlive()) {
                    cluster.process(node).resume();
                } else {
                    cluster.start(node);
                }
            }
        }
    }
}
