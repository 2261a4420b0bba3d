package larkspur.saga.calls;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.rules.Call;
import larkspur.rules.UnreadableException;
import larkspur.rules.v1.Verdict;
import larkspur.saga.calls.Provider.Answer;
import larkspur.saga.fence.Origin;
import larkspur.saga.gate.Gate;
import larkspur.saga.gate.Gate.Result;
import larkspur.saga.transactions.Failures;
import larkspur.saga.transactions.OpenTransaction;
import larkspur.saga.transactions.ServiceStore;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a task, from its permit to its answer. This is what keeps a call from executing twice.
 *
 * <p>The task is committed in its slot before its request leaves, so that whoever finds it after a crash knows that it is in doubt.
 * A key in doubt is never sent again: it is closed, which yields its verdict or blocks it for good, and only then is a new key
 * committed and used. So it doesn't matter how soon the provider forgets keys, or how late a request from a frozen leader arrives.
 *
 * <p>After a cold start the store may be an old copy, and know less than the provider. So a call of an earlier incarnation is not
 * made until its subject has been looked up and its service has seen the verdicts.
 */
final class CallAttempt implements Runnable, Consumer<Answer> {
    /** A request whose commit took this long is not sent: this node was probably frozen, and another has taken over. */
    private static final long TOO_OLD_MILLIS = 5000;

    /**
     * A look-up doesn't list closed keys. Each is sent again, since a leap might pass a call that is still on its way. This many take
     * about half an hour of 429s to close.
     */
    private static final int MOST_FORGOTTEN_KEYS = 256;

    private enum Stage {
        COMMITTING,
        /** For an earlier leader's verdict, or for a look-up that reconciles. */
        WAITING,
        /** The provider's answer will settle the key. */
        SENT,
        FINISHED
    }

    private final ServiceStore store;
    private final Outlet outlet;
    private final Dispatcher dispatcher;
    private final Task task;
    private final Gate.Permit permit;

    /** At the other providers, if the call needs reconciling. */
    private final LookUp lookUp;

    private final long startMillis;
    private final int bytes;
    private long preparedMillis;
    private Stage stage = Stage.COMMITTING;

    /** Whether the call was blocked through no fault of the provider's, as far as anyone can tell. */
    private boolean closedBefore;

    /** It must be run once the task's slot has committed. */
    CallAttempt(
            ServiceStore store, Outlet outlet, Dispatcher dispatcher, Task task, Gate.Permit permit, LookUp lookUp) {
        this.store = store;
        this.outlet = outlet;
        this.dispatcher = dispatcher;
        this.task = task;
        this.permit = permit;
        this.lookUp = lookUp;
        this.startMillis = store.elapsedMillis();
        this.preparedMillis = startMillis;
        this.bytes = task.bytes();
        dispatcher.addBytesInFlight(task.call, bytes);
    }

    static Result resultOf(Answer answer) {
        return switch (answer) {
            case Provider.Decided _, Provider.Listed _, Provider.Invalid _ -> Result.ANSWERED;
            case Provider.Blocked _ -> Result.LOOKED_UP;
            case Provider.Throttled _ -> Result.THROTTLED;
            case Provider.Refused _, Provider.InDoubt _, Provider.Unusable _, Provider.Fenced _ -> Result.FAILED;
        };
    }

    @Override
    public void run() {
        stage = Stage.WAITING;
        if (store.elapsedMillis() - preparedMillis > TOO_OLD_MILLIS) {
            leave(Result.UNUSED, () -> dispatcher.putBack(task));
        } else if (dispatcher.needsReconciling(task)) {
            lookUp.run(task.subject, this::lookUpOwn);
        } else if (task.call.inDoubt()) {
            dispatcher.inherited().await(task.place.number(), this::resolve);
        } else if (dispatcher.hasExpired(task)) {
            leave(Result.UNUSED, this::expire);

        } else {
            stage = Stage.SENT;
            permit.sent();
            Origin origin = dispatcher.fences.originOf(task.subject);
            dispatcher.lateCalls().watch(task, origin);
            outlet.provider().send(task.subject, task.call, origin, this);
        }
    }

