package larkspur.shop;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import larkspur.client.Address;
import larkspur.client.Amendment;
import larkspur.client.Change;
import larkspur.client.Checkout;
import larkspur.client.ClientException;
import larkspur.client.Line;
import larkspur.client.NewOrder;
import larkspur.client.Order;
import larkspur.client.OrderClient;
import larkspur.client.Placement;
import larkspur.client.WaitTerms;
import larkspur.transport.HttpResponse;

/** Prices a basket, and places, amends, cancels or refunds its order. The browser says only what, and how many. */
record Till(OrderClient orders, Switches simulators) {
    private static final Map<String, String> TOKENS =
            Map.of("good", "tok_demo", "declined", "tok_decline_demo", "challenged", "tok_challenge");
    private static final Checkout SHOPPER_IS_THERE = Checkout.of(null, Duration.ofMinutes(5), 3);

    private static final WaitTerms GRACE =
            WaitTerms.of("grace", WaitTerms.Before.SHIPPING, Duration.ofMinutes(1), WaitTerms.Then.PASS);

    static final List<Product> PRODUCTS = List.of(
            new Product("BLUE-TEAPOT", "Blue teapot", 3400),
            new Product("STONEWARE-MUG", "Stoneware mug", 1250),
            new Product("JASMINE-TEA", "Jasmine tea", 875));

    /** The price is in cents. */
    record Product(String sku, String name, long price) {}

    /** The key is the checkout's. The page changes it only when the shopper starts a new order, so none is bought twice. */
    record Basket(String key, List<Item> items, String name, String card, boolean undeliverable, boolean grace) {}

    record Item(String sku, int quantity) {}

    record Receipt(String order) {}

    /** What the shopper has answered to a challenge, or in the form for another card. */
    record Payment(String order, String key, String answer) {}

    HttpResponse sell(String customer, Basket basket) {
        var order = new NewOrder(
                basket.items().stream().map(Till::priced).toList(),
                "USD",
                tokenOf(basket.card()),
                Address.of(
                        basket.name().replace('\t', ' '),
                        "1 High Street",
                        "Springfield",
                        basket.undeliverable() ? "00000" : "12345",
                        "US"));
        if (basket.card().equals("challenged")) {
            order = order.withPayment(SHOPPER_IS_THERE);
        }
        if (basket.grace()) {
            order = order.withWaits(GRACE);
        }
        if (basket.items().size() > 1) {
            order = order.withOnShortage(Duration.ofMinutes(5));
        }
        Placement placement;
        try {
            placement = orders.place(customer, basket.key(), order);
        } catch (ClientException e) {
            if (e.problem().code().equals("key_reused")) {
                return Json.problem(
                        409, "key_reused", "Your order had already been placed, without your later changes.");
            }
            if (e.problem().code().equals("key_expired")) {
                return Json.problem(
                        409,
                        "key_expired",
                        "This basket is too old to order. If it is not among your orders, please start a new one.");
            }
            if (e.problem().field().equals("ship_to.name")) {
                return Json.problem(400, "Please give a name for the delivery. Your order was not placed.");
            }
            throw e;
        }
        return switch (placement) {
            case Placement.Accepted accepted ->
                Json.of(202, Map.of("id", accepted.order().id()));
            case Placement.Refused _ ->
                Json.problem(
                        503,
                        "refused",
                        "We can't take orders just now, and yours was not placed. Please try again shortly.");
            case Placement.Undecided _ ->
                Json.problem(
                        503,
                        "undecided",
                        "We can't tell yet whether your order was placed. Press the button again: it won't be placed twice.");
        };
    }

    HttpResponse cancel(String customer, Receipt receipt) {
        return answer(orders.cancel(customer, receipt.order()), "Sorry, it is too late to cancel this order.");
    }

    /** The demo refunds an order once and in full, so one key serves for every press of the button. */
    HttpResponse refund(String customer, Receipt receipt) {
        return answer(
                orders.refundRest(customer, receipt.order(), "return"), "There is nothing to refund on this order.");
    }

    /** The demo has no tax or freight. A real shop would price the rest here, and send its new adjustments too. */
    HttpResponse acceptShortage(String customer, Receipt receipt) {
        String tooLate = "Sorry, this order is no longer waiting for that.";
        Order order = orders.read(customer, receipt.order()).orElse(null);
        if (order == null || order.shortLines().isEmpty()) {
            return Json.problem(409, tooLate);
        }
        List<Integer> quantities =
                order.lines().stream().map(Line::quantity).collect(Collectors.toCollection(ArrayList::new));
        order.shortLines().forEach(lacking -> quantities.set(lacking.line(), lacking.available()));
        return answer(orders.pass(customer, order.id(), "shortage", Amendment.ofQuantities(quantities)), tooLate);
    }

    HttpResponse pay(String customer, Payment payment) throws IOException, InterruptedException {
        String tooLate = "This order is no longer waiting for that.";
        return switch (payment.answer()) {
            case "good_card", "declined_card" ->
                answer(
                        orders.replaceCard(
                                customer,
                                payment.order(),
                                payment.key(),
                                tokenOf(payment.answer().replace("_card", ""))),
                        tooLate);
            case "approve", "refuse" -> {
                String reference = orders.read(customer, payment.order())
                        .filter(order -> order.waits().stream()
                                .anyMatch(
                                        wait -> wait.state() == Order.Wait.State.OPEN && "action".equals(wait.needs())))
                        .map(Order::paymentReference)
                        .orElse(null);
                if (reference == null) {
                    yield Json.problem(409, tooLate);
                }
                boolean first =
                        simulators.answerChallenge(reference, payment.answer().equals("approve"));
                HttpResponse woken = answer(orders.wakePayment(customer, payment.order()), tooLate);
                yield first || woken.status() != 202
                        ? woken
                        : Json.problem(409, "Your bank already has an answer, and that first one stands.");
            }
            default -> throw new IllegalArgumentException("There is no such answer.");
        };
    }

    private static String tokenOf(String card) {
        if (!TOKENS.containsKey(card)) {
            throw new IllegalArgumentException("There is no such card.");
        }
        return TOKENS.get(card);
    }

    private static HttpResponse answer(Change<?> change, String ifRefused) {
        return switch (change) {
            case Change.Accepted<?> _ -> Json.of(202, Map.of());
            case Change.Refused<?> _ -> Json.problem(409, ifRefused);
            case Change.Undecided<?> _ ->
                Json.problem(503, "We couldn't tell at once whether that worked. It is safe to ask again.");
        };
    }

    private static Line priced(Item item) {
        return PRODUCTS.stream()
                .filter(product -> product.sku().equals(item.sku()))
                .map(product -> new Line(product.sku(), item.quantity(), product.price()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("The shop doesn't sell that."));
    }
}
