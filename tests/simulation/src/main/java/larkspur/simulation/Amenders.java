package larkspur.simulation;

import java.util.List;
import java.util.function.BooleanSupplier;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.AskedAmendment;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Place;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.Units;
import larkspur.platform.Loop;
import larkspur.verify.evidence.Requests;

/** Shoppers who take what is in stock, drop lines and move house. They ask early, late, twice, from two tabs at once, and for too much. */
final class Amenders {
    private static final int MOST_TRIES = 4;
    private static final int MOST_LOOKS = 8;

    private final Loop loop;
    private final Dice dice;
    private final Clients clients;
    private final BooleanSupplier shopping;
    private int moves;

    Amenders(Loop loop, Dice dice, Clients clients, BooleanSupplier shopping) {
        this.loop = loop;
        this.dice = dice;
        this.clients = clients;
        this.shopping = shopping;
    }

    static Exchange.Builder amending(SeenOrder order, String wait, AskedAmendment.Builder amendment) {
        Exchange.Builder request = Clients.passing(order, wait);
        request.getReadBuilder().setAmendment(amendment);
        return request;
    }

    void extend(Place.Builder order) {
        if (dice.chance(0.6)) {
            order.setShortageTimeoutMillis(dice.oneOf(1000, 5000, 30_000));
        }
    }

    void about(Exchange placed) {
        if (placed.getReplayed() && dice.chance(0.7)) {
            return;
        }
        Contents contents = placed.getPlace().getContents();
        SeenOrder order = placed.getOrders(0);
        for (Contents.Wait wait : contents.getWaitsList()) {
            if (dice.chance(wait.getBefore().equals("confirm") ? 0.05 : 0.6)) {
                send(amending(order, wait.getName(), draw(contents, List.of())), MOST_TRIES);
            }
        }
        if (placed.getPlace().getShortageTimeoutMillis() != 0) {
            watch(contents, order, MOST_LOOKS);
        }
    }

    private void watch(Contents placed, SeenOrder known, int looksLeft) {
        Contents now = known.hasAmended() && !known.getBasketLost() ? known.getAmended() : placed;
        if (OrderJson.isFinal(known) || looksLeft == 0) {
            return;
        }
        if (known.getShortLinesCount() > 0 || dice.chance(0.02)) {
            for (int tabs = dice.oneOf(0, 1, 1, 1, 2); tabs > 0; tabs--) {
                send(amending(known, OrderJson.SHORTAGE, draw(now, known.getShortLinesList())), MOST_TRIES);
            }
            return;
        }
        later(() -> clients.shop(
                Clients.reading(known),
                answer -> watch(placed, answer.getOrdersCount() > 0 ? answer.getOrders(0) : known, looksLeft - 1)));
    }

    private AskedAmendment.Builder draw(Contents contents, List<Units> shortLines) {
        AskedAmendment.Builder asked = AskedAmendment.newBuilder();
        if (dice.chance(0.4)) {
            asked.setShipTo(contents.getShipTo().toBuilder()
                    .setName("Mover " + ++moves)
                    .setLine1("2 Low Street")
                    .setCity("Shelbyville")
                    .setCountry("US")
                    .setPostalCode(dice.chance(0.1) ? "00000" : "54321"));
        }
        if (!asked.hasShipTo() || !shortLines.isEmpty() || dice.chance(0.5)) {
            contents.getLinesList()
                    .forEach(line -> asked.addQuantities(
                            Math.max(0, line.getQuantity() + dice.oneOf(0, 0, 0, 0, 0, 0, -1, -1, -1, -3, 1))));
            if (dice.chance(0.9)) {
                shortLines.forEach(had -> asked.setQuantities(
                        had.getLine(), Math.min(had.getQuantity(), asked.getQuantities(had.getLine()))));
            }
            if (contents.getAdjustmentsCount() > 0 && dice.chance(0.9)) {
                reprice(contents, asked.setReplacesAdjustments(true));
            }
        }
        return asked;
    }

    /** A free order stays free. */
    private void reprice(Contents contents, AskedAmendment.Builder asked) {
        if (dice.chance(0.7)) {
            asked.addAdjustmentsBuilder()
                    .setKind("shipping")
                    .setAmount(dice.between(1, 499))
                    .setLabel("Smaller \"box\"");
        }
        if (Requests.total(contents) == 0) {
            long total = Requests.total(Requests.amended(contents, asked.build()));
            asked.addAdjustmentsBuilder().setKind("discount").setAmount(-total);
        }
    }

    private void send(Exchange.Builder request, int triesLeft) {
        later(() -> clients.shop(request, answer -> {
            // It may only have come before its wait was open.
            boolean decided = answer.getHttpStatus() == 202
                    || (answer.getHttpStatus() == 409 && !answer.getProblem().equals("not_amendable"));
            if (triesLeft > 1 && (!decided || dice.chance(0.3))) {
                send(request, triesLeft - 1);
            }
        }));
    }

    private void later(Runnable task) {
        loop.schedule(dice.millis(0.1, 5000), () -> {
            if (shopping.getAsBoolean()) {
                task.run();
            }
        });
    }
}
