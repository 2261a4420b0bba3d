package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import larkspur.directory.Directory;
import larkspur.directory.FounderAgreement;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Faults in a cluster's first second, before its founders have agreed on the settings. */
class FoundingTest {
    @Test
    void aClusterOpensWithoutAFounderThatIsLost() {
        run(world -> {
            world.fleet.retire(3);
            world.caretaker.wish(3, Caretaker.Wish.FORGOTTEN);
            world.caretaker.addLike(world.fleet.profile(3));
            world.simulation.runFor(Duration.ofSeconds(15));
            assertThat(FounderAgreement.obstacle(world.fleet.map(0)).orElseThrow())
                    .contains("waits for nodes [3]");
        });
    }

    /** The directory's new leader asks the providers whether its map is the latest, although it is the one that must list their addresses. */
    @Test
    void aClusterOpensThoughAFounderIsDestroyedJustAfterAPowerCut() {
        run(world -> {
            world.fleet.cluster().kill(3);
            world.simulation.runFor(Duration.ofSeconds(3));
            List.of(0, 1, 2).forEach(world.fleet.cluster()::losePower);
            world.simulation.runFor(Duration.ofSeconds(1));
            world.fleet.setKeptFromNews(2, true);
            world.fleet.inService().forEach(world.fleet::startIfDead);
            world.simulation.runUntil(
                    () -> world.fleet.cluster().stores(1).leadership(Directory.GROUP) != null, Duration.ofSeconds(9));
            world.fleet.retire(2);
            world.simulation.runFor(Duration.ofSeconds(20));
            assertThat(FounderAgreement.isReached(world.fleet.map(0))).isTrue();
            world.caretaker.wish(2, Caretaker.Wish.FORGOTTEN);
        });
    }

    @Test
    void foundersOnTwoMachinesTakeNoOrderUntilAThirdHasItsCopies() {
        run(List.of("a", "a", "b", "b"), world -> {
            world.simulation.runFor(Duration.ofSeconds(20));
            assertThat(FounderAgreement.obstacle(world.fleet.map(0)).orElseThrow())
                    .contains("two of them are on one machine");

            world.caretaker.addLike(
                    world.fleet.profile(0).toBuilder().setMachine("c").build());
            world.simulation.runUntil(() -> FounderAgreement.isReached(world.fleet.map(0)), Duration.ofSeconds(20));
            assertThat(world.fleet.map(0).groupPlacements())
                    .allMatch(group -> group.getRecorded().getVotersList().contains(4));
        });
    }

    private static void run(Consumer<World> faults) {
        run(Collections.nCopies(4, ""), faults);
    }

    private static void run(List<String> machines, Consumer<World> faults) {
        Plan plan = Plan.scripted(
                Collections.nCopies(4, ""),
                1,
                1000,
                Duration.ofMinutes(15),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                11);
        SeedsTest.assertPassed(Run.of(1, plan.onMachines(machines), Plant.NONE, world -> {
            faults.accept(world);
            world.simulation.runUntil(
                    () -> FounderAgreement.isReached(world.fleet.newestMap()), Duration.ofSeconds(90));
            Shop shop = new Shop(world);
            shop.idle(10);
            List<Exchange> placed = shop.place(10);
            shop.awaitRest();
            assertThat(shop.read(placed)).extracting(SeenOrder::getCharge).containsOnly("charged");
        }));
    }
}
