package larkspur.shipping;

import com.google.protobuf.ByteString;
import larkspur.events.CallRequest;
import larkspur.events.Decision;
import larkspur.events.Operation;
import larkspur.events.OrderEvent.ShipmentNoteWanted;
import larkspur.events.OrderEvent.ShipmentNoted;
import larkspur.events.OrderWork;
import larkspur.events.Reactions;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.v1.Verdict;
import larkspur.step.SideCalls;

/** Has the warehouse take a note of a shipment. Intake keeps the shipment, and names the note's series of keys. */
final class ShipmentNoteCalls implements SideCalls {
    @Override
    public void subscribe(Reactions reactions) {
        reactions.on(ShipmentNoteWanted.class, (work, wanted) -> {
            // An old copy's confirmation may not stand, so both providers must vouch for it. A capture always does.
            CallRequest note = CallRequest.toNote(Decision.SHIPMENT, ByteString.EMPTY, !wanted.charged())
                    .withTotal(wanted.total(), wanted.currency())
                    .withMemo(wanted.memo());
            CallKey key = CallKey.firstOf(work.tx().timeline(), wanted.note());
            work.tx().call(work.subject(), new Call(Operation.UNBOOK, note, key, work.replay(), false, 0));
        });
    }

    @Override
    public boolean owns(Call call) {
        return CallRequest.in(call).reason() == Decision.SHIPMENT;
    }

    @Override
    public void onVerdict(OrderWork work, Call call, Verdict verdict) {
        var _ = Operation.UNBOOK.resultIn(verdict);
        String series = call.key().series();
        work.publish(new ShipmentNoted(series.substring(series.indexOf(Decision.SHIPMENT.word()))));
    }

    @Override
    public void onUndecided(OrderWork work, Call call, String error) {
        throw new IllegalStateException("a note is tried until it is answered");
    }
}
