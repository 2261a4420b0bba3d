package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import larkspur.directory.v1.NodeRecord;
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
        return new Mover(map, present, node -> node == GONE, Set.of())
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

    @Test
    void movesThatWaitBehindAGoneLearnerDoNotUseUpTheTurnsOfTheirOwnRepairs() {
        var steps = steps(survivors().addLearners(GONE), List.of(2, GONE, 3), List.of(2, 3, 4), node -> node != GONE);

        assertThat(steps.values()).containsExactly(List.of(2, 3, 4), List.of(2, 3, 4));
    }
}
