package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import larkspur.events.v1.LineUnits;
import larkspur.events.v1.Refund;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.ListUnpaidRefunds;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.RefundOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.UnpaidRefund;
import larkspur.orders.RulesBench.Sent;
import org.junit.jupiter.api.Test;

/** One key makes one refund, and an order's refunds never pass its total. */
class RefundsTest {
    private static final long TOTAL = 3998;
    private static final long REST = 0;
    private static final LineUnits UNIT = LineUnits.newBuilder().setQuantity(1).build();

    private final RulesBench bench = new RulesBench(1, 1000);
    private final Order order = bench.place("key");

    @Test
    void anOrderThatIsNotChargedHasNothingToRefund() {
        assertThat(bench.decide(refund("a", REST)).getRefusal()).isEqualTo(Refusal.NOT_CHARGED);
    }

    @Test
    void aRefundIsShownAtOnceAndPaidOnlyOnceTheProviderHasItsNote() {
        charge();
        Order charged = bench.read(order);

        assertThat(bench.ask(refund("a", 500)).getRefusal()).isEqualTo(Refusal.NOT_NOTED);
        bench.deliverAll();
        assertThat(statuses()).containsExactly(Refund.Status.PENDING);
        assertThat(bench.read(order).getVersion()).isEqualTo(charged.getVersion() + 1);
        assertThat(bench.payment.calls).map(Sent::operation).containsExactly("void");
        assertThat(bench.ask(refund("b", TOTAL)).getRefusal()).isEqualTo(Refusal.REFUND_TOO_LARGE);

        bench.payment.takeNotes();
        assertThat(statuses()).containsExactly(Refund.Status.PENDING);
        bench.payment.answer("refunded");
        assertThat(statuses()).containsExactly(Refund.Status.REFUNDED);
        assertThat(bench.read(order).getVersion()).isEqualTo(charged.getVersion() + 3);
    }

    @Test
    void aKeyReturnsItsRefundAndRefusesAnotherAmount() {
        charge();
        Reply first = bench.decide(refund("a", 500));

        assertThat(first.getRepeated()).isFalse();
        assertThat(bench.decide(refund("a", 500)))
                .isEqualTo(first.toBuilder().setRepeated(true).build());
        assertThat(bench.decide(refund("a", 501)).getRefusal()).isEqualTo(Refusal.KEY_REUSED);
        assertThat(bench.decide(refund("a", REST)).getRefusal()).isEqualTo(Refusal.KEY_REUSED);
        assertThat(bench.payment.calls).hasSize(1);
    }

    @Test
    void aPendingRefundCountsTowardTheTotalAndAFailedOneDoesNot() {
        charge();
        bench.decide(refund("a", 500));

        assertThat(bench.decide(refund("b", REST)).getRefund().getAmount()).isEqualTo(TOTAL - 500);
        assertThat(bench.decide(refund("c", REST)).getRefusal()).isEqualTo(Refusal.REFUND_TOO_LARGE);
        bench.payment.answer("not_refunded");
        assertThat(bench.insist(refund("c", REST)).getRefund().getAmount()).isEqualTo(500);
    }

    @Test
    void aParkedRefundReadsPendingAndItsReplayClosesTheOldKeyOnce() {
        charge();
        bench.decide(refund("a", REST));
        Sent unknown = bench.payment.calls.removeFirst();
        bench.payment.caller().onUnusable(bench.payment, unknown.subject(), unknown.call(), "409");
        bench.deliverAll();
        assertThat(statuses()).containsExactly(Refund.Status.PENDING);
        assertThat(bench.decide(refund("b", 1)).getRefusal()).isEqualTo(Refusal.REFUND_TOO_LARGE);

        bench.decide(Request.newBuilder().setReplay(RulesBench.nameOf(order)));
        bench.decide(Request.newBuilder().setReplay(RulesBench.nameOf(order)));

        assertThat(bench.payment.calls).map(Sent::key).containsExactly(unknown.key());
        assertThat(bench.payment.calls.getFirst().call().inDoubt()).isTrue();
        bench.payment.answer("refunded");
        assertThat(statuses()).containsExactly(Refund.Status.REFUNDED);
    }

    @Test
    void anOrderHasAtMostAHundredRefunds() {
        charge();
        for (int key = 0; key < 100; key++) {
            assertThat(bench.decide(refund("k" + key, 1)).hasRefund()).isTrue();
        }

        assertThat(bench.decide(refund("more", 1)).getRefusal()).isEqualTo(Refusal.TOO_MANY_REFUNDS);
    }

    @Test
    void aFailedRefundIsPaidAgainOnlyOnceAndOnlyUpToWhatItOwes() {
        charge();
        String failed = bench.decide(refund("a", 500)).getRefund().getId();
        assertThat(bench.decide(retry("early", 500, failed)).getRefusal()).isEqualTo(Refusal.NOT_OWED);
        bench.payment.answer("not_refunded");

        assertThat(bench.decide(retry("much", 501, failed)).getRefusal()).isEqualTo(Refusal.NOT_OWED);
        assertThat(bench.insist(retry("early", 500, failed)).hasRefund()).isTrue();
        assertThat(bench.decide(retry("early", 500, failed)).getRepeated()).isTrue();
        assertThat(bench.decide(retry("early", 500, "ref_other")).getRefusal()).isEqualTo(Refusal.KEY_REUSED);
        assertThat(bench.decide(retry("c", 500, failed)).getRefusal()).isEqualTo(Refusal.NOT_OWED);
        bench.payment.answer("refunded");
        assertThat(listedAsFailed()).isEmpty();
    }

