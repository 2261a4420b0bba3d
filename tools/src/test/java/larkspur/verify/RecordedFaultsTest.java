package larkspur.verify;

import static larkspur.load.v1.Fault.Victim.NODES;
import static larkspur.load.v1.Fault.Victim.PROVIDERS;
import static larkspur.verify.BrokenPromisesTest.breaks;
import static larkspur.verify.Story.accepted;
import static larkspur.verify.Story.confirmed;
import static larkspur.verify.Story.pending;
import static larkspur.verify.Story.stuck;
import static larkspur.verify.checks.Promise.P10;
import static larkspur.verify.checks.Promise.P11;

import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.BudgetReading;
import larkspur.load.v1.Fault;
import larkspur.verify.checks.Budgets;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Each story is wrong if all was well, and right after a fault or a change that leaves no trace in the answers. */
class RecordedFaultsTest {
    @TestFactory
    Stream<DynamicTest> aReasonThatIsEightSecondsLate() {
        return Stream.of(
                breaks("with no fault", lateReason().withFaults(), P10),
                breaks("with only a provider at fault", lateReason().withFaults(fault(PROVIDERS, 0, 9_000)), P10),
                breaks("before a fault of nodes", lateReason().withFaults(fault(NODES, 8_500, 9_000)), P10),
                breaks("in a fault of nodes", lateReason().withFaults(fault(NODES, 50, 7_000))),
                breaks("with no record of faults", lateReason()));
    }

    @TestFactory
    Stream<DynamicTest> aDelayedOrder() {
        return Stream.of(
                breaks("with no fault", delayedAt(11_000).withFaults(), P10),
                breaks("before its ten seconds", delayedAt(9_000).withFaults(fault(NODES, 50, 9_000)), P10),
                breaks("in a fault of nodes", delayedAt(11_000).withFaults(fault(NODES, 50, 9_000))),
                breaks("behind an outage's backlog", delayedAt(11_000).withFaults(fault(PROVIDERS, -9_000, -1_000))),
                breaks("with no record of faults", delayedAt(11_000)));
    }

    @TestFactory
    Stream<DynamicTest> anOrderThatIsStuckAfter45Seconds() {
        return Stream.of(
                breaks("under a budget of 60", stuckWith(reading(0, 60, 1), reading(50_000, 60, 1)), P11),
                breaks(
                        "under a budget that was lowered only later",
                        stuckWith(reading(0, 60, 1), reading(50_000, 60, 1), reading(90_000, 10, 2)),
                        P11),
                breaks(
                        "through one change of other settings",
                        stuckWith(reading(0, 60, 1), reading(50_000, 60, 2)),
                        P11),
                breaks(
                        "under a budget that was lowered meanwhile",
                        stuckWith(reading(0, 60, 1), reading(50_000, 10, 2))),
                breaks(
                        "under one that may have been lowered and raised",
                        stuckWith(reading(0, 60, 1), reading(50_000, 60, 3))),
                breaks("with no reading from before it was placed", stuckWith(reading(50_000, 60, 1))));
    }

    static BudgetReading reading(long at, long budgetSeconds, long settingsNumber) {
        return BudgetReading.newBuilder()
                .setAtMicros(at * 1_000)
                .setBudgetMicros(budgetSeconds * 1_000_000)
                .setSettingsNumber(settingsNumber)
                .build();
    }

    private static Story lateReason() {
        return accepted()
                .got(100, "authorize", "refused")
                .read(8_100, pending())
                .served(9_000)
                .end(confirmed());
    }

    private static Story delayedAt(long at) {
        return accepted()
                .read(at, pending().setVersion(2).setReason("delayed"))
                .served(12_000)
                .end(confirmed());
    }

    private static Story stuckWith(BudgetReading... readings) {
        Story story = accepted().read(45_000, stuck()).end(stuck()).allowingStuck();
        story.budgets = new Budgets.Read(List.of(readings));
        return story;
    }

    private static Fault fault(Fault.Victim victim, long from, long until) {
        return Fault.newBuilder()
                .setVictim(victim)
                .setBeganMicros(from * 1_000)
                .setEndedMicros(until * 1_000)
                .build();
    }
}
