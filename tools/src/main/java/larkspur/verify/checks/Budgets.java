package larkspur.verify.checks;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import larkspur.load.v1.BudgetReading;

/** What is known of the cluster's retry budget, which an operator can change. */
public sealed interface Budgets {
    /** The budget that held for all of this time. Empty if none is known to have, and then P11 is not judged. */
    Optional<Duration> during(long fromMicros, long untilMicros);

    /** The budget of the whole run. */
    record Given(Duration budget) implements Budgets {
        @Override
        public Optional<Duration> during(long fromMicros, long untilMicros) {
            return Optional.of(budget);
        }
    }

    /** What the loads and the audit read from the nodes, with times on the evidence's clock. */
    record Read(List<BudgetReading> readings) implements Budgets {
        public Read {
            readings = readings.stream()
                    .sorted(Comparator.comparingLong(BudgetReading::getAtMicros))
                    .toList();
        }

        @Override
        public Optional<Duration> during(long fromMicros, long untilMicros) {
            BudgetReading last = null;
            for (BudgetReading reading : readings) {
                if (reading.getAtMicros() > fromMicros && (last == null || mayHaveChanged(last, reading))) {
                    return Optional.empty();
                }
                last = reading;
                if (reading.getAtMicros() >= untilMicros) {
                    return Optional.of(Duration.of(reading.getBudgetMicros(), ChronoUnit.MICROS));
                }
            }
            return Optional.empty();
        }

        /** Two changes of the settings can set the budget to something else and back. A restore lowers their number. */
        private static boolean mayHaveChanged(BudgetReading earlier, BudgetReading later) {
            long changes = later.getSettingsNumber() - earlier.getSettingsNumber();
            return earlier.getBudgetMicros() != later.getBudgetMicros() || changes < 0 || changes > 1;
        }
    }
}
