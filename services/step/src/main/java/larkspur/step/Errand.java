package larkspur.step;

import larkspur.events.OrderWork;
import larkspur.events.v1.Event;
import larkspur.events.v1.Parked;
import larkspur.events.v1.ProviderRequest;
import larkspur.events.v1.Reason;
import larkspur.rules.Bytes;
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
 */
public final class Errand {
    private static final Table<StepRow> ROWS = new Table<>('s', StepRow.getDefaultInstance());

    private final StepRules rules;
    private final OrderWork work;
    private @Nullable StepRow row;

    Errand(StepRules rules, OrderWork work) {
        this.rules = rules;
        this.work = work;
        this.row = ROWS.get(work.tx(), work.order().key());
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
            announceUndone();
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
                    delete();
                    announceUndone();
                }
            }
            case REVERSING, REVERSING_TO_RESUME, FOLLOWING_UP -> {
                retryRefused(row);
                save(phase(Phase.FOLLOWING_UP).setEndedInReplay(work.replay()));
            }
            case CALLING, UNRECOGNIZED -> throw new IllegalStateException("an order ended during its forward call");
        }
    }

    void start(ProviderRequest request) {
        if (row == null) {
            call(rules.operations().forward(), request);
            save(phase(Phase.CALLING));
        }
    }

    void decide(Call call, Verdict verdict) {
        ProviderRequest request = Bytes.decode(ProviderRequest.parser(), call.getRequest());
        switch (rules.outcome(call.getOperation(), request, verdict)) {
            case StepRules.Succeeded(Event.Builder event) -> {
                if (existing().getPhase() == Phase.CALLING) {
                    save(phase(Phase.DONE).setKey(call.getKey()));
                } else {
                    delete();
                }
                work.publish(event);
            }
            case StepRules.Rejected(Event.Builder event) -> {
                delete();
                work.publish(event);
            }
            case StepRules.Undone _ -> undone();
            case StepRules.Refused _ -> refuse(call, call.getOperation() + " was answered " + verdict.getResult());
        }
    }

    void park(Call call, Reason reason, String error) {
        if (call.getInDoubt() && rules.reversesWhenParked()) {
            // From here on the old key is dead to us, whatever the provider made of it.
            callUndo(call.getKey());
            save(phase(Phase.REVERSING).setCall(call.toBuilder().clearKey().clearInDoubt()));
        } else {
            save(phase(Phase.PARKED).setCall(call));
        }
        announceParked(reason, error);
    }

    void refuse(Call call, String error) {
        StepRow current = existing();
        StepRow.Builder refused = current.toBuilder().setRefused(call);
        if (current.getPhase() == Phase.REVERSING_TO_RESUME) {
            // The replay was waiting for this reversal, so the order is stuck again.
            save(refused.setPhase(Phase.REVERSING));
            inReplay(Math.max(work.replay(), current.getCall().getReplay()))
                    .announceParked(Reason.PROCESSING_ERROR, error);
        } else {
            save(refused);
            announceFollowUpParked(Reason.PROVIDER_REFUSED, error);
        }
    }

    void replay(boolean resume) {
        if (row == null) {
            return;
        }
        retryRefused(row);
        StepRow.Builder next = row.toBuilder().clearRefused();
        if (resume && isParked()) {
            Call again = row.getCall().toBuilder().setReplay(work.replay()).build();
            if (row.getPhase() == Phase.PARKED) {
                work.tx().call(again);
                next = phase(Phase.CALLING);
            } else {
                next.setPhase(Phase.REVERSING_TO_RESUME).setCall(again);
            }
        }
        save(next);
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
        boolean clean =
                row == null || (row.getPhase() == Phase.PARKED && !row.getCall().getInDoubt());
        work.publish(Event.newBuilder().setStepParked(parked(reason, error).setClean(clean)));
    }

    void announceFollowUpParked(Reason reason, String error) {
        work.publish(Event.newBuilder().setFollowUpParked(parked(reason, error)));
    }

    private void undone() {
        StepRow current = existing();
        if (current.getPhase() == Phase.REVERSING_TO_RESUME) {
            work.tx().call(current.getCall());
            save(phase(Phase.CALLING));
            return;
        }
        if (current.getPhase() == Phase.REVERSING) {
            save(current.toBuilder().setPhase(Phase.PARKED));
            // This is news of the call that was parked. The undo may belong to a later replay, whose own call is yet to
            // come.
            inReplay(current.getCall().getReplay()).announceUndone();
        } else {
            delete();
            inReplay(Math.max(work.replay(), current.getEndedInReplay())).announceUndone();
        }
    }

    /** This errand, speaking for a replay other than the one in which its call began. */
    private Errand inReplay(int replay) {
        return new Errand(rules, new OrderWork(work.tx(), work.order(), replay, work.traceparent()));
    }

    private void announceUndone() {
        rules.undone().ifPresent(work::publish);
    }

    private void retryRefused(StepRow current) {
        if (current.hasRefused()) {
            work.tx()
                    .call(current.getRefused().toBuilder()
                            .clearKey()
                            .setReplay(work.replay())
                            .build());
        }
    }

    private void callUndo(String key) {
        call(rules.operations().undo(), ProviderRequest.newBuilder().setOf(key).build());
    }

    private void call(String operation, ProviderRequest request) {
        work.tx()
                .call(Call.newBuilder()
                        .setOperation(operation)
                        .setSubject(work.order().key())
                        .setReplay(work.replay())
                        .setReference(work.order().id())
                        .setTraceparent(work.traceparent())
                        .setRequest(request.toByteString())
                        .build());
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