    /** The term is over. Returns whether an answer is on its way that the next leader could use. */
    boolean interrupt() {
        if (stage == Stage.COMMITTING) {
            finish(Result.UNUSED);
        }
        return stage == Stage.SENT;
    }

    @Override
    public void accept(Answer answer) {
        if (answer instanceof Provider.Invalid(String error, boolean inDoubt) && inDoubt && store.isCurrent()) {
            // Only a closed key shows that it was the provider that turned the call down.
            task.call = task.call.withDoubt(true);
            permit.countLookup();
            close(() -> {
                task.call = task.call.withNextKey();
                end(new Provider.Invalid(error, false), false);
            });
        } else {
            end(answer, false);
        }
    }

    /** Closes the key, unless the leader that sent it has passed on its verdict. */
    private void resolve(Optional<Verdict> inherited) {
        if (inherited.isPresent() || !store.isCurrent()) {
            leave(Result.UNUSED, () -> decide(inherited.orElseThrow(), false));
        } else if (mayMeetALimiter()) {
            close(() -> {
                dispatcher.handover().answered(task.place.number(), new Provider.Blocked());
                task.call = task.call.withNextKey();
                leave(Result.LOOKED_UP, () -> dispatcher.closed(task));
            });
        } else {
            permit.countLookup();
            close(() -> goOnWith(task.call.withNextKey()));
        }
    }

    /** A rate limiter that spaces requests would pass the look-up and refuse a call right behind it, every time, and not always with 429. */
    private boolean mayMeetALimiter() {
        return task.throttles > 0 || task.retryLane != null;
    }

    private void close(Runnable ifNotExecuted) {
        stage = Stage.SENT;
        permit.sent();
        outlet.provider().close(task.subject, task.call, dispatcher.fences.originOf(task.subject), answer -> {
            if (answer instanceof Provider.Blocked && store.isCurrent()) {
                task.unusableSince = 0;
                settled();
                ifNotExecuted.run();
            } else {
                end(answer, true);
            }
        });
    }

    /** Takes the other providers' answer, and asks the call's own. */
    private void lookUpOwn(Answer elsewhere) {
        if (!(elsewhere instanceof Provider.Listed(List<Verdict> others, List<Verdict> _)) || !store.isCurrent()) {
            count(elsewhere);
            leave(
                    Result.UNUSED,
                    switch (elsewhere) {
                        case Provider.Throttled _ -> () -> dispatcher.throttled(task);
                        case Provider.Unusable(String error) -> () -> lookUpFailed(error, () -> failElsewhere(error));
                        case Provider.Refused(String error) -> () -> failElsewhere(error);
                        case Provider.InDoubt(String error) -> () -> failElsewhere(error);
                        default -> this::postpone;
                    });
            return;
        }
        dispatcher.answeredElsewhere();
        // The key is about to be closed, so it must not be sent whatever becomes of this look-up.
        task.call = task.call.closing();
        permit.countLookup();
        permit.sent();
        outlet.provider().closeAndLookUp(task.subject, task.call, dispatcher.fences.originOf(task.subject), answer -> {
            if (!(answer instanceof Provider.Listed(List<Verdict> own, List<Verdict> _))) {
                end(answer, true);
            } else if (store.isCurrent() && store.backpressure().hasRoom()) {
                reconcile(Stream.concat(others.stream(), own.stream()).toList());
            } else {
                leave(Result.ANSWERED, () -> dispatcher.putBack(task));
            }
        });
    }

    private void reconcile(List<Verdict> verdicts) {
        task.unusableSince = 0;
        if (task.call.incarnation() != store.header().incarnation()) {
            task.forgottenKeys = MOST_FORGOTTEN_KEYS;
        }
        List<Call> next = new ArrayList<>(1);
        RuntimeException failure = store.attempt(tx ->
                outlet.caller().reconcile(tx, task.subject, task.call, verdicts).ifPresent(next::add));
        if (next.isEmpty()) {
            finish(Result.ANSWERED);
            concludeLookUp(failure);
        } else {
            goOnWith(next.getFirst().asOf(store.header().incarnation()));
        }
    }

