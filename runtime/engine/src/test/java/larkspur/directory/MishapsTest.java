package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.News;
import larkspur.directory.v1.NodeRecord;
import larkspur.replication.Stores;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What seeds of the whole cluster's simulation once broke. */
class MishapsTest {
    /** Its one group is on nodes 0 to 2. */
    private static ClusterMap clusterMapOf(int nodes) {
        ClusterMap clusterMap = new ClusterMap(
                new Founding(IntStream.range(0, 3).mapToObj(Town::profile).toList(), 1, List.of(), Map.of()));
        IntStream.range(3, nodes)
                .forEach(node ->
                        clusterMap.put(NodeRecord.newBuilder().setNode(node).build()));
        return clusterMap;
    }

    private static Commands.Ruling judge(ClusterMap clusterMap, Command.Builder command) {
        return Commands.judge(clusterMap, command.build());
    }

    @Test
    void aNewNodeThatMissedTheLeadersQuestionsIsStillAdded() {
        Town town = new Town(1, 3);
        town.loseAsksTo.add(3);
        town.join(0, 3);
        // Its own are answered, which gives the leader no cause to ask again.
        town.run(15);
        town.loseAsksTo.clear();
        town.awaitSettledOn(0, 1, 2, 3);
    }

    @Test
    void aLeaderThatHearsOnlyItsLearnerGivesWay() {
        Town town = new Town(1, 3);
        town.neverCaughtUp.add(3);
        town.join(0, 3);
        town.run(15);
        Stores.ReplicaStatus moving = town.cluster.stores(3).status().stream()
                .filter(replica -> replica.members().getLearnersList().contains(3))
                .findFirst()
                .orElseThrow();
        int leader = Objects.requireNonNull(moving.leadership()).node();

        // They still hear its heartbeats, so they won't stand until it stops.
        List.of(1, 2).forEach(step -> town.simulation.network().cut((leader + step) % 3, leader));
        town.run(10);
        assertThat(town.cluster.stores((leader + 1) % 3).leadership(moving.id()))
                .isNotNull()
                .extracting(Stores.Leadership::node)
                .isNotEqualTo(leader);
    }

    @Test
    void anEmptyNodeThatAnEarlierDrainNeedsIsNotDrained() {
        ClusterMap clusterMap = clusterMapOf(4);
        assertThat(judge(clusterMap, Command.newBuilder().setDrain(3))).isInstanceOf(Commands.Granted.class);

        clusterMap.put(clusterMap.seats().get(0).toBuilder()
                .setState(NodeRecord.State.DRAINING)
                .build());
        assertThat(judge(clusterMap, Command.newBuilder().setDrain(3))).isInstanceOf(Commands.Refused.class);
    }

    @Test
    void aNodeThatAnOldPlanMayStillAddIsNeededUntilTheGroupFollowsANewOne() {
        GroupPlacement groupPlacement = clusterMapOf(5).groupPlacement(Directory.GROUP);
        groupPlacement =
                GroupPlacements.retarget(groupPlacement, List.of(0, 1, 3), 1).build();
        GroupPlacement.Builder moved = GroupPlacements.retarget(groupPlacement, List.of(0, 1, 4), 2);
        assertThat(GroupPlacements.nodesNeededBy(moved.build())).contains(3);

        moved.getRecordedBuilder().addLearners(4).setPlan(2);
        assertThat(GroupPlacements.nodesNeededBy(moved.build())).containsExactlyInAnyOrder(0, 1, 2, 4);
    }

    @Test
    void aNodeThatAMoveWasCalledOffToIsNeededUntilTheGroupHasSaidSo() {
        GroupPlacement groupPlacement = GroupPlacements.retarget(
                        clusterMapOf(4).groupPlacement(Directory.GROUP), List.of(0, 1, 3), 1)
                .build();
        assertThat(GroupPlacements.nodesNeededBy(GroupPlacements.retarget(groupPlacement, List.of(0, 1, 2), 2)
                        .build()))
                .contains(3);

        Town town = new Town(1, 3);
        town.loseAsksTo.add(3);
        town.join(0, 3);
        town.simulation.runUntil(
                () -> town.clusterMap(0).groupPlacements().stream()
                        .anyMatch(each -> each.getTargetList().contains(3)),
                Duration.ofMinutes(1));
        DirectoryTest.drain(town, 0, 3);
        town.awaitSettledOn(0, 1, 2);
        town.run(5);
        assertThat(town.clusterMap(0).groupPlacements())
                .noneMatch(each -> GroupPlacements.nodesNeededBy(each).contains(3));
    }

