package larkspur.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import larkspur.load.v1.Contents;
import larkspur.platform.Buckets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The built-in workloads against the figures that define them. */
class VisitsTest {
    private static final Visits FLASH = visits("flash", 1);
    private static final List<Visit> SALE = draw(FLASH, 100_000);

    @Test
    void customersAreZipfWithAHundredHotAccounts() {
        assertShare(SALE, visit -> visit.customer().startsWith("reseller-"), 0.01);
        assertThat(SALE.stream()
                        .map(Visit::customer)
                        .filter(name -> name.startsWith("reseller-"))
                        .distinct())
                .hasSize(100);
        List<Integer> ranks = ranks(SALE.stream().map(Visit::customer).toList(), "customer-");
        // With an exponent of 0.5, the first part p of the customers place the square root of p of the orders.
        assertShare(ranks, rank -> rank <= 400_000, 0.1);
        assertShare(ranks, rank -> rank <= 10_000_000, 0.5);
        assertThat(ranks.stream().mapToInt(Integer::intValue).max().orElseThrow())
                .isBetween(39_900_000, 40_000_000);
    }

    @Test
    void anOrdersBucketIsItsCustomersInWhateverOrderItIsAsked() {
        for (long number : new long[] {5, 127, 128, 5 + 128 * 4096, 5, 3_000_000_000L}) {
            assertThat(FLASH.bucket(number))
                    .isEqualTo(Buckets.of(FLASH.draw(number, 0).customer()));
        }
    }

    @Test
    void skusAreZipfAndHalfOfTheBasketsHoldOneOnSale() {
        List<String> skus = SALE.stream()
                .flatMap(visit -> lines(visit).stream())
                .map(Contents.Line::getSku)
                .toList();
        List<Integer> ranks = ranks(skus, "SKU-");
        assertShare(ranks, rank -> rank == 1, harmonic(1) / harmonic(1_000_000));
        assertShare(ranks, rank -> rank <= 1_000, harmonic(1_000) / harmonic(1_000_000));
        assertShare(
                SALE,
                visit -> lines(visit).stream()
                                .filter(line -> line.getSku().startsWith("SALE-"))
                                .count()
                        == 1,
                0.5);
        assertThat(skus.stream().filter(sku -> sku.startsWith("SALE-")).distinct())
                .hasSize(10);
    }

    @Test
    void threeSaleSkusSellOutHalfway() {
        assertThat(FLASH.sellingOut()).hasSize(3).allSatisfy(sku -> {
            int soldOutAt = IntStream.range(0, SALE.size())
                    .filter(i -> !declined(SALE.get(i))
                            && !undeliverable(SALE.get(i))
                            && lines(SALE.get(i)).getFirst().getSku().equals(sku))
                    .skip(FLASH.saleUnits(SALE.size() / 2))
                    .findFirst()
                    .orElseThrow();
            assertThat(soldOutAt).isBetween(46_000, 54_000);
        });
    }

    @Test
    void basketsHaveOneToEightLinesAndMostlyOneOrTwo() {
        assertThat(SALE.stream().map(visit -> lines(visit).size()).distinct()).containsOnly(1, 2, 3, 4, 5, 6, 7, 8);
        assertShare(SALE, visit -> lines(visit).size() <= 2, 0.78);
    }

    @Test
    void someAreSentTwiceDeclinedOrUndeliverable() {
        assertShare(SALE, visit -> visit.duplicateAfter().isPresent(), 0.05);
        assertShare(
                SALE, visit -> visit.duplicateAfter().filter(Duration::isZero).isPresent(), 0.025);
        assertShare(SALE, VisitsTest::declined, 0.08);
        assertShare(SALE, VisitsTest::undeliverable, 0.01);
    }

    @Test
    void eachOrderIsReadThreeTimes() {
        List<Visit.Look> looks =
                SALE.stream().flatMap(visit -> visit.looks().stream()).toList();
        assertThat(looks.size()).isEqualTo(3 * SALE.size());
        assertShare(looks, look -> look.kind() != Visit.Kind.ORDER, 0.1);
        assertShare(looks, Visit.Look::throughOtherNode, 0.1);
        assertShare(looks, look -> look.after().isZero(), 1 / 3.0);
        assertShare(looks, look -> look.after().equals(Duration.ofSeconds(4)), 1 / 3.0);
    }

    @Test
    void keysAndTokensNeverRepeatAndAddressesSeldomDo() {
        assertThat(SALE.stream().map(visit -> visit.place().getKey()).distinct().count())
                .isEqualTo(SALE.size());
        assertThat(SALE.stream()
                        .map(visit -> visit.place().getPaymentToken())
                        .distinct()
                        .count())
                .isEqualTo(SALE.size());
        assertThat(SALE.stream()
                        .map(visit -> visit.place().getContents().getShipTo())
                        .distinct()
                        .count())
                .isGreaterThan(98_000);
    }