    /** Commits a new key, and then uses the same permit for it. */
    private void goOnWith(Call call) {
        task.call = call;
        stage = Stage.COMMITTING;
        preparedMillis = store.elapsedMillis();
        store.slots().change(task.subject);
        store.whenCommitted(this);
    }

    private void end(Answer answer, boolean lookedUp) {
        dispatcher.handover().answered(task.place.number(), answer);
        count(answer);
        if (settles(answer, lookedUp)) {
            settled();
        }
        if (answer instanceof Provider.Blocked(boolean late)) {
            task.forgottenKeys = late ? 0 : task.forgottenKeys;
            closedBefore = !lookedUp && mayHaveBeenClosed(late);
        }
        Result result = answer instanceof Provider.Blocked && !lookedUp && shouldHaveExecuted()
                ? Result.FAILED
                : resultOf(answer);
        // A call that ran out of time or lost its connection while this node stood still is no failure of the
        // provider's.
        boolean ownFault = result == Result.FAILED && store.hasStalledSince(startMillis);
        leave(ownFault ? Result.UNUSED : result, () -> record(answer, lookedUp, ownFault));
    }

    private boolean shouldHaveExecuted() {
        return !dispatcher.hasExpired(task) && !closedBefore;
    }

    /**
     * By a history that a restore has forgotten. A subject that has no such history shows whether the provider blocks without cause,
     * and so does a scout that has run through all the keys that it can have had.
     */
    private boolean mayHaveBeenClosed(boolean late) {
        if (!store.isCurrent()) {
            return task.forgottenKeys > 0;
        }
        BlockedKeys blocked = dispatcher.lanesOf(task.call).blockedKeys;
        boolean timeless = task.call.deadline() == 0;
        // With no deadline there is no other cause, so a call that was not itself reconciled gets the benefit too.
        boolean excused = task.forgottenKeys > 0 || (timeless && task.call.key().tries() <= MOST_FORGOTTEN_KEYS);
        boolean scoutFailed = !excused && !late && !dispatcher.hasExpired(task) && blocked.isScout(task.subject.key());
        if (scoutFailed || (timeless && !predatesColdStart())) {
            blocked.foundWithoutCause();
        }
        return excused && !blocked.isWithoutCause();
    }

    private boolean predatesColdStart() {
        return task.forgottenKeys > 0
                || store.attemptPiece(tx -> outlet.caller().predatesColdStart(tx, task.subject))
                        .orElse(true);
    }

    /** Whether the answer shows that the call can no longer execute. A look-up that fails shows nothing. */
    private static boolean settles(Answer answer, boolean lookedUp) {
        return switch (answer) {
            case Provider.Decided _, Provider.Blocked _ -> true;
            case Provider.Refused _ -> !lookedUp;
            case Provider.Throttled(boolean inDoubt) -> !lookedUp && !inDoubt;
            case Provider.Invalid(String _, boolean inDoubt) -> !lookedUp && !inDoubt;
            case Provider.InDoubt _, Provider.Unusable _, Provider.Listed _, Provider.Fenced _ -> false;
        };
    }

    private void settled() {
        if (task.call.deadline() != 0) {
            dispatcher.lateCalls().forget(task.subject);
        }
    }

