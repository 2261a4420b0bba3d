package larkspur.step;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import larkspur.events.CallRequest;
import larkspur.events.Holds;
import larkspur.events.OrderEvent.FollowUpParked;
import larkspur.events.OrderEvent.Replayed;
import larkspur.events.OrderEvent.Replayed.Scope;
import larkspur.events.OrderEvent.StepDelayed;
import larkspur.events.OrderEvent.StepParked;
import larkspur.events.Steps;
import larkspur.events.v1.Reason;
import larkspur.spi.Backoff;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.step.v1.StepRow.Phase;
import org.jspecify.annotations.Nullable;

/** What a replay does to a step: it resumes what was parked, or renews a hold, for which it may have to wait for a void. */
record Replaying(OpenStep step) {
    /** The goods are booked, and the hold is gone. Only a replay may make another. */
    void lapsed(Call capture, String answer) {
        CallRequest authorization = step.existing().request();
        if (authorization == null) {
            refuse(capture.withDoubt(false), answer + "; no payment token was kept, so replay it with a new one");
        } else if (step.replay > step.hold.heldInReplay()) {
            renew(Objects.requireNonNull(CallRequest.in(capture).of()), authorization);
        } else {
            refuse(capture.withDoubt(false), answer + "; a replay authorizes again");
        }
    }

    /** A follow-up can't be done, and waits for a replay. If it is in doubt, it may have executed all the same. */
    void refuse(Call call, String error) {
        step.count(call);
        StepState current = step.existing();
        if (current.phase() == Phase.REVERSING_TO_RESUME) {
            stopWaiting(call, step.hold.confirmed() ? OpenStep.reasonToRefuse(call) : Reason.PROCESSING_ERROR, error);
        } else {
            step.amend(current.phase(), current.parked(), call);
            step.announceFollowUpParked(OpenStep.reasonToRefuse(call), error);
        }
    }

    /** Whether this replay still waits for a reversal. */
    boolean awaitsReversal(int inReplay) {
        return step.isIn(Phase.REVERSING_TO_RESUME)
                && step.existing().parkedCall().replay() == inReplay;
    }

    /**
     * An undo has no budget, but a replay that waits for one does. Returns how long it has been failing.
     *
     * @param error how the undo has failed just now
     */
    long reversalFailed(String error, Duration budget) {
        if (!step.isIn(Phase.REVERSING_TO_RESUME)) {
            return 0;
        }
        if (step.hold.reversalFailingSince() == 0) {
            step.hold = step.hold.failingSince(step.tx.elapsedMillis());
            step.amend(Phase.REVERSING_TO_RESUME, step.existing().parked(), null);
        }
        long failing = Math.max(0, step.tx.elapsedMillis() - step.hold.reversalFailingSince());
        if (failing >= budget.toMillis()) {
            stopWaiting(null, Steps.unavailable(step.rules.step()), error);
        } else {
            long nextAttemptAt = step.tx.wallMillis() + waitMillis(failing, budget);
            step.publish(
                    step.existing().parkedCall().replay(),
                    new StepDelayed(step.rules.step(), failing, nextAttemptAt, false));
        }
        return failing;
    }

    /** A replay that waits for a reversal has it tried on its own schedule, since the reversal's may be down to once a minute. */
    Optional<Duration> nextAttemptIn(long failingMillis, Duration budget) {
        return step.isIn(Phase.REVERSING_TO_RESUME) && failingMillis < budget.toMillis()
                ? Optional.of(Duration.ofMillis(waitMillis(failingMillis, budget)))
                : Optional.empty();
    }

    private long waitMillis(long failingMillis, Duration budget) {
        return Math.min(Backoff.of(step.subject.key()).nextAttemptAt(failingMillis), budget.toMillis()) - failingMillis;
    }

    /** The replay that was waiting for the reversal gives up. The reversal is still owed. */
    private void stopWaiting(@Nullable Call refused, Reason reason, String error) {
        Call parked = step.existing().parkedCall();
        step.amend(Phase.REVERSING, parked, refused);
        step.publish(
                Math.max(step.replay, parked.replay()),
                step.hold.confirmed()
                        ? new FollowUpParked(step.rules.step(), reason, error)
                        : new StepParked(step.rules.step(), reason, error, false));
    }

    void replay(Replayed replayed) {
        if (step.state == null) {
            return;
        }
        if (replayed.scope() == Scope.DISMISS) {
            new Undoing(step).dismiss(step.state);
        } else if (isToRenew(replayed)) {
            renewUncaptured(step.state);
        } else {
            replayed.authorization().ifPresent(this::authorizeWith);
            step.retryRefused(step.state);
            if ((replayed.resumes() || step.hold.confirmed()) && isParked() && !step.isStopped()) {
                resume(step.state.parkedCall(), replayed);
            } else {
                step.amend(step.state.phase(), step.state.parked(), null);
            }
        }
    }

    boolean isParked() {
        return step.isIn(Phase.PARKED) || step.isIn(Phase.REVERSING);
    }

    boolean isToRenew(Replayed replayed) {
        return replayed.renews() && step.isIn(Phase.DONE) && !step.isStopped();
    }

    private void resume(Call parked, Replayed replayed) {
        CallRequest request = CallRequest.in(parked);
        Call again = step.asking(
                        parked, request.withHoldUntil(replayed.holdExpiresAt().orElse(request.holdExpiresAt())))
                .inReplay(step.replay);
        if (step.isIn(Phase.PARKED)) {
            step.submit(again);
            step.enter(Phase.CALLING, null);
        } else {
            awaitReversal(step.existing().made(), again);
        }
    }

    private void renewUncaptured(StepState done) {
        CallRequest request = done.request();
        if (request == null) {
            step.announceParked(
                    Reason.HOLD_EXPIRED, "no payment token was kept to authorize again with; cancel the order");
        } else if (step.replay > step.hold.heldInReplay()) {
            renew(done.madeKey(), request);
        } else {
            step.announceParked(Reason.HOLD_EXPIRED, Holds.EXPIRED);
        }
    }

    /** The operator has given a new payment token, which only a confirmed order takes. */
    private void authorizeWith(CallRequest authorization) {
        StepState was = step.existing();
        // Releases before 0.3.0 didn't store that.
        step.hold = step.hold.ofConfirmedOrder();
        Call parked = was.parked() == null ? null : step.asking(was.parked(), authorization.renewing());
        step.save(new StepState(
                was.phase(),
                was.made(),
                authorization,
                parked,
                was.refused(),
                was.endedInReplay(),
                step.tries,
                step.hold,
                step.cancellation));
    }

    private void renew(CallKey held, CallRequest authorization) {
        step.callUndo(held, true);
        awaitReversal(held, step.newCall(step.rules.effect().operation, authorization.renewing()));
    }

    private void awaitReversal(@Nullable CallKey reversed, Call next) {
        step.hold = step.hold.failingSince(0);
        step.save(new StepState(
                Phase.REVERSING_TO_RESUME, reversed, null, next, null, 0, step.tries, step.hold, step.cancellation));
        ReversalWaits.add(step.tx, step.subject, step.replay, 0);
    }
}
