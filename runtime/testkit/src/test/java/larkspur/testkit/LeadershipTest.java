package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import larkspur.platform.Loop;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Limits;
import larkspur.replication.Stores.Leadership;
import larkspur.replication.v1.Membership;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times here are the simulation's. */
class LeadershipTest {
    private static final GroupId BUSY = new GroupId("test", 0);
    private static final Limits LONG_LOG = new Limits(1 << 20, 32, 64 << 20, Duration.ofSeconds(30), 1 << 16, 1);

    private static Office settled(long seed, Limits limits) {
        Office office = new Office(seed, 3, limits);
        office.awaitLeader(0);
        office.run(1 + office.simulation.newRandom().nextDouble());
        return office;
    }

    /** How long the busy store goes without a serving leader after a fault of node 0, for each of many seeds, sorted. */
    private static long[] failoverMillis(int seeds, Consumer<Office> fault) {
        return LongStream.range(0, seeds)
                .map(seed -> {
                    Office office = settled(seed, Office.TINY);
                    fault.accept(office);
                    return office.simulation
                            .runUntil(
                                    () -> office.shifts.stream()
                                            .anyMatch(shift -> shift.store() == 0 && shift.node() != 0 && shift.isOn()),
                                    Office.PATIENCE)
                            .toMillis();
                })
                .sorted()
                .toArray();
    }

    @Test
    void aKilledLeaderIsReplacedWithoutATimeout() {
        long[] millis = failoverMillis(60, office -> office.cluster.kill(0));
        assertThat(millis[millis.length - 1]).isLessThan(10);
    }

    @Test
    void theFollowerThatLearnsLastOfAKillCostsNoFurtherRound() {
        for (int late : List.of(1, 2)) {
            long[] millis = failoverMillis(20, office -> {
                office.simulation.network().cut(0, late);
                office.cluster.kill(0);
                office.run(0.02);
                office.simulation.network().heal();
                office.simulation.network().refuse(late, 0);
            });
            assertThat(millis[millis.length - 1]).isLessThan(10);
        }
    }

    @Test
    void aFollowerThatCannotReachALiveLeaderStartsNoElection() {
        Office office = settled(1, Office.TINY);
        List<Office.Shift> before = List.copyOf(office.shifts);
        for (int alarm = 0; alarm < 100; alarm++) {
            office.simulation.network().refuse(1 + alarm / 50, 0);
            office.run(alarm == 49 ? 0.5 : 0.05);
        }
        office.run(3);
        assertThat(office.shifts).isEqualTo(before);
        office.awaitLeader(0);
    }

    @Test
    void aSilentLeaderIsReplacedInLittleOverASecond() {
        long[] millis = LongStream.range(0, 60)
                .map(seed -> {
                    Office office = settled(seed, Office.TINY);
                    office.cluster.losePower(0);
                    long stall = office.awaitAnswer(office.histories.getFirst()).toMillis();
                    office.awaitLeader(1);
                    return stall;
                })
                .sorted()
                .toArray();
        assertThat(millis[0]).isGreaterThan(1000);
        assertThat(millis[millis.length / 2]).isLessThan(1300);
        assertThat(millis[millis.length - 1]).isLessThan(2000);
    }

    @Test
    void slowSurvivorsReplaceADeadLeaderWithinTwoSeconds() {
        Duration sync = Duration.ofMillis(60);
        long[] millis = failoverMillis(40, office -> {
            office.cluster.losePower(0);
            // A slow sync blocks the loop, and holds back the tick's messages.
            office.simulation.network().set(new SimulatedNetwork.Conditions(sync, Duration.ZERO, 0, 0));
            for (int node : List.of(1, 2)) {
                keepBlocking(
                        office.simulation.loop(), office.cluster.process(node), sync, office.simulation.newRandom());
            }
        });
        assertThat(millis[millis.length - 1]).isLessThan(2000);
    }

