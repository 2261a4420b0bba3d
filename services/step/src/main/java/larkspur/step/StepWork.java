package larkspur.step;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.events.CallRequest;
import larkspur.events.Holds;
import larkspur.events.Ledger;
import larkspur.events.Operation;
import larkspur.events.OrderEvent;
import larkspur.events.OrderEvent.FollowUpParked;
import larkspur.events.OrderEvent.FoundCalledOff;
import larkspur.events.OrderEvent.Replayed;
import larkspur.events.OrderEvent.Replayed.Scope;
import larkspur.events.OrderEvent.StepParked;
import larkspur.events.OrderRef;
import larkspur.events.OrderWork;
import larkspur.events.v1.Reason;
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.rules.Message;
import larkspur.rules.Subject;
import larkspur.rules.Transaction;
import larkspur.rules.v1.Verdict;
import larkspur.step.v1.StepRow.Phase;
import org.jspecify.annotations.Nullable;

/**
 * One step's work on one order, within a transaction. It has at most one call under way, and ignores news that doesn't fit its phase.
 *
 * <pre>
 * start ─▶ CALLING ─▶ DONE ─▶ FOLLOWING_UP ─▶ gone
 *           ▲   │                  ▲
 *    replay │   ▼ budget spent     │ cancel
 *           PARKED ◀─ REVERSING ───┘
 * </pre>
 *
 * A replay may also renew a hold, which goes from DONE through REVERSING to CALLING.
 *
 * <p>A state from before a cold start may be behind the provider. Its calls and its events say so, until a look-up has shown that
 * the forward call is yet to be made.
 */
public final class StepWork {
    private final StepRules rules;
    private final StepLayout layout;
    private final Transaction tx;
    private final Subject subject;
    private final int replay;
    private @Nullable StepState state;
    private StepState.Tries tries;
    private boolean behind;

    StepWork(StepRules rules, StepLayout layout, OrderWork work) {
        this.rules = rules;
        this.layout = layout;
        this.tx = work.tx();
        this.subject = work.subject();
        this.replay = work.replay();
        this.state = tx.get(layout, subject);
        this.tries = state == null ? StepState.Tries.NONE : state.tries();
        this.behind = work.reconcile() || (state != null && state.incarnation() != tx.incarnation());
    }

    /** The order stands, and this step has nothing more to do for it. */
    public void forget() {
        if (isIn(Phase.DONE)) {
            remove();
        }
    }

    /** The order stands, and one more call completes what the forward call began. */
    public void complete(Operation operation, CallRequest request) {
        if (isIn(Phase.DONE)) {
            submit(newCall(operation, request.aimedAt(existing().madeKey())));
            enter(Phase.FOLLOWING_UP, null);
        }
    }

    /** The order has ended. Undoes whatever this step did or may have done. */
    public void undo() {
        tx.takeParked(subject.key());
        if (state == null) {
            undoUnmade();
            return;
        }
        switch (state.phase()) {
            case DONE -> undoFinally(state.madeKey());
            case PARKED -> {
                if (state.parkedCall().inDoubt()) {
                    undoFinally(state.parkedCall().key());
                } else {
                    undoUnmade();
                }
            }
            case REVERSING, REVERSING_TO_RESUME, FOLLOWING_UP -> {
                retryRefused(state);
                save(new StepState(Phase.FOLLOWING_UP, null, null, null, null, replay, tries, incarnation()));
            }
            case CALLING, UNRECOGNIZED -> throw new IllegalStateException("an order ended during its forward call");
        }
    }

    void start(CallRequest request) {
        if (state == null) {
            submit(newCall(rules.effect().operation, request));
            enter(Phase.CALLING, null);
        }
    }

    void decide(Call call, Verdict verdict) {
        count(call);
        Operation operation = Operation.of(call);
        CallRequest request = CallRequest.in(call);
        switch (rules.outcome(operation.resultIn(verdict), verdict, request, tx.wallMillis())) {
            case StepRules.Succeeded(OrderEvent event) -> {
                if (existing().phase() == Phase.CALLING) {
                    save(new StepState(
                            Phase.DONE,
                            call.key(),
                            rules.isRepeatable() ? request : null,
                            null,
                            null,
                            0,
                            tries,
                            incarnation()));
                } else {
                    remove();
                }
                publish(replay, event);
            }
            case StepRules.Unpaid _ -> expire(call.withDoubt(true));
            case StepRules.Rejected(OrderEvent event) -> {
                remove();
                publish(replay, event);
            }
            case StepRules.Undone _ -> undone(true);
            case StepRules.Refused _ ->
                refuse(call.withDoubt(false), operation.word() + " was answered " + verdict.getResult());
        }
    }

