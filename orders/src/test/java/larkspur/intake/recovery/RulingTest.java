package larkspur.intake.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.events.Decision;
import larkspur.events.Effect;
import larkspur.events.v1.Step;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.OrderState;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.RecoveryNote;
import larkspur.intake.v1.Status;
import larkspur.spi.UnreadableException;
import larkspur.spi.v1.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A call is written as operation:result. An undo may add :reason, or :count for the tries in its key. Any call may add :-series. */
class RulingTest {
    private static final String ORDER = "ord_1";
    private static final String BOOKED = "authorize:authorized reserve:reserved book:booked";

    @ParameterizedTest
    @CsvSource({"capture:captured", "capture:no_hold", "capture:"})
    void anyCaptureConfirmsWhateverElseIsShown(String capture) {
        String calls = BOOKED + " void:nothing:cancelled " + capture + " authorize:declined unbook:unbooked";

        assertThat(rule(Status.CANCELLED, calls)).containsInstanceOf(Fact.Confirmed.class);
    }

    @ParameterizedTest
    @CsvSource({"void:nothing:cancelled", "unbook:nothing:cancelled", "unbook::cancelled", "void:voided:1000001"})
    void aCancellationsNoteOrOldMarkCancelsEvenABookedOrDeclinedOrder(String note) {
        assertThat(rule(Status.CONFIRMED, BOOKED + " " + note)).containsInstanceOf(Fact.Cancelled.class);
        assertThat(rule(Status.STUCK, "authorize:declined " + note)).containsInstanceOf(Fact.Cancelled.class);
    }

    @ParameterizedTest
    @CsvSource({"dispatch:dispatched", "refund:refunded"})
    void aDispatchOrARefundConfirmsAnOrderWhoseCaptureIsLost(String proof) {
        assertThat(rule(Status.PENDING, proof)).containsInstanceOf(Fact.Confirmed.class);
    }

    @Test
    void aFirstCardsDeclineDoesNotRejectAnOrderWhoseHoldIsLost() {
        OrderState held = new OrderState();
        held.step = Step.SHIPPING;

        assertThat(Ruling.endingOf(held, ledger("authorize:declined"))).isEmpty();
    }

    /** The last has an earlier void of the nodes' own, which was a renewal's. */
    @ParameterizedTest
    @CsvSource({BOOKED, BOOKED + " void:voided:-ended", BOOKED + " void:voided authorize:authorized void:voided:-ended"
    })
    void aDeclineDoesNotRejectAConfirmedOrderWhoseCaptureAndVoidAreLost(String calls) {
        assertThat(rule(Status.CONFIRMED, calls + " authorize:declined")).containsInstanceOf(Fact.Confirmed.class);
    }

    @Test
    void aDeclineAfterAnOpenOrdersVoidOverrulesAStoredConfirmationUnlessItsCaptureHasFailed() {
        Ledger ledger = ledger(BOOKED + " void:voided authorize:declined");
        OrderState stored = new OrderState();
        stored.status = Status.CONFIRMED;
        assertThat(Ruling.endingOf(stored, ledger)).containsInstanceOf(Fact.Declined.class);

        stored.charge = Charge.FAILED;
        assertThat(Ruling.endingOf(stored, ledger)).containsInstanceOf(Fact.Confirmed.class);
    }

    @Test
    void anErasedOrderWhoseOtherCallsAreDeletedIsNeverOpenAgain() {
        assertThat(rule(Status.PENDING, "void:nothing:erased")).containsInstanceOf(Fact.Cancelled.class);
        assertThat(rule(Status.PENDING, BOOKED + " void:nothing:erased")).containsInstanceOf(Fact.Confirmed.class);
        assertThat(rule(Status.CONFIRMED, "void:nothing:erased")).containsInstanceOf(Fact.Confirmed.class);
    }

    @Test
    void anOrderThatAnEarlierReleaseCancelledBeforeAnyCallStaysCancelled() {
        assertThat(rule(Status.CANCELLED, BOOKED)).containsInstanceOf(Fact.Cancelled.class);
    }

