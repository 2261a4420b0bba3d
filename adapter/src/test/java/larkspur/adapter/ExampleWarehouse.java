package larkspur.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** A warehouse whose jobs are drafted, started and cancelled. */
final class ExampleWarehouse implements Backend {
    final Map<String, String> jobs = new ConcurrentHashMap<>();
    volatile Optional<ProviderFailure.Kind> cancelsFail = Optional.empty();
    Optional<Instant> losesAnswersAt = Optional.empty();
    Optional<Instant> booksAt = Optional.empty();
    boolean throttlesReads;

    @Override
    public Map<Operation, Action> actions() {
        return Map.of(
                Operation.CHECK,
                new Start("in_stock"),
                Operation.RESERVE,
                new Start("reserved"),
                Operation.BOOK,
                new Start("booked"),
                Operation.RELEASE,
                new Cancel("released"),
                Operation.UNBOOK,
                new Cancel("unbooked"));
    }

    @Override
    public void checkHealth() {}

    private final class Start implements Action {
        private final Verdict done;

        Start(String result) {
            done = Verdict.of(result);
        }

        @Override
        public Prepared prepare(Call call, List<Attempt> earlier) {
            jobs.put(call.key(), "draft");
            return call.operation() == Operation.CHECK ? done : new Plan(Map.of("job", call.key()));
        }

        @Override
        public Verdict execute(Plan plan) throws ProviderFailure {
            assertThat(plan.fields()).containsOnlyKeys("job");
            if (!jobs.replace(plan.get("job"), "draft", "started")) {
                throw new ProviderFailure(ProviderFailure.Kind.UNAVAILABLE, "the job is cancelled");
            }
            if (losesAnswersAt.isPresent()) {
                throw new ProviderFailure(ProviderFailure.Kind.UNAVAILABLE, "the answer was lost");
            }
            return done;
        }

        @Override
        public Optional<Instant> executedAt(Plan plan) throws ProviderFailure {
            if (throttlesReads) {
                throw new ProviderFailure(ProviderFailure.Kind.THROTTLED, "too many reads");
            }
            return losesAnswersAt.or(() -> booksAt);
        }

        @Override
        public Optional<Verdict> settle(Plan plan) {
            return Optional.of(done).filter(_ -> jobs.get(plan.get("job")).equals("started"));
        }

        @Override
        public void callOff(Plan plan) throws ProviderFailure {
            if (cancelsFail.isPresent()) {
                throw new ProviderFailure(cancelsFail.get(), "the job was not called off");
            }
            jobs.put(plan.get("job"), "cancelled");
        }
    }

    private final class Cancel implements Action {
        private final Verdict done;

        Cancel(String result) {
            done = Verdict.of(result);
        }

        @Override
        public Prepared prepare(Call call, List<Attempt> earlier) {
            return earlier.stream()
                    .filter(made -> made.key().equals(call.text("of")))
                    .<Prepared>flatMap(made -> made.plan().stream())
                    .findFirst()
                    .orElse(Verdict.of("nothing"));
        }

        @Override
        public Verdict execute(Plan plan) throws ProviderFailure {
            if (cancelsFail.isPresent()) {
                throw new ProviderFailure(cancelsFail.get(), "the job was not cancelled");
            }
            jobs.put(plan.get("job"), "cancelled");
            return done;
        }

        @Override
        public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
            return Optional.of(execute(plan));
        }
    }
}
