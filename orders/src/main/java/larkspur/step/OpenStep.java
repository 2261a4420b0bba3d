package larkspur.step;

import java.util.Objects;
import larkspur.events.CallRequest;
import larkspur.events.Holds;
import larkspur.events.Operation;
import larkspur.events.OrderEvent;
import larkspur.events.OrderEvent.FollowUpParked;
import larkspur.events.OrderEvent.StepParked;
import larkspur.events.OrderWork;
import larkspur.events.v1.Reason;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.Message;
import larkspur.spi.Subject;
import larkspur.spi.Transaction;
import larkspur.step.v1.StepRow.Cancellation;
import larkspur.step.v1.StepRow.Phase;
import org.jspecify.annotations.Nullable;

/** One step's state of one order within a transaction, and the calls and events that leave in its name. */
final class OpenStep {
    final StepRules rules;
    final Transaction tx;
    final Subject subject;
    final int replay;

    @Nullable
    StepState state;

    /** These three are written with the next change of the state. */
    StepState.Tries tries;

    StepState.Hold hold;
    Cancellation cancellation;

    private final StepLayout layout;

    OpenStep(StepRules rules, StepLayout layout, OrderWork work) {
        this.rules = rules;
        this.layout = layout;
        this.tx = work.tx();
        this.subject = work.subject();
        this.replay = work.replay();
        this.state = tx.get(layout, subject);
        this.tries = state == null ? StepState.Tries.NONE : state.tries();
        this.hold = state == null ? StepState.Hold.NONE : state.hold();
        this.cancellation = state == null ? Cancellation.NOT_CANCELLED : state.cancellation();
    }

    void announceParked(Reason reason, String error) {
        boolean clean =
                state == null || (isIn(Phase.PARKED) && !state.parkedCall().inDoubt());
        publish(replay, new StepParked(rules.step(), reason, error, clean));
    }

    void announceFollowUpParked(Reason reason, String error) {
        publish(replay, new FollowUpParked(rules.step(), reason, error));
    }

    static Reason reasonToRefuse(Call call) {
        return call.inDoubt() ? Reason.PROCESSING_ERROR : Reason.PROVIDER_REFUSED;
    }

    void retryRefused(StepState current) {
        Call refused = current.refused();
        if (refused != null) {
            submit((refused.inDoubt() ? refused : refused.withNextKey()).inReplay(replay));
        }
    }

    /** Undoes what was made under the key, and waits for that in the given phase. */
    void undo(CallKey key, Phase phase, @Nullable Call parked) {
        callUndo(key, parked != null && parked.needsBothFences());
        save(new StepState(phase, key, null, parked, null, 0, tries, hold, cancellation));
    }

    void callUndo(CallKey key, boolean mayBeBooked) {
        submit(newCall(rules.effect().undo, CallRequest.toUndo(key, mayBeBooked)));
    }

    Call newCall(Operation operation, CallRequest request) {
        return newCall(operation, request, CallKey.after(tx.timeline(), tries.of(operation)));
    }

    Call newCall(Operation operation, CallRequest request, CallKey key) {
        return new Call(operation, request, key, replay, false, deadlineOf(operation, request));
    }

    Call asking(Call call, CallRequest request) {
        return call.asking(request, deadlineOf(Operation.of(call), request));
    }

    /** A call that can't say all that it must is past its deadline, and so is never sent. */
    private long deadlineOf(Operation operation, CallRequest request) {
        long expiresAt = request.holdExpiresAt();
        if (!request.isWhole(operation, subject)) {
            return Holds.GONE;
        }
        if (expiresAt == 0) {
            return 0;
        }
        return tx.knowsProviderTime(subject)
                ? Holds.deadline(expiresAt, providerMillis())
                : Holds.latestDeadline(expiresAt);
    }

    long providerMillis() {
        return tx.providerMillis(subject);
    }

    void submit(Call call) {
        tx.call(subject, call);
    }

    void publish(int inReplay, OrderEvent event) {
        tx.publish(new Message(subject, inReplay, event));
    }

    void count(Call ended) {
        tries = tries.atLeast(Operation.of(ended), ended.key().tries());
    }

    boolean isStopped() {
        return cancellation != Cancellation.NOT_CANCELLED;
    }

    boolean isIn(Phase phase) {
        return state != null && state.phase() == phase;
    }

    StepState existing() {
        return Objects.requireNonNull(state, "a call ended for an order that this step doesn't know");
    }

    /** Begins a phase afresh. */
    void enter(Phase phase, @Nullable Call parked) {
        save(new StepState(phase, null, null, parked, null, 0, tries, hold, cancellation));
    }

    /** Changes the phase and the calls that wait, and keeps the rest. */
    void amend(Phase phase, @Nullable Call parked, @Nullable Call refused) {
        StepState was = existing();
        save(new StepState(
                phase, was.made(), was.request(), parked, refused, was.endedInReplay(), tries, hold, cancellation));
    }

    void save(StepState next) {
        state = next.shared();
        tx.set(layout, subject, state);
    }

    void remove() {
        state = null;
        tx.set(layout, subject, null);
    }
}
