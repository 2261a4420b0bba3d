package larkspur.step;

import larkspur.events.CallRequest;
import larkspur.events.CardKeys;
import larkspur.events.Operation;
import larkspur.events.Operation.Result;
import larkspur.events.OrderEvent;
import larkspur.events.OrderEvent.PaymentDeclined;
import larkspur.events.OrderEvent.ShopperNeeded;
import larkspur.events.OrderRef;
import larkspur.events.PackedBasket;
import larkspur.events.ResumeKeys;
import larkspur.events.v1.Reason;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.v1.Verdict;
import larkspur.step.Phase.Calling;
import larkspur.step.Phase.Parked;
import larkspur.step.Phase.Reversing;
import org.jspecify.annotations.Nullable;

/**
 * Payment's part in a checkout whose shopper is there. It needs no phase of its own. A payment that waits for its shopper is a parked
 * authorization in doubt, which every ending voids. One that was declined is parked under its next key, ready for another card.
 */
record Challenging(StepWork work, OpenStep step) {
    Challenging(StepWork work) {
        this(work, work.state());
    }

    /** Whether this authorization told the provider that the shopper is there. */
    static boolean isInteractive(OpenStep step, Call call) {
        return call.operation() == Operation.AUTHORIZE
                && !CallRequest.in(call).renews()
                && PackedBasket.of(step.subject.body()).checkout() != null;
    }

    void challenged(Call authorization, Verdict verdict) {
        if (isInteractive(step, authorization)) {
            step.enter(new Parked(authorization.withDoubt(true)));
            step.publish(step.replay, new ShopperNeeded(verdict.getReceipt()));
        } else {
            work.park(
                    authorization.withDoubt(true),
                    Reason.PROCESSING_ERROR,
                    "authorize was answered action_required, although no shopper was there");
        }
    }

    /** Intake either brings another card, or ends the order and says so. */
    void declined(Call authorization, OrderEvent event) {
        step.enter(new Parked(authorization.withNextKey()));
        step.publish(step.replay, event);
    }

    void ask(long round, boolean last) {
        Call waiting = waiting();
        if (waiting != null) {
            step.submit(step.newCall(
                    Operation.RESUME,
                    CallRequest.toUndo(waiting.key()),
                    ResumeKeys.of(asListed(waiting), round, last)));
        }
    }

    void resumed(Call resume, Verdict verdict) {
        Result result = Operation.RESUME.resultIn(verdict);
        Call waiting = askedAbout(resume);
        if (waiting == null) {
            return;
        }
        switch (result) {
            case AUTHORIZED -> {
                step.enter(new Calling());
                work.decide(waiting.withDoubt(false), verdict);
            }
            case DECLINED -> {
                step.reverse(waiting.key(), withCard(waiting.withNextKey(), ""));
                step.publish(step.replay, new PaymentDeclined(verdict.getReceipt(), verdict.getCode()));
            }
            default -> step.publish(step.replay, new ShopperNeeded(verdict.getReceipt()));
        }
    }

    /** The payment may hold, so the order can't be called declined. */
    void resumeFailed(Call resume, Reason reason, String error) {
        Call waiting = askedAbout(resume);
        if (waiting != null) {
            work.park(waiting, reason, error);
        }
    }

    /** The question has had no last try. It is still asked, but its answer no longer counts. */
    void giveUp() {
        Call waiting = waiting();
        if (waiting != null) {
            work.park(
                    waiting,
                    Reason.PAYMENT_UNAVAILABLE,
                    "the provider has not said how the shopper's challenge stands");
        }
    }

    void replaceCard(String token) {
        Call next = step.state == null || step.isStopped()
                ? null
                : step.state.phase().next();
        if (next == null || next.inDoubt()) {
            return;
        }

        Call dated = withCard(next, token).withKey(CardKeys.givenAt(next.key(), step.tx.wallMillis()));
        Call call = Replaying.namingItsCard(dated).inReplay(step.replay);
        if (step.phase() instanceof Reversing reversing) {
            work.replaying().awaitReversal(reversing.made(), call);
            if (reversing.refused() != null) {
                step.callAgain(reversing.refused());
            }
        } else {
            step.submit(call);
            step.enter(new Calling());
        }
    }

    private Call withCard(Call authorization, String token) {
        CallRequest old = CallRequest.in(authorization);
        return step.asking(
                authorization,
                CallRequest.toPay(old.amount(), old.currency(), token, old.keyDigest())
                        .amendedTo(old.amended()));
    }

    private @Nullable Call askedAbout(Call resume) {
        Call waiting = waiting();
        return waiting != null && ResumeKeys.isAbout(resume.key(), asListed(waiting)) ? waiting : null;
    }

    /** A key that a recovery has left open counts as the one before its timeline's first, but a look-up shows it as it was spelt. */
    private CallKey asListed(Call authorization) {
        String order = new OrderRef(step.subject.key()).id();
        return CallKey.parse(authorization.key().text(order, Operation.AUTHORIZE), order, Operation.AUTHORIZE);
    }

    /** The authorization that waits for its shopper, unless the order is being cancelled. */
    private @Nullable Call waiting() {
        return step.phase() instanceof Parked parked && parked.next().inDoubt() && !step.isStopped()
                ? parked.next()
                : null;
    }
}
