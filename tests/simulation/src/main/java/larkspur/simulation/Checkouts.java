package larkspur.simulation;

import larkspur.load.v1.AskedClaim;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Place;
import larkspur.load.v1.Units;

/** Shoppers whose orders claim limited goods, and whose refunds and parcels name their lines. */
final class Checkouts {
    static final AskedClaim ONE_OF_THREE = AskedClaim.newBuilder()
            .setName("sale \"é\"")
            .setQuantity(1)
            .setLimit(3)
            .setUntilMicros(4_000_000_000_000_000L)
            .build();

    private final Dice dice;

    Checkouts(Dice dice) {
        this.dice = dice;
    }

    void extend(Place.Builder order) {
        if (dice.chance(0.3)) {
            order.addClaims(ONE_OF_THREE.toBuilder().setQuantity(dice.between(1, 2)));
        }
    }

    /** Some name a line that their order lacks, or too many units. */
    void extend(Exchange.Builder change) {
        Units.Builder units =
                Units.newBuilder().setLine(dice.chance(0.8) ? 0 : 1).setQuantity(dice.between(1, 2));
        if (change.getRead().getRefund().getAmount() > 0) {
            change.getReadBuilder().getRefundBuilder().addLines(units);
        } else if (change.getRead().hasShipment()) {
            change.getReadBuilder().getShipmentBuilder().getParcelBuilder().addLines(units);
        }
    }
}