    @Test
    void aRetryWithoutLinesTakesTheFailedRefundsUnitsOnce() {
        charge();
        String failed = bench.decide(forOneUnit(refund("a", 500))).getRefund().getId();
        bench.payment.answer("not_refunded");

        assertThat(bench.decide(retry("b", 200, failed)).getRefund().getLinesList())
                .containsExactly(UNIT);
        assertThat(bench.decide(retry("b", 200, failed)).getRepeated()).isTrue();
        assertThat(bench.decide(retry("c", 300, failed)).getRefund().getLinesList())
                .isEmpty();
        assertThat(bench.decide(forOneUnit(refund("second unit", 500))).hasRefund())
                .isTrue();
        assertThat(bench.decide(forOneUnit(refund("third unit", 500))).getRefusal())
                .isEqualTo(Refusal.TOO_MANY_UNITS);
    }

    @Test
    void aRetryThatFailsHandsItsUnitsToTheNext() {
        charge();
        String failed = bench.decide(forOneUnit(refund("a", 500))).getRefund().getId();
        bench.payment.answer("not_refunded");
        String failedToo = bench.decide(retry("b", 500, failed)).getRefund().getId();
        bench.payment.answer("not_refunded");

        assertThat(bench.decide(retry("c", 500, failedToo)).getRefund().getLinesList())
                .containsExactly(UNIT);
    }

    @Test
    void aRetryTakesTheUnitsThatAFailedRetryHasGivenBack() {
        charge();
        String failed = fail(forOneUnit(refund("a", 500)));
        fail(retry("b", 200, failed));

        assertThat(bench.decide(retry("c", 300, failed)).getRefund().getLinesList())
                .containsExactly(UNIT);
    }

    @Test
    void aPaidPartOfADebtKeepsItsUnitsWhenTheOtherPartComesBack() {
        charge();
        String failed = fail(forOneUnit(refund("a", 500)));
        String first = pay(retry("b", 200, failed));
        pay(retry("c", 300, failed));
        pay(forOneUnit(refund("second unit", 500)));
        bench.decide(returned(first));

        assertThat(bench.decide(forOneUnit(refund("third unit", 500))).getRefusal())
                .isEqualTo(Refusal.TOO_MANY_UNITS);
        assertThat(bench.decide(forOneUnit(retry("d", 200, first))).hasRefund()).isTrue();
    }

    @Test
    void aRefundForSomethingElseLeavesADebtItsUnits() {
        charge();
        String failed = fail(forOneUnit(refund("a", 500)));
        pay(forSomethingElse(forOneUnit(refund("second unit", 500))));

        assertThat(bench.decide(forSomethingElse(forOneUnit(refund("third unit", 500))))
                        .getRefusal())
                .isEqualTo(Refusal.TOO_MANY_UNITS);
        assertThat(bench.decide(retry("b", 500, failed)).getRefund().getLinesList())
                .containsExactly(UNIT);
    }

    @Test
    void theKeyOfAPlainRefundMakesNoRetry() {
        charge();
        String failed = fail(refund("a", 500));
        pay(refund("b", 500));

        assertThat(bench.decide(retry("b", 500, failed)).getRefusal()).isEqualTo(Refusal.KEY_REUSED);
    }

    /** Release 0.6.0 would not put the row back if it led when the open refund failed. */
    @Test
    void aFailedRefundKeepsItsRowWhileARefundIsOpen() {
        charge();
        bench.decide(refund("a", 500));
        bench.payment.answer("not_refunded");
        bench.decide(refund("b", REST));

        assertThat(listedAsFailed()).isEmpty();
        assertThat(rowsOfFailedRefunds()).isOne();
        bench.payment.answer("refunded");
        assertThat(rowsOfFailedRefunds()).isZero();
    }

    private List<UnpaidRefund> listedAsFailed() {
        return bench.ask(Request.newBuilder()
                        .setListUnpaidRefunds(
                                ListUnpaidRefunds.newBuilder().setFailed(true).setLimit(10)))
                .getUnpaidRefunds()
                .getRefundsList();
    }

    private int rowsOfFailedRefunds() {
        List<UnpaidRefund> rows = new ArrayList<>();
        Tables.FAILED_REFUNDS.scan(bench.intake, ByteString.EMPTY, ByteString.EMPTY, (_, row) -> rows.add(row));
        return rows.size();
    }

    private Request.Builder retry(String key, long amount, String failed) {
        Request.Builder request = refund(key, amount);
        request.getRefundBuilder().getDetailsBuilder().getRetryOfBuilder().addIds(failed);
        return request;
    }

    private String pay(Request.Builder refund) {
        return settle(refund, "refunded");
    }

    private String fail(Request.Builder refund) {
        return settle(refund, "not_refunded");
    }

    private String settle(Request.Builder refund, String result) {
        String id = bench.decide(refund).getRefund().getId();
        bench.payment.answer(result);
        return id;
    }

    private Request.Builder returned(String id) {
        Request.Builder request = Request.newBuilder();
        request.getReturnedRefundBuilder().setOrder(RulesBench.nameOf(order)).setId(id);
        return request;
    }

    private static Request.Builder forSomethingElse(Request.Builder request) {
        request.getRefundBuilder().getDetailsBuilder().getRetryOfBuilder();
        return request;
    }

    private static Request.Builder forOneUnit(Request.Builder request) {
        request.getRefundBuilder().getDetailsBuilder().addLines(UNIT);
        return request;
    }

    private void charge() {
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        bench.payment.answer("captured");
    }

    private List<Refund.Status> statuses() {
        return bench.read(order).getRefundsList().stream()
                .map(Refund::getStatus)
                .toList();
    }

    private Request.Builder refund(String key, long amount) {
        return Request.newBuilder()
                .setRefund(RefundOrder.newBuilder()
                        .setOrder(RulesBench.nameOf(order))
                        .setKey(key)
                        .setAmount(amount));
    }
}
