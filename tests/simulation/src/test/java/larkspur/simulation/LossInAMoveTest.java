package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import larkspur.load.v1.Exchange;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.replication.v1.Envelope;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.Tap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 3 is drained, so its replicas move to node 0 on the same machine or in the same zone. One of the three is lost while they have four voters. */
class LossInAMoveTest {
    /** Keeps each group that has four voters from going on to three, since no follower says that it has caught up. */
    private static final class FourVoters implements Plant {
        final Set<String> stores = new HashSet<>();
        boolean holding;

        @Override
        public Network network(int node, Network network, Loop loop) {
            return new Tap(
                    network,
                    (_, _, message) -> holding && message instanceof Envelope envelope && envelope.hasRaft()
                            ? held(envelope)
                            : message);
        }

        private Envelope held(Envelope envelope) {
            if (VoterWatch.changesIn(envelope).stream().anyMatch(members -> members.getVotersCount() == 4)) {
                stores.add(envelope.getStore());
            }
            Envelope.Builder unwilling = envelope.toBuilder();
            unwilling.getRaftBuilder().setCanLead(false);
            return stores.contains(envelope.getStore()) ? unwilling.build() : envelope;
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1", "false, 2", "true, 0", "true, 1", "true, 2"})
    void everyShardTakesOrdersAndLosesNone(boolean zones, int lost) {
        FourVoters plant = new FourVoters();
        List<String> domains = List.of("a", "b", "c", "a", "b", "c");
        Plan plan = Plan.scripted(
                        zones ? domains : Collections.nCopies(6, ""),
                        6,
                        100_000,
                        Duration.ofMinutes(15),
                        Duration.ofSeconds(1),
                        SimulatedCluster.SMALL,
                        700)
                .onMachines(zones ? Collections.nCopies(6, "") : domains);
        Shop.run(plan, plant, shop -> {
            Fleet fleet = shop.world.fleet;
            plant.holding = true;
            shop.world.caretaker.wish(3, Caretaker.Wish.DRAINED);
            shop.world.simulation.runUntil(() -> !plant.stores.isEmpty(), Duration.ofSeconds(30));
            shop.sell(1);

            List.of(lost, lost + 3).forEach(fleet.cluster()::losePower);
            shop.idle(3);
            List<Exchange> placed = shop.place(40);
            plant.holding = false;
            shop.idle(3);

            assertThat(shop.read(placed)).hasSize(40);
            assertThat(fleet.replicas(lost == 1 ? 5 : 4))
                    .allMatch(replica -> replica.members().getVotersCount() < 4);
            fleet.inService().forEach(fleet::startIfDead);
        });
    }
}
