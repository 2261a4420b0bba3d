package larkspur.simulation;

import java.util.function.BooleanSupplier;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.AskedClaim;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Place;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenWait;
import larkspur.load.v1.Units;
import larkspur.platform.Loop;

/** Shoppers who meet challenges, replace declined cards and claim limited goods, and whose refunds and parcels name their lines. */
final class Checkouts {
    static final AskedClaim ONE_OF_THREE = AskedClaim.newBuilder()
            .setName("sale \"é\"")
            .setQuantity(1)
            .setLimit(3)
            .setUntilMicros(4_000_000_000_000_000L)
            .build();

    private static final int MOST_LOOKS = 10;

    private final Loop loop;
    private final Dice dice;
    private final Clients clients;
    private final Providers providers;
    private final BooleanSupplier shopping;
    private int cards;

    Checkouts(Loop loop, Dice dice, Clients clients, Providers providers, BooleanSupplier shopping) {
        this.loop = loop;
        this.clients = clients;
        this.providers = providers;
        this.shopping = shopping;
        this.dice = dice;
    }

    static Exchange.Builder waking(SeenOrder order) {
        Exchange.Builder request = Clients.reading(order);
        request.getReadBuilder().setWake(true);
        return request;
    }

    static Exchange.Builder givingCard(SeenOrder order, String key, String token) {
        Exchange.Builder request = Clients.reading(order);
        request.getReadBuilder().getCardBuilder().setKey(key).setPaymentToken(token);
        return request;
    }

    /** Follows a new order for a while, and does what its payment needs: in time, late, twice or never. */
    void about(Exchange placed) {
        if (placed.getPlace().hasCheckout()) {
            attend(placed.getOrders(0), dice.between(1, MOST_LOOKS));
        }
    }

    private void attend(SeenOrder known, int looksLeft) {
        loop.schedule(dice.millis(1, 4000), () -> {
            if (looksLeft == 0 || !shopping.getAsBoolean() || OrderJson.isFinal(known)) {
                return;
            }
            Exchange.Builder request = nextRequest(known);
            clients.shop(
                    request,
                    answer -> attend(answer.getOrdersCount() > 0 ? answer.getOrders(0) : known, looksLeft - 1));
            if (dice.chance(0.3)) {
                loop.schedule(dice.millis(0.1, 3000), () -> {
                    if (shopping.getAsBoolean()) {
                        clients.shop(request, _ -> {});
                    }
                });
            }
        });
    }

    private Exchange.Builder nextRequest(SeenOrder known) {
        SeenWait wait = known.getPaymentWait();
        if (!wait.getState().equals("open")) {
            return dice.chance(0.2) ? waking(known) : Clients.reading(known);
        }
        if (wait.getNeeds().equals("payment_token")) {
            String token = newCard();
            return givingCard(known, "key-" + token, token);
        }
        if (dice.chance(0.7)) {
            providers.answerChallenge(known.getPaymentReference(), dice.chance(0.7));
        }
        return dice.chance(0.8) ? waking(known) : Clients.reading(known);
    }

    private String newCard() {
        cards++;
        return dice.oneOf(
                        "tok_card",
                        "tok_decline_card",
                        "tok_challenge",
                        "tok_challenge",
                        "tok_challenge_pass",
                        "tok_challenge_fail")
                + "_" + cards;
    }

    void extend(Place.Builder order) {
        if (dice.chance(0.6) && !order.getPaymentToken().isEmpty()) {
            order.setPaymentToken(newCard())
                    .getCheckoutBuilder()
                    .setTries(dice.between(1, 3))
                    .setTimeoutMillis(dice.oneOf(1000, 5000, 40_000));
        }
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
