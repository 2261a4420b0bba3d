package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.platform.Network;
import larkspur.platform.ShardMap;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Machine;
import larkspur.replication.Store;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Three nodes lead four groups each, whose writes take 40% of their time, and following takes 10%. Node 0 falls sick, or gets a hot group. */
class SickNodeTest {
    private static final int GROUPS = 12;
    private static final Duration WRITE_PERIOD = Duration.ofMillis(20);
    private static final Duration WRITE_COST = Duration.ofMillis(2);
    private static final Duration LIMIT = Duration.ofMillis(50);

    enum Sickness {
        STOLEN_CORE,
        QUARTER_OF_A_CORE,
        SLOW_DISK,
        SLOW_LINK
    }

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            SimulatedCluster.SMALL,
            this::losingReports,
            (process, stores) -> IntStream.range(0, GROUPS)
                    .forEach(group -> stores.place(
                            new GroupId("test", group),
                            Assignment.founding(target(group)),
                            store -> new Writer(process, group, store))));
    private final List<Integer> leaders = new ArrayList<>(Collections.nCopies(GROUPS, -1));
    private final int[] slowness = {1, 1, 1};
    private Duration costOfOtherWrites = WRITE_COST;
    private Duration costOfNodeOnesWrites = WRITE_COST;
    private int weightOfGroupZero = 1;
    private int weightOfGroupThree = 1;
    private final List<Integer> stallsIfLeading = new ArrayList<>();
    private boolean reportsAreLost;
    private int reportsStillReach = -1;
    private boolean stolen;
    private final int[] mostLed = new int[3];
    private boolean stolenInSlices;
    private int weightOfGroupsOffNodeZero = 1;
    private boolean nodeZeroRefuses;
    private int terms;
    private long slowestNanos;

    @BeforeEach
    void start() {
        IntStream.range(0, 3).forEach(cluster::start);
        run(15);
        assertThat(led()).containsExactly(4, 4, 4);
    }

    @ParameterizedTest
    @EnumSource
    void groupsLeaveASickNodeAndReturnWhenItIsWell(Sickness sickness) {
        set(sickness, true);
        assertThat(run(9)).isLessThan(Duration.ofSeconds(2));
        assertThat(led()).containsExactly(0, 6, 6);

        assertThat(run(60)).isLessThan(LIMIT);
        assertThat(terms).as("changes of leader").isEqualTo(led().getFirst());

        set(sickness, false);
        assertThat(run(15)).isLessThan(LIMIT);
        assertThat(led()).containsExactly(4, 4, 4);
    }

    @Test
    void aHotGroupStaysWhereItIsAndTheOthersMoveAway() {
        weightOfGroupZero = 8;
        run(10);
        assertThat(run(60)).isLessThan(LIMIT);
        assertThat(terms).isZero();
        assertThat(leaders).startsWith(0).containsOnlyOnce(0);
    }

    @Test
    void twoHotGroupsOfOneNodeArePartedAndStayApart() {
        weightOfGroupZero = 5;
        weightOfGroupThree = 5;
        run(25);
        assertThat(leaders.get(0)).isNotEqualTo(leaders.get(3));

        assertThat(run(90)).isLessThan(LIMIT);
        assertThat(terms).isZero();
    }

    @Test
    void aHotGroupDoesNotGoToANodeThatIsIdleBecauseItWasSlow() {
        restNodeOne();
        cluster.process(2).setSaturated(true);
        weightOfGroupZero = 9;
        weightOfGroupThree = 9;
        run(8);
        assertThat(List.of(leaders.get(0), leaders.get(3))).containsOnly(0);
    }

    @Test
    void groupsThatAreHotInSpellsArePartedEverMoreRarely() {
        int moves = 0;
        for (int spell = 0; spell < 8; spell++) {
            weightOfGroupZero = 3;
            weightOfGroupThree = 3;
            run(8);
            moves += leaders.get(0).equals(leaders.get(3)) ? 0 : 1;
            weightOfGroupZero = 1;
            weightOfGroupThree = 1;
            run(22);
        }
        assertThat(moves).isBetween(1, 3);
    }

    @Test
    void twoHotGroupsStayIfTheirHeirsAreFull() {
        IntStream.range(1, 3).forEach(node -> cluster.process(node).setSaturated(true));
        run(6);
        weightOfGroupZero = 3;
        weightOfGroupThree = 3;
        run(20);
        assertThat(terms).isZero();
    }

    @Test
    void aGroupLeavesABusyNodeBeforeItIsSlowAndReturnsOnlyWhenThereIsRoom() {
        costOfNodeOnesWrites = WRITE_COST.multipliedBy(17).dividedBy(10);
        assertThat(run(9)).isLessThan(LIMIT);
        assertThat(led().get(1)).isEqualTo(3);

        assertThat(run(120)).isLessThan(LIMIT);
        assertThat(terms).isZero();

        costOfNodeOnesWrites = WRITE_COST;
        run(10);
        assertThat(led()).containsExactly(4, 4, 4);
    }

    @Test
    void troubleThatFollowsTheGroupsDoesNotChaseThemAround() {
        set(Sickness.STOLEN_CORE, true);
        run(9);
        set(Sickness.STOLEN_CORE, false);
        stallsIfLeading.addAll(List.of(0, 1, 2));
        run(120);
        assertThat(terms).isLessThanOrEqualTo(4);
    }

    @Test
    void aNodeThatIsSlowOnlyWhileItLeadsTriesEverMoreRarely() {
        stallsIfLeading.add(0);
        run(100);
        run(150);
        assertThat(terms).isZero();
        assertThat(led()).containsExactly(0, 6, 6);
    }

    @Test
    void aNodeTakesNothingBackWhileItsHostStealsItsCore() {
        cluster.process(0).loop().load().setStolenShare(0.35);
        stallsIfLeading.add(0);
        run(10);
        assertThat(run(40)).isLessThan(LIMIT);
        assertThat(terms).isZero();

        cluster.process(0).loop().load().setStolenShare(0);
        stallsIfLeading.clear();
        run(10);
        assertThat(led()).containsExactly(4, 4, 4);
    }

    @Test
    void aSlowNodeDoesNotPassForFitWhileNoReportGetsThrough() {
        set(Sickness.SLOW_LINK, true);
        run(5);
        reportsAreLost = true;
        run(20);
        assertThat(terms).isZero();
    }

    /** A link that carries a fifth of what is sent falls behind by four seconds in each. */
    @Test
    void followersLeaveALeaderWhoseLinksFallEverFurtherBehind() {
        for (int step = 1; step <= 300; step++) {
            Duration delay = Duration.ofMillis(40L * step);
            simulation
                    .loop()
                    .schedule(
                            Duration.ofMillis(10L * step),
                            () -> simulation.network().delay(0, delay));
        }
        run(1);
        assertThat(led().getFirst()).isZero();
        assertThat(remote()).containsExactly(true, false, false);
    }

    /** Lost reports make a link look clogged. The leader then has no heir that it would choose. */
    @Test
    void oneCloggedLinkIsEnoughIfTheOtherIsSlow() {
        simulation.network().delay(0, Duration.ofMillis(100));
        reportsAreLost = true;
        reportsStillReach = 2;
        run(2);
        assertThat(led().getFirst()).isZero();
    }

    @Test
    void onlyANodeThatIsFarFromPeersWhoAreNearEachOtherIsRemote() {
        set(Sickness.SLOW_LINK, true);
        run(2);
        assertThat(remote()).containsExactly(true, false, false);

        simulation.network().delay(1, Duration.ofMillis(50));
        run(3);
        assertThat(remote()).containsOnly(false);
    }

    @Test
    void aNodeThatIsOnlyALittleSlowKeepsItsGroupsIfItsPeersAreAsBusy() {
        costOfNodeOnesWrites = WRITE_COST.multipliedBy(5).dividedBy(4);
        costOfOtherWrites = costOfNodeOnesWrites;
        run(10);
        cluster.delaySyncs(0, Duration.ofMillis(60));
        run(20);
        assertThat(terms).isZero();
    }

    @Test
    void anOverloadedNodeGivesNothingToAPeerThatLeadsHalfOfTheGroups() {
        cluster.kill(0);
        run(9);
        costOfOtherWrites = WRITE_COST.dividedBy(4);
        run(6);

        cluster.process(1).setSaturated(true);
        run(10);

        assertThat(led()).containsExactly(0, 6, 6);
    }

    @Test
    void anOverloadedNodeGivesNothingToPeersThatAreNearlyFull() {
        costOfNodeOnesWrites = WRITE_COST.multipliedBy(17).dividedBy(10);
        costOfOtherWrites = costOfNodeOnesWrites;
        run(10);
        cluster.process(0).setSaturated(true);
        run(10);
        assertThat(terms).isZero();
    }

    @Test
    void theGroupsOfTwoNodesThatAreSlowInTurnDoNotAllEndOnTheThird() {
        restNodeOne();

        cluster.process(0).loop().load().setStolenShare(0.35);
        set(Sickness.STOLEN_CORE, true);

        assertThat(mostLedBy(2, 6)).isEqualTo(6);
        assertThat(led()).containsExactly(0, 6, 6);
    }

    @Test
    void aNodeThatIsOnlyALittleSlowLeavesNoPeerWithMoreThanHalf() {
        restNodeOne();

        cluster.delaySyncs(0, Duration.ofMillis(40));

        assertThat(mostLedBy(2, 6)).isEqualTo(6);
    }

    @Test
    void aRestingNodeTakesItsGroupsBackFromABusyPeerThatLeadsMost() {
        restNodeOne();
        cluster.delaySyncs(1, Duration.ofMillis(80));
        set(Sickness.SLOW_DISK, true);
        run(3);
        assertThat(led()).containsExactly(0, 0, 12);

        cluster.delaySyncs(1, Duration.ZERO);
        cluster.process(2).setSaturated(true);
        run(4);

        assertThat(led()).containsExactly(0, 4, 8);
    }

    @Test
    void twoOverloadedPeersDoNotBothFillANodeThatHasJustWarmedUp() {
        costOfNodeOnesWrites = WRITE_COST.dividedBy(4);
        cluster.stores(1).setWarmingUp(true);
        run(10);
        cluster.process(0).setSaturated(true);
        cluster.process(2).setSaturated(true);
        run(3);

        cluster.stores(1).setWarmingUp(false);

        assertThat(mostLedBy(1, 1)).as("in its first second").isLessThanOrEqualTo(3);
        assertThat(mostLedBy(1, 3)).isEqualTo(4);
    }

    @Test
    void aFewSecondsOfTooLittleCpuMoveNothing() {
        stolenInSlices = true;
        run(4);
        assertThat(terms).isZero();

        stolenInSlices = false;
        run(10);
        assertThat(terms).isZero();
    }

    @Test
    void aNodeThatStaysShortOfCpuGivesGroupsOnlyUntilItIsNoBusierThanItsHeirs() {
        stolenInSlices = true;
        run(9);
        assertThat(led().getFirst()).isBetween(2, 3);

        assertThat(run(12)).isLessThan(LIMIT);
        assertThat(terms).isZero();
    }

    @Test
    void aNodeWithLongQueuesLeavesNoPeerWithMoreThanHalfThoughItSleepsBetweenThem() {
        cluster.kill(1);
        run(9);
        costOfOtherWrites = WRITE_COST.dividedBy(40);
        run(6);
        for (int queue = 0; queue < 30; queue++) {
            cluster.process(0).loop().schedule(Duration.ofMillis(220L * queue), () -> stealSlices(0, 40));
        }

        assertThat(mostLedBy(2, 6)).isEqualTo(6);
    }

    @Test
    void aQueueOfTwoSecondsAfterItsGroupsHaveReturnedDoesNotSendThemAwayAgain() {
        restNodeOne();
        while (led().get(1) < 4) {
            run(1);
        }
        for (int queue = 0; queue < 10; queue++) {
            cluster.process(1).loop().schedule(Duration.ofMillis(220L * queue), () -> stealSlices(1, 80));
        }

        run(10);

        assertThat(terms).isZero();
    }

    @Test
    void threeSecondsOfALongQueueMoveNothingFromANodeThatIsNoSlowerThanItsPeers() {
        costOfNodeOnesWrites = WRITE_COST.multipliedBy(11).dividedBy(10);
        costOfOtherWrites = costOfNodeOnesWrites;
        run(10);
        for (int queue = 0; queue < 36; queue++) {
            cluster.process(0).loop().schedule(Duration.ofMillis(220L * queue), () -> stealSlices(0, 45));
        }
        run(3);
        assertThat(terms).isZero();

        run(5);
        assertThat(led().getFirst()).isLessThan(4);
    }

    @Test
    void aSlowNodeThatRefusesGivesAGroupToAFastPeerThatABacklogKeepsBusy() {
        weightOfGroupsOffNodeZero = 2;
        costOfNodeOnesWrites = WRITE_COST.multipliedBy(9).dividedBy(10);
        costOfOtherWrites = costOfNodeOnesWrites;
        cluster.process(0).setSaturated(true);
        run(10);
        assertThat(terms).isZero();

        nodeZeroRefuses = true;
        run(3);
        assertThat(led().getFirst()).isEqualTo(3);
    }

    @Test
    void aNodeDoesNotCutItsRestShortToReturnToWhatHasOverloadedIt() {
        set(Sickness.QUARTER_OF_A_CORE, true);
        run(9);
        assertThat(led()).containsExactly(0, 6, 6);
        cluster.process(1).setSaturated(true);

        run(5);

        assertThat(led().getFirst()).isZero();
    }

    @Test
    void aStallMovesNothing() {
        cluster.process(0).spend(Duration.ofMillis(500));
        run(10);
        assertThat(terms).isZero();
    }

    @Test
    void nothingMovesIfAllNodesAreFull() {
        IntStream.range(0, 3).forEach(node -> cluster.process(node).setSaturated(true));
        run(30);
        assertThat(terms).isZero();
    }

    @Test
    void aSlowNodeGivesItsPeersNoMoreThanTheyHaveRoomFor() {
        costOfNodeOnesWrites = Duration.ofMillis(4);
        run(5);
        set(Sickness.SLOW_LINK, true);
        run(10);
        assertThat(run(30)).isLessThan(LIMIT);
        assertThat(led()).containsExactly(0, 4, 8);
    }

    /** Node 1 gives its groups away and is well again. The writes are so cheap that one node could lead all groups. */
    private void restNodeOne() {
        costOfNodeOnesWrites = WRITE_COST.dividedBy(3);
        costOfOtherWrites = costOfNodeOnesWrites;
        cluster.delaySyncs(1, Duration.ofMillis(80));
        run(2);
        cluster.delaySyncs(1, Duration.ZERO);
        run(7);
        assertThat(led()).containsExactly(6, 0, 6);
    }

    private int mostLedBy(int node, int seconds) {
        mostLed[node] = led().get(node);
        run(seconds);
        return mostLed[node];
    }

    private Machine losingReports(Machine machine) {
        return machine.with(
                new Tap(
                        machine.network(),
                        (to, topic, message) -> reportsAreLost
                                        && to != reportsStillReach
                                        && (to == 0 || machine.node() == 0)
                                        && topic == Network.Topic.LOAD
                                ? null
                                : message),
                machine.disk());
    }

    private void set(Sickness sickness, boolean sick) {
        switch (sickness) {
            case STOLEN_CORE -> stolen = sick;
            case QUARTER_OF_A_CORE -> slowness[0] = sick ? 4 : 1;
            case SLOW_DISK -> cluster.delaySyncs(0, Duration.ofMillis(sick ? 80 : 0));
            case SLOW_LINK -> simulation.network().delay(0, Duration.ofMillis(sick ? 50 : 0));
        }
    }

    /** Counts the terms that begin, and returns the longest time from a write's falling due to its commit. */
    private Duration run(int seconds) {
        terms = 0;
        slowestNanos = 0;
        for (int step = 0; step < 100 * seconds; step++) {
            IntStream.range(0, 3).forEach(node -> cluster.process(node).spend(Duration.ofMillis(slowness[node])));
            for (int node = 0; node < 3 && step % 10 == 0; node++) {
                boolean stalls = (stolen && node == 0) || (stallsIfLeading.contains(node) && leaders.contains(node));
                cluster.process(node).spend(Duration.ofMillis(stalls ? 33 : 0));
            }
            if (stolenInSlices && step % 10 == 0) {
                stealSlices(0, 13);
            }
            simulation.runFor(Duration.ofMillis(10));
        }
        return Duration.ofNanos(slowestNanos);
    }

    /** The node gets its turns between the slices, but no sleep. */
    private void stealSlices(int node, int count) {
        if (count > 0) {
            SimulatedProcess process = cluster.process(node);
            process.loop().schedule(Duration.ZERO, () -> {
                process.loop().load().polled(process.loop().nanoTime());
                process.spend(Duration.ofMillis(2));
                stealSlices(node, count - 1);
            });
        }
    }

    private List<Boolean> remote() {
        return IntStream.range(0, 3)
                .mapToObj(node -> cluster.stores(node).isRemote())
                .toList();
    }

    private List<Integer> led() {
        return IntStream.range(0, 3)
                .mapToObj(node -> Collections.frequency(leaders, node))
                .toList();
    }

    /** A node's groups have its two peers as their heirs in turn. */
    private static List<Integer> target(int group) {
        int step = 1 + group / 3 % 2;
        return List.of(group % 3, (group + step) % 3, (group + 2 * step) % 3);
    }

    private final class Writer implements Store.Leader {
        private final SimulatedProcess process;
        private final int group;
        private final Store store;
        private boolean deposed;

        Writer(SimulatedProcess process, int group, Store store) {
            this.process = process;
            this.group = group;
            this.store = store;
            leaders.set(group, process.node());
            mostLed[process.node()] = Math.max(mostLed[process.node()], led().get(process.node()));
            terms++;
            process.loop().execute(() -> write(process.loop().nanoTime()));
        }

        private void write(long dueNanos) {
            if (deposed) {
                return;
            }
            int weight = group == 0
                    ? weightOfGroupZero
                    : group == 3 ? weightOfGroupThree : group % 3 == 0 ? 1 : weightOfGroupsOffNodeZero;
            Duration cost = process.node() == 1 ? costOfNodeOnesWrites : costOfOtherWrites;
            process.spend(cost.multipliedBy(weight).multipliedBy(slowness[process.node()]));
            if (nodeZeroRefuses && process.node() == 0) {
                store.requestCounts().add(ShardMap.unsplit(1).rangeOf(0), 0);
                store.requestCounts().addRefused();
            }
            store.put(ByteString.copyFromUtf8("row"), ByteString.copyFrom(new byte[200 * weight]));
            store.whenCommitted(
                    () -> slowestNanos = Math.max(slowestNanos, process.loop().nanoTime() - dueNanos));
            long nextNanos = dueNanos + WRITE_PERIOD.toNanos();
            process.loop().schedule(Duration.ofNanos(nextNanos - process.loop().nanoTime()), () -> write(nextNanos));
        }

        @Override
        public void sealing() {}

        @Override
        public void deposed() {
            deposed = true;
        }
    }
}
