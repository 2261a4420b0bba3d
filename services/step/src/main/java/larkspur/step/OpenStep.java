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
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.rules.Message;
import larkspur.rules.Subject;
import larkspur.rules.Transaction;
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
    boolean behind;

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
        this.behind = work.reconcile() || (state != null && state.incarnation() != tx.incarnation());
    }

    void announceParked(Reason reason, String error) {
        boolean clean = !behind
                && (state == null || (isIn(Phase.PARKED) && !state.parkedCall().inDoubt()));
        publish(replay, new StepParked(rules.step(), reason, error, clean, nextTry(), false));
    }

    void announceFollowUpParked(Reason reason, String error) {
        publish(replay, new FollowUpParked(rules.step(), reason, error));
    }

    static Reason reasonToRefuse(Call call) {
        return call.inDoubt() ? Reason.PROCESSING_ERROR : Reason.PROVIDER_REFUSED;
    }

    boolean hasEnded() {
        return isIn(Phase.FOLLOWING_UP) || isIn(Phase.MARKING);
    }

    boolean isMarkingDismissal() {
        return isIn(Phase.MARKING) && hold.confirmed();
    }

    void retryRefused(StepState current) {
        Call refused = current.refused();
        if (refused != null) {
            submit((refused.inDoubt() ? refused : refused.withNextKey()).inReplay(replay));
        }
    }

    void callUndo(CallKey key) {
        submit(newCall(rules.effect().undo, CallRequest.toUndo(key)));
    }

    /** Undoes a call in doubt. From here on its key is dead to us, whatever the provider made of it. */
    void reverse(Call call) {
        callUndo(call.key());
        enter(Phase.REVERSING, call.withNextKey());
    }

    Call newCall(Operation operation, CallRequest request) {
        return new Call(
                operation,
                request,
                CallKey.after(tries.of(operation)),
                replay,
                Call.Doubt.NONE,
                incarnation(),
                deadlineOf(request));
    }

    Call asking(Call call, CallRequest request) {
        return call.asking(request, deadlineOf(request));
    }

    private long deadlineOf(CallRequest request) {
        return request.holdExpiresAt() == 0 ? 0 : Holds.deadline(request.holdExpiresAt(), providerMillis());
    }

    long providerMillis() {
        return tx.providerMillis(subject);
    }

    void submit(Call call) {
        // A deadline that rests on an estimate of the time is set again by a look-up.
        boolean estimated = call.deadline() != 0 && !tx.knowsProviderTime(subject);
        tx.call(subject, call.asOf(estimated ? 0 : incarnation()));
    }

    void publish(int inReplay, OrderEvent event) {
        tx.publish(new Message(subject, inReplay, behind, event));
    }

    /** A parked call that had no effect keeps its key. If that is one of release 0.1.0, the first try comes after it. */
    int nextTry() {
        Call parked = state == null ? null : state.parked();
        return parked == null || parked.doubt() == Call.Doubt.SENT
                ? tries.forward() + 1
                : Math.max(1, parked.key().tries());
    }

    void count(Call ended) {
        tries = tries.atLeast(Operation.of(ended), ended.key().tries());
    }

    int incarnation() {
        return behind ? 0 : tx.incarnation();
    }

    boolean isIn(Phase phase) {
        return state != null && state.phase() == phase;
    }

    StepState existing() {
        return Objects.requireNonNull(state, "a call ended for an order that this step doesn't know");
    }

    /** Begins a phase afresh. */
    void enter(Phase phase, @Nullable Call parked) {
        save(new StepState(phase, null, null, parked, null, 0, tries, hold, incarnation()));
    }

    /** Changes the phase and the calls that wait, and keeps the rest. */
    void amend(Phase phase, @Nullable Call parked, @Nullable Call refused) {
        StepState was = existing();
        save(new StepState(
                phase, was.made(), was.request(), parked, refused, was.endedInReplay(), tries, hold, incarnation()));
    }

    void save(StepState next) {
        state = next;
        tx.set(layout, subject, next);
    }

    void remove() {
        state = null;
        tx.set(layout, subject, null);
    }
}
