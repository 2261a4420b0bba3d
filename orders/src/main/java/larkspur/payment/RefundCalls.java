package larkspur.payment;

import com.google.protobuf.ByteString;
import larkspur.events.CallRequest;
import larkspur.events.Decision;
import larkspur.events.Operation;
import larkspur.events.OrderEvent.RefundAnswered;
import larkspur.events.OrderEvent.RefundWanted;
import larkspur.events.OrderWork;
import larkspur.events.Reactions;
import larkspur.events.RefundKeys;
import larkspur.events.v1.Refund;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.v1.Verdict;
import larkspur.step.SideCalls;

/** Makes a refund's two calls, its note and then the refund itself. Intake keeps the refund, and asks for one call at a time. */
final class RefundCalls implements SideCalls {
    @Override
    public void subscribe(Reactions reactions) {
        reactions.on(RefundWanted.class, (work, wanted) -> work.tx().call(work.subject(), callFor(work, wanted)));
    }

    @Override
    public boolean owns(Call call) {
        return call.operation() == Operation.REFUND || CallRequest.in(call).reason() == Decision.REFUND;
    }

    @Override
    public void onVerdict(OrderWork work, Call call, Verdict verdict) {
        var _ = Operation.of(call).resultIn(verdict);
        work.publish(new RefundAnswered(RefundKeys.after(RefundKeys.refundOf(call), verdict), ""));
    }

    /** Even an invalid call doesn't fail its refund: the provider has no verdict of that, so a restored shard would pay it after all. */
    @Override
    public void onUndecided(OrderWork work, Call call, String error) {
        Refund parked = RefundKeys.refundOf(call).toBuilder()
                .setStatus(Refund.Status.PENDING)
                .setParkedKey(call.key().text(work.order().id(), Operation.REFUND))
                .build();
        work.publish(new RefundAnswered(parked, "refund " + parked.getId() + " is pending: " + error));
    }

    private static Call callFor(OrderWork work, RefundWanted wanted) {
        Refund refund = wanted.refund();
        int timeline = work.tx().timeline();
        if (refund.getStatus() == Refund.Status.WISHED) {
            CallRequest note = CallRequest.toNote(Decision.REFUND, ByteString.EMPTY, false)
                    .withTotal(refund.getAmount(), wanted.currency())
                    .withMemo(RefundKeys.memoOf(refund));
            return new Call(Operation.VOID, note, RefundKeys.ofNote(timeline, refund), work.replay(), false, 0);
        }
        boolean inDoubt = !refund.getParkedKey().isEmpty();
        CallKey key = RefundKeys.ofCall(timeline, refund);
        if (inDoubt) {
            key = key.precededBy(refund.getParkedKey(), work.order().id(), Operation.REFUND);
        }
        return new Call(
                Operation.REFUND,
                CallRequest.toPay(refund.getAmount(), wanted.currency(), ""),
                key,
                work.replay(),
                inDoubt,
                0);
    }
}
