package larkspur.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The backend of a made-up warehouse, whose jobs go from "draft" to "started" or "cancelled". A job that has started ships. If the warehouse
 * can hold jobs, a booking that awaits its dispatch stops at "held" on the way.
 */
final class ExampleWarehouse implements Backend {
    /** Of an order's first line, if the order takes a part. */
    private static final int MOST_UNITS = 50;

    /** The warehouse's own record of a job, which it can list by order. */
    private record Label(String order, Operation operation) {}

    /** The state of each job, by the key that it was made under. */
    final Map<String, String> jobs = new ConcurrentHashMap<>();

    private final Map<String, Label> labels = new ConcurrentHashMap<>();
    private final Set<String> shortJobs = ConcurrentHashMap.newKeySet();
    private final boolean holdsJobs;

    // Faults for the tests.
    volatile Optional<ProviderFailure.Kind> cancelsFail = Optional.empty();
    volatile Optional<ProviderFailure.Kind> startsFail = Optional.empty();
    volatile Optional<Instant> losesAnswersAt = Optional.empty();
    Optional<Instant> booksAt = Optional.empty();
    boolean throttlesReads;
    volatile Runnable beforeDraft = () -> {};
    volatile Runnable beforeStart = () -> {};

    ExampleWarehouse() {
        this(false);
    }

    ExampleWarehouse(boolean holdsJobs) {
        this.holdsJobs = holdsJobs;
    }

    @Override
    public Map<Operation, Action> actions() {
        Map<Operation, Action> actions = new EnumMap<>(Operation.class);
        actions.put(Operation.CHECK, new Start(Operation.CHECK, "in_stock"));
        actions.put(Operation.RESERVE, new Start(Operation.RESERVE, "reserved"));
        actions.put(Operation.BOOK, new Start(Operation.BOOK, "booked"));
        actions.put(Operation.RELEASE, new Cancel(Operation.RESERVE, "released"));
        actions.put(Operation.UNBOOK, new Cancel(Operation.BOOK, "unbooked"));
        if (holdsJobs) {
            actions.put(Operation.DISPATCH, new Dispatch());
        }
        return actions;
    }

    @Override
    public void checkHealth() {}

    /** It keeps no counts, so a booking has nothing to free. */
    @Override
    public boolean takesAmendments() {
        return true;
    }

    private static Plan planOf(String job, boolean held) {
        return new Plan(Map.of("job", job, "state", held ? "held" : "started"));
    }

    private final class Start implements Action {
        private final Operation operation;
        private final String result;

        Start(Operation operation, String result) {
            this.operation = operation;
            this.result = result;
        }

        @Override
        public Prepared prepare(Call call, List<Attempt> earlier) {
            if (operation == Operation.CHECK) {
                return Verdict.of(result);
            }
            String address = call.awaitsDispatch() ? "dispatch_to" : "ship_to";
            if (call.body().path(address).path("postal_code").asString("").equals("00000")) {
                return Verdict.of("undeliverable");
            }
            beforeDraft.run();
            jobs.put(call.key(), "draft");
            labels.put(call.key(), new Label(call.order(), operation));
            if (call.allowsPart() && call.body().at("/lines/0/quantity").asInt() > MOST_UNITS) {
                shortJobs.add(call.key());
            }
            return planOf(call.key(), call.awaitsDispatch());
        }

        @Override
        public List<Attempt> standingAtProvider(Call call) {
            return labels.keySet().stream()
                    .filter(job -> labels.get(job).equals(new Label(call.order(), operation)) && stands(job))
                    .map(job -> planOf(job, jobs.get(job).equals("held")))
                    .map(plan ->
                            new Attempt(plan.get("job"), operation, Optional.of(plan), Optional.of(verdictOf(plan))))
                    .toList();
        }

        @Override
        public Verdict execute(Plan plan) throws ProviderFailure {
            assertThat(plan.fields()).containsOnlyKeys("job", "state");
            beforeStart.run();
            if (startsFail.isPresent()) {
                throw new ProviderFailure(startsFail.get(), "the job was not started");
            }
            if (!jobs.replace(plan.get("job"), "draft", plan.get("state"))) {
                throw new ProviderFailure(ProviderFailure.Kind.UNAVAILABLE, "the job is cancelled");
            }
            if (losesAnswersAt.isPresent()) {
                throw new ProviderFailure(ProviderFailure.Kind.UNAVAILABLE, "the answer was lost");
            }
            return verdictOf(plan);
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
            return Optional.of(verdictOf(plan)).filter(_ -> stands(plan.get("job")));
        }

        @Override
        public void callOff(Plan plan) throws ProviderFailure {
            if (cancelsFail.isPresent()) {
                throw new ProviderFailure(cancelsFail.get(), "the job was not called off");
            }
            jobs.put(plan.get("job"), "cancelled");
        }

        private boolean stands(String job) {
            return List.of("held", "started").contains(jobs.get(job));
        }

        private Verdict verdictOf(Plan plan) {
            Verdict verdict = Verdict.of(result);
            if (shortJobs.contains(plan.get("job"))) {
                return Verdict.of("partly_reserved").with("short", "0:" + MOST_UNITS);
            }
            if (operation == Operation.BOOK) {
                verdict = verdict.with("tracking_number", "T-" + plan.get("job"));
            }
            return plan.get("state").equals("held") ? verdict.awaitingDispatch() : verdict;
        }
    }

    /** Starting a held job twice does no harm, so a look-up finishes the work, and a lost dispatch need not be looked for. */
    private final class Dispatch implements Action {
        @Override
        public Prepared prepare(Call call, List<Attempt> earlier) {
            return earlier.reversed().stream()
                    .filter(made -> made.ended("booked"))
                    .<Prepared>flatMap(made -> made.plan().stream())
                    .findFirst()
                    .orElse(Verdict.of("nothing"));
        }

        @Override
        public List<Attempt> standingAtProvider(Call call) {
            return new Start(Operation.BOOK, "booked").standingAtProvider(call);
        }

        @Override
        public Verdict execute(Plan plan) {
            jobs.replace(plan.get("job"), "held", "started");
            return Verdict.of(jobs.get(plan.get("job")).equals("started") ? "dispatched" : "nothing");
        }

        @Override
        public Optional<Verdict> settle(Plan plan) {
            return Optional.of(execute(plan));
        }
    }

    private final class Cancel implements Action {
        private final Operation made;
        private final Verdict done;

        Cancel(Operation made, String result) {
            this.made = made;
            this.done = Verdict.of(result);
        }

        @Override
        public Prepared prepare(Call call, List<Attempt> earlier) {
            return earlier.stream()
                    .filter(attempt -> attempt.key().equals(call.text("of")))
                    .<Prepared>flatMap(attempt -> attempt.plan().stream())
                    .findFirst()
                    .orElse(Verdict.of("nothing"));
        }

        @Override
        public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
            return actions().get(made).standingAtProvider(call);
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
