package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Profile;
import larkspur.replication.GroupId;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private static ClusterMap founded(int nodes, int shards) {
        return new ClusterMap(new Founding(
                Collections.nCopies(nodes, Profile.getDefaultInstance()), shards, List.of("orders"), Map.of()));
    }

    private static void seat(
            ClusterMap clusterMap, int from, int to, NodeRecord.State state, IntFunction<String> zone) {
        for (int node = from; node < to; node++) {
            clusterMap.put(NodeRecord.newBuilder()
                    .setNode(node)
                    .setState(state)
                    .setProfile(Profile.newBuilder().setZone(zone.apply(node)))
                    .build());
        }
    }

    /** Moves everything to its goal, and returns how many replicas that copied. */
    private static long settle(ClusterMap clusterMap) {
        return settle(clusterMap, Map.of());
    }

    private static long settle(ClusterMap clusterMap, Map<GroupId, Integer> hot) {
        long copies = 0;
        for (var goal : Planner.goals(clusterMap, Set.of(), Set.of(), hot).entrySet()) {
            GroupPlacement groupPlacement = clusterMap.groupPlacement(goal.getKey());
            if (!goal.getKey().equals(Directory.GROUP)) {
                copies += goal.getValue().stream()
                        .filter(node -> !groupPlacement.getTargetList().contains(node))
                        .count();
            }
            clusterMap.put(groupPlacement.toBuilder()
                    .clearTarget()
                    .addAllTarget(goal.getValue())
                    .build());
        }
        return copies;
    }

    private static List<List<Integer>> targets(ClusterMap clusterMap) {
        return clusterMap.groupPlacements().stream()
                .filter(groupPlacement -> groupPlacement.getService().equals("orders"))
                .map(GroupPlacement::getTargetList)
                .toList();
    }

    private static List<List<Integer>> allTargets(ClusterMap clusterMap) {
        return clusterMap.groupPlacements().stream()
                .map(GroupPlacement::getTargetList)
                .toList();
    }

    /** The shards by themselves, and together with the directory. */
    private static void assertEven(ClusterMap clusterMap) {
        assertEven(clusterMap, targets(clusterMap));
        assertEven(clusterMap, allTargets(clusterMap));
    }

    private static void assertEven(ClusterMap clusterMap, List<List<Integer>> groups) {
        var active = clusterMap.seats().stream()
                .filter(seat -> seat.getState() == NodeRecord.State.ACTIVE)
                .map(NodeRecord::getNode)
                .toList();
        var replicas = active.stream()
                .mapToLong(node ->
                        groups.stream().filter(nodes -> nodes.contains(node)).count())
                .summaryStatistics();
        var leaders = active.stream()
                .mapToLong(node -> groups.stream()
                        .filter(nodes -> nodes.getFirst().equals(node))
                        .count())
                .summaryStatistics();
        assertThat(replicas.getMax() - replicas.getMin())
                .as("replicas of %s", groups)
                .isLessThanOrEqualTo(1);
        assertThat(leaders.getMax() - leaders.getMin())
                .as("leaders of %s", groups)
                .isLessThanOrEqualTo(1);
        assertThat(groups)
                .allSatisfy(nodes ->
                        assertThat(nodes).hasSize(3).doesNotHaveDuplicates().isSubsetOf(active));
    }

    private static int mostPeers(ClusterMap clusterMap) {
        Map<Integer, Set<Integer>> peers = new HashMap<>();
        targets(clusterMap)
                .forEach(nodes -> nodes.forEach(node ->
                        peers.computeIfAbsent(node, _ -> new HashSet<>()).addAll(nodes)));
        return peers.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
    }

    @Test
    void theFoundingMapIsPartOfTheStoredFormat() {
        assertThat(targets(founded(3, 6)).toString())
                .isEqualTo("[[0, 1, 2], [0, 2, 1], [1, 2, 0], [1, 0, 2], [2, 0, 1], [2, 1, 0]]");
        assertThat(targets(founded(7, 7)).toString())
                .isEqualTo("[[0, 1, 2], [1, 2, 0], [2, 0, 1], [3, 4, 5], [4, 5, 6], [5, 6, 3], [6, 3, 4]]");
    }

    @Test
    void anEvenClusterIsLeftAlone() {
        for (int nodes : List.of(1, 2, 3, 6, 12, 24)) {
            ClusterMap clusterMap = founded(nodes, 24);
            var before = targets(clusterMap);
            settle(clusterMap);
            assertThat(targets(clusterMap)).isEqualTo(before);
        }
    }

    @Test
    void growingCopiesOnlyWhatTheNewNodesHoldAndKeepsTrios() {
        ClusterMap clusterMap = founded(3, 24);
        seat(clusterMap, 3, 12, NodeRecord.State.ACTIVE, _ -> "");
        assertThat(settle(clusterMap)).isEqualTo(9 * 6);
        assertEven(clusterMap);
        assertThat(mostPeers(clusterMap)).isEqualTo(2);
    }

    @Test
    void aRepairCopiesOnlyWhatWasLost() {
        ClusterMap clusterMap = founded(12, 24);
        seat(clusterMap, 4, 5, NodeRecord.State.LOST, _ -> "");
        assertThat(settle(clusterMap)).isEqualTo(6);
        assertEven(clusterMap);
    }

    @Test
    void withNowhereToGoALostNodeKeepsItsPlaceAndAGoneOneDoesNot() {
        ClusterMap clusterMap = founded(3, 24);
        seat(clusterMap, 0, 1, NodeRecord.State.LOST, _ -> "");
        settle(clusterMap);
        assertThat(targets(clusterMap))
                .allSatisfy(nodes -> assertThat(nodes).hasSize(3).endsWith(0));
        seat(clusterMap, 0, 1, NodeRecord.State.GONE, _ -> "");
        settle(clusterMap);
        assertThat(targets(clusterMap)).allSatisfy(nodes -> assertThat(nodes).containsExactlyInAnyOrder(1, 2));
    }

    @Test
    void aHotGroupStaysAndGetsItsNodesToItselfUntilItCools() {
        ClusterMap clusterMap = founded(12, 24);
        settle(clusterMap);
        Map<GroupId, Integer> hot = Map.of(new GroupId("orders", 0), 16);
        List<Integer> nodes = targets(clusterMap).getFirst();

        assertThat(settle(clusterMap, hot)).isEqualTo(5 * 3);

        assertThat(targets(clusterMap))
                .filteredOn(target -> !Collections.disjoint(target, nodes))
                .containsExactly(nodes);
        assertThat(settle(clusterMap, hot)).isZero();
        settle(clusterMap);
        assertEven(clusterMap);
    }

    @Test
    void aNodeThatIsShortOfDiskIsGivenNothing() {
        ClusterMap clusterMap = founded(3, 24);
        seat(clusterMap, 3, 5, NodeRecord.State.ACTIVE, _ -> "");
        assertThat(Planner.goals(clusterMap, Set.of(3), Set.of(), Map.of()).values())
                .noneMatch(nodes -> nodes.contains(3))
                .anyMatch(nodes -> nodes.contains(4));
    }

    @Test
    void replicasTakeDifferentZonesAndShareOneOnlyWhileTheThirdIsLost() {
        ClusterMap clusterMap = founded(12, 24);
        IntFunction<String> zone = node -> "zone" + node / 4;
        Runnable distinct = () -> assertThat(targets(clusterMap))
                .allSatisfy(nodes -> assertThat(nodes.stream().map(zone::apply)).doesNotHaveDuplicates());
        seat(clusterMap, 0, 12, NodeRecord.State.ACTIVE, zone);
        settle(clusterMap);
        assertEven(clusterMap);
        distinct.run();

        seat(clusterMap, 0, 4, NodeRecord.State.LOST, zone);
        assertThat(settle(clusterMap)).isBetween(24L, 26L);
        assertEven(clusterMap);

        seat(clusterMap, 0, 4, NodeRecord.State.ACTIVE, zone);
        settle(clusterMap);
        assertEven(clusterMap);
        distinct.run();
    }

    private static void seatOnMachines(ClusterMap clusterMap, int nodes, IntFunction<String> machine) {
        for (int node = 0; node < nodes; node++) {
            clusterMap.put(NodeRecord.newBuilder()
                    .setNode(node)
                    .setVersion(1)
                    .setProfile(Profile.newBuilder().setUrl("http://" + machine.apply(node) + ":" + (8080 + node)))
                    .build());
        }
    }

    private static void setState(ClusterMap clusterMap, int from, int to, NodeRecord.State state) {
        IntStream.range(from, to)
                .forEach(node -> clusterMap.put(
                        clusterMap.seats().get(node).toBuilder().setState(state).build()));
    }

    private static void assertOnSeparateMachines(ClusterMap clusterMap) {
        assertThat(allTargets(clusterMap))
                .allMatch(nodes -> nodes.size() == 3 && clusterMap.areOnSeparateMachines(nodes));
    }

    @Test
    void wholeMachinesGetEvenSharesInTriosThatSpanThree() {
        for (int machines = 3; machines <= 12; machines++) {
            for (int each : List.of(2, 3, 6)) {
                ClusterMap clusterMap = founded(3, 2 * machines * each);
                seatOnMachines(clusterMap, machines * each, node -> "host" + node / each);
                settle(clusterMap);
                assertOnSeparateMachines(clusterMap);
                assertEven(clusterMap, targets(clusterMap));
                assertThat(settle(clusterMap)).isZero();
                if (machines * each % 3 == 0) {
                    assertThat(mostPeers(clusterMap))
                            .as("%d machines of %d", machines, each)
                            .isEqualTo(2);
                }
            }
        }
    }

    @Test
    void aMachinesShardsHaveTheirHeirsOnAllMachinesOfTheOtherZones() {
        int machines = 12;
        ClusterMap clusterMap = founded(machines, 192);
        for (int node = 0; node < 8 * machines; node++) {
            // The founders come first, and each machine's other nodes then join together.
            int machine = node < machines ? node : (node - machines) / 7;
            clusterMap.put(NodeRecord.newBuilder()
                    .setNode(node)
                    .setProfile(Profile.newBuilder().setZone("z" + machine % 3).setMachine("m" + machine))
                    .build());
        }

        assertThat(settle(clusterMap)).as("only what the new nodes hold").isEqualTo(84 * 6);

        assertThat(settle(clusterMap)).isZero();
        assertThat(mostPeers(clusterMap)).isEqualTo(2);
        Map<String, List<String>> heirs = targets(clusterMap).stream()
                .collect(Collectors.groupingBy(
                        nodes -> clusterMap.locationOf(nodes.getFirst()).machine(),
                        Collectors.mapping(
                                nodes -> clusterMap.locationOf(nodes.get(1)).machine(), Collectors.toList())));
        assertThat(heirs.values())
                .hasSize(machines)
                .allSatisfy(ofOne ->
                        assertThat(ofOne).hasSize(16).allMatch(machine -> Collections.frequency(ofOne, machine) <= 3));
    }

    @Test
    void machinesOfAnySizesNeverGetTwoReplicasOfAGroup() {
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 500; run++) {
            ClusterMap clusterMap = founded(3, random.nextInt(1, 25));
            seatOnMachines(clusterMap, random.nextInt(4, 15), node -> "host" + (node < 3 ? node : random.nextInt(5)));
            settle(clusterMap);
            assertOnSeparateMachines(clusterMap);
            assertThat(settle(clusterMap)).isZero();
        }
    }

    @Test
    void theThirdOfThreeMachinesIsNotRebuiltOnTheOtherTwo() {
        ClusterMap clusterMap = founded(3, 24);
        seatOnMachines(clusterMap, 12, node -> "host" + node / 4);
        settle(clusterMap);

        setState(clusterMap, 0, 4, NodeRecord.State.LOST);
        assertThat(settle(clusterMap)).isZero();
        assertOnSeparateMachines(clusterMap);
        assertThat(Commands.judge(clusterMap, Command.newBuilder().setDrain(4).build()))
                .isInstanceOf(Commands.Refused.class);
    }

    @Test
    void aDrainDoesNotCountOnTheMachineOfAFounderThatHasYetToNameIt() {
        ClusterMap clusterMap = founded(4, 24);
        seatOnMachines(clusterMap, 4, node -> "host" + node);
        Command drain = Command.newBuilder().setDrain(0).build();
        assertThat(Commands.judge(clusterMap, drain)).isInstanceOf(Commands.Granted.class);

        clusterMap.put(clusterMap.seats().get(3).toBuilder().setVersion(0).build());

        assertThat(Commands.judge(clusterMap, drain)).isInstanceOf(Commands.Refused.class);
    }

    @Test
    void aClusterOnTwoMachinesKeepsThreeCopiesUntilAThirdTakesOne() {
        ClusterMap clusterMap = founded(6, 24);
        seatOnMachines(clusterMap, 6, node -> "host" + node / 3);
        setState(clusterMap, 0, 1, NodeRecord.State.LOST);
        settle(clusterMap);
        assertThat(allTargets(clusterMap))
                .allSatisfy(nodes -> assertThat(nodes).hasSize(3).doesNotContain(0));

        seatOnMachines(clusterMap, 9, node -> "host" + node / 3);
        settle(clusterMap);
        assertOnSeparateMachines(clusterMap);
    }

    @Test
    void aDrainFromSixLeavesEvenTotalsWhicheverNodeGoes() {
        for (int node = 0; node < 6; node++) {
            for (int zones : List.of(1, 6)) {
                ClusterMap clusterMap = founded(3, 24);
                seat(clusterMap, 0, 6, NodeRecord.State.ACTIVE, each -> "zone" + each % zones);
                settle(clusterMap);
                seat(clusterMap, node, node + 1, NodeRecord.State.DRAINING, _ -> "");
                assertThat(settle(clusterMap))
                        .as("its own 12, and two for each of its peers")
                        .isEqualTo(16);
                assertEven(clusterMap);
            }
        }
    }

    @Test
    void totalsAreEvenWhenEachServiceHasGroupsOfItsOwn() {
        for (int nodes = 3; nodes < 20; nodes++) {
            List<Integer> all = IntStream.range(0, nodes).boxed().toList();
            ClusterMap clusterMap = new ClusterMap(new Founding(
                    Collections.nCopies(nodes, Profile.getDefaultInstance()),
                    24,
                    List.of("orders"),
                    Map.of("payment", all, "stock", all)));
            settle(clusterMap);
            assertEven(clusterMap);
        }
    }

    @Test
    void totalsAreEvenOverZonesOfEqualSize() {
        for (int zones = 2; zones <= 5; zones++) {
            for (int nodes = 2 * zones; nodes <= 30; nodes += zones) {
                ClusterMap clusterMap = founded(3, 24);
                int count = zones;
                seat(clusterMap, 0, nodes, NodeRecord.State.ACTIVE, node -> "zone" + node % count);
                settle(clusterMap);
                assertEven(clusterMap);
            }
        }
    }

    @Test
    void anyRunOfJoinsAndDrainsEndsEvenAndAtRest() {
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 300; run++) {
            ClusterMap clusterMap = founded(random.nextInt(3, 9), run % 2 == 0 ? 24 : random.nextInt(1, 40));
            for (int change = 0; change < 6; change++) {
                int size = clusterMap.seats().size();
                seat(clusterMap, size, size + random.nextInt(4), NodeRecord.State.ACTIVE, _ -> "");
                IntStream.range(3, size)
                        .filter(_ -> random.nextInt(5) == 0)
                        .forEach(node -> seat(clusterMap, node, node + 1, NodeRecord.State.DRAINING, _ -> ""));
                settle(clusterMap);
                assertEven(clusterMap);
                var settled = allTargets(clusterMap);
                settle(clusterMap);
                assertThat(allTargets(clusterMap)).isEqualTo(settled);
            }
        }
    }

    @Test
    void leadersEndEvenAndAtRestInZonesOfAnySize() {
        SplittableRandom random = new SplittableRandom(1);
        IntFunction<String> zone =
                _ -> List.of("a", "a", "b", "b", "b", "b", "b", "c").get(random.nextInt(8));
        for (int run = 0; run < 1000; run++) {
            ClusterMap clusterMap = founded(3, random.nextInt(4, 25));
            seat(clusterMap, 0, 3, NodeRecord.State.ACTIVE, zone);
            for (int nodes = 4; nodes <= 14; nodes++) {
                seat(clusterMap, nodes - 1, nodes, NodeRecord.State.ACTIVE, zone);
                settle(clusterMap);
                List<Integer> leaders =
                        targets(clusterMap).stream().map(List::getFirst).toList();
                int most = Math.ceilDiv(leaders.size(), nodes);
                assertThat(leaders).as("run %d", run).allMatch(node -> Collections.frequency(leaders, node) <= most);
                assertThat(settle(clusterMap)).isZero();
            }
        }
    }

    @Test
    void triosFormAgainAfterRepairsAndAfterGrowingOneNodeAtATime() {
        ClusterMap clusterMap = founded(3, 96);
        for (int node = 3; node < 12; node++) {
            seat(clusterMap, node, node + 1, NodeRecord.State.ACTIVE, _ -> "");
            settle(clusterMap);
        }
        assertThat(mostPeers(clusterMap)).isEqualTo(2);
        for (int node : List.of(7, 4)) {
            seat(clusterMap, node, node + 1, NodeRecord.State.LOST, _ -> "");
            settle(clusterMap);
            seat(clusterMap, node, node + 1, NodeRecord.State.ACTIVE, _ -> "");
            assertThat(settle(clusterMap)).isLessThan(32);
            assertThat(mostPeers(clusterMap)).isEqualTo(2);
            assertEven(clusterMap);
            assertThat(settle(clusterMap)).isZero();
        }
    }

    /** Each new leader of the directory plans anew. In seed 160009748822 two plans took turns at moving that leader. */
    @Test
    void plansThatMoveTheDirectorysLeaderEndThoughServicesShareTheirNodes() {
        ClusterMap clusterMap = new ClusterMap(new Founding(
                Collections.nCopies(7, Profile.getDefaultInstance()),
                7,
                List.of(),
                Map.of(
                        "intake",
                        List.of(0, 4, 2),
                        "payment",
                        List.of(0, 3, 1),
                        "shipping",
                        List.of(5, 0, 4),
                        "stock",
                        List.of(4, 2, 6))));
        for (int model : List.of(0, 4, 5, 1)) {
            clusterMap.put(clusterMap.seats().get(model).toBuilder()
                    .setNode(clusterMap.seats().size())
                    .build());
        }
        place(clusterMap, "directory", "9 5 3");
        place(clusterMap, "intake", "0 4 2, 2 0 4, 4 0 2, 7 0 8, 7 4 8, 2 7 8, 8 2 7");
        place(clusterMap, "payment", "0 3 1, 1 0 3, 3 0 1, 7 0 10, 3 10 7, 1 7 10, 10 1 7");
        place(clusterMap, "shipping", "5 0 4, 4 5 0, 0 5 4, 9 7 8, 7 8 9, 8 9 7, 5 7 9");
        place(clusterMap, "stock", "4 2 6, 4 6 2, 8 4 6, 2 4 8, 8 6 4, 6 2 8, 6 8 2");

        for (int plan = 0; plan < 4; plan++) {
            settle(clusterMap);
        }
        var settled = allTargets(clusterMap);
        settle(clusterMap);

        assertThat(allTargets(clusterMap)).isEqualTo(settled);
    }

    private static void place(ClusterMap clusterMap, String service, String targets) {
        List<String> byShard = List.of(targets.split(", ", -1));
        for (int shard = 0; shard < byShard.size(); shard++) {
            clusterMap.put(clusterMap.groupPlacement(new GroupId(service, shard)).toBuilder()
                    .clearTarget()
                    .addAllTarget(Stream.of(byShard.get(shard).split(" ", -1))
                            .map(Integer::valueOf)
                            .toList())
                    .build());
        }
    }
}