    private void record(Answer answer, boolean lookedUp, boolean ownFault) {
        switch (answer) {
            case Provider.Decided(Verdict verdict) -> {
                dispatcher.decided(task);
                decide(verdict, lookedUp);
            }
            case Provider.Invalid(String error, boolean _) ->
                giveBack(error, tx -> outlet.caller().onInvalid(tx, task.subject, task.call, error));
            case Provider.Blocked _ -> {
                task.call = task.call.withNextKey();
                if (lookedUp) {
                    dispatcher.putBack(task);
                } else if (dispatcher.hasExpired(task)) {
                    postpone();
                } else if (closedBefore) {
                    task.forgottenKeys = Math.max(0, task.forgottenKeys - 1);
                    dispatcher.blocked(task);
                } else if (task.call.deadline() == 0) {
                    fail("the provider blocked a key that had not been closed", false);
                } else {
                    // By a clock of its own it may block each key at once, so this must back off and spend the budget.
                    fail("the provider blocked a call that was in time; check its clock", false);
                }
            }
            case Provider.Throttled(boolean inDoubt) -> {
                if (inDoubt && !lookedUp) {
                    task.call = task.call.withDoubt(true);
                }
                if (dispatcher.isSingledOut(task)) {
                    fail("the provider keeps answering 429 to this order, and serves others", false);
                } else {
                    dispatcher.throttled(task);
                }
            }
            case Provider.Refused(String error) -> fail(error, ownFault);
            case Provider.InDoubt(String error) -> {
                if (!lookedUp) {
                    task.call = task.call.withDoubt(true);
                }
                fail(error, ownFault);
            }
            case Provider.Unusable(String error) -> lookUpFailed(error, () -> fail(error, ownFault));
            case Provider.Fenced _ -> {
                task.call = task.call.withDoubt(true);
                fail("the provider does not hold this shard's fence", false);
            }
            case Provider.Listed _ -> throw new IllegalStateException("a list answered a call");
        }
    }

    private void decide(Verdict verdict, boolean lookedUp) {
        RuntimeException failure = store.attempt(tx -> outlet.caller().onVerdict(tx, task.subject, task.call, verdict));
        if (lookedUp) {
            concludeLookUp(failure);
        } else {
            conclude(failure);
        }
    }

    /** A look-up gives the provider's last word on a key. If the service can't use that, asking again would not help. */
    private void concludeLookUp(@Nullable RuntimeException failure) {
        if (failure instanceof UnreadableException) {
            park(String.valueOf(failure.getMessage()));
        } else {
            conclude(failure);
        }
    }

    /** Throttles and unusable answers count only with no other answer between them. */
    private void count(Answer answer) {
        task.throttles = answer instanceof Provider.Throttled ? task.throttles + 1 : 0;
        if (!(answer instanceof Provider.Unusable)) {
            task.unusableSince = 0;
        }
    }

    private void lookUpFailed(String error, Runnable retry) {
        if (dispatcher.hasStayedUnusable(task)) {
            park(error);
        } else {
            retry.run();
        }
    }

    private void park(String error) {
        giveBack(error, tx -> outlet.caller().onUnusable(tx, task.subject, task.call, error));
    }

    private void giveBack(String error, Consumer<OpenTransaction> rule) {
        if (outlet.caller().insistsOn(task.call)) {
            fail(error, false);
        } else {
            conclude(dispatcher.park(task, rule));
        }
    }

    /** If the rule threw, the call stays in doubt, and a later attempt fetches the same verdict. */
    private void conclude(@Nullable RuntimeException failure) {
        dispatcher.answered(task.call);
        if (failure == null) {
            dispatcher.land(task);
        } else {
            task.call = task.call.withDoubt(true);
            fail(Failures.describe(failure), false);
        }
    }

    private void fail(String error, boolean ownFault) {
        if (ownFault) {
            dispatcher.putBack(task);
        } else {
            dispatcher.land(task);
            dispatcher.failed(task, store.elapsedMillis() - startMillis, error);
        }
    }

    private void expire() {
        if (dispatcher.expire(task)) {
            dispatcher.land(task);
        } else {
            postpone();
        }
    }

    private void failElsewhere(String error) {
        if (store.hasStalledSince(startMillis)) {
            postpone();
        } else {
            dispatcher.land(task);
            dispatcher.failedElsewhere(task, error);
        }
    }

    private void postpone() {
        dispatcher.land(task);
        dispatcher.postpone(task);
    }

    /** Gives the permit back at once, since the gate must not take this node's own wait for the provider's. */
    private void leave(Result result, Runnable writes) {
        finish(result);
        if (store.isCurrent()) {
            store.backpressure().whenRoom(writes);
        }
    }

    private void finish(Result result) {
        stage = Stage.FINISHED;
        permit.finish(result);
        lookUp.cancel();
        dispatcher.addBytesInFlight(task.call, -bytes);
    }
}
