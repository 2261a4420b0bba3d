package larkspur.intake.changes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.events.Decision;
import larkspur.events.Operation;
import larkspur.events.RefundKeys;
import larkspur.events.ResumeKeys;
import larkspur.events.v1.LineUnits;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Refund;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Shipment;
import larkspur.spi.CallKey;
import org.junit.jupiter.api.Test;

/** Adapters keep these keys and memos for good, and a later release must read them. Never change one. */
class NoteSpellingTest {
    private static final LineUnits UNITS =
            LineUnits.newBuilder().setLine(1).setQuantity(2).build();

    @Test
    void decisions() {
        assertThat(Decision.CANCELLED.noteKey(0, 7, List.of(), Reason.DUPLICATE).text("o", Operation.VOID))
                .isEqualTo("o-void-cancelled7-duplicate-try1");
        assertThat(Decision.DISMISSED
                        .noteKey(2, 9, List.of(Step.PAYMENT, Step.SHIPPING), Reason.NO_REASON)
                        .text("o", Operation.UNBOOK))
                .isEqualTo("o-unbook-t2-dismissed9-payment-shipping-try1");
    }

    @Test
    void aRefundKeepsItsLinesAndItsTimeButNothingPersonal() {
        String digits = "0123456789abcdef".repeat(2);
        Refund refund = Refund.newBuilder()
                .setId("ref_" + digits)
                .setAmount(900)
                .addLines(UNITS)
                .setRequestedAt(5)
                .setReason("Ada's gift")
                .setMetadata(ByteString.copyFromUtf8("{}"))
                .build();

        assertThat(RefundKeys.ofNote(0, refund).text("o", Operation.VOID))
                .isEqualTo("o-void-refund-ref" + digits + "-900-try1");
        assertThat(RefundKeys.memoOf(refund)).isEqualTo(ByteString.fromHex("5204080110025805"));
    }

    @Test
    void aShipmentsKeyIsTheSameWithItsLinesAndItsTime() {
        Shipment bare = Shipment.newBuilder()
                .setKeyDigest(1)
                .setCarrier("D")
                .setTrackingNumber("J")
                .build();
        Shipment whole = bare.toBuilder().addLines(UNITS).setAddedAt(5).build();

        assertThat(ShipmentNotes.namesOf(whole))
                .isEqualTo(ShipmentNotes.namesOf(bare))
                .containsExactly("shipment1of1-0901000000000000001201441a014a");
        assertThat(ShipmentNotes.memoOf(whole)).isEqualTo(ByteString.fromHex("5204080110025805"));
    }

    @Test
    void aResumeNamesItsAuthorization() {
        CallKey resume = ResumeKeys.of(CallKey.after(3, 0), 4, false);

        assertThat(resume.text("o", Operation.RESUME)).isEqualTo("o-resume-t3-of1-r4-try1");
        assertThat(ResumeKeys.of(CallKey.after(0), 5, true).text("o", Operation.RESUME))
                .isEqualTo("o-resume-of1-r5-last-try1");
        assertThat(ResumeKeys.isAbout(resume, CallKey.after(3, 10))).isFalse();
        assertThat(ResumeKeys.isAbout(resume, CallKey.after(0, 0))).isFalse();
    }
}
