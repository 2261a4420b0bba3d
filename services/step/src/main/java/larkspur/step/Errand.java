package larkspur.step;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import larkspur.events.Holds;
import larkspur.events.Ledger;
import larkspur.events.OrderWork;
import larkspur.events.v1.CalledOff;
import larkspur.events.v1.Event;
import larkspur.events.v1.Parked;
import larkspur.events.v1.ProviderRequest;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Replayed;
import larkspur.rules.Bytes;
import larkspur.rules.CallKeys;
import larkspur.rules.Table;
import larkspur.rules.v1.Call;
import larkspur.rules.v1.Verdict;
import larkspur.step.v1.StepRow;
import larkspur.step.v1.StepRow.Phase;
import org.jspecify.annotations.Nullable;

/**
 * One step's work on one order. It has at most one call under way, and ignores news that doesn't fit its phase.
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
 * <p>A row from before a cold start may be behind the provider. Its calls and its events say so, until a look-up has shown that
 * the forward call is yet to be made.
 */
public final class Errand {
    private static final Table<StepRow> ROWS = new Table<>('s', StepRow.getDefaultInstance());

    private final StepRules rules;
    private final OrderWork work;
    private @Nullable StepRow row;

    /** The counts and the incarnation outlast the phases. */
    private final int[] tries;

    private boolean behind;

    Errand(StepRules rules, OrderWork work) {
        this.rules = rules;
        this.work = work;
        this.row = ROWS.get(work.tx(), work.order().key());
        this.behind = work.reconcile()
                || (row != null && row.getIncarnation() != work.tx().incarnation());
        this.tries = new int[1 + rules.operations().followUps().size()];
        for (int index = 0; row != null && index < row.getTriesCount(); index++) {
            tries[index] = row.getTries(index);
        }
    }

    /** The order stands, and this step has nothing more to do for it. */
    public void forget() {
        if (row != null && row.getPhase() == Phase.DONE) {
            delete();
        }
    }

    /** The order stands, and one more call completes what the forward call began. */
    public void complete(String operation, ProviderRequest.Builder request) {
        if (row != null && row.getPhase() == Phase.DONE) {
            call(operation, request.setOf(row.getKey()).build());
            save(phase(Phase.FOLLOWING_UP));
        }
    }

    /** The order has ended. Undoes whatever this step did or may have done. */
    public void undo() {
        work.tx().takeParked(work.order().key());
        if (row == null) {
            undoUnmade();
            return;
        }
        switch (row.getPhase()) {
            case DONE -> {
                callUndo(row.getKey());
                save(phase(Phase.FOLLOWING_UP));
            }
            case PARKED -> {
                Call parked = row.getCall();
                if (parked.getInDoubt()) {
                    callUndo(parked.getKey());
                    save(phase(Phase.FOLLOWING_UP));
                } else {
                    undoUnmade();
                }
            }
            case REVERSING, REVERSING_TO_RESUME, FOLLOWING_UP -> {
                retryRefused(row);
                save(phase(Phase.FOLLOWING_UP).setEndedInReplay(work.replay()));
            }
            case CALLING, UNRECOGNIZED -> throw new IllegalStateException("an order ended during its forward call");
        }
    }

    /** This step knows of no call that may have taken effect. If it is behind, the undo is aimed once the order is looked up. */
    private void undoUnmade() {
        if (behind) {
            callUndo(CallKeys.of(work.order().id(), rules.operations().forward(), tries[0] + 1));
            save(phase(Phase.FOLLOWING_UP));
            return;
        }
        if (row != null) {
            delete();
        }
        announceUndone();
    }

    void start(ProviderRequest request) {
        if (row == null) {
            call(rules.operations().forward(), request);
            save(phase(Phase.CALLING));
        }
    }

    void decide(Call call, Verdict verdict) {
        count(call);
        ProviderRequest request = Bytes.decode(ProviderRequest.parser(), call.getRequest());
        switch (rules.outcome(call.getOperation(), request, verdict, work.tx().wallMillis())) {
            case StepRules.Succeeded(Event.Builder event) -> {
                if (existing().getPhase() == Phase.CALLING) {
                    save(phase(Phase.DONE)
                            .setKey(call.getKey())
                            .setRequest(rules.isRepeatable() ? call.getRequest() : ByteString.EMPTY));
                } else {
                    delete();
                }
                publish(event);
            }
            case StepRules.Unpaid _ -> expire(call.toBuilder().setInDoubt(true).build());
            case StepRules.Rejected(Event.Builder event) -> {
                delete();
                publish(event);
            }
            case StepRules.Undone _ -> undone(true);
            case StepRules.Refused _ ->
                refuse(call, call.getOperation() + " was answered " + verdict.getResult(), false);
        }
    }