    @Test
    void aClusterWhoseDirectoryIsOnNodesThatJoinedStartsAtNewAddresses() {
        Town town = DirectoryTest.movedHouse(new Town(1, 3));
        IntStream.range(0, 6).forEach(town.cluster::kill);
        town.moved.addAll(List.of(3, 4, 5));
        IntStream.range(0, 6).forEach(town.cluster::start);
        town.awaitSettledOn(3, 4, 5);
        town.run(5);
        assertThat(town.clusterMap(3).seats().get(4).getProfile().getPeer()).isEqualTo("elsewhere4");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aDrainThatBeginsJustAfterANodeHasDiedHoldsUpNoRepair(int dead) {
        int drained = (dead + 1) % 5;
        Integer[] left = IntStream.range(0, 5)
                .filter(node -> node != dead && node != drained)
                .boxed()
                .toArray(Integer[]::new);
        Town town = new Town(1, 5, 24);
        town.awaitSettledOn(0, 1, 2, 3, 4);
        town.cluster.kill(dead);
        DirectoryTest.drain(town, left[0], drained);
        town.awaitSettledOn(left);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void twoDrainsEndThoughOneOfTheNodesIsDead(int dead) {
        Town town = new Town(1, 6, 24);
        town.awaitSettledOn(0, 1, 2, 3, 4, 5);
        int drained = (dead + 1) % 3;
        Integer[] left = IntStream.range(0, 6)
                .filter(node -> node != dead && node != drained)
                .boxed()
                .toArray(Integer[]::new);
        town.cluster.kill(dead);
        DirectoryTest.drain(town, 5, dead);
        DirectoryTest.drain(town, 5, drained);
        town.awaitSettledOn(left);
    }

    /** For a moment it still counts as present, so moves begin that keep it, and their learners wait for it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void twoDrainsEndThoughOneOfTheNodesDiesInMidMove(int dead) {
        Town town = new Town(1, 3, 24);
        List.of(3, 4, 5).forEach(node -> town.join(0, node));
        List.of(0, 1, 2).forEach(node -> DirectoryTest.drain(town, 0, node));
        town.simulation.runUntil(() -> town.cluster.stores(3).status().size() > 3, Duration.ofMinutes(1));
        town.cluster.kill(dead);
        town.awaitSettledOn(3, 4, 5);
    }

    /** Node 3 has heard of node 2's epochs from before it left. No member that it meets on its return has. */
    @Test
    void aFormerMemberDoesNotUnseatANodeThatCameBackOnANewDisk() {
        Town town = new Town(1, 3);
        town.cluster.kill(2);
        town.cluster.start(2);
        List<Integer> hosts = new ArrayList<>(List.of(2, 0, 1));
        for (int node = 3; node <= 5; node++) {
            town.join(0, node);
            DirectoryTest.drain(town, node, hosts.removeFirst());
            hosts.add(node);
            town.awaitSettledOn(hosts.toArray(Integer[]::new));
        }
        town.destroy(2);
        town.cluster.start(2);
        town.run(10);
        town.cluster.kill(3);
        town.submit(4, Command.newBuilder().setResume(2));
        town.awaitSettledOn(2, 4, 5);

        town.cluster.kill(5);
        town.run(3);
        town.cluster.start(3);
        town.awaitSettledOn(2, 3, 4);
    }

    @Test
    void aDeathDuringADrainWithNoSpareNodeLeavesTheOthersReady() {
        Town town = new Town(1, 4, 12);
        town.awaitSettledOn(0, 1, 2, 3);
        DirectoryTest.drain(town, 0, 3);
        town.cluster.kill(1);
        town.run(60);

        assertThat(Stream.of(0, 2).flatMap(node -> town.cluster.stores(node).status().stream()))
                .allMatch(Stores.ReplicaStatus::ready);
    }

    @Test
    void aNodeThatTheDirectoryStillHearsIsNotDeclaredGone() {
        Town town = new Town(1, 3);
        town.awaitSettledOn(0, 1, 2);
        int leader = town.clusterMap(0).groupPlacement(Directory.GROUP).getTarget(0);
        int alive = (leader + 1) % 3;

        assertThat(town.submit((leader + 2) % 3, Command.newBuilder().setDeclareGone(alive)))
                .isEqualTo(new Directory.Refused(Directory.stillAnswers(alive)));
    }

    @Test
    void aVoterIsNotDeclaredGoneWhileAnotherMayHaveBeenRemoved() {
        ClusterMap clusterMap = clusterMapOf(4);
        assertThat(judge(clusterMap, Command.newBuilder().setDeclareGone(1))).isInstanceOf(Commands.Granted.class);

        clusterMap.put(clusterMap.groupPlacement(Directory.GROUP).toBuilder()
                .setTarget(0, 3)
                .build());
        assertThat(judge(clusterMap, Command.newBuilder().setDeclareGone(1))).isInstanceOf(Commands.Refused.class);
        assertThat(judge(clusterMap, Command.newBuilder().setDeclareGone(0))).isInstanceOf(Commands.Granted.class);
    }

    @Test
    void aNodeThatComesBackBeforeItIsDeclaredGoneIsHeardAgain() {
        Town town = new Town(1, 3);
        town.destroy(0);
        town.cluster.kill(1);
        assertThat(town.submit(2, Command.newBuilder().setDeclareGone(0))).isEqualTo(new Directory.NoAnswer());

        town.cluster.start(0);
        town.cluster.start(1);
        town.awaitSettledOn(0, 1, 2);
    }

    @Test
    void aTrioThatReturnsWithEmptyDisksDoesNotFoundItsOldGroupsAgain() {
        Town town = new Town(1, 6);
        List<Integer> trio = List.of(0, 1, 2);
        trio.forEach(node -> town.submit(3, Command.newBuilder().setDrain(node)));
        town.awaitSettledOn(3, 4, 5);

        trio.forEach(town::destroy);
        trio.forEach(town.cluster::start);
        town.run(10);
        assertThat(trio).allMatch(node -> town.cluster.stores(node).status().isEmpty());
        town.awaitCounting();
    }

    @Test
    void damageToAnyByteOfTheMapLeavesTheFoundingOne() {
        News map = News.newBuilder().setVersion(7).build();
        for (int offset = 0; offset < Integer.BYTES + 1 + map.getSerializedSize(); offset++) {
            SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
            MapFile.save(disk, map);
            assertThat(MapFile.load(disk)).isEqualTo(map);

            disk.flipBit("map/" + disk.list("map").getFirst(), offset);
            assertThat(MapFile.load(disk)).isEqualTo(News.getDefaultInstance());
        }
    }
}
