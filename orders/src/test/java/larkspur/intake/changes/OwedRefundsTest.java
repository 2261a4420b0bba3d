package larkspur.intake.changes;

import static larkspur.events.v1.Refund.Status.FAILED;
import static larkspur.events.v1.Refund.Status.PENDING;
import static larkspur.events.v1.Refund.Status.REFUNDED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.events.v1.LineUnits;
import larkspur.events.v1.Refund;
import larkspur.events.v1.RetryOf;
import org.junit.jupiter.api.Test;

class OwedRefundsTest {
    private static final long TOTAL = 200;
    private static final int TEAPOT = 0;
    private static final int TRAY = 1;
    private static final int ONE_OF_TWO_MUGS = 2;
    private static final Basket BASKET = Basket.newBuilder()
            .setCurrency("USD")
            .addLines(line("TEAPOT", 1))
            .addLines(line("TRAY", 1))
            .addLines(line("MUG", 2))
            .build();

    @Test
    void aRetryThatIsPaidOrPendingLeavesNothingOwed() {
        assertThat(owed(refund(1, FAILED, 40, TEAPOT), refund(2, REFUNDED, 40, TEAPOT)))
                .isEmpty();
        assertThat(owed(refund(1, FAILED, 40, TEAPOT), refund(2, PENDING, 40, TEAPOT)))
                .isEmpty();
    }

    @Test
    void retriesThatFailAreOwedOnce() {
        assertThat(owed(refund(1, FAILED, 40, TEAPOT), refund(2, FAILED, 40, TEAPOT), refund(3, FAILED, 40, TEAPOT)))
                .isEqualTo(Map.of("3", 40L));
    }

    @Test
    void aSmallerRetryLeavesTheRest() {
        assertThat(owed(refund(1, FAILED, 40, TEAPOT), refund(2, REFUNDED, 15, TEAPOT)))
                .isEqualTo(Map.of("1", 25L));
    }

    @Test
    void aRefundFromBeforeTheFailureIsNoRetry() {
        Refund sentBack = refund(1, FAILED, 40).toBuilder().setSettledAt(99).build();

        assertThat(owed(sentBack, refund(2, REFUNDED, 40))).isEqualTo(Map.of("1", 40L));
    }

    @Test
    void aRetryIsOfTheRefundThatWasOwedAndNotOfOneThatCameBackLater() {
        Refund sentBack = refund(1, FAILED, 40, ONE_OF_TWO_MUGS).toBuilder()
                .setSettledAt(99)
                .build();
        Refund retry = refund(3, REFUNDED, 40, ONE_OF_TWO_MUGS);

        assertThat(owed(sentBack, refund(2, FAILED, 40, ONE_OF_TWO_MUGS), retry))
                .isEqualTo(Map.of("1", 40L));
        assertThat(owed(sentBack, refund(2, FAILED, 30, ONE_OF_TWO_MUGS), retry))
                .isEqualTo(Map.of("1", 40L));
    }

    @Test
    void aRetryMayComeBeforeTheNewsOfItsRefundsReturn() {
        Refund sentBack =
                refund(2, FAILED, 40, TEAPOT).toBuilder().setSettledAt(99).build();

        assertThat(owed(refund(1, FAILED, 40, TEAPOT), sentBack, refund(3, REFUNDED, 40, TEAPOT)))
                .isEmpty();
    }

    @Test
    void aRefundForSomethingElseIsNoRetry() {
        assertThat(owed(refund(1, FAILED, 40, TEAPOT), refund(2, REFUNDED, 40, TRAY), refund(3, REFUNDED, 5)))
                .isEqualTo(Map.of("1", 40L));
    }

    @Test
    void aRefundThatMayBeForAnotherUnitLeavesTheDebt() {
        Refund first = refund(1, FAILED, 40, ONE_OF_TWO_MUGS);

        assertThat(owed(first, refund(2, REFUNDED, 40, ONE_OF_TWO_MUGS))).isEqualTo(Map.of("1", 40L));
        assertThat(owed(first, refund(2, FAILED, 40, ONE_OF_TWO_MUGS))).isEqualTo(Map.of("1", 40L, "2", 40L));
    }

    @Test
    void nothingIsOwedForALineOnceAllItsUnitsArePaid() {
        assertThat(owed(
                        refund(1, FAILED, 40, ONE_OF_TWO_MUGS),
                        refund(2, REFUNDED, 40, ONE_OF_TWO_MUGS),
                        refund(3, REFUNDED, 40, ONE_OF_TWO_MUGS)))
                .isEmpty();
    }

