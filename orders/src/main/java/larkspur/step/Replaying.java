package larkspur.step;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import larkspur.events.CallRequest;
import larkspur.events.CardKeys;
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
import larkspur.step.Phase.Calling;
import larkspur.step.Phase.Done;
import larkspur.step.Phase.FollowingUp;
import larkspur.step.Phase.Parked;
import larkspur.step.Phase.Reversing;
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
            refuse(capture.withDoubt(false), Holds.LAPSED, true);
        }
    }

    /** A follow-up can't be done, and waits for a replay. If it is in doubt, it may have executed all the same. */
    void refuse(Call call, String cause) {
        refuse(call, cause, false);
    }

    private void refuse(Call call, String cause, boolean holdLapsed) {
        String error = call.inDoubt()
                ? call.operation().word() + " has no known outcome, and the adapter's log may say why: " + cause
                : cause;
        step.count(call);
        Reversing reversing = awaitedReversal();
        if (reversing != null) {
            stopWaiting(
                    reversing,
                    call,
                    step.hold.confirmed() ? OpenStep.reasonToRefuse(call) : Reason.PROCESSING_ERROR,
                    error);
        } else {
            step.amend(step.existing().phase().withRefused(call));
            step.publish(
                    step.replay,
                    new FollowUpParked(step.rules.step(), OpenStep.reasonToRefuse(call), error, holdLapsed, false));
        }
    }

    /** Whether this replay still waits for a reversal. */
    boolean awaitsReversal(int inReplay) {
        Reversing reversing = awaitedReversal();
        return reversing != null && reversing.next().replay() == inReplay;
    }

    private @Nullable Reversing awaitedReversal() {
        return step.phase() instanceof Reversing reversing && reversing.resumes() ? reversing : null;
    }

    /**
     * An undo has no budget, but a replay that waits for one does. Returns how long it has been failing.
     *
     * @param error how the undo has failed just now
     */
    long reversalFailed(String error, Duration budget) {
        Reversing reversing = awaitedReversal();
        if (reversing == null) {
            return 0;
        }
        if (step.hold.reversalFailingSince() == 0) {
            step.hold = step.hold.failingSince(step.tx.elapsedMillis());
            step.amend(reversing.withRefused(null));
        }
        long failing = Math.max(0, step.tx.elapsedMillis() - step.hold.reversalFailingSince());
        if (failing >= budget.toMillis()) {
            stopWaiting(reversing, null, Steps.unavailable(step.rules.step()), error);
        } else {
            long nextAttemptAt = step.tx.wallMillis() + waitMillis(failing, budget);
            step.publish(reversing.next().replay(), new StepDelayed(step.rules.step(), failing, nextAttemptAt, false));
        }
        return failing;
    }

    /** The provider may take days to let the last hold go, so a replay doesn't wait for that. The void goes on by itself. */
    void reversalIsPending() {
        Reversing reversing = awaitedReversal();
        if (reversing != null) {
            stopWaiting(
                    reversing,
                    null,
                    Reason.PROCESSING_ERROR,
                    "the provider is still working on the last authorization; replay the order once it has finished");
        }
    }

    /** A replay that waits for a reversal has it tried on its own schedule, since the reversal's may be down to once a minute. */
    Optional<Duration> nextAttemptIn(long failingMillis, Duration budget) {
        return awaitedReversal() != null && failingMillis < budget.toMillis()
                ? Optional.of(Duration.ofMillis(waitMillis(failingMillis, budget)))
                : Optional.empty();
    }

    private long waitMillis(long failingMillis, Duration budget) {
        return Math.min(Backoff.of(step.subject.key()).nextAttemptAt(failingMillis), budget.toMillis()) - failingMillis;
    }

    /** The replay that was waiting for the reversal gives up. The reversal is still owed. */
    private void stopWaiting(Reversing reversing, @Nullable Call refused, Reason reason, String error) {
        step.amend(reversing.withoutResuming().withRefused(refused));
        step.publish(
                Math.max(step.replay, reversing.next().replay()),
                step.hold.confirmed()
                        ? new FollowUpParked(step.rules.step(), reason, error)
                        : new StepParked(step.rules.step(), reason, error, false));
    }

    void replay(Replayed replayed) {
        if (step.state == null) {
            return;
        }
        if (replayed.scope() == Scope.DISMISS) {
            new Undoing(step).dismiss(step.state.phase());
        } else if (isToRenew(replayed) && step.phase() instanceof Done(CallKey held)) {
            renewUncaptured(held, replayed);
        } else if (replayed.authorization().isPresent()
                && step.phase() instanceof FollowingUp(CallKey held, Call capture)
                && held != null
                && capture != null
                && !capture.inDoubt()) {
            // The hold may still stand, and its capture would charge the card that the operator has replaced.
            authorizeWith(replayed.authorization().get());
            renew(held, namingItsCard(renewal(replayed.authorization().get())));
        } else {
            replayed.authorization().ifPresent(this::authorizeWith);
            step.retryRefused();
            step.amend(step.existing().phase().withRefused(null));
            if ((replayed.resumes() || step.hold.confirmed()) && !step.isStopped()) {
                resume(replayed);
            }
        }
    }

    boolean isParked() {
        return step.phase() instanceof Parked || (step.phase() instanceof Reversing reversing && !reversing.resumes());
    }

    boolean isToRenew(Replayed replayed) {
        return replayed.renews() && step.phase() instanceof Done && !step.isStopped();
    }

    private void resume(Replayed replayed) {
        if (step.phase() instanceof Parked parked) {
            step.submit(again(parked.next(), replayed));
            step.enter(new Calling());
        } else if (step.phase() instanceof Reversing reversing && !reversing.resumes()) {
            awaitReversal(reversing.made(), again(reversing.next(), replayed));
        }
    }

    private Call again(Call parked, Replayed replayed) {
        CallRequest request = CallRequest.in(parked);
        long expiresAt = replayed.holdExpiresAt().orElse(request.holdExpiresAt());
        return step.asking(parked, request.withHoldUntil(expiresAt)).inReplay(step.replay);
    }

    private void renewUncaptured(CallKey held, Replayed replayed) {
        CallRequest request = step.existing().request();
        if (request == null) {
            step.announceParked(
                    Reason.HOLD_EXPIRED, "no payment token was kept to authorize again with; cancel the order");
        } else if (step.replay > step.hold.heldInReplay()) {
            renew(held, request.amendedTo(replayed.amendedTotal(), replayed.amended()));
        } else {
            step.announceParked(Reason.HOLD_EXPIRED, Holds.EXPIRED);
        }
    }

    /** The operator has given a new payment token, which only a confirmed order takes. */
    private void authorizeWith(CallRequest authorization) {
        // Releases before 0.3.0 didn't store that.
        step.hold = step.hold.ofConfirmedOrder();
        Phase phase = switch (step.existing().phase()) {
            case Parked was -> new Parked(was.made(), namingItsCard(step.asking(was.next(), authorization.renewing())));
            case Reversing was ->
                new Reversing(
                        was.made(),
                        namingItsCard(step.asking(was.next(), authorization.renewing())),
                        was.refused(),
                        was.resumes());
            case Phase other -> other;
        };
        step.amend(phase, authorization);
    }

    void renew(CallKey held, CallRequest authorization) {
        renew(held, renewal(authorization));
    }

    private void renew(CallKey held, Call renewal) {
        step.callUndo(held, true);
        awaitReversal(held, renewal);
    }

    private Call renewal(CallRequest authorization) {
        return step.newCall(step.rules.effect().operation, authorization.renewing());
    }

    /** See {@link CardKeys}. A key in doubt must stay as it is. */
    static Call namingItsCard(Call authorization) {
        String token = CallRequest.in(authorization).paymentToken();
        return authorization.inDoubt() || token.isEmpty()
                ? authorization
                : authorization.withKey(CardKeys.naming(authorization.key(), token));
    }

    void awaitReversal(@Nullable CallKey reversed, Call next) {
        step.hold = step.hold.failingSince(0);
        step.enter(new Reversing(reversed, next, null, true));
        ReversalWaits.add(step, Backoff.of(step.subject.key()).nextAttemptAt(0));
    }
}
