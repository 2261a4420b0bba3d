package larkspur.adapter;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gives the dispatch to a warehouse that ships whatever it is asked to book. The adapter keeps each booking in its own tables, and asks the
 * warehouse to book only when the dispatch comes. The backend sees ordinary bookings with a {@code ship_to}, and their undos.
 */
final class KeptJobs {
    /** Fields of the plans made here. */
    private static final String JOB = "larkspur_job";

    private static final String ORDER = "larkspur_job_order";

    private static final Verdict NOTHING = Verdict.of("nothing");
    private static final Verdict UNBOOKED = Verdict.of("unbooked");

    private final JobTable jobs;
    private final Action book;
    private final Action unbook;

    private KeptJobs(JobTable jobs, Action book, Action unbook) {
        this.jobs = jobs;
        this.book = book;
        this.unbook = unbook;
    }

    /** Returns the actions as they are, unless they book and can't dispatch. */
    static Map<Operation, Action> addTo(Map<Operation, Action> actions, Database database) {
        if (!actions.containsKey(Operation.BOOK) || actions.containsKey(Operation.DISPATCH)) {
            return actions;
        }
        KeptJobs kept = new KeptJobs(
                new JobTable(database),
                actions.get(Operation.BOOK),
                requireNonNull(actions.get(Operation.UNBOOK), "A backend that books must also unbook"));
        Map<Operation, Action> all = new EnumMap<>(actions);
        all.put(Operation.BOOK, kept.new Keep());
        all.put(Operation.UNBOOK, kept.new Cancel());
        all.put(Operation.DISPATCH, kept.new PassOn());
        return all;
    }

    /** A booking from a cluster at version 5 awaits nothing, and goes straight to the warehouse. */
    private final class Keep implements Action {
        @Override
        public Prepared prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
            if (!call.awaitsDispatch()) {
                return book.prepare(call, asBackendSees(earlier));
            }
            // An address that the warehouse turns down must be found now, before the card is charged.
            Prepared trial =
                    book.prepare(booking(call.key(), call.body().deepCopy().asObject()), asBackendSees(earlier));
            if (!(trial instanceof Plan draft)) {
                return trial;
            }
            book.callOff(draft);
            // If the key has been closed meanwhile, this plan is not stored either.
            var _ = jobs.put(call);
            return marked(new Plan(Map.of()), call.order(), call.key());
        }