    @ParameterizedTest
    @CsvSource({
        "authorize:declined, Declined",
        "authorize:declined:2 authorize::1, Declined",
        "authorize:declined authorize:declined:-t1 authorize::-card7, Declined",
        "authorize:action_required resume:declined:-of1-r1, Declined",
        "authorize:action_required resume:action_required:-of1-r1-last, Declined",
        BOOKED + " void:voided authorize:declined, Declined",
        BOOKED + " void:voided authorize:declined unbook:unbooked:3000001, Declined",
        "authorize:authorized reserve:out_of_stock, OutOfStock",
        "check:out_of_stock, SoldOut",
        "authorize:authorized reserve:reserved book:undeliverable release:released, Undeliverable"
    })
    void aLatestDeclineOrARefusalByTheWarehouseRejects(String calls, String expected) {
        assertThat(rule(Status.STUCK, calls))
                .map(ending -> ending.getClass().getSimpleName())
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "authorize:action_required",
        "authorize:action_required void:voided",
        "authorize:action_required resume:action_required:-of1-r1 void:voided",
        "authorize:action_required resume::-of1-r1-last",
        "authorize:action_required resume:action_required:-of1-r1-last resume:authorized:-of1-r1-last",
        "authorize:action_required resume:declined:-of1-r1 void:voided authorize:action_required",
        "authorize:declined authorize::-card7",
        "authorize:authorized void:voided authorize:action_required",
        "check:out_of_stock authorize:",
        "check:out_of_stock authorize:authorized"
    })
    void nothingIsRejectedUnlessTheRecordsProveIt(String calls) {
        assertThat(rule(Status.STUCK, calls)).isEmpty();
    }

    @Test
    void aDeclineThatALaterHoldHasFollowedRejectsNothing() {
        assertThat(rule(Status.PENDING, "authorize:declined authorize:authorized"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"release:released", "unbook:nothing"})
    void anUndoAtTheWarehouseThatNoRefusalExplainsIsACancellationFromBeforeMarks(String undo) {
        assertThat(rule(Status.STUCK, "authorize:authorized reserve:reserved " + undo))
                .containsInstanceOf(Fact.Cancelled.class);
    }

    @ParameterizedTest
    @CsvSource({BOOKED, BOOKED + " void:voided", BOOKED + " void:nothing:dismissed"})
    void aBookingThatStandsConfirmsWhateverHasBecomeOfTheHold(String calls) {
        assertThat(rule(Status.STUCK, calls)).containsInstanceOf(Fact.Confirmed.class);
    }

    @ParameterizedTest
    @CsvSource({"''", "authorize:", "authorize:authorized void:voided", "authorize:authorized reserve:reserved book:"})
    void anyOtherOrderStaysOpenUnlessItHasNoBasket(String calls) {
        assertThat(rule(Status.STUCK, calls)).isEmpty();
        assertThat(Ruling.canGoOn(new OrderState(), true, RecoveryNote.getDefaultInstance(), ledger(calls)))
                .isTrue();
        assertThat(Ruling.canGoOn(new OrderState(), false, RecoveryNote.getDefaultInstance(), ledger(calls)))
                .isFalse();
    }

    @Test
    void anOrderWhoseKeyAnotherHasIsCancelledUnlessItWasAuthorized() {
        RecoveryNote contested = RecoveryNote.newBuilder().setKeyContested(true).build();

        assertThat(Ruling.canGoOn(new OrderState(), true, contested, ledger("authorize:")))
                .isFalse();
        assertThat(Ruling.canGoOn(new OrderState(), true, contested, ledger("authorize:authorized")))
                .isTrue();
    }

    @Test
    void anOrderThatHasEndedKeepsItsEndingIfTheProvidersShowNothing() {
        assertThat(rule(Status.CONFIRMED, "")).containsInstanceOf(Fact.Confirmed.class);
        assertThat(rule(Status.REJECTED, "")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"void:nothing:dismissed", "void:nothing:2000001"})
    void aDismissalIsReadFromANoteOrAnOldMarkAndUndoesNothing(String note) {
        Ledger ledger = ledger(BOOKED + " " + note);

        assertThat(ledger.hasNote(Decision.DISMISSED)).isTrue();
        assertThat(ledger.hasNote(Decision.CANCELLED)).isFalse();
        assertThat(ledger.standing(Effect.HOLD)).isPresent();
    }

    @Test
    void aCallThatOneAdapterListsForBothProvidersCountsOnce() {
        List<Verdict> twice = new ArrayList<>(ledger(BOOKED).calls());
        twice.addAll(ledger(BOOKED).calls());

        assertThat(new Ledger(ORDER, twice).holdsMade()).isOne();
    }

    @Test
    void aResultThatItsOperationCannotHaveDecidesNothing() {
        assertThatThrownBy(() -> ledger("capture:authorized")).isInstanceOf(UnreadableException.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"PENDING", "STUCK", "REPLAYING"})
    void anOpenOrdersStatusDoesNotDecideItsEnding(Status status) {
        assertThat(rule(status, BOOKED)).containsInstanceOf(Fact.Confirmed.class);
    }

    private static Optional<Fact.Ending> rule(Status status, String calls) {
        OrderState stored = new OrderState();
        stored.status = status;
        return Ruling.endingOf(stored, ledger(calls));
    }

    private static Ledger ledger(String calls) {
        List<Verdict> verdicts = new ArrayList<>();
        for (String call : calls.isEmpty() ? List.<String>of() : List.of(calls.split(" "))) {
            String[] parts = (call + ":").split(":", -1);
            boolean counted = parts[2].matches("[0-9]+");
            String series = parts[2].startsWith("-") ? parts[2] : "";
            verdicts.add(Verdict.newBuilder()
                    .setOperation(parts[0])
                    .setResult(parts[1])
                    .setKey(ORDER + "-" + parts[0] + series + "-try" + (counted ? parts[2] : verdicts.size() + 1))
                    .setReason(counted || !series.isEmpty() ? "" : parts[2])
                    .build());
        }
        return new Ledger(ORDER, verdicts);
    }
}
