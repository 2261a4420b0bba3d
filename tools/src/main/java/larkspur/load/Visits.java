package larkspur.load;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import larkspur.client.IdempotencyKeys;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Place;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.GuideTableDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/** Draws a workload's shoppers. Each depends only on the seed and its number, so any thread can draw any of them. */
final class Visits {
    /** When the last look comes. Nearly every order of flash is final by then, and needs no read after the run. */
    static final String UNDELIVERABLE = "00000";

    /** At the latencies of flash, a cancellation within this time can meet any step's call, or come too late. */
    private static final Duration CANCELLING = Duration.ofSeconds(1);

    private static final double WALK_SHARE = 0.1;
    private static final int SEED_RANDOM_BITS = 21;
    private static final HexFormat HEX = HexFormat.of();

    private record Who(String customer, List<Workload.Mark> marks) {}

    private final Workload workload;
    private final long firstSeed;
    private final long startMillis;
    private final SharedStateDiscreteSampler customers;
    private final SharedStateDiscreteSampler skus;
    private final SharedStateDiscreteSampler extraLines;
    private final List<String> saleSkus;
    private final Arrivals arrivals =
            new Arrivals(number -> who(number, random(number)).customer());

    Visits(Workload workload, long seed) {
        this.workload = workload;
        this.startMillis = Integer.toUnsignedLong((int) (seed >>> SEED_RANDOM_BITS)) * 1_000;
        // The name takes part, or two workloads with one seed would send different orders under the same keys.
        SplittableRandom random =
                new SplittableRandom(seed ^ (long) workload.name().hashCode() << 32);
        firstSeed = random.nextLong();
        customers = RejectionInversionZipfSampler.of(
                random::nextLong,
                workload.customers().count(),
                workload.customers().zipf());
        skus = RejectionInversionZipfSampler.of(
                random::nextLong, workload.skus().count(), workload.skus().zipf());
        extraLines = GuideTableDiscreteSampler.of(
                random::nextLong,
                workload.lineWeights().stream().mapToDouble(Double::doubleValue).toArray());
        // Each run has a sale of its own, so that the releases of an earlier one can't restock it.
        String sale = "SALE-" + HEX.withUpperCase().toHexDigits(random.nextInt()) + "-";
        saleSkus = IntStream.rangeClosed(1, workload.skus().onSale())
                .mapToObj(i -> sale + i)
                .toList();
    }

    List<String> sellingOut() {
        return saleSkus.subList(0, workload.skus().sellingOut());
    }

    /** How many units of one sale SKU so many orders are expected to take and keep. */
    long saleUnits(long orders) {
        double kept = 1 - workload.declinedShare() - workload.undeliverableShare();
        return Math.round(orders * kept * workload.skus().saleShare() / saleSkus.size());
    }

    /** Far cheaper than the whole visit, since every lane asks it of every order. */
    int bucket(long number) {
        return arrivals.bucket(number);
    }

    private UniformRandomProvider random(long number) {
        return new SplittableRandom(firstSeed + number)::nextLong;
    }

    private Who who(long number, UniformRandomProvider random) {
        String customer = random.nextDouble() < workload.customers().hotShare()
                ? "reseller-" + (1 + random.nextInt(workload.customers().hotAccounts()))
                : "customer-" + customers.withUniformRandomProvider(random).sample();
        customer = workload.marketplace() ? MarketplaceOrders.customer(customer) : customer;
        List<Workload.Mark> marks = new ArrayList<>();
        for (Workload.Mark mark : workload.marks()) {
            if (random.nextDouble() < mark.share() || mark.order() == number + 1) {
                marks.add(mark);
                customer = mark.customer().isEmpty() ? customer : mark.customer();
            }
        }
        return new Who(customer, marks);
    }

    /** A seed that holds this time, by which its run's keys are dated. It is below 2^53, so any JSON reader holds it exactly. */
    static long newSeed(Instant now, RandomGenerator random) {
        return now.getEpochSecond() << SEED_RANDOM_BITS | random.nextLong(1L << SEED_RANDOM_BITS);
    }