    @Test
    void aRefundOfBothUnitsPaysTheDebtOfOne() {
        Refund both = refund(2, REFUNDED, 80).toBuilder()
                .addLines(LineUnits.newBuilder().setLine(ONE_OF_TWO_MUGS).setQuantity(2))
                .build();

        assertThat(owed(refund(1, FAILED, 40, ONE_OF_TWO_MUGS), both)).isEmpty();
    }

    @Test
    void aRefundThatNamesAFurtherItemPaysADebtWithItsShareForTheFirst() {
        assertThat(owed(refund(1, FAILED, 40, TEAPOT), refund(2, REFUNDED, 80, TEAPOT, TRAY)))
                .isEmpty();
        assertThat(owed(refund(1, FAILED, 40, TEAPOT), refund(2, REFUNDED, 60, TEAPOT, TRAY)))
                .isEqualTo(Map.of("1", 10L));
    }

    @Test
    void aDebtOutlastsARestoreThatLosesTheTimeOfItsFailure() {
        Refund recovered = refund(1, FAILED, 10).toBuilder().clearSettledAt().build();

        assertThat(owed(recovered, refund(2, REFUNDED, 15))).isEqualTo(Map.of("1", 10L));
    }

    @Test
    void paidDebtsStayPaidAfterARestoreThatLosesTheTimesOfTheirFailures() {
        assertThat(owed(
                        refund(1, FAILED, 40, ONE_OF_TWO_MUGS).toBuilder()
                                .clearSettledAt()
                                .build(),
                        refund(2, FAILED, 40, ONE_OF_TWO_MUGS).toBuilder()
                                .clearSettledAt()
                                .build(),
                        refund(3, REFUNDED, 40, ONE_OF_TWO_MUGS),
                        retry(refund(4, REFUNDED, 40, ONE_OF_TWO_MUGS), "1")))
                .isEmpty();
    }

    @Test
    void theyAlsoStayPaidIfTheRetryNamedSeveral() {
        assertThat(owed(
                        refund(1, FAILED, 40, ONE_OF_TWO_MUGS).toBuilder()
                                .clearSettledAt()
                                .build(),
                        refund(2, FAILED, 40, ONE_OF_TWO_MUGS).toBuilder()
                                .clearSettledAt()
                                .build(),
                        refund(3, REFUNDED, 40, ONE_OF_TWO_MUGS),
                        refund(4, FAILED, 10),
                        retry(refund(5, REFUNDED, 50), "1", "4")))
                .isEmpty();
    }

    @Test
    void aRetryOfOneDebtDoesNotChangeWhatAnEarlierRetryOfTwoHasPaid() {
        assertThat(owed(
                        refund(1, FAILED, 10),
                        refund(2, FAILED, 50),
                        retry(refund(3, REFUNDED, 30), "1", "2"),
                        retry(refund(4, REFUNDED, 20), "2")))
                .isEqualTo(Map.of("2", 10L));
    }

    @Test
    void aRefundOfAnItemPaysEveryPartOfItsDebt() {
        assertThat(owed(
                        refund(1, FAILED, 50, TEAPOT),
                        retry(refund(2, FAILED, 10, TEAPOT), "1"),
                        retry(refund(3, FAILED, 40), "1"),
                        refund(4, REFUNDED, 50, TEAPOT)))
                .isEmpty();
    }

    @Test
    void eachLineOfARefundPaysOnlyTheDebtsOfThatLine() {
        assertThat(owed(
                        refund(1, FAILED, 50, TEAPOT),
                        refund(2, FAILED, 50, TRAY),
                        refund(3, REFUNDED, 60, TEAPOT, TRAY)))
                .isEqualTo(Map.of("1", 20L, "2", 20L));
    }

    @Test
    void aRefundOfOneLineLeavesADebtItsPartForAnother() {
        Refund bothMugs = refund(3, REFUNDED, 100).toBuilder()
                .addLines(LineUnits.newBuilder().setLine(ONE_OF_TWO_MUGS).setQuantity(2))
                .build();

        assertThat(owed(
                        refund(1, FAILED, 100, TEAPOT, ONE_OF_TWO_MUGS),
                        refund(2, FAILED, 50, ONE_OF_TWO_MUGS),
                        bothMugs,
                        refund(4, REFUNDED, 50, TEAPOT)))
                .isEmpty();
    }

