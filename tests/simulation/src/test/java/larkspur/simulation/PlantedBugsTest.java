package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A simulation that passes proves something only if it can fail. */
class PlantedBugsTest {
    private static final int MOST_SEEDS = 500;

    @ParameterizedTest
    @EnumSource
    void aSeedSoonCatchesIt(Bugs bug) {
        Run caught = LongStream.range(0, MOST_SEEDS)
                .mapToObj(seed -> Run.of(seed, Plan.of(seed).withOnly(bug.exposedBy), bug, unguarded(Run::weather)))
                .filter(run -> run.failures().stream().anyMatch(failure -> failure.startsWith(bug.breaks + " ")))
                .findFirst()
                .orElseThrow(() -> new AssertionError("No seed showed that " + bug + " breaks " + bug.breaks));

        assertThat(caught.report())
                .contains("Seed " + caught.seed() + " FAILED", bug.breaks.title, "the storm ends", " shows version ");
        SeedsTest.assertPassed(Run.of(caught.seed(), caught.plan(), bug.control(), unguarded(Run::weather)));
    }

    @ParameterizedTest
    @EnumSource
    void aSeedSoonCatchesAMissingRuleOfRecovery(RecoveryBugs bug) {
        Run caught = LongStream.range(0, MOST_SEEDS)
                // Only an order that gets stuck within the storm can be cancelled.
                .filter(seed -> Plan.of(seed).retryBudget().toSeconds() == 1)
                .mapToObj(seed -> withTwists(seed, bug.exposedBy, bug))
                .filter(run -> run.failures().stream().anyMatch(failure -> failure.contains(bug.caughtAs)))
                .findFirst()
                .orElseThrow(() -> new AssertionError("No seed caught " + bug));

        SeedsTest.assertPassed(withTwists(caught.seed(), bug.exposedBy, Plant.NONE));
    }

    private static Run withTwists(long seed, Fault fault, Plant plant) {
        Plan plan = Plan.of(seed).withOnly(List.of(fault));
        return Run.of(seed, plan, plant, unguarded(world -> Twists.weather(seed, world)));
    }

    /** The providers' last guard would undo the harm of several bugs. */
    private static Consumer<World> unguarded(Consumer<World> script) {
        return world -> {
            world.providers.dropGuards();
            script.accept(world);
        };
    }
}
