package larkspur.step;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import larkspur.events.CallRequest;
import larkspur.events.Holds;
import larkspur.events.Ledger;
import larkspur.events.Operation;
import larkspur.events.OrderEvent;
import larkspur.events.OrderEvent.FollowUpParked;
import larkspur.events.OrderEvent.FoundCalledOff;
import larkspur.events.OrderEvent.Replayed;
import larkspur.events.OrderEvent.Replayed.Scope;
import larkspur.events.OrderEvent.StepDelayed;
import larkspur.events.OrderEvent.StepParked;
import larkspur.events.OrderWork;
import larkspur.events.Steps;
import larkspur.events.v1.Reason;
import larkspur.rules.Backoff;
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
 * A replay may also renew a hold, which goes through REVERSING to CALLING: from DONE, or from FOLLOWING_UP if the capture found the
 * hold gone. A cancellation that has nothing to undo goes through MARKING.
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
    private StepState.Hold hold;
    private boolean behind;

    StepWork(StepRules rules, StepLayout layout, OrderWork work) {
        this.rules = rules;
        this.layout = layout;
        this.tx = work.tx();
        this.subject = work.subject();
        this.replay = work.replay();
        this.state = tx.get(layout, subject);
        this.tries = state == null ? StepState.Tries.NONE : state.tries();
        this.hold = state == null ? StepState.Hold.NONE : state.hold();
        this.behind = work.reconcile() || (state != null && state.incarnation() != tx.incarnation());
    }

    /** The order stands, and this step has nothing more to do for it. */
    public void forget() {
        if (isIn(Phase.DONE)) {
            remove();
        }
    }

    /** The order stands, and its hold is to be taken. The authorization's request is kept until then, since the hold may expire. */
    public void capture(long amount, String currency) {
        if (isIn(Phase.DONE)) {
            CallRequest request = CallRequest.toPay(amount, currency, "");
            submit(newCall(Operation.CAPTURE, request.aimedAt(existing().madeKey())));
            hold = hold.ofConfirmedOrder();
            amend(Phase.FOLLOWING_UP, null, null);
        }
    }

    /** The order has ended. Undoes whatever this step did or may have done. */
    public void undo() {
        end(false);
    }

    /**
     * The same, but the provider gets an undo even if there is nothing to undo. A restore may forget the cancellation, and a look-up
     * then finds this mark of it.
     */
    public void cancel() {
        if (rules.effect().undo == Operation.VOID) {
            tries = tries.atLeast(Operation.VOID, Ledger.TRIES_BEFORE_CANCELLING_VOID);
        }
        end(true);
    }

    private void end(boolean mark) {
        tx.takeParked(subject.key());
        if (state == null) {
            undoUnmade(mark);
            return;
        }
        switch (state.phase()) {
            case DONE -> undoFinally(state.madeKey());
            case PARKED -> {
                if (state.parkedCall().inDoubt()) {
                    undoFinally(state.parkedCall().key());
                } else {
                    undoUnmade(mark);
                }
            }
            case REVERSING, REVERSING_TO_RESUME, FOLLOWING_UP -> {
                retryRefused(state);
                save(new StepState(Phase.FOLLOWING_UP, null, null, null, null, replay, tries, hold, incarnation()));
            }
            case MARKING -> announceUndone(replay);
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
        String answer = operation.word() + " was answered " + verdict.getResult();
        switch (rules.outcome(operation.resultIn(verdict), verdict, request, tx.providerMillis())) {
            case StepRules.Succeeded(OrderEvent event) -> {
                if (existing().phase() == Phase.CALLING) {
                    made(call, event);
                } else {
                    remove();
                    publish(replay, event);
                }
            }
            case StepRules.Unpaid _ -> expire(call.withDoubt(true));
            case StepRules.Rejected(OrderEvent event) -> {
                if (hold.confirmed()) {
                    enter(Phase.PARKED, call.withNextKey());
                    announceFollowUpParked(
                            Reason.PROVIDER_REFUSED,
                            "the hold was gone before its capture, and the card was declined when it was authorized again");
                } else {
                    remove();
                    publish(replay, event);
                }
            }
            case StepRules.Undone _ -> undone(call, true);
            case StepRules.Lapsed _ -> lapsed(call, answer);
            case StepRules.Refused _ -> refuse(call.withDoubt(false), answer);
        }
    }

    private void made(Call call, OrderEvent event) {
        CallRequest request = CallRequest.in(call);
        CallRequest kept = rules.isRepeatable() ? request : null;
        hold = hold.heldIn(replay);
        save(new StepState(Phase.DONE, call.key(), kept, null, null, 0, tries, hold, incarnation()));
        if (hold.confirmed()) {
            capture(request.amount(), request.currency());
        } else {
            tx.publish(new Message(subject, replay, behind || hold.warehouseUnchecked(), event));
        }
    }

    /** The goods are booked, and the hold is gone. Only a replay may make another. */
    private void lapsed(Call capture, String answer) {
        CallRequest authorization = existing().request();
        if (authorization == null) {
            refuse(
                    capture.withDoubt(false),
                    answer + ", and an earlier release kept no payment token to authorize again with");
        } else if (replay > hold.heldInReplay()) {
            renew(Objects.requireNonNull(CallRequest.in(capture).of()), authorization.renewingIn(tx.incarnation()));
        } else {
            refuse(capture.withDoubt(false), answer + "; a replay authorizes again");
        }
    }

    /** Returns the call if it is still to be made. */
    Optional<Call> reconcile(Call call, Ledger ledger) {
        count(call);
        String id = ledger.order();
        Operation operation = Operation.of(call);
        boolean forward = operation == rules.effect().operation;
        Reconciliation.Finding finding =
                new Reconciliation(rules.effect(), ledger, tx, hold.confirmed()).of(call, hasEnded());
        // No key that the provider has seen may be used again. The forward count tells which of them this step
        // knows, so it is raised only by the forward call's own look-up.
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
        if (operation == Operation.AUTHORIZE) {
            // Even with no hold, the warehouse may have the only mark of a cancellation.
            hold = hold.withWarehouseUnchecked();
        }
        switch (finding) {
            case Reconciliation.Due(CallRequest request)
            when !request.isWhole(operation, subject) -> {
                // Its key has been closed, and a replay can do no more than look it up again.
                Call lost = call.withKey(CallKey.after(tries.of(operation)))
                        .withDoubt(false)
                        .asOf(tx.incarnation());
                behind = true;
                String error = "what its " + operation.word() + " must say has been lost; ";
                if (forward) {
                    park(lost, Reason.PROCESSING_ERROR, error + "cancel the order");
                } else {
                    refuse(lost, error + "settle it with the provider");
                }
            }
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
            case Reconciliation.Overtaken _ -> undone(call, false);
        }
        return Optional.empty();
    }

    void expire(Call call) {
        long expiresAt = CallRequest.in(call).holdExpiresAt();
        park(call, Holds.reasonToPark(expiresAt), Holds.errorToPark(expiresAt), expiresAt == Holds.GONE);
    }

    void park(Call call, Reason reason, String error) {
        park(call, reason, error, false);
    }

    private void park(Call call, Reason reason, String error, boolean holdVoided) {
        count(call);
        if (call.inDoubt() && rules.isRepeatable()) {
            // From here on the old key is dead to us, whatever the provider made of it.
            callUndo(call.key());
            enter(Phase.REVERSING, call.withNextKey());
        } else {
            enter(Phase.PARKED, call);
        }
        if (hold.confirmed()) {
            announceFollowUpParked(reason == Reason.PROCESSING_ERROR ? reasonToRefuse(call) : reason, error);
        } else {
            // The order has been looked up for a call of this incarnation, however much else the step has missed.
            boolean unchecked = call.incarnation() != tx.incarnation();
            StepParked parked = new StepParked(rules.step(), reason, error, !call.inDoubt(), nextTry(), holdVoided);
            tx.publish(new Message(subject, replay, unchecked, parked));
        }
    }

    /** A follow-up can't be done. If it is in doubt, it may have executed all the same. */
    void refuse(Call call, String error) {
        count(call);
        StepState current = existing();
        if (current.phase() == Phase.REVERSING_TO_RESUME) {
            stopWaiting(call, hold.confirmed() ? reasonToRefuse(call) : Reason.PROCESSING_ERROR, error);
        } else {
            amend(current.phase(), current.parked(), call);
            announceFollowUpParked(reasonToRefuse(call), error);
        }
    }

    /** Whether this replay still waits for a reversal. */
    boolean awaitsReversal(int inReplay) {
        return isIn(Phase.REVERSING_TO_RESUME) && existing().parkedCall().replay() == inReplay;
    }

    /**
     * An undo has no budget, but a replay that waits for one does. Returns how long it has been failing.
     *
     * @param error how the undo has failed just now
     */
    long reversalFailed(String error, Duration budget) {
        if (!isIn(Phase.REVERSING_TO_RESUME)) {
            return 0;
        }
        if (hold.reversalFailingSince() == 0) {
            hold = hold.failingSince(tx.elapsedMillis());
            amend(Phase.REVERSING_TO_RESUME, existing().parked(), null);
        }
        long failing = Math.max(0, tx.elapsedMillis() - hold.reversalFailingSince());
        if (failing >= budget.toMillis()) {
            stopWaiting(null, Steps.unavailable(rules.step()), error);
        } else {
            long nextAttemptAt = tx.wallMillis() + Backoff.of(subject.key()).nextAttemptAt(failing) - failing;
            publish(existing().parkedCall().replay(), new StepDelayed(rules.step(), failing, nextAttemptAt));
        }
        return failing;
    }

    /** The replay that was waiting for the reversal gives up. The reversal is still owed. */
    private void stopWaiting(@Nullable Call refused, Reason reason, String error) {
        Call parked = existing().parkedCall();
        amend(Phase.REVERSING, parked, refused);
        publish(
                Math.max(replay, parked.replay()),
                hold.confirmed()
                        ? new FollowUpParked(rules.step(), reason, error)
                        : new StepParked(rules.step(), reason, error, false, nextTry(), false));
    }

    void replay(Replayed replayed) {
        if (state == null) {
            return;
        }
        if (replayed.scope() == Scope.DISMISS) {
            dismiss(state);
        } else if (isToRenew(replayed)) {
            renewUncaptured(state, replayed);
        } else {
            retryRefused(state);
            if ((replayed.resumes() || hold.confirmed()) && isParked()) {
                resume(state.parkedCall(), replayed);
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
        return replayed.renews() && isIn(Phase.DONE);
    }

    void announceParked(Reason reason, String error) {
        boolean clean = !behind
                && (state == null || (isIn(Phase.PARKED) && !state.parkedCall().inDoubt()));
        publish(replay, new StepParked(rules.step(), reason, error, clean, nextTry(), false));
    }

    void announceFollowUpParked(Reason reason, String error) {
        publish(replay, new FollowUpParked(rules.step(), reason, error));
    }

    private void dismiss(StepState current) {
        boolean waits = hold.confirmed()
                ? current.refused() != null || isIn(Phase.PARKED)
                : current.refused() != null && hasEnded();
        if (waits) {
            if (isIn(Phase.FOLLOWING_UP)) {
                rules.dismissed().ifPresent(event -> publish(replay, event));
            }
            remove();
        }
    }

    private void resume(Call parked, Replayed replayed) {
        CallRequest request = CallRequest.in(parked);
        if (request.renewedIn() != 0) {
            request = renewing(request, replayed);
        }
        Call again = asking(
                        parked, request.withHoldUntil(replayed.holdExpiresAt().orElse(request.holdExpiresAt())))
                .inReplay(replay);
        if (isIn(Phase.PARKED)) {
            submit(again);
            enter(Phase.CALLING, null);
        } else {
            awaitReversal(again);
        }
    }

    private void renewUncaptured(StepState done, Replayed replayed) {
        CallRequest request = done.request();
        if (request != null) {
            renew(done.madeKey(), renewing(request, replayed));
        } else {
            announceParked(
                    Reason.HOLD_EXPIRED,
                    "version 0.1.0 kept no payment token to authorize again with; cancel the order");
        }
    }

    /** A renewal that is only retraced was asked for before the cold start, so it takes whatever hold was made for it. */
    private CallRequest renewing(CallRequest request, Replayed replayed) {
        return request.renewingIn(
                replayed.scope() == Scope.RETRACE_RENEWAL ? Math.max(1, tx.incarnation() - 1) : tx.incarnation());
    }

    private void renew(CallKey held, CallRequest authorization) {
        callUndo(held);
        awaitReversal(newCall(rules.effect().operation, authorization));
    }

    private void awaitReversal(Call next) {
        hold = hold.failingSince(0);
        enter(Phase.REVERSING_TO_RESUME, next);
        ReversalWaits.add(tx, subject, replay, 0);
    }

    /** This step knows of no call that may have taken effect. If it is behind, the undo is aimed once the order is looked up. */
    private void undoUnmade(boolean mark) {
        if (behind) {
            undoFinally(CallKey.after(tries.forward()));
        } else {
            finishUndo(mark, replay);
        }
    }

    /** Nothing waits for the mark, so that a cancellation frees the card and the goods even while one provider is down. */
    private void finishUndo(boolean mark, int inReplay) {
        if (mark) {
            callUndo(CallKey.after(tries.forward()));
            enter(Phase.MARKING, null);
        } else if (state != null) {
            remove();
        }
        announceUndone(inReplay);
    }

    private void undoFinally(CallKey key) {
        callUndo(key);
        enter(Phase.FOLLOWING_UP, null);
    }

    /** @param certain whether nothing of the step's work is left */
    private void undone(Call undo, boolean certain) {
        StepState current = existing();
        if (current.phase() == Phase.REVERSING_TO_RESUME) {
            submit(current.parkedCall());
            enter(Phase.CALLING, null);
        } else if (current.phase() == Phase.REVERSING) {
            amend(Phase.PARKED, current.parked(), current.refused());
            // A confirmed order never says that it has no hold, since a replay may give it one.
            if (certain && !hold.confirmed()) {
                // This is news of the parked call. The undo may belong to a later replay, whose call is yet to come.
                announceUndone(current.parkedCall().replay());
            }
        } else if (current.phase() == Phase.MARKING) {
            remove();
        } else {
            // A void that was under way before the cancellation is no mark of it.
            boolean unmarked = tries.undo() >= Ledger.TRIES_BEFORE_CANCELLING_VOID
                    && undo.key().tries() <= Ledger.TRIES_BEFORE_CANCELLING_VOID;
            finishUndo(unmarked, Math.max(replay, current.endedInReplay()));
        }
    }

    private static Reason reasonToRefuse(Call call) {
        return call.inDoubt() ? Reason.PROCESSING_ERROR : Reason.PROVIDER_REFUSED;
    }

    private boolean hasEnded() {
        return isIn(Phase.FOLLOWING_UP) || isIn(Phase.MARKING);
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
        return request.holdExpiresAt() == 0 ? 0 : Holds.deadline(request.holdExpiresAt(), tx.providerMillis());
    }

    private void submit(Call call) {
        tx.call(subject, call.asOf(incarnation()));
    }

    private void publish(int inReplay, OrderEvent event) {
        tx.publish(new Message(subject, inReplay, behind, event));
    }

    /** A parked call that had no effect keeps its key. If that is one of release 0.1.0, the first try comes after it. */
    private int nextTry() {
        Call parked = state == null ? null : state.parked();
        return parked == null || parked.inDoubt()
                ? tries.forward() + 1
                : Math.max(1, parked.key().tries());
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
        save(new StepState(phase, null, null, parked, null, 0, tries, hold, incarnation()));
    }

    /** Changes the phase and the calls that wait, and keeps the rest. */
    private void amend(Phase phase, @Nullable Call parked, @Nullable Call refused) {
        StepState was = existing();
        save(new StepState(
                phase, was.made(), was.request(), parked, refused, was.endedInReplay(), tries, hold, incarnation()));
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