    /** Returns the call if it is still to be made. */
    Optional<Call> reconcile(Call call, Ledger ledger) {
        count(call);
        boolean forward = call.getOperation().equals(rules.operations().forward());
        Reconciliation.Finding finding = new Reconciliation(
                        rules.operations().effect(),
                        ledger,
                        work.tx().wallMillis(),
                        work.tx().incarnation())
                .of(call, existing().getPhase() == Phase.FOLLOWING_UP);
        // No key that the provider has seen may be used again. The forward count tells which of those this step knows,
        // until then.
        for (Verdict verdict : ledger.verdicts()) {
            for (String operation : forward ? rules.operations().all() : List.of(call.getOperation())) {
                count(operation, CallKeys.triesIn(verdict.getKey(), call.getReference(), operation));
            }
        }
        // An earlier hold may have been used at the warehouse, so the steps that follow must look too.
        behind = !(forward
                && finding instanceof Reconciliation.Due
                && ledger.made(rules.operations().effect()).isEmpty());
        switch (finding) {
            case Reconciliation.Due(ProviderRequest request) -> {
                save(existing().toBuilder());
                return Optional.of(asking(call.toBuilder(), request)
                        .setTries(triesOf(call.getOperation()))
                        .build());
            }
            case Reconciliation.Made(ProviderRequest request, Verdict verdict) ->
                decide(
                        asking(call.toBuilder(), request)
                                .setKey(verdict.getKey())
                                .build(),
                        verdict);
            case Reconciliation.Ended(boolean declined) -> {
                save(phase(Phase.PARKED).setCall(call));
                publish(Event.newBuilder()
                        .setFoundCalledOff(CalledOff.newBuilder().setDeclined(declined)));
            }
            case Reconciliation.Overtaken _ -> undone(false);
        }
        return Optional.empty();
    }

    void expire(Call call) {
        if (Bytes.decode(ProviderRequest.parser(), call.getRequest()).getHoldExpiresAt() == Holds.GONE) {
            park(call, Reason.PROCESSING_ERROR, Holds.FOUND_VOIDED);
        } else {
            park(
                    call,
                    Reason.HOLD_EXPIRED,
                    "the hold on the card has expired or is about to; a replay authorizes again");
        }
    }

    void park(Call call, Reason reason, String error) {
        count(call);
        if (call.getInDoubt() && rules.isRepeatable()) {
            // From here on the old key is dead to us, whatever the provider made of it.
            callUndo(call.getKey());
            save(phase(Phase.REVERSING).setCall(call.toBuilder().clearKey().clearInDoubt()));
        } else {
            save(phase(Phase.PARKED).setCall(call));
        }
        announceParked(reason, error);
    }

    /** @param inDoubt whether the follow-up may have executed all the same */
    void refuse(Call call, String error, boolean inDoubt) {
        count(call);
        StepRow current = existing();
        StepRow.Builder refused = current.toBuilder().setRefused(call).setRefusedInDoubt(inDoubt);
        if (current.getPhase() == Phase.REVERSING_TO_RESUME) {
            // The replay was waiting for this reversal, so the order is stuck again.
            save(refused.setPhase(Phase.REVERSING));
            inReplay(Math.max(work.replay(), current.getCall().getReplay()))
                    .announceParked(Reason.PROCESSING_ERROR, error);
        } else {
            save(refused);
            announceFollowUpParked(inDoubt ? Reason.PROCESSING_ERROR : Reason.PROVIDER_REFUSED, error);
        }
    }

    void replay(Replayed replay) {
        if (row == null) {
            return;
        }
        if (isToRenew(replay)) {
            renew(row);
            return;
        }
        retryRefused(row);
        StepRow.Builder next = row.toBuilder().clearRefused();
        if (replay.getResume() && isParked()) {
            ProviderRequest.Builder request =
                    Bytes.decode(ProviderRequest.parser(), row.getCall().getRequest()).toBuilder();
            if (replay.hasHoldExpiresAt()) {
                request.setHoldExpiresAt(replay.getHoldExpiresAt());
            }
            Call again = asking(row.getCall().toBuilder(), request.build())
                    .setReplay(work.replay())
                    .build();
            if (row.getPhase() == Phase.PARKED) {
                submit(again.toBuilder());
                next = phase(Phase.CALLING);
            } else {
                next.setPhase(Phase.REVERSING_TO_RESUME).setCall(again);
            }
        }
        save(next);
    }

    boolean isToRenew(Replayed replay) {
        return replay.getRenewHold() && row != null && row.getPhase() == Phase.DONE;
    }

