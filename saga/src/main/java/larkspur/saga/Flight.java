package larkspur.saga;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.rules.UnreadableException;
import larkspur.rules.v1.Call;
import larkspur.rules.v1.Verdict;
import larkspur.saga.Participant.Outlet;
import larkspur.saga.Provider.Answer;
import larkspur.saga.TaskQueue.Place;
import larkspur.saga.gate.Gate;
import larkspur.saga.gate.Gate.Result;
import larkspur.saga.v1.Task;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a task, from its permit to its answer. This is what keeps a call from executing twice.
 *
 * <p>The task is committed as in doubt before its request leaves, so that whoever finds it after a crash knows. A key in doubt
 * is never sent again: it is closed, which yields its verdict or blocks it for good, and only then is a new key committed and
 * used. So it doesn't matter how soon the provider forgets keys, or how late a request from a frozen leader arrives.
 *
 * <p>After a cold start the store may be an old copy, and know less than the provider. So a call of an earlier incarnation is not
 * made until its subject has been looked up and its service has seen the verdicts.
 *
 * <p>It lets go of the task once the request has left, and reads its row again for the answer. Thousands of flights outlive
 * each young collection, which has to copy all that they hold.
 */
final class Flight implements Consumer<Answer> {
    /** A request whose commit took this long is not sent: this node was probably frozen, and another has taken over. */
    private static final Duration TOO_OLD = Duration.ofSeconds(5);

    private final Reign reign;
    private final Outlet outlet;
    private final Dispatcher dispatcher;
    private final TaskQueue queue;
    private final Place place;
    private final Gate.Permit permit;

    /** At the other providers, if the call needs reconciling. */
    private final LookUp lookUp;

    private final long startMillis;
    private int requestBytes;
    /** Whether an earlier request had already put the key in doubt. */
    private boolean wasInDoubt;

    Flight(
            Reign reign,
            Outlet outlet,
            Dispatcher dispatcher,
            TaskQueue queue,
            Place place,
            Gate.Permit permit,
            LookUp lookUp) {
        this.lookUp = lookUp;
        this.reign = reign;
        this.outlet = outlet;
        this.dispatcher = dispatcher;
        this.queue = queue;
        this.place = place;
        this.permit = permit;
        this.startMillis = reign.elapsedMillis();
    }

    /** Returns the task with this call, as the caller must write it in this entry. */
    Task start(Task.Builder task, Call.Builder call) {
        requestBytes = call.getRequest().size();
        reign.share().addBytesInFlight(requestBytes);
        return prepare(task, call, startMillis);
    }

    private Task prepare(Task.Builder task, Call.Builder next, long nowMillis) {
        wasInDoubt = next.getInDoubt();
        Call call = next.setInDoubt(true).build();
        dispatcher.whenCommitted(this, () -> {
            if (reign.elapsedMillis() - nowMillis > TOO_OLD.toMillis()) {
                leave(Result.UNUSED, stored -> putBack(asKnown(stored)));
            } else if (dispatcher.needsReconciling(call)) {
                lookUp.run(call, answer -> lookUpOwn(call, answer));
            } else if (dispatcher.isExpired(call)) {
                leave(Result.UNUSED, stored -> expire(asKnown(stored)));
            } else if (wasInDoubt) {
                dispatcher.inheritance().await(place.number(), inherited -> resolve(call, inherited));
            } else {
                dispatcher.testament().sent(place.number());
                permit.sent();
                outlet.provider().send(call, this);
            }
        });
        return task.setCall(call).build();
    }

    /** Closes the key, unless the leader that sent it has passed on its verdict. */
    private void resolve(Call call, Optional<Verdict> inherited) {
        if (!reign.isCurrent()) {
            cancel();
        } else if (inherited.isPresent()) {
            leave(Result.UNUSED, stored -> decide(stored, inherited.get(), false));
        } else {
            permit.countLookup();
            dispatcher.testament().sent(place.number());
            permit.sent();
            outlet.provider().close(call, this::closed);
        }
    }

    /** Takes the other providers' answer, and asks the call's own. */
    private void lookUpOwn(Call call, Answer elsewhere) {
        if (!reign.isCurrent()) {
            cancel();
        } else if (elsewhere instanceof Provider.Listed(List<Verdict> others)) {
            permit.countLookup();
            permit.sent();
            outlet.provider().lookUp(call, answer -> {
                if (answer instanceof Provider.Listed(List<Verdict> own) && reign.isCurrent()) {
                    if (reign.backpressure().hasRoom()) {
                        reconcile(Stream.concat(others.stream(), own.stream()).toList());
                    } else {
                        leave(Result.ANSWERED, this::putBack);
                    }
                } else {
                    accept(answer);
                }
            });
        } else {
            leave(Result.UNUSED, elsewhere instanceof Provider.Throttled ? this::putBack : this::postpone);
        }
    }