        @Override
        public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
            return asNodesSee(call, book.standingAtProvider(call));
        }

        @Override
        public Verdict execute(Plan plan) throws ProviderFailure {
            return isOfJob(plan) ? Verdict.of("booked").awaitingDispatch() : book.execute(plan);
        }

        @Override
        public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
            return isOfJob(plan) ? Optional.empty() : book.settle(plan);
        }

        @Override
        public Optional<Verdict> settleBeforeUndo(Plan plan) throws ProviderFailure {
            return isOfJob(plan) ? Optional.empty() : book.settleBeforeUndo(plan);
        }

        @Override
        public Optional<Instant> executedAt(Plan plan) throws ProviderFailure {
            return isOfJob(plan) ? Optional.empty() : book.executedAt(plan);
        }

        @Override
        public void callOff(Plan plan) throws ProviderFailure {
            if (!isOfJob(plan)) {
                book.callOff(plan);
            }
        }
    }

    /** The warehouse's booking is made under the dispatch's key, so each try of a dispatch has a plan of its own. */
    private final class PassOn implements Action {
        @Override
        public Prepared prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
            for (Attempt kept : earlier) {
                Optional<ObjectNode> body = kept.ended("booked") ? jobs.find(kept.key()) : Optional.empty();
                if (body.isPresent()) {
                    return prepare(call, kept.key(), body.get(), earlier);
                }
            }
            // The warehouse never heard of a job that a restore has lost, so the dispatch repeats its lines and
            // address.
            if (call.awaitsDispatch()
                    && earlier.stream().noneMatch(made -> made.ended("booked") && !isKept(made))
                    && jobs.put(call)) {
                return prepare(call, call.key(), call.body().deepCopy().asObject(), earlier);
            }
            return NOTHING;
        }

        private Prepared prepare(Call dispatch, String job, ObjectNode body, List<Attempt> earlier)
                throws ProviderFailure {
            return switch (book.prepare(booking(dispatch.key(), body), asBackendSees(earlier))) {
                case Plan plan -> marked(plan, dispatch.order(), job);
                case Verdict verdict -> asDispatch(verdict);
            };
        }

        @Override
        public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
            return book.standingAtProvider(call).stream()
                    .map(KeptJobs::asDispatch)
                    .toList();
        }

        @Override
        public Verdict execute(Plan plan) throws ProviderFailure {
            return jobs.find(plan.get(JOB)).isEmpty() ? NOTHING : asDispatch(book.execute(unmarked(plan)));
        }

        @Override
        public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
            return book.settle(unmarked(plan)).map(KeptJobs::asDispatch);
        }

        @Override
        public void callOff(Plan plan) throws ProviderFailure {
            book.callOff(unmarked(plan));
        }
    }

    private final class Cancel implements Action {
        @Override
        public Prepared prepare(Call call, List<Attempt> earlier) throws ProviderFailure {
            if (call.isErasure()) {
                jobs.deleteAllOf(call.order());
            }
            String of = call.text("of");
            if (earlier.stream().noneMatch(made -> made.key().equals(of) && isKept(made))) {
                return unbook.prepare(call, asBackendSees(earlier));
            }
            Optional<Attempt> dispatch =
                    earlier.stream().filter(made -> made.ended("dispatched")).findFirst();
            if (dispatch.isEmpty()) {
                return jobs.isCancelled(call.order(), of) ? NOTHING : marked(new Plan(Map.of()), call.order(), of);
            }
            ObjectNode body =
                    call.body().deepCopy().asObject().put("of", dispatch.get().key());
            return unbook.prepare(
                    new Call(Operation.UNBOOK, call.key(), body, Optional.empty()), asBackendSees(earlier));
        }

        @Override
        public List<Attempt> standingAtProvider(Call call) throws ProviderFailure {
            return asNodesSee(call, unbook.standingAtProvider(call));
        }

        @Override
        public Verdict execute(Plan plan) throws ProviderFailure {
            return isOfJob(plan)
                    ? settle(plan)
                            .orElseThrow(() -> new ProviderFailure(
                                    ProviderFailure.Kind.UNAVAILABLE, "a dispatch of this order has begun"))
                    : unbook.execute(plan);
        }

        @Override
        public Optional<Verdict> settle(Plan plan) throws ProviderFailure {
            return isOfJob(plan)
                    ? Optional.of(UNBOOKED).filter(_ -> jobs.cancel(plan.get(ORDER), plan.get(JOB)))
                    : unbook.settle(plan);
        }

        @Override
        public void callOff(Plan plan) throws ProviderFailure {
            if (!isOfJob(plan)) {
                unbook.callOff(plan);
            }
        }
    }

    /** Takes a body that nobody else uses. */
    private static Call booking(String key, ObjectNode body) {
        body.set("ship_to", body.remove("dispatch_to"));
        return new Call(Operation.BOOK, key, body, Optional.empty());
    }

    /** The backend knows nothing of kept jobs, and has seen each dispatch as a booking. */
    private static List<Attempt> asBackendSees(List<Attempt> earlier) {
        return earlier.stream()
                .filter(call -> call.operation() == Operation.DISPATCH
                        ? call.plan().isPresent() && !call.ended("nothing")
                        : call.plan().filter(KeptJobs::isOfJob).isEmpty())
                .map(call -> call.operation() == Operation.DISPATCH
                        ? new Attempt(
                                call.key(),
                                Operation.BOOK,
                                call.plan().map(KeptJobs::unmarked),
                                call.verdict().map(verdict -> verdict.with("result", "booked")))
                        : call)
                .toList();
    }

    /** The warehouse's booking is a dispatch if it was made under a dispatch's key. Any other is from a cluster at version 5. */
    private static List<Attempt> asNodesSee(Call call, List<Attempt> bookings) {
        return bookings.stream()
                .map(made -> made.key().startsWith(call.order() + "-dispatch") ? asDispatch(made) : made)
                .toList();
    }

    private static Attempt asDispatch(Attempt booking) {
        return new Attempt(
                booking.key(),
                Operation.DISPATCH,
                booking.plan(),
                booking.verdict().map(KeptJobs::asDispatch));
    }

    private static Verdict asDispatch(Verdict booking) {
        return booking.result().equals("booked") ? booking.with("result", "dispatched") : NOTHING;
    }

    private static boolean isKept(Attempt call) {
        return call.ended("booked") && call.plan().filter(KeptJobs::isOfJob).isPresent();
    }

    private static boolean isOfJob(Plan plan) {
        return plan.fields().containsKey(JOB);
    }

    private static Plan marked(Plan plan, String order, String job) {
        return plan.with(ORDER, order).with(JOB, job);
    }

    private static Plan unmarked(Plan plan) {
        return plan.without(ORDER).without(JOB);
    }
}