    /** Returns the call if it is still to be made. */
    Optional<Call> reconcile(Call call, Ledger ledger) {
        count(call);
        String id = new OrderRef(subject.key()).id();
        Operation operation = Operation.of(call);
        boolean forward = operation == rules.effect().operation;
        Reconciliation.Finding finding =
                new Reconciliation(rules.effect(), id, ledger, tx).of(call, isIn(Phase.FOLLOWING_UP));
        // No key that the provider has seen may be used again. The forward count tells which of them this step knows,
        // so it is
        // raised only by the forward call's own look-up.
        for (Verdict verdict : ledger.verdicts()) {
            for (Operation each : forward ? rules.followUps() : List.<Operation>of()) {
                tries = tries.atLeast(
                        each, CallKey.parse(verdict.getKey(), id, each).tries());
            }
            tries = tries.atLeast(
                    operation, CallKey.parse(verdict.getKey(), id, operation).tries());
        }
        // An earlier hold may have been used at the warehouse, so the steps that follow must look too.
        behind = !(forward
                && finding instanceof Reconciliation.Due
                && ledger.made(rules.effect()).isEmpty());
        switch (finding) {
            case Reconciliation.Due(CallRequest request) -> {
                amend(existing().phase(), existing().parked(), existing().refused());
                return Optional.of(asking(call, request)
                        .withKey(CallKey.after(tries.of(operation)))
                        .withDoubt(false));
            }
            case Reconciliation.Made(CallRequest request, Verdict verdict) ->
                decide(asking(call, request).withKey(new CallKey(call.key().tries(), verdict.getKey())), verdict);
            case Reconciliation.Ended(boolean declined) -> {
                enter(Phase.PARKED, call);
                publish(replay, new FoundCalledOff(declined));
            }
            case Reconciliation.Overtaken _ -> undone(false);
        }
        return Optional.empty();
    }

    void expire(Call call) {
        long expiresAt = CallRequest.in(call).holdExpiresAt();
        park(call, Holds.reasonToPark(expiresAt), Holds.errorToPark(expiresAt));
    }

    void park(Call call, Reason reason, String error) {
        count(call);
        if (call.inDoubt() && rules.isRepeatable()) {
            // From here on the old key is dead to us, whatever the provider made of it.
            callUndo(call.key());
            enter(Phase.REVERSING, call.withNextKey());
        } else {
            enter(Phase.PARKED, call);
        }
        announceParked(reason, error);
    }

    /** A follow-up can't be done. If it is in doubt, it may have executed all the same. */
    void refuse(Call call, String error) {
        count(call);
        StepState current = existing();
        if (current.phase() == Phase.REVERSING_TO_RESUME) {
            // The replay was waiting for this reversal, so the order is stuck again.
            amend(Phase.REVERSING, current.parked(), call);
            publish(
                    Math.max(replay, current.parkedCall().replay()),
                    new StepParked(rules.step(), Reason.PROCESSING_ERROR, error, false, nextTry()));
        } else {
            amend(current.phase(), current.parked(), call);
            announceFollowUpParked(call.inDoubt() ? Reason.PROCESSING_ERROR : Reason.PROVIDER_REFUSED, error);
        }
    }

    void replay(Replayed replayed) {
        if (state == null) {
            return;
        }
        if (replayed.scope() == Scope.DISMISS) {
            if (isIn(Phase.FOLLOWING_UP) && state.refused() != null) {
                remove();
            }
        } else if (isToRenew(replayed)) {
            renew(state);
        } else {
            retryRefused(state);
            if (replayed.resumes() && isParked()) {
                resume(state.parkedCall(), replayed.holdExpiresAt());
            } else {
                amend(state.phase(), state.parked(), null);
            }
        }
    }

    boolean isNew() {
        return state == null;
    }

    boolean isParked() {
        return isIn(Phase.PARKED) || isIn(Phase.REVERSING);
    }

    boolean isToRenew(Replayed replayed) {
        return replayed.scope() == Scope.RENEW_HOLD && isIn(Phase.DONE);
    }

    void announceParked(Reason reason, String error) {
        boolean clean = !behind
                && (state == null || (isIn(Phase.PARKED) && !state.parkedCall().inDoubt()));
        publish(replay, new StepParked(rules.step(), reason, error, clean, nextTry()));
    }

    void announceFollowUpParked(Reason reason, String error) {
        publish(replay, new FollowUpParked(rules.step(), reason, error));
    }

