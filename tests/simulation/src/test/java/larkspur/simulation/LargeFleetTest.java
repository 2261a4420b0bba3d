package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The script that {@code tests/simulation/run 1 --fleet 1000} plays, on a few nodes. Its times are simulated ones. */
class LargeFleetTest {
    private static final int NODES = LargeFleet.FEWEST_NODES;

    private final List<LargeFleet.Figures> figures = new ArrayList<>();

    @Test
    void aLargeFleetGrowsRepairsAZoneAndSparesAProviderThatIsDown() {
        SeedsTest.assertPassed(LargeFleet.run(1, NODES, figures::add));

        assertThat(find(LargeFleet.Stage.class, "A zone lost").seconds()).isLessThan(2);
        assertThat(find(LargeFleet.Stage.class, "Stand-ins").seconds()).isLessThan(6);
        assertThat(find(LargeFleet.Stage.class, "The zone is awaited").changes())
                .isZero();
        LargeFleet.Stage repair = find(LargeFleet.Stage.class, "Repair");
        assertThat(repair.changes()).isGreaterThan(NODES);
        assertThat(repair.seconds()).isLessThan(30);
        LargeFleet.Stage rest = find(LargeFleet.Stage.class, "At rest");
        assertThat(rest.cost().messages() / rest.seconds())
                .as("a heartbeat and its answer a second")
                .isLessThan(2.5 * NODES);
        assertThat(find(LargeFleet.Calls.class, "Still down").perSecond().stream()
                        .mapToLong(calls -> calls)
                        .average()
                        .orElseThrow())
                .as("under a probe a second from each node")
                .isBetween(1.0, (double) NODES);
    }

    private <T extends LargeFleet.Figures> T find(Class<T> kind, String name) {
        return figures.stream()
                .filter(line -> line.toString().startsWith(name))
                .map(kind::cast)
                .findFirst()
                .orElseThrow();
    }
}
