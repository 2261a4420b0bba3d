package larkspur.step;

import java.util.List;
import java.util.Optional;
import larkspur.events.CallRequest;
import larkspur.events.Holds;
import larkspur.events.Ledger;
import larkspur.events.Mark;
import larkspur.events.Operation;
import larkspur.events.OrderEvent;
import larkspur.events.OrderEvent.FoundCalledOff;
import larkspur.events.OrderEvent.PaymentDeclined;
import larkspur.events.OrderEvent.StepParked;
import larkspur.events.OrderWork;
import larkspur.events.v1.Reason;
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.rules.Message;
import larkspur.rules.v1.Verdict;
import larkspur.step.v1.StepRow.Phase;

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
    private final OpenStep step;

    StepWork(StepRules rules, StepLayout layout, OrderWork work) {
        this.step = new OpenStep(rules, layout, work);
    }

    /** The order stands, and this step has nothing more to do for it. */
    public void forget() {
        if (step.isIn(Phase.DONE)) {
            step.remove();
        }
    }

    /** The order stands, and its hold is to be taken. The authorization's request is kept until then, since the hold may expire. */
    public void capture(long amount, String currency) {
        if (step.isIn(Phase.DONE)) {
            CallRequest request = CallRequest.toPay(amount, currency, "");
            step.submit(step.newCall(
                    Operation.CAPTURE, request.aimedAt(step.existing().madeKey())));
            step.hold = step.hold.ofConfirmedOrder();
            step.amend(Phase.FOLLOWING_UP, null, null);
        }
    }

    /** The order has ended. Undoes whatever this step did or may have done. */
    public void undo() {
        new Undoing(step).end(false);
    }

    /**
     * The same for an order that intake has called off. A restore may forget that, so the undo bears a {@link Mark}.
     *
     * @param always whether the provider gets an undo even if there is nothing to undo
     */
    public void callOff(boolean declined, boolean always) {
        step.tries = step.tries.atLeast(
                step.rules.effect().undo, Mark.ofCallingOff(declined).triesBefore());
        new Undoing(step).end(always);
    }

    void start(CallRequest request) {
        if (step.state == null) {
            step.submit(step.newCall(step.rules.effect().operation, request));
            step.enter(Phase.CALLING, null);
        }
    }

    void decide(Call call, Verdict verdict) {
        step.count(call);
        Operation operation = Operation.of(call);
        CallRequest request = CallRequest.in(call);
        String answer = operation.word() + " was answered " + verdict.getResult();
        switch (step.rules.outcome(operation.resultIn(verdict), verdict, request, step.providerMillis())) {
            case StepRules.Succeeded(OrderEvent event) -> {
                if (step.existing().phase() == Phase.CALLING) {
                    made(call, event);
                } else {
                    step.remove();
                    step.publish(step.replay, event);
                }
            }
            case StepRules.Unpaid _ -> expire(call.withDoubt(true));
            case StepRules.Rejected(OrderEvent event) -> {
                if (step.hold.confirmed()) {
                    step.enter(Phase.PARKED, call.withNextKey());
                    step.announceFollowUpParked(
                            Reason.PROVIDER_REFUSED,
                            "the hold was gone before its capture, and the card was declined when it was authorized again");
                } else {
                    step.remove();
                    // Only a look-up that showed no hold lets payment catch up.
                    boolean neverHeld = step.hold.warehouseUnchecked() && !step.behind && step.replay == 0;
                    publishOutcome(neverHeld ? new PaymentDeclined(true) : event);
                }
            }
            case StepRules.Undone _ -> new Undoing(step).undone(call, true);
            case StepRules.Lapsed _ -> replaying().lapsed(call, answer);
            case StepRules.Refused _ -> replaying().refuse(call.withDoubt(false), answer);
        }
    }

    private void made(Call call, OrderEvent event) {
        CallRequest request = CallRequest.in(call);
        CallRequest kept = step.rules.isRepeatable() ? request : null;
        step.hold = step.hold.heldIn(step.replay);
        step.save(
                new StepState(Phase.DONE, call.key(), kept, null, null, 0, step.tries, step.hold, step.incarnation()));
        if (step.hold.confirmed()) {
            capture(request.amount(), request.currency());
        } else {
            publishOutcome(event);
        }
    }

    private void publishOutcome(OrderEvent event) {
        step.tx.publish(new Message(step.subject, step.replay, step.behind || step.hold.warehouseUnchecked(), event));
    }

    /** Returns the call if it is still to be made. */
    Optional<Call> reconcile(Call call, Ledger ledger) {
        step.count(call);
        String id = ledger.order();
        Operation operation = Operation.of(call);
        boolean forward = operation == step.rules.effect().operation;
        Reconciliation.Finding finding = new Reconciliation(step, ledger).of(call, step.hasEnded());
        // No key that the provider has seen may be used again. The forward count tells which of them this step
        // knows, so it is raised only by the forward call's own look-up.
        for (Verdict verdict : ledger.verdicts()) {
            for (Operation each : forward ? step.rules.followUps() : List.<Operation>of()) {
                step.tries = step.tries.atLeast(
                        each, CallKey.parse(verdict.getKey(), id, each).tries());
            }
            step.tries = step.tries.atLeast(
                    operation, CallKey.parse(verdict.getKey(), id, operation).tries());
        }
        // An earlier hold may have been used at the warehouse, so the steps that follow must look too.
        step.behind = !(forward
                && finding instanceof Reconciliation.Due
                && ledger.made(step.rules.effect()).isEmpty());
        if (operation == Operation.AUTHORIZE) {
            // Even with no hold, the warehouse may have the only mark of a cancellation.
            step.hold = step.hold.withWarehouseUnchecked();
        }
        switch (finding) {
            case Reconciliation.Due(CallRequest request)
            when !request.isWhole(operation, step.subject) ->
                giveUp(
                        call,
                        "what its " + operation.word() + " must say has been lost; "
                                + (forward ? "cancel the order" : "settle it with the provider"));
            case Reconciliation.Dismissed _ ->
                giveUp(
                        call,
                        "its capture was dismissed after the copy that the nodes were restored from; dismiss it again");
            case Reconciliation.Due(CallRequest request) -> {
                if (operation == Operation.AUTHORIZE) {
                    step.hold = step.hold.adopting(false);
                } else if (operation == Operation.CAPTURE && !request.equals(CallRequest.in(call))) {
                    // It is aimed at a hold that a restore has forgotten, and that this very replay may have made.
                    step.hold = step.hold.heldIn(step.replay);
                }
                step.amend(
                        step.existing().phase(),
                        step.existing().parked(),
                        step.existing().refused());
                return Optional.of(step.asking(call, request)
                        .withKey(CallKey.after(step.tries.of(operation)))
                        .withDoubt(false));
            }
            case Reconciliation.Made(CallRequest request, Verdict verdict) -> {
                if (operation == Operation.AUTHORIZE && !ledger.isAnswerTo(call, verdict)) {
                    step.hold = step.hold.adopting(true);
                }
                decide(step.asking(call, request).withKey(new CallKey(call.key().tries(), verdict.getKey())), verdict);
            }
            case Reconciliation.Ended(boolean declined) -> {
                step.enter(Phase.PARKED, call);
                step.publish(step.replay, new FoundCalledOff(declined));
            }
            case Reconciliation.Overtaken _ -> new Undoing(step).undone(call, false);
        }
        return Optional.empty();
    }

    /** The call's key has been closed, and a replay can do no more than look it up again. */
    private void giveUp(Call call, String error) {
        Operation operation = Operation.of(call);
        Call next = call.withKey(CallKey.after(step.tries.of(operation)))
                .withDoubt(false)
                .asOf(step.tx.incarnation());
        step.behind = true;
        if (operation == step.rules.effect().operation) {
            park(next, Reason.PROCESSING_ERROR, error);
        } else {
            replaying().refuse(next, error);
        }
    }

    void expire(Call call) {
        long expiresAt = CallRequest.in(call).holdExpiresAt();
        park(call, Holds.reasonToPark(expiresAt), Holds.errorToPark(expiresAt), expiresAt == Holds.GONE);
    }

    void park(Call call, Reason reason, String error) {
        park(call, reason, error, false);
    }

    private void park(Call call, Reason reason, String error, boolean holdVoided) {
        step.count(call);
        // The order has been looked up for a call of this incarnation, however much else the step has missed.
        // A step that is not behind wanted the look-up only for the provider's time.
        boolean unchecked = step.behind && call.incarnation() != step.tx.incarnation();
        // A booking may rest on a first hold that a restore has forgotten, so that is voided only at intake's word.
        boolean mayBeInUse = unchecked && CallRequest.in(call).renewedIn() == 0 && reason == Reason.PAYMENT_UNAVAILABLE;
        if (call.inDoubt() && step.rules.isRepeatable() && !mayBeInUse) {
            step.reverse(call);
        } else {
            step.enter(Phase.PARKED, call);
        }
        if (step.hold.confirmed()) {
            step.announceFollowUpParked(
                    reason == Reason.PROCESSING_ERROR ? OpenStep.reasonToRefuse(call) : reason, error);
        } else {
            StepParked parked =
                    new StepParked(step.rules.step(), reason, error, !call.inDoubt(), step.nextTry(), holdVoided);
            step.tx.publish(new Message(step.subject, step.replay, unchecked, parked));
        }
    }

    boolean isNew() {
        return step.state == null;
    }

    OpenStep state() {
        return step;
    }

    Replaying replaying() {
        return new Replaying(step);
    }
}