    private void renew(StepRow done) {
        if (done.getRequest().isEmpty()) {
            announceParked(
                    Reason.HOLD_EXPIRED,
                    "version 0.1.0 kept no payment token to authorize again with; cancel the order");
            return;
        }
        ProviderRequest request = Bytes.decode(ProviderRequest.parser(), done.getRequest()).toBuilder()
                .setRenewedIn(work.tx().incarnation())
                .build();
        callUndo(done.getKey());
        save(phase(Phase.REVERSING_TO_RESUME).setCall(newCall(rules.operations().forward(), request)));
    }

    void dismiss() {
        if (row != null && row.getPhase() == Phase.FOLLOWING_UP && row.hasRefused()) {
            delete();
        }
    }

    boolean isNew() {
        return row == null;
    }

    boolean isParked() {
        return row != null && (row.getPhase() == Phase.PARKED || row.getPhase() == Phase.REVERSING);
    }

    void announceParked(Reason reason, String error) {
        boolean clean = !behind
                && (row == null
                        || (row.getPhase() == Phase.PARKED && !row.getCall().getInDoubt()));
        publish(Event.newBuilder().setStepParked(parked(reason, error).setClean(clean)));
    }

    void announceFollowUpParked(Reason reason, String error) {
        publish(Event.newBuilder().setFollowUpParked(parked(reason, error)));
    }

    /** @param certain whether nothing of the step's work is left */
    private void undone(boolean certain) {
        StepRow current = existing();
        if (current.getPhase() == Phase.REVERSING_TO_RESUME) {
            submit(current.getCall().toBuilder());
            save(phase(Phase.CALLING));
            return;
        }
        if (current.getPhase() == Phase.REVERSING) {
            save(current.toBuilder().setPhase(Phase.PARKED));
            // This is news of the call that was parked. The undo may belong to a later replay, whose own call is yet to
            // come.
            if (certain) {
                inReplay(current.getCall().getReplay()).announceUndone();
            }
        } else {
            delete();
            inReplay(Math.max(work.replay(), current.getEndedInReplay())).announceUndone();
        }
    }

    /** This errand, speaking for a replay other than the one in which its call began. */
    private Errand inReplay(int replay) {
        return new Errand(rules, new OrderWork(work.tx(), work.order(), replay, work.traceparent(), behind));
    }

    private void announceUndone() {
        rules.undone().ifPresent(this::publish);
    }

    private void retryRefused(StepRow current) {
        if (current.hasRefused()) {
            Call.Builder again = current.getRefused().toBuilder().setReplay(work.replay());
            submit(current.getRefusedInDoubt() ? again : again.clearKey());
        }
    }

    private void callUndo(String key) {
        call(rules.operations().undo(), ProviderRequest.newBuilder().setOf(key).build());
    }

    private void call(String operation, ProviderRequest request) {
        submit(newCall(operation, request));
    }

    private Call.Builder newCall(String operation, ProviderRequest request) {
        return asking(work.newCall().setOperation(operation), request).setTries(triesOf(operation));
    }

    private Call.Builder asking(Call.Builder call, ProviderRequest request) {
        return call.setRequest(request.toByteString())
                .setDeadline(
                        Holds.deadline(request.getHoldExpiresAt(), work.tx().wallMillis()));
    }

    private void submit(Call.Builder call) {
        work.tx().call(call.setIncarnation(incarnation()).build());
    }

    private void publish(Event.Builder event) {
        new OrderWork(work.tx(), work.order(), work.replay(), work.traceparent(), behind).publish(event);
    }

    private int incarnation() {
        return behind ? 0 : work.tx().incarnation();
    }

    private int triesOf(String operation) {
        return tries[rules.operations().indexOf(operation)];
    }

    private void count(Call ended) {
        count(ended.getOperation(), ended.getTries());
    }

    private void count(String operation, int used) {
        tries[rules.operations().indexOf(operation)] = Math.max(triesOf(operation), used);
    }

    private Parked.Builder parked(Reason reason, String error) {
        return Parked.newBuilder().setStep(rules.step()).setReason(reason).setError(error);
    }

    private StepRow existing() {
        if (row == null) {
            throw new IllegalStateException("a call ended for an order that this step doesn't know");
        }
        return row;
    }

    private void save(StepRow.Builder next) {
        boolean absent = row == null;
        next.setIncarnation(incarnation()).clearTries();
        for (int count : tries) {
            next.addTries(count);
        }
        row = next.build();
        if (absent) {
            ROWS.insert(work.tx(), work.order().key(), row);
        } else {
            ROWS.put(work.tx(), work.order().key(), row);
        }
    }

    private void delete() {
        row = null;
        ROWS.delete(work.tx(), work.order().key());
    }

    private static StepRow.Builder phase(Phase phase) {
        return StepRow.newBuilder().setPhase(phase);
    }
}