    @Test
    void survivorsThatHaveLongBeenSlowGiveTheirElectionTime() {
        Duration sync = Duration.ofMillis(200);
        long[] millis = failoverMillis(40, office -> {
            office.simulation.network().set(new SimulatedNetwork.Conditions(sync, Duration.ZERO, 0, 0));
            for (int node : office.nodes) {
                keepBlocking(
                        office.simulation.loop(), office.cluster.process(node), sync, office.simulation.newRandom());
            }
            office.run(5);
            office.shifts.clear();
            office.cluster.kill(0);
        });
        assertThat(millis[millis.length - 1]).isLessThan(3000);
    }

    @Test
    void overloadedSurvivorsNoticeASilentLeaderWithinAFewTurns() {
        long[] millis = failoverMillis(20, office -> {
            overload(office, Duration.ofMillis(700));
            office.run(10);
            office.shifts.clear();
            office.simulation.network().isolate(0);
        });
        assertThat(millis[millis.length - 1]).isLessThan(7000);
    }

    @Test
    void aSlowFollowerCatchesUpWithABusyLeader() {
        Office office = settled(1, LONG_LOG);
        office.cluster.kill(2);
        office.run(10);
        office.cluster.start(2);
        keepBlocking(
                office.simulation.loop(),
                office.cluster.process(2),
                Duration.ofMillis(900),
                office.simulation.newRandom());
        office.run(15);
        long target = office.status(0).getFirst().commitIndex();
        office.run(3);
        assertThat(office.status(2).getFirst().commitIndex()).isGreaterThan(target);
    }

    @Test
    void overloadedNodesStillCopyASnapshotInGoodTime() {
        Office office = settled(1, new Limits(1 << 20, 32, 8 << 20, Duration.ofSeconds(2), 1 << 10, 4 << 20));
        office.run(20);
        office.cluster.kill(2);
        office.cluster.disk(2).wipe();
        office.cluster.start(2);
        overload(office, Duration.ofMillis(50));
        assertThat(office.awaitReady(2)).isLessThan(Duration.ofSeconds(15));
    }

    private static void overload(Office office, Duration turn) {
        for (int node : office.nodes) {
            keepBlocking(office.simulation.loop(), office.cluster.process(node), turn, office.simulation.newRandom());
        }
    }

    private static void keepBlocking(Loop outside, SimulatedProcess process, Duration mean, RandomGenerator random) {
        process.pause();
        outside.schedule(mean.dividedBy(2).plusNanos(random.nextLong(mean.toNanos())), () -> {
            process.resume();
            outside.schedule(Duration.ofNanos(1000), () -> keepBlocking(outside, process, mean, random));
        });
    }

    /** The turns of each node's loop take half to one and a half times as long as given. Only heartbeats keep an idle group's leader. */
    @ParameterizedTest
    @CsvSource({"400, 10", "700, 10", "900, 400", "200, 900"})
    void slowNodesKeepTheirLeader(int leadersTurnMillis, int followersTurnMillis) {
        for (int seed = 0; seed < 20; seed++) {
            Simulation simulation = new Simulation(seed);
            GroupId idle = new GroupId("idle", 0);
            SimulatedCluster cluster = new SimulatedCluster(
                    simulation,
                    (_, stores) -> stores.place(idle, Assignment.founding(List.of(0, 1, 2)), _ -> new Idler()));
            List.of(0, 1, 2).forEach(cluster::start);
            simulation.runFor(Duration.ofSeconds(5));
            Leadership before = cluster.stores(0).leadership(idle);
            for (int node = 0; node < 3; node++) {
                Duration turn = Duration.ofMillis(node == 0 ? leadersTurnMillis : followersTurnMillis);
                keepBlocking(simulation.loop(), cluster.process(node), turn, simulation.newRandom());
            }
            simulation.runFor(Duration.ofSeconds(60));
            assertThat(cluster.stores(0).leadership(idle))
                    .as("seed %d", seed)
                    .isNotNull()
                    .isEqualTo(before);
        }
    }