    @Test
    void aRetryThatCouldNameOnlySomeOfItsLinesIsPaidByRefundsOfAll() {
        assertThat(owed(
                        refund(1, FAILED, 50, TEAPOT),
                        refund(2, FAILED, 50, TRAY),
                        retry(refund(3, FAILED, 40, TEAPOT), "1"),
                        retry(refund(4, FAILED, 60, TRAY), "1", "2"),
                        refund(5, REFUNDED, 50, TRAY),
                        refund(6, REFUNDED, 50, TEAPOT)))
                .isEmpty();
    }

    @Test
    void aRetryCountsThoughARecoveryListsItFirst() {
        assertThat(owed(refund(2, REFUNDED, 40, TEAPOT), refund(1, FAILED, 40, TEAPOT)))
                .isEmpty();
    }

    @Test
    void aDebtStaysIfTheOrdersLinesAreLost() {
        List<Refund> refunds = List.of(refund(1, FAILED, 40, TEAPOT), refund(2, REFUNDED, 40, TEAPOT));

        assertThat(OwedRefunds.of(
                        refunds, TOTAL, BASKET.toBuilder().clearLines().build()::toByteString))
                .isEqualTo(Map.of("1", 40L));
    }

    @Test
    void aRefundWithoutLinesMayBeForAnythingAndLeavesTheDebt() {
        assertThat(owed(refund(1, FAILED, 40), refund(2, REFUNDED, 15))).isEqualTo(Map.of("1", 40L));
        assertThat(owed(refund(1, FAILED, 40, TEAPOT), refund(2, REFUNDED, 40))).isEqualTo(Map.of("1", 40L));
    }

    @Test
    void aRetryWithoutLinesLeavesNothingOwed() {
        assertThat(owed(refund(1, FAILED, 40), retry(refund(2, REFUNDED, 40), "1")))
                .isEmpty();
    }

    @Test
    void oneRetryPaysSeveralDebtsAndOnlyThoseThatItNames() {
        assertThat(owed(
                        refund(1, FAILED, 10),
                        refund(2, FAILED, 20),
                        refund(3, FAILED, 30),
                        retry(refund(4, REFUNDED, 30), "1", "2")))
                .isEqualTo(Map.of("3", 30L));
    }

    @Test
    void aRetryOfOneUnitDoesNotCountAsTheOther() {
        assertThat(owed(
                        refund(1, FAILED, 40, ONE_OF_TWO_MUGS),
                        retry(refund(2, FAILED, 40, ONE_OF_TWO_MUGS), "1"),
                        refund(3, REFUNDED, 40, ONE_OF_TWO_MUGS)))
                .isEqualTo(Map.of("2", 40L));
    }

    @Test
    void aRetryCountsThoughItsClockWasBehind() {
        assertThat(owed(refund(2, FAILED, 40), retry(refund(1, REFUNDED, 40), "2")))
                .isEmpty();
    }

    @Test
    void noMoreIsOwedThanIsLeftOfTheOrder() {
        assertThat(owed(refund(1, FAILED, 40, TEAPOT), refund(2, REFUNDED, TOTAL - 10)))
                .isEqualTo(Map.of("1", 10L));
        assertThat(owed(refund(1, FAILED, TOTAL), refund(2, FAILED, TOTAL)).values())
                .containsExactly(TOTAL);
    }

    private static Map<String, Long> owed(Refund... refunds) {
        return OwedRefunds.of(List.of(refunds), TOTAL, BASKET::toByteString);
    }

    private static Refund retry(Refund refund, String... of) {
        return refund.toBuilder()
                .setRetryOf(RetryOf.newBuilder().addAllIds(List.of(of)))
                .build();
    }

    private static Line.Builder line(String sku, int quantity) {
        return Line.newBuilder().setSku(sku).setQuantity(quantity).setUnitPrice(50);
    }

    private static Refund refund(int number, Refund.Status status, long amount, int... lines) {
        Refund.Builder refund = Refund.newBuilder()
                .setId(String.valueOf(number))
                .setStatus(status)
                .setAmount(amount)
                .setRequestedAt(10L * number)
                .setSettledAt(10L * number + 1);
        for (int line : lines) {
            refund.addLines(LineUnits.newBuilder().setLine(line).setQuantity(1));
        }
        return refund.build();
    }
}
