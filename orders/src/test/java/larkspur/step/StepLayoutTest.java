package larkspur.step;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import larkspur.events.CallFormat;
import larkspur.events.CallRequest;
import larkspur.events.Decision;
import larkspur.events.Operation;
import larkspur.events.OrderRef;
import larkspur.events.RequestRecord;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import larkspur.spi.Subject;
import larkspur.step.StepState.Hold;
import larkspur.step.StepState.Tries;
import larkspur.step.v1.StepRow.Cancellation;
import org.junit.jupiter.api.Test;

class StepLayoutTest {
    private static final StepLayout LAYOUT = new StepLayout(Operation.AUTHORIZE);
    private static final CallKey FIRST = CallKey.after(0);
    private static final CallKey LATER = CallKey.after(2, 3);
    private static final CallRequest PAYING = CallRequest.toPay(3998, "EUR", "tok_ü");
    private static final CallRequest FULL = new CallRequest(
            1,
            "USD",
            "tok",
            LATER,
            ByteString.copyFromUtf8("digest"),
            Decision.CANCELLED,
            7,
            true,
            true,
            ByteString.EMPTY,
            ByteString.EMPTY);
    private static final Call NEXT = new Call(Operation.AUTHORIZE, FULL, LATER, 2, true, 9);
    private static final Call UNDO = new Call(Operation.VOID, CallRequest.toUndo(FIRST), FIRST, 0, false, 0);
    private static final StepState TROUBLED = new StepState(
            new Phase.Reversing(FIRST, NEXT, UNDO, true),
            PAYING,
            1,
            new Tries(2, 3, 4),
            new Hold(5, true, 6),
            Cancellation.STOPPED);

    @Test
    void aMemoAndAnAmendedBasketSurviveInASlotAndInAStoredCall() {
        CallRequest request =
                FULL.withMemo(ByteString.copyFromUtf8("memo")).amendedTo(ByteString.copyFromUtf8("basket"));
        RecordWriter record = new RecordWriter();
        RequestRecord.write(request, record);
        assertThat(RequestRecord.read(new RecordReader(record.view()))).isEqualTo(request);

        Subject order = new Subject(OrderRef.of("ada", 1).key());
        ByteString stored = CallFormat.storeRequest(order, Operation.VOID, request);
        assertThat(CallFormat.loadRequest(order, stored).memo()).isEqualTo(request.memo());
    }

    @Test
    void everyStateSurvivesAChangeFromAnyOther() {
        for (StepState earlier : samples()) {
            for (StepState state : samples()) {
                RecordReader in = new RecordReader(change(earlier, state));
                assertThat(LAYOUT.readChange(earlier, in)).isEqualTo(state);
                assertThat(in.hasMore()).isFalse();
            }
        }
    }

    @Test
    void aHealthyChangeTakesOneByteAndDoesNotRepeatTheToken() {
        StepState done = StepState.healthyIn(new Phase.Done(FIRST), PAYING);
        StepState capturing = StepState.healthyIn(new Phase.FollowingUp(FIRST, null), PAYING);

        assertThat(change(done, capturing).size()).isOne();
    }

    @Test
    void aRecordOfFormat3IsStillRead() {
        ByteString stored = ByteString.fromHex(
                "eb04019e1f034555528106746f6b5fc3bc7e010355534403746f6b032d7432047f066469676573740963616e63656c6c656407032d7432041f02090205018401017f020304050601");

        assertThat(LAYOUT.read(new RecordReader(stored, 3))).isEqualTo(TROUBLED);
    }

    private static ByteString change(StepState earlier, StepState state) {
        RecordWriter record = new RecordWriter();
        LAYOUT.writeChange(earlier, state, record);
        return record.view();
    }

    /** Healthy ones, and those that differ from a healthy one in a single part. */
    private static List<StepState> samples() {
        List<StepState> samples = new ArrayList<>(List.of(TROUBLED));
        List<Phase> phases = List.of(
                new Phase.Calling(),
                new Phase.Done(FIRST),
                new Phase.Done(LATER),
                new Phase.FollowingUp(FIRST, null),
                new Phase.FollowingUp(FIRST, UNDO),
                new Phase.Parked(NEXT),
                new Phase.Reversing(null, NEXT, null, false));
        for (Phase phase : phases) {
            StepState healthy = StepState.healthyIn(phase, null);
            Tries tries = healthy.tries();
            Hold hold = healthy.hold();
            for (CallRequest request : Arrays.asList(null, PAYING)) {
                samples.add(new StepState(phase, request, 0, tries, hold, healthy.cancellation()));
            }
            samples.add(new StepState(phase, null, 1, tries, hold, healthy.cancellation()));
            samples.add(new StepState(phase, null, 0, TROUBLED.tries(), hold, healthy.cancellation()));
            samples.add(new StepState(phase, null, 0, tries, TROUBLED.hold(), healthy.cancellation()));
            samples.add(new StepState(phase, null, 0, tries, hold, Cancellation.AWAITING_CALL));
        }
        return samples;
    }
}