    @Test
    void aNodeThatReturnsTakesItsBusyGroupsBackOneAtATime() {
        Simulation simulation = new Simulation(1);
        List<Long> tookMillis = new ArrayList<>();
        List<History> histories = Stream.generate(History::new).limit(6).toList();
        SimulatedCluster cluster = new SimulatedCluster(simulation, LONG_LOG, (process, stores) -> {
            for (History history : histories) {
                stores.place(
                        new GroupId("test", histories.indexOf(history)),
                        Assignment.founding(List.of(0, 1, 2)),
                        store -> {
                            if (process.node() == 0) {
                                tookMillis.add(simulation.loop().nanoTime() / 1_000_000);
                            }
                            return new Clerk(
                                    store, process.loop(), simulation.newRandom(), history, Duration.ofMillis(20));
                        });
            }
        });
        List.of(0, 1, 2).forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(5));
        cluster.kill(0);
        simulation.runFor(Duration.ofSeconds(2));
        tookMillis.clear();
        cluster.start(0);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(tookMillis).hasSize(histories.size());
        for (int i = 1; i < tookMillis.size(); i++) {
            assertThat(tookMillis.get(i) - tookMillis.get(i - 1)).isGreaterThanOrEqualTo(500);
        }
    }

    @Test
    void aLeaderThatHearsNothingIsReplacedAfterOneTimeoutAndNotTwo() {
        long[] millis = failoverMillis(
                20,
                office -> List.of(1, 2)
                        .forEach(node -> office.simulation.network().cut(node, 0)));
        assertThat(millis[millis.length - 1]).isLessThan(1500);
    }

    @Test
    void aRollingRestartThatDoesNotWaitForLeadersToReturnLeavesNoGap() {
        for (int seed = 0; seed < 30; seed++) {
            Office office = settled(seed, LONG_LOG);
            History busy = office.histories.getFirst();
            for (int node : List.of(0, 1, 2, 1, 0)) {
                office.cluster
                        .stores(node)
                        .handOver(() -> office.simulation
                                .loop()
                                .schedule(Duration.ofMillis(20), () -> office.cluster.kill(node)));
                while (office.cluster.process(node).isAlive()) {
                    assertThat(office.awaitAnswer(busy)).isLessThan(Duration.ofMillis(200));
                }
                office.cluster.start(node);
                while (!office.isReady(node)) {
                    assertThat(office.awaitAnswer(busy)).isLessThan(Duration.ofMillis(200));
                }
            }
        }
    }

    @Test
    void pausesStartNoElection() {
        Office office = settled(1, Office.TINY);
        Leadership before = office.cluster.stores(0).leadership(BUSY);
        pause(office, 0, 0.7);
        pause(office, 1, 5);
        office.nodes.forEach(node -> office.cluster.process(node).pause());
        office.run(10);
        office.nodes.forEach(node -> office.cluster.process(node).resume());
        office.run(3);
        assertThat(office.nodes)
                .allMatch(node -> before.equals(office.cluster.stores(node).leadership(BUSY)));
    }

    private static void pause(Office office, int node, double seconds) {
        office.cluster.process(node).pause();
        office.run(seconds);
        office.cluster.process(node).resume();
        office.run(1);
    }

    @Test
    void aHandOverToASlowNodeTakesOneTerm() {
        for (int seed = 0; seed < 20; seed++) {
            Office office = settled(seed, LONG_LOG);
            int term = office.cluster.stores(0).leadership(BUSY).term();
            keepBlocking(
                    office.simulation.loop(),
                    office.cluster.process(1),
                    Duration.ofMillis(60),
                    office.simulation.newRandom());
            // Otherwise the slow node would rightly pass the group on to this one.
            office.cluster.stores(2).setWarmingUp(true);
            office.cluster.stores(0).handOver(() -> {});
            office.run(5);
            assertThat(office.cluster.stores(1).leadership(BUSY))
                    .as("seed %d", seed)
                    .isEqualTo(new Leadership(1, term + 1));
        }
    }

    @Test
    void aHandOverFinishesWhatIsInFlightAndTakesMilliseconds() {
        Office office = settled(1, Office.TINY);
        Clerk clerk = office.shifts.stream()
                .filter(shift -> shift.store() == 0 && shift.isOn())
                .findFirst()
                .orElseThrow()
                .clerk();
        office.simulation.runUntil(() -> clerk.unfinishedTasks() > 0, Office.PATIENCE);
        AtomicBoolean done = new AtomicBoolean();
        office.cluster.stores(0).handOver(() -> done.set(true));

        office.simulation.runUntil(clerk::isDeposed, Duration.ofMillis(2));
        assertThat(clerk.unfinishedTasks()).isZero();
        assertThat(office.awaitAnswer(office.histories.getFirst())).isLessThan(Duration.ofMillis(5));
        office.simulation.runUntil(done::get, Duration.ofMillis(200));
        office.run(5);
        assertThat(office.shifts).filteredOn(Office.Shift::isOn).hasSize(2).allMatch(shift -> shift.node() == 1);
    }

    @Test
    void aNodeThousandsOfEntriesBehindANewLeaderCatchesUpAndLeadsAgain() {
        Office office = settled(1, LONG_LOG);
        long before = office.status(0).getFirst().commitIndex();
        office.cluster.kill(0);
        office.run(30);
        office.cluster.stores(1).handOver(() -> {});
        office.awaitLeader(2);
        assertThat(office.status(2).getFirst().commitIndex()).isGreaterThan(before + 5000);

        office.simulation.network().set(new SimulatedNetwork.Conditions(Duration.ofMillis(5), Duration.ZERO, 0, 0));
        office.cluster.start(0);
        office.simulation.runUntil(
                () -> office.shifts.getLast().node() == 0 && office.isReady(0), Duration.ofSeconds(1));
        office.awaitLeader(0);
    }

    @Test
    void twoNodesWhoseMapsEachPreferTheOtherDoNotPassTheLeadBackAndForth() {
        Office office = settled(1, Office.TINY);
        int term = office.status(0).getFirst().leadership().term();
        Assignment later = new Assignment(
                List.of(1, 0, 2), 1, Assignment.founding(office.nodes).recorded());
        office.cluster.stores(0).place(BUSY, later, _ -> new Idler());
        office.run(2);

        assertThat(office.status(0).getFirst().leadership()).isEqualTo(new Leadership(1, term + 1));
        office.awaitAnswer(office.histories.getFirst());
    }

    @Test
    void twoFollowersWhoseMapsEachPreferThemselvesElectOne() {
        Office office = settled(1, Office.TINY);
        Assignment later = new Assignment(
                List.of(0, 2, 1), 1, Assignment.founding(office.nodes).recorded());
        office.cluster.stores(2).place(BUSY, later, _ -> new Idler());
        office.cluster.kill(0);
        office.run(0.1);

        assertThat(office.shifts).anyMatch(shift -> shift.store() == 0 && shift.isOn());
    }

    @Test
    void electionsThatAreOverDoNotCutALaterOneShort() {
        Office office = settled(1, Office.TINY);
        Membership members = Assignment.founding(office.nodes).recorded();
        for (int plan = 1; plan <= 41; plan++) {
            int heir = plan % 2;
            office.run(0.005);
            Assignment next = new Assignment(List.of(heir, 1 - heir, 2), plan, members);
            office.nodes.forEach(node -> office.cluster.stores(node).place(BUSY, next, _ -> new Idler()));
            office.simulation.runUntil(() -> office.cluster.stores(heir).leadership(BUSY) == null, Office.PATIENCE);
        }
        List.of(0, 2).forEach(node -> office.simulation.network().cut(node, 1));
        office.run(3);
        office.simulation.network().heal();
        office.run(2);

        assertThat(office.status(1).getFirst().leadership().term())
                .as("41 hand-overs, and at most four elections a second")
                .isBetween(41, 60);
    }

    @Test
    void idleGroupsShareTheirHeartbeats() {
        Simulation simulation = new Simulation(1);
        SimulatedCluster cluster = new SimulatedCluster(simulation, (_, stores) -> {
            for (int shard = 0; shard < 100; shard++) {
                stores.place(new GroupId("idle", shard), Assignment.founding(List.of(0, 1, 2)), _ -> new Idler());
            }
        });
        List.of(0, 1, 2).forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(5));
        long before = simulation.network().packetsSent();
        simulation.runFor(Duration.ofSeconds(10));
        // Four heartbeats a second, to two followers, and their replies.
        assertThat(simulation.network().packetsSent() - before).isEqualTo(10 * 4 * 2 * 2);
    }
}
