package larkspur.simulators;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The faults and settings in force, which the controls change. */
final class Conditions {
    /**
     * What the rules have in store for one call.
     *
     * @param executes false for a saved error that has no effect behind it
     */
    record Fate(@Nullable Fault fault, Duration delay, boolean executes) {
        static final Fate NONE = new Fate(null, Duration.ZERO, true);

        /** What turns the request away before it is read, if anything does. */
        @Nullable
        Result rejection(Capacity capacity) {
            Result byFault = rejection();
            return byFault != null || capacity.admit() ? byFault : Result.THROTTLED;
        }

        /** The same for a request that no rate limit applies to. */
        @Nullable
        Result rejection() {
            return switch (fault) {
                case REFUSE -> Result.REFUSED;
                case HANG -> Result.HUNG;
                case RESET -> Result.RESET;
                case null, default -> null;
            };
        }
    }

    List<FaultRule> rules = List.of();
    Settings settings = Settings.DEFAULTS;
    private final RandomGenerator random;

    Conditions(RandomGenerator random) {
        this.random = random;
    }

    /** @param tagsOfOrder asked at most once, and only if a rule needs it: it may read the ledger */
    Fate drawFate(Operation operation, Supplier<List<String>> tagsOfOrder) {
        List<String> tags = null;
        FaultRule deciding = null;
        Duration delay = null;
        for (FaultRule rule : rules) {
            if ((rule.operation() != null && rule.operation() != operation)
                    || (rule.share() != null && random.nextDouble() >= rule.share())) {
                continue;
            }
            String prefix = rule.match();
            if (prefix != null) {
                tags = tags == null ? tagsOfOrder.get() : tags;
                if (tags.stream().noneMatch(tag -> tag.startsWith(prefix))) {
                    continue;
                }
            }
            if (rule.fault() == Fault.SLOW) {
                delay = delay != null
                        ? delay
                        : Micros.seconds(rule.delayMs() == null ? random.nextDouble(2, 3) : rule.delayMs() / 1000);
            } else if (deciding == null) {
                deciding = rule;
            }
        }
        if (deciding == null) {
            return delay == null ? Fate.NONE : new Fate(Fault.SLOW, delay, true);
        }
        boolean executes = deciding.fault() != Fault.SAVED_ERROR
                || Objects.requireNonNullElseGet(deciding.effect(), random::nextBoolean);
        return new Fate(deciding.fault(), Objects.requireNonNullElse(delay, Duration.ZERO), executes);
    }
}
