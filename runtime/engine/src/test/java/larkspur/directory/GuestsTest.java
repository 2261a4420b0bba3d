package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.GroupPlacement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two trios lead two shards on each node. Node 0 is slow, and a third shard is too much for either of its heirs. */
class GuestsTest {
    private static final Integer[] ALL = {0, 1, 2, 3, 4, 5};
    private static final List<Integer> OTHER_TRIO = List.of(3, 4, 5);

    private final Town town = new Town(1, 6, 12);
    private Set<String> replicas = Set.of();

    @BeforeEach
    void start() {
        town.awaitSettledOn(ALL);
        town.run(10);
        replicas = town.replicas();
        assertThat(replicas).contains("count-0 on 0", "count-0 on 1", "count-0 on 2");
    }

    @Test
    void nodesWithRoomLeadTheSlowNodesShardsUntilTheLoadHasGone() {
        slowDownNodeZero(6);
        town.run(90);

        assertThat(led().subList(0, 3)).containsExactly(0L, 2L, 2L);
        assertThat(led().subList(3, 6)).containsExactlyInAnyOrder(2L, 3L, 3L);
        assertThat(guests()).hasSize(2).allMatch(guest -> guest.getInPlaceOf() == 0);

        town.costOfACount.clear();
        town.idle = true;
        town.run(240);
        assertThat(guests()).hasSize(2);
        town.run(90);
        town.idle = false;
        town.awaitSettledOn(ALL);
        assertThat(town.replicas()).isEqualTo(replicas);
    }

    @Test
    void nothingIsCopiedIfNoNodeHasRoomForAWholeShard() {
        slowDownNodeZero(12);
        town.run(90);

        assertThat(town.replicas()).isEqualTo(replicas);
    }

    @Test
    void guestsStayThroughAChangeOfTheDirectorysLeaderButNotThroughADrain() {
        slowDownNodeZero(6);
        town.run(90);
        Set<String> withGuests = town.replicas();
        int leader = Objects.requireNonNull(town.cluster.stores(1).leadership(Directory.GROUP))
                .node();

        town.cluster.process(leader).pause();
        town.run(2);
        town.cluster.process(leader).resume();
        town.run(40);
        assertThat(town.replicas()).isEqualTo(withGuests).isNotEqualTo(replicas);

        int guest = guests().getFirst().getNode();
        town.costOfACount.clear();
        town.submit(1, Command.newBuilder().setDrain(guest));
        town.simulation.runUntil(
                () -> town.replicas().stream().noneMatch(replica -> replica.endsWith(" on " + guest)),
                Duration.ofMinutes(2));
    }

    @Test
    void aGuestIsOfTheZoneOfTheNodeThatItReplaces() {
        for (int node : ALL) {
            town.locations.put(node, new Location("z" + node % 3, "m" + node));
            town.cluster.kill(node);
        }
        List.of(ALL).forEach(town.cluster::start);
        town.run(10);
        town.awaitSettledOn(ALL);

        slowDownNodeZero(6);
        town.run(90);

        assertThat(guests()).isNotEmpty().allMatch(guest -> guest.getNode() % 3 == guest.getInPlaceOf() % 3);
    }

    /** Each shard counts 25 times a second. */
    private void slowDownNodeZero(int otherTriosMillis) {
        town.costOfACount.put(0, Duration.ofMillis(60));
        List.of(1, 2).forEach(node -> town.costOfACount.put(node, Duration.ofMillis(12)));
        OTHER_TRIO.forEach(node -> town.costOfACount.put(node, Duration.ofMillis(otherTriosMillis)));
    }

    private List<GroupPlacement.Guest> guests() {
        return town.clusterMap(1).groupPlacements().stream()
                .filter(GroupPlacement::hasGuest)
                .map(GroupPlacement::getGuest)
                .toList();
    }

    private List<Long> led() {
        return IntStream.range(0, ALL.length)
                .mapToObj(node -> town.cluster.stores(node).status().stream()
                        .filter(replica -> !replica.id().equals(Directory.GROUP))
                        .filter(replica -> replica.leadership() != null
                                && replica.leadership().node() == node)
                        .count())
                .toList();
    }
}
