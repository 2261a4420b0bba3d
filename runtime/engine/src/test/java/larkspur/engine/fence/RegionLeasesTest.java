package larkspur.engine.fence;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;

/** When a node takes a lease to have run out. */
class RegionLeasesTest {
    private final Simulation simulation = new Simulation(1);
    private final RegionLeases leases = new RegionLeases(simulation.loop(), witness());
    private Witness.RenewAnswer answer = new Witness.Renewed(7, Map.of());
    private int requests;

    @Test
    void aLeaseRunsOutFourSecondsAfterItsNumberWasFirstSeen() {
        run(4);
        assertThat(leases.runOutThrough()).isNegative();

        answer = new Witness.Renewed(8, Map.of());
        run(1);

        assertThat(leases.runOutThrough()).isEqualTo(7);
    }

    @Test
    void timeInWhichTheRegionFailsDoesNotCount() {
        run(1);
        answer = new Witness.Failed("down");
        run(60);
        answer = new Witness.Renewed(7, Map.of());

        run(3);
        assertThat(leases.runOutThrough()).isNegative();
        run(2);
        assertThat(leases.runOutThrough()).isEqualTo(7);
    }

    @Test
    void numbersFromBeforeARestoreOfTheAdapterAreForgotten() {
        run(5);
        List<Optional<String>> ends = new ArrayList<>();
        leases.awaitRunOut(8, ends::add);
        answer = new Witness.Renewed(3, Map.of());

        run(1);

        assertThat(leases.runOutThrough()).isNegative();
        assertThat(ends).isEmpty();
    }

    @Test
    void aLeaseThatIsListedDoesNotRunOutBecauseItsRouteGives404() {
        answer = new Witness.KeepsNoLeases();
        List<Optional<String>> ends = new ArrayList<>();
        leases.awaitRunOut(0, ends::add);
        leases.awaitRunOut(5, ends::add);

        run(1);

        assertThat(ends).extracting(Optional::isPresent).containsExactly(false, true);
    }

    @Test
    void aNodeWithoutALeaseStopsAskingOnceItHasWatchedForLongEnough() {
        run(60);

        assertThat(requests).isEqualTo(5);
    }

    private void run(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    @SuppressWarnings("unchecked")
    private Witness witness() {
        return (Witness) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Witness.class}, (_, _, arguments) -> {
                    requests++;
                    simulation.loop().execute(() -> ((Consumer<Witness.RenewAnswer>) arguments[1]).accept(answer));
                    return null;
                });
    }
}
