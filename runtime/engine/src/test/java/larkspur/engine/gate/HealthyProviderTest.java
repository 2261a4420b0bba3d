package larkspur.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import larkspur.engine.gate.Gate.Lane;
import larkspur.engine.gate.Gate.Permit;
import larkspur.engine.gate.Gate.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthyProviderTest {
    /** Two of the dispatcher's rounds. */
    private static final int NO_WAIT_MILLIS = 10;

    @ParameterizedTest
    @CsvSource({
        "3, 0, 1",
        "12, 0, 1",
        "3, 3000, 1",
        "12, 3000, 1",
        "12, 300, 1",
        "3, 0, 0",
        "12, 3000, 0",
        "1000, 300, 1"
    })
    void aHealthyProviderIsNotHeldBackByAStepToThePeak(int nodes, int before, double slowness) {
        for (Model model : List.of(Model.payment(nodes, before), Model.warehouse(nodes, before))) {
            model.provider.slowness = slowness;
            model.run(5);
            model.ordersPerSecond = 25_000;
            model.run(2);

            assertThat(model.takeLongestWaitMillis(model.stations())).isLessThan(NO_WAIT_MILLIS);
            assertThat(model.nodes.getFirst().gate.status().callsPerSecond()).isInfinite();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 300, 1", "12, 3000, 1", "12, 3000, 0", "12, 25000, 1"})
    void aHealthyProviderThatBecomesSlowIsHeldBrieflyAndIsNotDown(int nodes, int rate, double slownessBefore) {
        Model model = Model.payment(nodes, rate);
        model.provider.slowness = slownessBefore;
        model.run(3);
        model.provider.slowness = 5;

        assertThat(model.run(7).takeLongestWaitMillis(model.stations()))
                .as("less than a call now takes")
                .isLessThan(2000);
        assertThat(model.run(3).takeLongestWaitMillis(model.stations()))
                .as("once learned")
                .isLessThan(200);
        assertThat(model.sawDown).isFalse();
    }

    @Test
    void theCallsOfABusyNodesStallLeaveAtOnceAndABacklogDoesNot() {
        long[] now = {0};
        Gate.Circuit circuit = new AdaptiveGate(() -> now[0], new SplittableRandom(1), () -> 3).circuit("authorize");
        for (int call = 0; call < 80_000; call++) {
            now[0] += 125_000;
            circuit.tryAcquire(Lane.FIRST).finish(Result.ANSWERED);
        }
        now[0] += 150_000_000;

        assertThat(Stream.generate(() -> circuit.tryAcquire(Lane.FIRST))
                        .takeWhile(Objects::nonNull)
                        .count())
                .as("more than the stall's calls at 8,000 a second, and at most a quarter of a second's")
                .isBetween(1200L, 2000L);
    }

    @Test
    void callsInFlightAreBoundedWithRoomLeftForUrgentOnes() {
        long[] now = {0};
        Gate gate = new AdaptiveGate(() -> now[0], new SplittableRandom(1), () -> 1);
        for (Lane lane : List.of(Lane.FIRST, Lane.URGENT)) {
            int before = gate.status().inFlight();
            Gate.Circuit circuit = gate.circuit(lane.name());
            for (int i = 0; i < 40_000; i++) {
                now[0] += 10_000;
                circuit.tryAcquire(lane);
            }
            assertThat(gate.status().inFlight()).isGreaterThan(before);
        }
        assertThat(gate.status().inFlight()).isEqualTo(AdaptiveGate.MAX_IN_FLIGHT);
    }

    @Test
    void callsThatWaitedInVainForACommitLeaveNoOutage() {
        long[] now = {0};
        Gate.Circuit circuit = new AdaptiveGate(() -> now[0], new SplittableRandom(1), () -> 3).circuit("authorize");
        List<Permit> grounded =
                Stream.generate(() -> circuit.tryAcquire(Lane.FIRST)).limit(100).toList();
        now[0] += 1_000_000_000;
        assertThat(circuit.isDown()).isFalse();
        grounded.forEach(permit -> permit.finish(Result.UNUSED));

        now[0] += 10_000_000_000L;
        assertThat(circuit.heldFor()).isZero();
        assertThat(Stream.generate(() -> circuit.tryAcquire(Lane.RETRY)).limit(20))
                .doesNotContainNull();
    }

    @Test
    void unusedPermitsCountForNothing() {
        long[] now = {0};
        Gate gate = new AdaptiveGate(() -> now[0], new SplittableRandom(1), () -> 1);
        for (int i = 0; i < 100; i++) {
            now[0] += 100_000_000;
            Permit permit = gate.circuit("authorize").tryAcquire(Lane.FIRST);
            permit.finish(Result.UNUSED);
            assertThatIllegalStateException().isThrownBy(() -> permit.finish(Result.UNUSED));
        }
        assertThat(gate.status()).isEqualTo(new Gate.Status(List.of(), Double.POSITIVE_INFINITY, 0, 0, 0));
    }
}
