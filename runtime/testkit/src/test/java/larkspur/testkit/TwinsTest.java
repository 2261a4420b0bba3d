package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import larkspur.testkit.SimulatedCluster.Twin;
import larkspur.testkit.SimulatedNetwork.Conditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Two processes claim one node's number. The clerks fail a test as soon as an acknowledged write is missing. */
class TwinsTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;

    /** What befalls B, which is the only peer left to know of C's second process. */
    enum Witness {
        STAYS_UP,
        RESTARTS,
        LOSES_ITS_DISK
    }

    private static Office running(long seed) {
        Office office = new Office(seed, 3, Office.TINY);
        office.awaitLeader(A);
        office.run(1);
        return office;
    }

    /** The first process is deaf too, as one is whose connections have been closed. */
    private static Twin freezeAndReplace(Office office, int node, SimulatedDisk disk) {
        office.cluster.process(node).pause();
        Twin first = office.cluster.startTwin(node, disk);
        office.awaitReady(node);
        return first;
    }

    /** Commits on A and C's second process alone, ends both, and thaws the first. */
    private static void loseBothCopiesAndThaw(Office office, Twin first) {
        office.awaitLeader(A);
        office.simulation.network().isolate(B);
        office.run(2);
        office.cluster.kill(A);
        office.cluster.revertTo(first);
        office.simulation.network().heal();
        first.process().resume();
    }

    private static void assertWaitsForAAndLosesNothing(Office office) {
        int answers = office.answers();
        office.run(10);
        assertThat(office.answers()).isEqualTo(answers);
        assertThat(office.status(C))
                .allSatisfy(replica -> assertThat(replica.waitingFor()).isEqualTo(List.of(A)));
        office.cluster.start(A);
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @EnumSource
    void aThawedProcessWaitsForWhatItsCopyAcknowledged(Witness witness) {
        Office office = running(1);
        Twin first = freezeAndReplace(office, C, office.cluster.disk(C).backUp());
        if (witness != Witness.STAYS_UP) {
            office.cluster.losePower(B);
            if (witness == Witness.LOSES_ITS_DISK) {
                office.cluster.disk(B).wipe();
            }
            office.cluster.start(B);
            office.awaitReady(B);
        }
        loseBothCopiesAndThaw(office, first);
        assertWaitsForAAndLosesNothing(office);
    }

    @Test
    void aThawedProcessWaitsForWhatItsReplacementOnAnEmptyDiskAcknowledged() {
        Office office = running(1);
        Twin first = freezeAndReplace(office, C, new SimulatedDisk(office.simulation.newRandom()));
        loseBothCopiesAndThaw(office, first);
        assertWaitsForAAndLosesNothing(office);
    }

    @Test
    void aPeerThatLostItsDiskDoesNotGoByTheAnswerOfAProcessThatWasReplaced() {
        Office office = running(1);
        Twin first = freezeAndReplace(office, C, office.cluster.disk(C).backUp());
        office.awaitLeader(A);
        office.simulation.network().isolate(B);
        office.run(2);
        office.cluster.kill(A);
        office.cluster.disk(A).wipe();
        office.cluster.revertTo(first);
        first.process().resume();
        office.cluster.start(A);
        office.run(1);

        // The first process has answered A. Only now can B tell A of the second, which has the last copy.
        first.process().pause();
        office.simulation.network().heal();
        office.run(10);

        assertThat(office.status(A))
                .allSatisfy(replica -> assertThat(replica.waitingFor()).isEqualTo(List.of(C)));
    }

    @Test
    void twoVotersLoseNothingIfAReplacedProcessAnswersAPeerThatLostItsDisk() {
        Office office = new Office(1, 2, Office.TINY);
        office.awaitLeader(A);
        office.started = true;
        Twin first = freezeAndReplace(office, B, office.cluster.disk(B).backUp());
        office.awaitLeader(A);
        office.run(1);
        office.cluster.kill(A);
        office.cluster.disk(A).wipe();
        office.cluster.revertTo(first);
        first.process().resume();
        office.trustsAnOnlyPeer = false;
        office.cluster.start(A);

        Throwable loss = catchThrowable(() -> office.run(10));

        assertThat(Stream.ofNullable(loss))
                .allMatch(found -> found.toString().contains("An acknowledged write is missing"));
        assertThat(loss).isNull();
    }

    @Test
    void twoVotersLoseNothingIfAReplacedProcessAnswersAPeerThatWentBackToItsFreeze() {
        Office office = new Office(1, 2, Office.TINY);
        office.awaitLeader(A);
        office.cluster.process(B).pause();
        office.run(1);
        SimulatedDisk old = office.cluster.disk(A).backUp();
        Twin first = freezeAndReplace(office, B, office.cluster.disk(B).backUp());
        office.awaitLeader(A);
        office.run(1);
        office.cluster.kill(A);
        office.cluster.disk(A).restore(old);
        office.cluster.revertTo(first);
        first.process().resume();
        office.trustsAnOnlyPeer = false;
        office.cluster.start(A);

        Throwable loss = catchThrowable(() -> office.run(10));

        assertThat(Stream.ofNullable(loss))
                .allMatch(found -> found.toString().contains("An acknowledged write is missing"));
        assertThat(loss).isNull();
        assertThat(office.cluster.stores(A).soleWitnesses()).containsExactly(B);
    }

    @Test
    void aPeerRemembersTheOrderWhenNobodyElseCanTellIt() {
        Office office = running(1);
        Twin first = freezeAndReplace(office, C, office.cluster.disk(C).backUp());
        office.cluster.revertTo(first);
        office.cluster.losePower(A);
        office.cluster.losePower(B);
        office.cluster.start(B);
        first.process().resume();
        office.run(2);
        assertThat(office.status(C))
                .allSatisfy(replica -> assertThat(replica.waitingFor()).isEqualTo(List.of(A)));
    }

    @Test
    void aLeaderThatWasReplacedDropsItsLeaderships() {
        Office office = running(1);
        List<Office.Shift> led =
                office.shifts.stream().filter(Office.Shift::isOn).toList();
        // Its followers have not had time to miss it.
        office.cluster.process(A).pause();
        Twin first = office.cluster.startTwin(A, office.cluster.disk(A).backUp());
        office.run(0.01);
        office.cluster.revertTo(first);
        first.process().resume();
        office.run(0.5);
        assertThat(led).hasSize(2).noneMatch(Office.Shift::isOn);
        office.checkEveryReplica();
    }

    @Test
    void aPeersRestartCostsALoneLeaderNothing() {
        Office office = running(1);
        int shifts = office.shifts.size();
        SimulatedDisk old = office.cluster.disk(B).backUp();
        for (int restart = 0; restart < 3; restart++) {
            office.cluster.kill(B);
            office.cluster.disk(B).restore(old);
            office.cluster.start(B);
            office.awaitReady(B);
        }
        assertThat(office.shifts).hasSize(shifts);
    }

    /** Neither process is stopped here, as the real network would stop one, so they go on displacing each other. */
    @ParameterizedTest
    @MethodSource("larkspur.testkit.RandomFaultsTest#seeds")
    void twoThatRunAtOnceLoseNothing(long seed) {
        Office office = running(seed);
        RandomGenerator random = office.simulation.newRandom();
        SimulatedNetwork network = office.simulation.network();
        int node = random.nextInt(3);
        Twin first = office.cluster.startTwin(node, office.cluster.disk(node).backUp());
        List<SimulatedProcess> both = List.of(first.process(), office.cluster.process(node));
        for (int fault = 0; fault < 30; fault++) {
            int peer = (node + random.nextInt(1, 3)) % 3;
            switch (random.nextInt(7)) {
                case 0 -> both.get(random.nextInt(2)).pause();
                case 1, 2 -> both.forEach(SimulatedProcess::resume);
                case 3 -> network.isolate(peer);
                case 4 -> network.heal();
                case 5 ->
                    network.set(
                            new Conditions(Duration.ofMillis(1), Duration.ofMillis(random.nextInt(300)), 0.03, 0.1));
                default -> {
                    office.cluster.losePower(peer);
                    office.cluster.start(peer);
                }
            }
            office.run(random.nextDouble(1.5));
        }
        network.heal();
        network.set(Conditions.CALM);
        office.cluster.revertTo(first);
        first.process().resume();
        office.run(2);
        office.checkEveryReplica();
    }
}
