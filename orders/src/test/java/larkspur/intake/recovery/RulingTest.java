package larkspur.intake.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import larkspur.events.Decision;
import larkspur.events.Effect;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Status;
import larkspur.spi.UnreadableException;
import larkspur.spi.v1.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A call is written as operation:result. An undo may add :reason, or :count for the tries in its key. */
class RulingTest {
    private static final String ORDER = "ord_1";
    private static final String BOOKED = "authorize:authorized reserve:reserved book:booked";

    @ParameterizedTest
    @CsvSource({"capture:captured", "capture:no_hold", "capture:"})
    void anyCaptureConfirmsWhateverElseIsShown(String capture) {
        String calls = BOOKED + " void:nothing:cancelled " + capture + " authorize:declined unbook:unbooked";

        assertThat(rule(Status.CANCELLED, calls)).isEqualTo(new Ruling.Confirmed());
    }

    @ParameterizedTest
    @CsvSource({"void:nothing:cancelled", "unbook:nothing:cancelled", "unbook::cancelled", "void:voided:1000001"})
    void aCancellationsNoteOrOldMarkCancelsEvenABookedOrDeclinedOrder(String note) {
        assertThat(rule(Status.CONFIRMED, BOOKED + " " + note)).isEqualTo(new Ruling.Cancelled());
        assertThat(rule(Status.STUCK, "authorize:declined " + note)).isEqualTo(new Ruling.Cancelled());
    }

    @Test
    void anErasedOrderWhoseOtherCallsAreDeletedIsNeverOpenAgain() {
        assertThat(rule(Status.PENDING, "void:nothing:erased")).isEqualTo(new Ruling.Cancelled());
        assertThat(rule(Status.PENDING, BOOKED + " void:nothing:erased")).isEqualTo(new Ruling.Confirmed());
        assertThat(rule(Status.CONFIRMED, "void:nothing:erased")).isEqualTo(new Ruling.Confirmed());
    }

    @Test
    void anOrderThatAnEarlierReleaseCancelledBeforeAnyCallStaysCancelled() {
        assertThat(rule(Status.CANCELLED, BOOKED)).isEqualTo(new Ruling.Cancelled());
    }

    @ParameterizedTest
    @CsvSource({
        "authorize:declined, PAYMENT_DECLINED",
        BOOKED + " void:voided authorize:declined, PAYMENT_DECLINED",
        BOOKED + " void:voided authorize:declined unbook:unbooked:3000001, PAYMENT_DECLINED",
        "authorize:authorized reserve:out_of_stock, OUT_OF_STOCK",
        "authorize:authorized reserve:reserved book:undeliverable release:released, UNDELIVERABLE"
    })
    void aLatestDeclineOrARefusalByTheWarehouseRejects(String calls, Reason reason) {
        assertThat(rule(Status.STUCK, calls)).isEqualTo(new Ruling.Rejected(reason));
    }

    @Test
    void aDeclineThatALaterHoldHasFollowedRejectsNothing() {
        assertThat(rule(Status.PENDING, "authorize:declined authorize:authorized"))
                .isEqualTo(new Ruling.StaysOpen());
    }

    @ParameterizedTest
    @CsvSource({"release:released", "unbook:nothing"})
    void anUndoAtTheWarehouseThatNoRefusalExplainsIsACancellationFromBeforeMarks(String undo) {
        assertThat(rule(Status.STUCK, "authorize:authorized reserve:reserved " + undo))
                .isEqualTo(new Ruling.Cancelled());
    }

    @ParameterizedTest
    @CsvSource({BOOKED, BOOKED + " void:voided", BOOKED + " void:nothing:dismissed"})
    void aBookingThatStandsConfirmsWhateverHasBecomeOfTheHold(String calls) {
        assertThat(rule(Status.STUCK, calls)).isEqualTo(new Ruling.Confirmed());
    }

    @ParameterizedTest
    @CsvSource({"''", "authorize:", "authorize:authorized void:voided", "authorize:authorized reserve:reserved book:"})
    void anyOtherOrderStaysOpenUnlessItHasNoBasket(String calls) {
        Ruling.Stored lost = new Ruling.Stored(Status.PENDING, Reason.NO_REASON, false, false, false);

        assertThat(rule(Status.STUCK, calls)).isEqualTo(new Ruling.StaysOpen());
        assertThat(Ruling.of(lost, ledger(calls))).isEqualTo(new Ruling.ToCancel());
    }

    @Test
    void anOrderWhoseKeyAnotherHasIsCancelledUnlessItWasAuthorized() {
        Ruling.Stored contested = new Ruling.Stored(Status.PENDING, Reason.NO_REASON, false, true, true);

        assertThat(Ruling.of(contested, ledger("authorize:"))).isEqualTo(new Ruling.ToCancel());
        assertThat(Ruling.of(contested, ledger("authorize:authorized"))).isEqualTo(new Ruling.StaysOpen());
    }

    @Test
    void anOrderThatHasEndedKeepsItsEndingIfTheProvidersShowNothing() {
        Ruling.Stored rejected = new Ruling.Stored(Status.REJECTED, Reason.OUT_OF_STOCK, false, true, false);

        assertThat(rule(Status.CONFIRMED, "")).isEqualTo(new Ruling.Confirmed());
        assertThat(Ruling.of(rejected, ledger(""))).isEqualTo(new Ruling.Rejected(Reason.OUT_OF_STOCK));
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
        assertThat(rule(status, BOOKED)).isEqualTo(new Ruling.Confirmed());
    }

    private static Ruling rule(Status status, String calls) {
        return Ruling.of(new Ruling.Stored(status, Reason.NO_REASON, false, true, false), ledger(calls));
    }

    private static Ledger ledger(String calls) {
        List<Verdict> verdicts = new ArrayList<>();
        for (String call : calls.isEmpty() ? List.<String>of() : List.of(calls.split(" "))) {
            String[] parts = (call + ":").split(":", -1);
            boolean counted = parts[2].matches("[0-9]+");
            verdicts.add(Verdict.newBuilder()
                    .setOperation(parts[0])
                    .setResult(parts[1])
                    .setKey(ORDER + "-" + parts[0] + "-try" + (counted ? parts[2] : verdicts.size() + 1))
                    .setReason(counted ? "" : parts[2])
                    .build());
        }
        return new Ledger(ORDER, verdicts);
    }
}
