package larkspur.load;

import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.AskedAmendment;
import larkspur.load.v1.AskedCard;
import larkspur.load.v1.AskedRefund;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Place;
import larkspur.load.v1.Read;
import larkspur.load.v1.Units;
import org.apache.commons.rng.UniformRandomProvider;

/** Gives a visit what keeps its order from going straight through: waits, amendments, a challenge, a shortage and a return. */
record Detours(Workload workload, Place.Builder place, List<Visit.Look> looks, UniformRandomProvider random) {
    private static final double PASSED_CHALLENGES = 0.7;
    private static final double WOKEN_CHALLENGES = 0.9;
    private static final double REPLACED_CARDS = 0.7;
    private static final double ACCEPTED_SHORTAGES = 0.8;
    private static final Set<Visit.Kind> AFTER_SALES =
            EnumSet.of(Visit.Kind.PARTIAL_REFUND, Visit.Kind.REFUND, Visit.Kind.SHIPMENT, Visit.Kind.ERASE);

    /** @param onSale its first line may sell out */
    void draw(long dueMicros, boolean goodCard, boolean onSale) {
        Contents placed = place.getContents();
        boolean takesWhatIsInStock = onSale && placed.getLinesCount() > 1 && chance(workload.shortageShare());
        Duration lastPass = Duration.ZERO;
        boolean amended = takesWhatIsInStock;
        for (Workload.Wait wait : workload.waits()) {
            if (chance(wait.share())) {
                long timeout = wait.terms().getTimeoutMillis();
                place.getContentsBuilder()
                        .addWaits(wait.terms().toBuilder()
                                .setTimeoutMillis(
                                        wait.together() ? Math.max(1_000, timeout - dueMicros / 1_000) : timeout));
                if (chance(wait.passedShare())) {
                    Duration after = Duration.ofMillis(
                            random.nextLong(1 + wait.passedWithin().toMillis()));
                    Read.Builder pass = Read.newBuilder().setPass(wait.terms().getName());
                    if (chance(wait.amendedShare())) {
                        // Lines are dropped only once, since the shopper prices them from the order as it was placed.
                        pass.setAmendment(
                                amended || placed.getLinesCount() == 1
                                        ? moving(placed)
                                        : dropping(placed, placed.getLinesCount() - 1));
                        amended = true;
                    }
                    looks.add(Visit.Look.changing(after, pass));
                    lastPass = Collections.max(List.of(lastPass, after));
                }
            }
        }
        if (takesWhatIsInStock) {
            place.setShortageTimeoutMillis(Visit.LOOKING.toMillis());
            if (chance(ACCEPTED_SHORTAGES)) {
                Read pass = Read.newBuilder()
                        .setPass(OrderJson.SHORTAGE)
                        .setAmendment(dropping(placed, 0))
                        .build();
                looks.add(new Visit.Look(Visit.Kind.SHORTAGE, Duration.ofSeconds(1), false, pass));
            }
        }
        boolean paysLater = place.getContents().getWaitsList().stream()
                .anyMatch(wait -> wait.getBefore().equals("payment"));
        if (goodCard && !paysLater && !place.getPaymentToken().isEmpty() && chance(workload.challengedShare())) {
            challenge();
        }
        afterTheSale(lastPass.plus(Visit.LOOKING));
    }

    /** The simulator's shopper acts at once. Without a wake, the cluster finds that out when the wait ends. */
    private void challenge() {
        String token = place.getPaymentToken();
        boolean passes = chance(PASSED_CHALLENGES);
        place.setPaymentToken(token.replaceFirst("tok", passes ? "tok_challenge_pass" : "tok_challenge_fail"))
                .getCheckoutBuilder()
                .setTries(2)
                .setTimeoutMillis(Visit.LOOKING.toMillis());
        if (chance(WOKEN_CHALLENGES)) {
            looks.add(Visit.Look.changing(
                    Duration.ofMillis(random.nextLong(Visit.LOOKING.toMillis() / 2)),
                    Read.newBuilder().setWake(true)));
        }
        if (!passes && chance(REPLACED_CARDS)) {
            looks.add(Visit.Look.changing(
                    Visit.LOOKING,
                    Read.newBuilder()
                            .setCard(AskedCard.newBuilder().setKey("card").setPaymentToken(token))));
        }
    }

    /** An order that still waits would refuse refunds and parcels. */
    private void afterTheSale(Duration after) {
        looks.replaceAll(look ->
                AFTER_SALES.contains(look.kind()) ? new Visit.Look(look.kind(), after, look.throughOtherNode()) : look);
        if (chance(workload.returnedShare())) {
            int line = random.nextInt(place.getContents().getLinesCount());
            AskedRefund.Builder refund = AskedRefund.newBuilder()
                    .setKey("return")
                    .setAmount(place.getContents().getLines(line).getUnitPrice())
                    .addLines(Units.newBuilder().setLine(line).setQuantity(1));
            looks.add(Visit.Look.changing(after, Read.newBuilder().setRefund(refund)));
        }
    }

    private static AskedAmendment moving(Contents placed) {
        return AskedAmendment.newBuilder()
                .setShipTo(placed.getShipTo().toBuilder().setLine2("c/o the neighbour"))
                .build();
    }

    /** Each adjustment falls in step with the goods. */
    private static AskedAmendment dropping(Contents placed, int dropped) {
        AskedAmendment.Builder asked = AskedAmendment.newBuilder().setReplacesAdjustments(true);
        placed.getLinesList().forEach(line -> asked.addQuantities(line.getQuantity()));
        long goods = placed.getLinesList().stream().mapToLong(Detours::priceOf).sum();
        long kept = goods - priceOf(placed.getLines(dropped));
        asked.setQuantities(dropped, 0);
        if (goods
                        + placed.getAdjustmentsList().stream()
                                .mapToLong(Contents.Adjustment::getAmount)
                                .sum()
                == 0) {
            return asked.addAdjustments(
                            Contents.Adjustment.newBuilder().setKind("discount").setAmount(-kept))
                    .build();
        }
        placed.getAdjustmentsList()
                .forEach(each -> asked.addAdjustments(each.toBuilder().setAmount(each.getAmount() * kept / goods)));
        return asked.build();
    }

    private static long priceOf(Contents.Line line) {
        return line.getQuantity() * line.getUnitPrice();
    }

    /** A share of 0 draws no number, so a workload's visits don't depend on the features that it lacks. */
    private boolean chance(double share) {
        return share > 0 && random.nextDouble() < share;
    }
}
