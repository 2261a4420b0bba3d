package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Profile;
import larkspur.replication.GroupId;
import larkspur.replication.v1.Membership;
import org.junit.jupiter.api.Test;

class MoverTest {
    private static final int GONE = 1;

    private final ClusterMap map = new ClusterMap(
            new Founding(IntStream.range(0, 5).mapToObj(Town::profile).toList(), 1, List.of("orders"), Map.of()));

    /** The steps of the directory's group and the shard's, which are in the same state. */
    private Map<GroupId, List<Integer>> steps(
            Membership.Builder members, List<Integer> target, List<Integer> goal, Predicate<Integer> present) {
        map.put(map.seats().get(GONE).toBuilder()
                .setState(NodeRecord.State.GONE)
                .build());
        List.copyOf(map.groupPlacements())
                .forEach(group -> map.put(group.toBuilder()
                        .setRecorded(members)
                        .clearTarget()
                        .addAllTarget(target)
                        .setUnfinished(true)
                        .build()));
        return new Mover(map, present, node -> node == GONE, Set.of(), Set.of())
                .steps(
                        map.groupPlacements().stream().collect(Collectors.toMap(GroupPlacements::idOf, _ -> goal)),
                        true);
    }

    private static Membership.Builder survivors() {
        return Membership.newBuilder().addVoters(2).addVoters(0);
    }

    @Test
    void aGoneNodeIsReplacedBeforeOneThatIsOnlySilent() {
        var steps = steps(survivors(), List.of(2, GONE, 0), List.of(2, 3, 4), node -> node > GONE);

        assertThat(steps.values()).containsExactly(List.of(2, 0, 3), List.of(2, 0, 3));
    }

    /** The layout of a seed in which nodes 6 and 9 took turns at leading the directory, and no drain ended. */
    @Test
    void drainsEndThoughEachNewLeaderOfTheDirectoryPlansAnew() {
        ClusterMap fleet = new ClusterMap(
                new Founding(Collections.nCopies(10, Profile.getDefaultInstance()), 5, List.of("orders"), Map.of()));
        List<Integer> draining = List.of(0, 2, 5, 7);
        draining.forEach(node -> fleet.put(fleet.seats().get(node).toBuilder()
                .setState(NodeRecord.State.DRAINING)
                .build()));
        Iterator<List<Integer>> targets = List.of(
                        List.of(6, 3, 4),
                        List.of(1, 8, 9),
                        List.of(3, 4, 5),
                        List.of(0, 1, 2),
                        List.of(3, 4, 5),
                        List.of(0, 1, 8))
                .iterator();
        List.copyOf(fleet.groupPlacements()).forEach(group -> arrive(fleet, group, targets.next()));

        for (int term = 0; term < 20; term++) {
            leadForATerm(fleet);
        }

        assertThat(fleet.groupPlacements())
                .flatMap(GroupPlacement::getTargetList)
                .doesNotContainAnyElementsOf(draining);
    }

    /** Each step ends before the next round. */
    private static void leadForATerm(ClusterMap fleet) {
        int leader = fleet.groupPlacement(Directory.GROUP).getTarget(0);
        Map<GroupId, List<Integer>> goals = Planner.goals(fleet, Set.of(), Set.of(), Map.of());
        for (int round = 0; round < 20 && fleet.groupPlacement(Directory.GROUP).getTarget(0) == leader; round++) {
            List.copyOf(fleet.groupPlacements())
                    .forEach(group -> fleet.put(group.toBuilder()
                            .setUnfinished(!group.getTargetList().equals(goals.get(GroupPlacements.idOf(group))))
                            .build()));
            new Mover(fleet, _ -> true, _ -> false, Set.of(), Set.of())
                    .steps(goals, false)
                    .forEach((group, target) -> arrive(fleet, fleet.groupPlacement(group), target));
        }
    }

    private static void arrive(ClusterMap fleet, GroupPlacement group, List<Integer> target) {
        fleet.put(group.toBuilder()
                .clearTarget()
                .addAllTarget(target)
                .setRecorded(Membership.newBuilder().addAllVoters(target))
                .build());
    }

    @Test
    void movesThatWaitBehindAGoneLearnerDoNotUseUpTheTurnsOfTheirOwnRepairs() {
        var steps = steps(survivors().addLearners(GONE), List.of(2, GONE, 3), List.of(2, 3, 4), node -> node != GONE);

        assertThat(steps.values()).containsExactly(List.of(2, 3, 4), List.of(2, 3, 4));
    }
}