    /** @param dueMicros how long after the run's start the order is due. Its key is a UUIDv7 of that time, as a storefront's should be */
    Visit draw(long number, long dueMicros) {
        long madeMillis = startMillis + dueMicros / 1_000;
        UniformRandomProvider random = random(number);
        Who who = who(number, random);
        String customer = who.customer();
        Contents.Builder contents = Contents.newBuilder().setCurrency("USD").addAllLines(lines(random));
        String tokenPrefix = "tok";
        for (Workload.Mark mark : who.marks()) {
            tokenPrefix = mark.tokenPrefix().isEmpty() ? tokenPrefix : mark.tokenPrefix();
            if (mark.basketBytes() > 0) {
                contents.clearLines();
                LargeBaskets.skus(mark.basketBytes(), random).forEach(sku -> contents.addLines(line(sku, 1)));
            }
            if (!mark.skuPrefix().isEmpty()) {
                contents.setLines(contents.getLinesCount() - 1, line(mark.skuPrefix() + random.nextInt(1_000), 1));
            }
        }
        Contents.Address.Builder address = Addresses.of(customer);
        double fate = random.nextDouble();
        if (fate < workload.declinedShare()) {
            tokenPrefix = tokenPrefix.equals("tok") ? "tok_decline" : tokenPrefix;
        } else if (fate < workload.declinedShare() + workload.undeliverableShare()) {
            address.setPostalCode(UNDELIVERABLE);
        }
        Place.Builder place = Place.newBuilder()
                .setKey(IdempotencyKeys.of(madeMillis, random::nextLong))
                // A run with the same seed and another rate has other keys, and so must have other cards.
                .setPaymentToken(tokenPrefix + "_" + HEX.toHexDigits(random.nextLong() ^ madeMillis)
                        + HEX.toHexDigits(random.nextInt()))
                .setContents(contents.setShipTo(address));
        if (workload.marketplace()) {
            SharedStateDiscreteSampler ranks = skus.withUniformRandomProvider(random);
            MarketplaceOrders.enrich(place, () -> line("SKU-" + ranks.sample(), random.nextInt(1, 25)), random);
        }
        Optional<Duration> duplicateAfter = duplicateAfter(random);
        List<Visit.Look> looks = looks(random);
        if (!workload.waits().isEmpty()
                || workload.challengedShare() + workload.shortageShare() + workload.returnedShare() > 0) {
            new Detours(workload, place, looks, random)
                    .draw(
                            dueMicros,
                            tokenPrefix.equals("tok"),
                            saleSkus.contains(contents.getLines(0).getSku()));
        }
        return new Visit(customer, place.build(), duplicateAfter, looks);
    }

    private List<Contents.Line> lines(UniformRandomProvider random) {
        int count = 1 + extraLines.withUniformRandomProvider(random).sample();
        List<Contents.Line> lines = new ArrayList<>(count);
        if (random.nextDouble() < workload.skus().saleShare()) {
            lines.add(line(saleSkus.get(random.nextInt(saleSkus.size())), 1));
        }
        SharedStateDiscreteSampler ranks = skus.withUniformRandomProvider(random);
        while (lines.size() < count) {
            lines.add(line("SKU-" + ranks.sample(), random.nextInt(6) == 0 ? random.nextInt(2, 5) : 1));
        }
        return lines;
    }

    private static Contents.Line line(String sku, int quantity) {
        return Contents.Line.newBuilder()
                .setSku(sku)
                .setQuantity(quantity)
                .setUnitPrice(299 + 100L * Math.floorMod(sku.hashCode(), 150))
                .build();
    }

    /** Half race the original, as a double click does. */
    private Optional<Duration> duplicateAfter(UniformRandomProvider random) {
        return random.nextDouble() < workload.duplicateShare()
                ? Optional.of(random.nextBoolean() ? Duration.ZERO : sometime(random))
                : Optional.empty();
    }

    private List<Visit.Look> looks(UniformRandomProvider random) {
        Workload.Reads reads = workload.reads();
        List<Visit.Look> looks = new ArrayList<>(reads.perOrder());
        for (int i = 0; i < reads.perOrder(); i++) {
            Visit.Kind kind = Visit.Kind.ORDER;
            double draw = random.nextDouble();
            if (draw < reads.listShare()) {
                kind = random.nextDouble() < WALK_SHARE ? Visit.Kind.WALK : Visit.Kind.LIST;
            } else if (draw < reads.listShare() + (1 - reads.listShare()) * reads.etagShare()) {
                kind = Visit.Kind.ORDER_IF_CHANGED;
            } else if (workload.marketplace() && draw > 1 - MarketplaceOrders.BY_ID_SHARE) {
                kind = Visit.Kind.ORDER_BY_ID;
            }
            Duration after = i == 0 ? Duration.ZERO : i == reads.perOrder() - 1 ? Visit.LOOKING : sometime(random);
            looks.add(new Visit.Look(kind, after, random.nextDouble() < reads.otherNodeShare()));
        }
        // These draws come last, so that a workload without them has the same orders.
        if (random.nextDouble() < workload.cancelledShare()) {
            looks.add(new Visit.Look(
                    Visit.Kind.CANCEL, Duration.ofMillis(random.nextLong(CANCELLING.toMillis())), false));
        }
        if (random.nextDouble() < workload.refundedShare()) {
            looks.add(new Visit.Look(
                    random.nextBoolean() ? Visit.Kind.PARTIAL_REFUND : Visit.Kind.REFUND, Visit.LOOKING, false));
            // A second request races the first, under the same key or for the rest.
            if (random.nextBoolean()) {
                looks.add(new Visit.Look(Visit.Kind.REFUND, Visit.LOOKING, true));
            }
        }
        // A workload without these draws no number, so its visits stay as they were.
        if (workload.shippedShare() > 0 && random.nextDouble() < workload.shippedShare()) {
            for (int report = random.nextInt(1, 4); report > 0; report--) {
                looks.add(new Visit.Look(Visit.Kind.SHIPMENT, Visit.LOOKING, report > 1));
            }
        }
        if (workload.erasedShare() > 0 && random.nextDouble() < workload.erasedShare()) {
            looks.add(new Visit.Look(Visit.Kind.ERASE, Visit.LOOKING, false));
        }
        return looks;
    }

    private static Duration sometime(UniformRandomProvider random) {
        return Duration.ofMillis(random.nextLong(1, Visit.LOOKING.toMillis()));
    }
}
