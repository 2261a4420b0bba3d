package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.node.Opening.Replicas;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OpeningTest {
    private final Simulation simulation = new Simulation(1);
    private Replicas replicas = Replicas.STARTING;
    private long requests;
    private int openings;
    private boolean mayRehearse;
    private final Opening opening = new Opening(simulation.loop(), () -> replicas, () -> requests, () -> openings++);

    private void run(Replicas state, int seconds) {
        replicas = state;
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    @Test
    void afterAColdStartItOpensAsSoonAsItsShardsHaveLeadersAndLeavesCallersTimeToCome() {
        opening.startCold(() -> true, () -> mayRehearse = true);
        run(Replicas.STARTING, 4);
        assertThat(openings).isZero();

        run(Replicas.LEADING, 1);
        assertThat(openings).isOne();
        assertThat(mayRehearse).isFalse();

        run(Replicas.LEADING, 5);
        assertThat(mayRehearse).isTrue();
    }

    @Test
    void afterAColdStartItOpensEvenIfAPeerStaysAway() {
        opening.startCold(() -> false, () -> {});
        run(Replicas.AWAITING_PEERS, 9);
        assertThat(openings).isOne();
    }

    @Test
    void afterAColdStartItWaitsALittleForItsGroupsToBeHandedOver() {
        opening.startCold(() -> false, () -> {});
        run(Replicas.LEADING, 1);
        assertThat(openings).isZero();

        run(Replicas.LEADING, 2);
        assertThat(openings).isOne();
    }

    @ParameterizedTest
    @EnumSource(names = {"LEADING", "AWAITING_PEERS"})
    void besideWorkingPeersItRehearsesWithItsPortClosedUntilItIsNeeded(Replicas needed) {
        opening.rejoin(() -> mayRehearse = true);
        run(Replicas.FOLLOWING, 10);
        assertThat(mayRehearse).isTrue();
        assertThat(openings).isZero();

        run(needed, 1);
        assertThat(openings).isOne();
    }

    @Test
    void healthChecksDoNotEndTheRehearsalButASaleDoes() {
        opening.open();
        run(Replicas.LEADING, 10);
        requests = 200;
        assertThat(opening.isInDemand()).isFalse();

        requests += 2000;
        assertThat(opening.isInDemand()).isTrue();
    }
}