    @Test
    void plainIsTwoLinesAndNothingElse() {
        assertThat(draw(visits("plain", 1), 5_000))
                .allMatch(visit -> lines(visit).size() == 2
                        && visit.looks().isEmpty()
                        && visit.duplicateAfter().isEmpty()
                        && !declined(visit)
                        && !undeliverable(visit));
    }

    @Test
    void aSeedFixesTheOrdersAndAnotherSharesNothingWithIt() {
        assertThat(draw(visits("flash", 1), 100)).isEqualTo(SALE.subList(0, 100));
        assertThat(visits("flash", 2).sellingOut()).doesNotContainAnyElementsOf(FLASH.sellingOut());
        for (Visits other : List.of(visits("flash", 2), visits("plain", 1))) {
            assertThat(keys(draw(other, 100))).doesNotContainAnyElementsOf(keys(SALE.subList(0, 100)));
        }
    }

    @Test
    void marksSingleOutOrders(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("marked.json"), """
                {"marks": [{"share": 0.2, "token_prefix": "tok_x"}, {"share": "10%", "sku_prefix": "GLASS-"}, {"order": 7, "customer": "mallory"}]}""");
        List<Visit> marked = draw(visits(file.toString(), 1), 20_000);

        assertShare(marked, visit -> visit.place().getPaymentToken().startsWith("tok_x"), 0.2);
        assertShare(marked, visit -> lines(visit).getLast().getSku().startsWith("GLASS-"), 0.1);
        assertThat(marked)
                .filteredOn(visit -> visit.customer().equals("mallory"))
                .containsExactly(marked.get(6));
    }

    /** Within four standard deviations. */
    private static <T> void assertShare(List<T> all, Predicate<T> counted, double share) {
        assertThat((double) all.stream().filter(counted).count() / all.size())
                .isCloseTo(share, within(4 * Math.sqrt(share * (1 - share) / all.size())));
    }

    private static double harmonic(int ranks) {
        return IntStream.rangeClosed(1, ranks)
                .mapToDouble(rank -> Math.pow(rank, -0.9))
                .sum();
    }

    private static List<Integer> ranks(List<String> names, String prefix) {
        return names.stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> Integer.valueOf(name.substring(prefix.length())))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 30_000, 64_000})
    void aLargeBasketHasItsSizeWithinTheLimitsOfAnOrder(int bytes, @TempDir Path dir) throws IOException {
        Path file = Files.writeString(
                dir.resolve("large.json"), "{\"marks\": [{\"share\": 1, \"basket_bytes\": " + bytes + "}]}");

        for (Visit visit : draw(visits(file.toString(), 1), 20)) {
            assertThat(PlaceJson.of(visit.place()).length).isBetween(bytes - 200, bytes + 500);
            assertThat(lines(visit))
                    .hasSizeBetween(1, 100)
                    .allMatch(line -> line.getSku().length() <= 255);
        }
    }

    private static List<String> keys(List<Visit> visits) {
        return visits.stream().map(visit -> visit.place().getKey()).toList();
    }

    private static List<Contents.Line> lines(Visit visit) {
        return visit.place().getContents().getLinesList();
    }

    private static boolean declined(Visit visit) {
        return visit.place().getPaymentToken().startsWith("tok_decline");
    }

    private static boolean undeliverable(Visit visit) {
        return visit.place().getContents().getShipTo().getPostalCode().equals("00000");
    }

    private static Visits visits(String workload, long seed) {
        return new Visits(WorkloadFile.read(workload, null, null, List.of()), seed);
    }

    private static List<Visit> draw(Visits visits, int count) {
        return LongStream.range(0, count)
                .mapToObj(number -> visits.draw(number, 0))
                .toList();
    }

    @Test
    void aKeyIsAUuidOfVersionSevenFromWhenItsOrderIsDue() {
        Instant start = Instant.parse("2030-01-01T00:00:00Z");
        Workload flash = WorkloadFile.read("flash", null, null, List.of());

        UUID key = UUID.fromString(new Visits(flash, Visits.newSeed(start, new Random(1)))
                .draw(5, 2_500_000)
                .place()
                .getKey());

        assertThat(List.of(key.version(), key.variant())).containsExactly(7, 2);
        assertThat(key.getMostSignificantBits() >>> 16).isEqualTo(start.toEpochMilli() + 2_500);
    }
}