    private void resume(Call parked, OptionalLong holdExpiresAt) {
        CallRequest request = CallRequest.in(parked);
        Call again = asking(parked, request.withHoldUntil(holdExpiresAt.orElse(request.holdExpiresAt())))
                .inReplay(replay);
        if (isIn(Phase.PARKED)) {
            submit(again);
            enter(Phase.CALLING, null);
        } else {
            amend(Phase.REVERSING_TO_RESUME, again, null);
        }
    }

    private void renew(StepState done) {
        CallRequest request = done.request();
        if (request != null) {
            callUndo(done.madeKey());
            enter(Phase.REVERSING_TO_RESUME, newCall(rules.effect().operation, request.renewingIn(tx.incarnation())));
        } else {
            announceParked(
                    Reason.HOLD_EXPIRED,
                    "version 0.1.0 kept no payment token to authorize again with; cancel the order");
        }
    }

    /** This step knows of no call that may have taken effect. If it is behind, the undo is aimed once the order is looked up. */
    private void undoUnmade() {
        if (behind) {
            undoFinally(CallKey.after(tries.forward()));
            return;
        }
        if (state != null) {
            remove();
        }
        announceUndone(replay);
    }

    private void undoFinally(CallKey key) {
        callUndo(key);
        enter(Phase.FOLLOWING_UP, null);
    }

    /** @param certain whether nothing of the step's work is left */
    private void undone(boolean certain) {
        StepState current = existing();
        if (current.phase() == Phase.REVERSING_TO_RESUME) {
            submit(current.parkedCall());
            enter(Phase.CALLING, null);
        } else if (current.phase() == Phase.REVERSING) {
            amend(Phase.PARKED, current.parked(), current.refused());
            if (certain) {
                // This is news of the parked call. The undo may belong to a later replay, whose own call is yet to
                // come.
                announceUndone(current.parkedCall().replay());
            }
        } else {
            remove();
            announceUndone(Math.max(replay, current.endedInReplay()));
        }
    }

    private void announceUndone(int inReplay) {
        rules.undone().ifPresent(event -> publish(inReplay, event));
    }

    private void retryRefused(StepState current) {
        Call refused = current.refused();
        if (refused != null) {
            submit((refused.inDoubt() ? refused : refused.withNextKey()).inReplay(replay));
        }
    }

    private void callUndo(CallKey key) {
        submit(newCall(rules.effect().undo, CallRequest.toUndo(key)));
    }

    private Call newCall(Operation operation, CallRequest request) {
        return new Call(
                operation,
                request,
                CallKey.after(tries.of(operation)),
                replay,
                false,
                incarnation(),
                deadlineOf(request));
    }

    private Call asking(Call call, CallRequest request) {
        return call.asking(request, deadlineOf(request));
    }

    private long deadlineOf(CallRequest request) {
        return request.holdExpiresAt() == 0 ? 0 : Holds.deadline(request.holdExpiresAt(), tx.wallMillis());
    }

    private void submit(Call call) {
        tx.call(subject, call.asOf(incarnation()));
    }

    private void publish(int inReplay, OrderEvent event) {
        tx.publish(new Message(subject, inReplay, behind, event));
    }

    /** A parked call that had no effect keeps its key. */
    private int nextTry() {
        Call parked = state == null ? null : state.parked();
        return parked == null || parked.inDoubt()
                ? tries.forward() + 1
                : parked.key().tries();
    }

    private void count(Call ended) {
        tries = tries.atLeast(Operation.of(ended), ended.key().tries());
    }

    private int incarnation() {
        return behind ? 0 : tx.incarnation();
    }

    private boolean isIn(Phase phase) {
        return state != null && state.phase() == phase;
    }

    private StepState existing() {
        return Objects.requireNonNull(state, "a call ended for an order that this step doesn't know");
    }

    /** Begins a phase afresh. */
    private void enter(Phase phase, @Nullable Call parked) {
        save(new StepState(phase, null, null, parked, null, 0, tries, incarnation()));
    }

    /** Changes the phase and the calls that wait, and keeps the rest. */
    private void amend(Phase phase, @Nullable Call parked, @Nullable Call refused) {
        StepState was = existing();
        save(new StepState(
                phase, was.made(), was.request(), parked, refused, was.endedInReplay(), tries, incarnation()));
    }

    private void save(StepState next) {
        state = next;
        tx.set(layout, subject, next);
    }

    private void remove() {
        state = null;
        tx.set(layout, subject, null);
    }
}
