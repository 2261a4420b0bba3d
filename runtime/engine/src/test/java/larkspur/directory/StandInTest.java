package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;
import larkspur.replication.GroupId;
import larkspur.replication.Stores;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twelve nodes on six machines in three zones, of which nodes, machines and zones fall silent. */
class StandInTest {
    private static final Integer[] ALL = IntStream.range(0, 12).boxed().toArray(Integer[]::new);
    private static final List<Integer> ZONE_0 = List.of(0, 3, 6, 9);
    private static final Duration BRIEFLY = Duration.ofSeconds(3);

    private final Town town = new Town(1, 12, 12);

    @BeforeEach
    void nameZonesAndMachines() {
        for (int node : ALL) {
            town.locations.put(node, new Location("z" + node % 3, "m" + node % 6));
            town.cluster.kill(node);
        }
        List.of(ALL).forEach(town.cluster::start);
        town.run(10);
        town.awaitSettledOn(ALL);
    }

    @Test
    void aNodeRestartsBesideAPeerThatDiedSecondsAgo() {
        town.cluster.kill(3);
        town.run(5);

        restart(4);
        assertThat(map().stateOf(3)).isEqualTo(NodeRecord.State.ACTIVE);
    }

    @Test
    void aLostZoneIsAwaitedAndNothingIsCopiedWhenItGoesOrReturns() {
        Map<GroupId, Set<Integer>> before = voters();
        Set<String> replicas = town.replicas();
        town.dataSentTo.clear();
        ZONE_0.forEach(town.cluster::losePower);
        town.run(5 * (int) Town.REPAIR_AFTER.toSeconds());

        assertThat(map().groupPlacements()).allSatisfy(group -> {
            assertThat(group.getRecorded().getVotersList()).hasSize(2);
            assertThat(group.getRecorded().getLearnersList()).hasSize(1);
            assertThat(map().areOnSeparateMachines(GroupPlacements.nodesOf(group)))
                    .isTrue();
        });
        List.of(1, 2, 4, 11).forEach(this::restart);
        for (int node : List.of(1, 2, 4, 5, 7, 8, 10, 11)) {
            assertThat(town.cluster.stores(node).status())
                    .as("the replicas with data on node %d", node)
                    .allMatch(replica ->
                            before.getOrDefault(replica.id(), Set.of()).contains(node));
        }

        // Half of the zone is back well before the rest.
        List.of(0, 6).forEach(town.cluster::start);
        town.simulation.runUntil(
                () -> {
                    assertThat(town.cluster.stores(0).status())
                            .extracting(Stores.ReplicaStatus::commitIndex)
                            .doesNotContain(0L);
                    return town.cluster.stores(0).status().stream().allMatch(Stores.ReplicaStatus::ready);
                },
                Duration.ofSeconds(5));
        List.of(3, 9).forEach(town.cluster::start);
        town.awaitSettledOn(ALL);
        assertThat(voters()).isEqualTo(before);
        assertThat(town.dataSentTo).isSubsetOf(replicas);
    }

    @Test
    void aZoneThatStaysAwayIsRebuiltInTheEnd() {
        town.idle = true;
        ZONE_0.forEach(town.cluster::kill);
        town.run(RollCall.ZONE_PATIENCE * (int) Town.REPAIR_AFTER.toSeconds());
        town.idle = false;

        town.awaitSettledOn(1, 2, 4, 5, 7, 8, 10, 11);
        assertThat(map().groupPlacements()).allMatch(group -> map().areOnSeparateMachines(group.getTargetList()));
    }

    @Test
    void aLostMachineIsRebuiltInItsZone() {
        List.of(0, 6).forEach(town.cluster::kill);
        town.run(2 * (int) Town.REPAIR_AFTER.toSeconds());

        town.awaitSettledOn(1, 2, 3, 4, 5, 7, 8, 9, 10, 11);
        assertThat(voters().values()).allSatisfy(nodes -> assertThat(nodes).containsAnyOf(3, 9));
    }

    @Test
    void theFirstNodesReturnMakesUpForASecondDeath() {
        town.cluster.process(3).pause();
        town.run(6);
        town.destroy(4);
        town.cluster.process(3).resume();
        town.run(5);
        assertThat(town.cluster.stores(5).status()).isNotEmpty().allMatch(replica -> replica.leadership() != null);
        assertThat(town.awaitCounting()).isLessThan(BRIEFLY);

        town.cluster.start(4);
        town.awaitSettledOn(ALL);
    }

    @Test
    void aStandInThatDiesIsReplaced() {
        ZONE_0.forEach(town.cluster::kill);
        town.run(8);
        GroupPlacement group = map().groupPlacement(new GroupId("count", 0));
        int standIn = group.getTarget(2);

        town.cluster.kill(standIn);
        town.run(8);

        assertThat(map().groupPlacement(new GroupId("count", 0)).getRecorded().getLearnersList())
                .hasSize(1)
                .doesNotContain(standIn);
    }

    @Test
    void aLostZoneThatIsDrainedIsRebuiltAtOnce() {
        ZONE_0.forEach(town.cluster::kill);
        town.run(8);

        DirectoryTest.drain(town, 1, 3);
        town.run(20);
        assertThat(map().hasLeft(3))
                .as("while its replicas can only go to its silent zone")
                .isFalse();
        restart(1);

        List.of(0, 6, 9).forEach(node -> DirectoryTest.drain(town, 1, node));
        town.run(20);
        assertThat(ZONE_0).allMatch(map()::hasLeft);
        assertThat(voters().values()).allMatch(nodes -> nodes.size() == 3);
    }

    private void restart(int node) {
        town.cluster.losePower(node);
        town.cluster.start(node);
        assertThat(town.awaitCounting()).isLessThan(BRIEFLY);
    }

    private ClusterMap map() {
        return town.clusterMap(5);
    }

    private Map<GroupId, Set<Integer>> voters() {
        return map().groupPlacements().stream()
                .collect(Collectors.toMap(
                        GroupPlacements::idOf,
                        group -> Set.copyOf(group.getRecorded().getVotersList())));
    }
}
