package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import larkspur.directory.GroupPlacements;
import larkspur.directory.Location;
import larkspur.directory.v1.DirectoryMessage;
import larkspur.directory.v1.GroupPlacement;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.replication.v1.Envelope;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.Tap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three machines run two nodes each. Node 3 is drained, so its replicas move to node 0 on the same machine. The directory stops hearing node 4
 * before it has heard that node 0 votes, and so takes the move back for a stand-in.
 */
class StandInDuringAMoveTest {
    private static final int DRAINED = 3;
    private static final int SIBLING = 0;
    private static final int UNHEARD = 4;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Keeps a group that has four voters from going on, and the directory from hearing of them. */
    private static final class FourVoters implements Plant {
        final Set<String> stores = new HashSet<>();
        boolean holding;

        @Override
        public Network network(int node, Network network, Loop loop) {
            return new Tap(network, (_, _, message) -> holding ? held(message) : message);
        }

        private MessageLite held(MessageLite message) {
            if (message instanceof Envelope envelope && envelope.hasRaft()) {
                if (VoterWatch.changesIn(envelope).stream().anyMatch(members -> members.getVotersCount() == 4)) {
                    stores.add(envelope.getStore());
                }
                Envelope.Builder unwilling = envelope.toBuilder();
                unwilling.getRaftBuilder().setCanLead(false);
                return stores.contains(envelope.getStore()) ? unwilling.build() : message;
            }
            if (message instanceof DirectoryMessage sent && sent.hasHeartbeat()) {
                DirectoryMessage.Builder unreported = sent.toBuilder();
                unreported.getHeartbeatBuilder().clearReports();
                return unreported.build();
            }
            return message;
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theVotersStayOnSeparateMachines(boolean unheardNodeDies) {
        FourVoters plant = new FourVoters();
        Plan plan = Plan.scripted(
                        Collections.nCopies(6, ""),
                        6,
                        1000,
                        Duration.ofMinutes(15),
                        Duration.ofSeconds(1),
                        SimulatedCluster.SMALL,
                        30)
                .onMachines(List.of("a", "b", "c", "a", "b", "c"));
        Shop.run(plan, plant, shop -> {
            Fleet fleet = shop.world.fleet;
            shop.place(10);
            plant.holding = true;
            shop.world.caretaker.wish(DRAINED, Caretaker.Wish.DRAINED);
            shop.world.simulation.runUntil(() -> !plant.stores.isEmpty(), PATIENCE);
            shop.idle(1);

            fleet.setKeptFromNews(UNHEARD, true);
            Predicate<GroupPlacement> takenBack = group -> group.getHomeList().contains(DRAINED)
                    && plant.stores.contains(GroupPlacements.idOf(group).toString());
            shop.world.simulation.runUntil(
                    () -> fleet.newestMap().groupPlacements().stream().anyMatch(takenBack), PATIENCE);
            shop.idle(1);
            if (unheardNodeDies) {
                fleet.cluster().kill(UNHEARD);
            }
            plant.holding = false;
            shop.idle(10);

            assertThat(fleet.replicas(DRAINED)).isNotEmpty().allSatisfy(replica -> {
                List<Integer> voters = replica.members().getVotersList();
                assertThat(Location.areOnSeparateMachines(voters.stream()
                                .map(fleet.map(SIBLING)::locationOf)
                                .toList()))
                        .as("the voters %s of %s are on separate machines", voters, replica.id())
                        .isTrue();
            });
            shop.place(10);
            fleet.setKeptFromNews(UNHEARD, false);
            fleet.startIfDead(UNHEARD);
        });
    }
}