    private void reconcile(List<Verdict> verdicts) {
        Task task = queue.get(place);
        List<Call> next = new ArrayList<>(1);
        RuntimeException failure = reign.attempt(
                tx -> outlet.caller().reconcile(tx, task.getCall(), verdicts).ifPresent(next::add));
        if (next.isEmpty()) {
            finish(Result.ANSWERED);
            concludeLookUp(task, failure);
        } else {
            Call.Builder call = Dispatcher.rekey(next.getFirst())
                    .setIncarnation(reign.header().incarnation());
            queue.update(place, prepare(task.toBuilder(), call, reign.elapsedMillis()));
        }
    }

    private void expire(Task task) {
        RuntimeException failure = reign.attempt(tx -> outlet.caller().onExpired(tx, task.getCall()));
        queue.remove(place);
        if (failure != null) {
            dispatcher.postpone(task);
        }
    }

    /** The term ended before the request left. */
    void cancel() {
        finish(Result.UNUSED);
    }

    /** Gives the permit back at once, since the gate must not take this node's own wait for the provider's. */
    private void leave(Result result, Consumer<Task> then) {
        finish(result);
        reign.backpressure().whenRoom(() -> then.accept(queue.get(place)));
    }

    private void postpone(Task task) {
        queue.remove(place);
        dispatcher.postpone(task);
    }

    private void finish(Result result) {
        permit.finish(result);
        lookUp.cancel();
        reign.share().addBytesInFlight(-requestBytes);
    }

    private void closed(Answer answer) {
        if (answer instanceof Provider.Blocked
                && reign.isCurrent()
                && reign.backpressure().hasRoom()) {
            dispatcher.testament().answered(place.number(), answer);
            Task task = queue.get(place);
            queue.update(place, prepare(task.toBuilder(), Dispatcher.rekey(task.getCall()), reign.elapsedMillis()));
        } else {
            end(answer, true);
        }
    }

    static Result resultOf(Answer answer) {
        return switch (answer) {
            case Provider.Decided _, Provider.Listed _, Provider.Invalid _ -> Result.ANSWERED;
            case Provider.Blocked _ -> Result.UNUSED;
            case Provider.Throttled _ -> Result.THROTTLED;
            case Provider.Refused _, Provider.InDoubt _ -> Result.FAILED;
        };
    }

    @Override
    public void accept(Answer answer) {
        end(answer, false);
    }

    private void end(Answer answer, boolean lookedUp) {
        dispatcher.testament().answered(place.number(), answer);
        // A call that ran out of time or lost its connection while this node stood still is no failure of the
        // provider's.
        boolean ownFault = resultOf(answer) == Result.FAILED && reign.hasStalledSince(startMillis);
        finish(ownFault ? Result.UNUSED : resultOf(answer));
        if (reign.isCurrent()) {
            reign.backpressure().whenRoom(() -> record(answer, lookedUp, ownFault));
        }
    }

    private void record(Answer answer, boolean lookedUp, boolean ownFault) {
        Task task = queue.get(place);
        Call call = task.getCall();
        if (ownFault) {
            putBack(answer instanceof Provider.Refused ? asKnown(task) : task);
            return;
        }
        switch (answer) {
            case Provider.Decided(Verdict verdict) -> decide(task, verdict, lookedUp);
            case Provider.Listed _ -> throw new IllegalStateException("a list answered a call");
            case Provider.Invalid(String error) ->
                conclude(
                        task,
                        reign.attempt(tx ->
                                outlet.caller().onInvalid(tx, asKnown(task).getCall(), error)));
            case Provider.Blocked _ ->
                putBack(task.toBuilder().setCall(Dispatcher.rekey(call)).build());
            case Provider.Throttled _ -> putBack(asKnown(task));
            case Provider.Refused(String error) -> fail(asKnown(task), error);
            case Provider.InDoubt(String error) -> fail(task, error);
        }
    }

    private void decide(Task task, Verdict verdict, boolean lookedUp) {
        RuntimeException failure = reign.attempt(tx -> outlet.caller().onVerdict(tx, task.getCall(), verdict));
        if (lookedUp) {
            concludeLookUp(task, failure);
        } else {
            conclude(task, failure);
        }
    }

    /** A look-up gives the provider's last word on a key. If the service can't use that, asking again would not help. */
    private void concludeLookUp(Task task, @Nullable RuntimeException failure) {
        if (failure instanceof UnreadableException) {
            String error = String.valueOf(failure.getMessage());
            conclude(task, reign.attempt(tx -> outlet.caller().onUnusable(tx, task.getCall(), error)));
        } else {
            conclude(task, failure);
        }
    }

    /** If the rule threw, the call stays in doubt, and a later attempt fetches the same verdict. */
    private void conclude(Task task, @Nullable RuntimeException failure) {
        dispatcher.answered(task.getCall());
        if (failure == null) {
            queue.remove(place);
        } else {
            fail(task, Failures.describe(failure));
        }
    }

    private void fail(Task task, String error) {
        queue.remove(place);
        dispatcher.failed(task, reign.elapsedMillis() - startMillis, error);
    }

    private void putBack(Task task) {
        queue.putBack(place, task);
        dispatcher.requeued(task.getCall());
    }

    /** The stored task, given that this flight's request did nothing. */
    private Task asKnown(Task stored) {
        return stored.toBuilder()
                .setCall(stored.getCall().toBuilder().setInDoubt(wasInDoubt))
                .build();
    }
}
