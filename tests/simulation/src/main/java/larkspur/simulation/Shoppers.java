package larkspur.simulation;

import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.ListPage;
import larkspur.load.v1.Place;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.verify.evidence.Requests;
import org.jspecify.annotations.Nullable;

/** Customers who place orders in bursts, click twice, send again and keep checking. */
final class Shoppers {
    /** A provider's fault can be narrowed to orders that hold it. */
    static final String FRAGILE_SKU = "FRAGILE";

    /** Each of these characters means something in a path, a query, JSON or a dead letter's id. Scripts keep plain names. */
    private static final String AWKWARD = "|a+b/c~d e%2F?#\"ë🌸";

    private static final String PLAIN_KEY = "key-";
    private static final int MOST_RESENDS = 5;
    private static final int MOST_LOOKS = 12;
    private static final int LARGEST_BURST = 40;

    private final Plan plan;
    private final Loop loop;
    private final Dice dice;
    private final Clients clients;
    private final SecondThoughts secondThoughts;
    private final Map<String, Integer> keysUsed = new HashMap<>();
    private final List<Exchange.Builder> orders = new ArrayList<>();
    private IntFunction<String> keys = key -> PLAIN_KEY + key;
    private @Nullable Checkouts checkouts;
    private Optional<Reviewers> reviewers = Optional.empty();
    private Optional<Amenders> amenders = Optional.empty();
    private int baskets;
    private long walks;
    private boolean placing = true;
    private boolean looking = true;

    Shoppers(Plan plan, Loop loop, Dice dice, Clients clients) {
        this.plan = plan;
        this.loop = loop;
        this.dice = dice;
        this.clients = clients;
        this.secondThoughts = new SecondThoughts(plan, loop, clients, () -> placing);
    }

    List<String> customers() {
        return IntStream.range(0, plan.customers())
                .mapToObj(number -> "customer-" + number + (number % 2 == 1 && plan.orders() > 0 ? AWKWARD : ""))
                .toList();
    }

    void start() {
        for (int left = plan.orders(); left > 0; ) {
            int burst = Math.min(left, dice.chance(0.9) ? 1 : dice.between(2, LARGEST_BURST));
            Duration at = dice.upTo(plan.storm());
            Duration spread = dice.millis(1, 2000);
            for (int order = 0; order < burst; order++) {
                loop.schedule(at.plus(dice.upTo(spread)), this::arrive);
            }
            left -= burst;
        }
    }

    /** Within this time, shoppers send half of all their orders again, and place a few new ones. */
    void comeBack(Duration time) {
        secondThoughts.comeBack(time);
        for (Exchange.Builder order : orders) {
            if (dice.chance(0.5)) {
                loop.schedule(dice.upTo(time), () -> place(order, 0));
            }
        }
        for (int order = plan.orders() / 5; order > 0; order--) {
            loop.schedule(dice.upTo(time), this::arrive);
        }
    }

    void stopPlacing() {
        placing = false;
    }

    void stopLooking() {
        looking = false;
    }

    /** A new order that nothing in it will get rejected. Customers use the same keys, which must not merge their orders. */
    Exchange.Builder newOrder(String customer) {
        int key = keysUsed.merge(customer, 1, Integer::sum);
        return Exchange.newBuilder().setCustomer(customer).setPlace(newBasket().setKey(keys.apply(key)));
    }

    /** From now on every other key is a UUIDv7. */
    void dateHalfOfTheKeys(InstantSource clock) {
        keys = key -> key % 2 == 0
                ? PLAIN_KEY + key
                : new UUID(clock.millis() << 16 | 0x7000, Long.MIN_VALUE | key).toString();
    }

    void useCheckouts(Providers providers) {
        checkouts = new Checkouts(loop, dice, clients, providers, () -> placing);
        secondThoughts.extendChanges(checkouts::extend);
    }

    /** From now on many orders have waits. */
    void askForWaits() {
        reviewers = Optional.of(new Reviewers(loop, dice, clients, () -> placing));
        new WaitListings(loop, clients, () -> placing).start();
    }

    /** From now on many passes amend their orders, and many orders take what is in stock. */
    void amendOrders() {
        amenders = Optional.of(new Amenders(loop, dice, clients, () -> placing));
    }

    static boolean isDated(String key) {
        return !key.startsWith(PLAIN_KEY);
    }

    /** Fetches a customer's pages, to the last or to one that is not answered. */
    void walk(String customer, int limit, Consumer<List<Exchange>> then) {
        walkOn(customer, ListPage.newBuilder().setLimit(limit).setWalk(++walks), new ArrayList<>(), then);
    }

    private void walkOn(String customer, ListPage.Builder page, List<Exchange> pages, Consumer<List<Exchange>> then) {
        clients.shop(Exchange.newBuilder().setCustomer(customer).setList(page), answered -> {
            pages.add(answered);
            if (answered.getNextCursor().isEmpty()) {
                then.accept(pages);
            } else {
                walkOn(customer, page.setCursor(answered.getNextCursor()), pages, then);
            }
        });
    }

    private void arrive() {
        Exchange.Builder order = newOrder(dice.pick(customers()));
        Place.Builder place = order.getPlaceBuilder();
        if (dice.chance(0.1)) {
            place.setPaymentToken("tok_decline_" + baskets);
        }
        if (dice.chance(0.15)) {
            place.getContentsBuilder().getShipToBuilder().setPostalCode("00000");
        }
        for (String sku : List.of(Providers.SCARCE_SKU, FRAGILE_SKU)) {
            if (dice.chance(0.25)) {
                place.getContentsBuilder().addLines(line(sku));
            }
        }
        if (baskets % 3 == 0) {
            addWhatShopsSend(place, baskets % 2 == 0);
        }
        if (checkouts != null) {
            checkouts.extend(place);
        }
        reviewers.ifPresent(each -> each.addWaits(place.getContentsBuilder()));
        amenders.ifPresent(each -> each.extend(place));
        orders.add(order);
        place(order, 0);
        if (dice.chance(0.25)) {
            Exchange.Builder again = dice.chance(0.8)
                    ? order
                    : order.clone().setPlace(newBasket().setKey(place.getKey()));
            loop.schedule(dice.millis(0.01, 10_000), () -> place(again, 0));
        }
    }

    private void addWhatShopsSend(Place.Builder place, boolean free) {
        Contents.Builder contents = place.getContentsBuilder().putMetadata("cart", "\"" + baskets + "\"\n");
        contents.getLinesBuilder(0).putMetadata("seller", "Zoë");
        contents.getShipToBuilder().setPhone("+1 555 0100");
        contents.addAdjustmentsBuilder().setKind("shipping").setAmount(499);
        if (free) {
            long total = Requests.total(contents.build());
            contents.addAdjustmentsBuilder()
                    .setKind("discount")
                    .setAmount(-total)
                    .setLabel("Gift card");
            if (baskets % 4 == 0) {
                place.clearPaymentToken();
            }
        }
    }

    private void place(Exchange.Builder order, int resends) {
        if (!placing) {
            return;
        }
        clients.shop(order.setResend(resends), answered -> {
            if (answered.getOrdersCount() > 0) {
                look(answered.getOrders(0), dice.between(1, MOST_LOOKS));
                secondThoughts.about(answered.getOrders(0));
                if (checkouts != null) {
                    checkouts.about(answered);
                }
                reviewers.ifPresent(each -> each.about(answered.getOrders(0)));
                amenders.ifPresent(each -> each.about(answered));
            } else if (answered.getHttpStatus() != 422 && resends < MOST_RESENDS && dice.chance(0.9)) {
                loop.schedule(dice.millis(1, 3000), () -> place(order, resends + 1));
            }
        });
    }

    private void look(SeenOrder known, int looksLeft) {
        if (!looking || looksLeft == 0) {
            return;
        }
        Consumer<Exchange> again = answered -> {
            SeenOrder seen = answered.hasRead() && answered.getOrdersCount() > 0 ? answered.getOrders(0) : known;
            int left = OrderJson.isFinal(seen) ? looksLeft / 3 : looksLeft - 1;
            loop.schedule(dice.millis(1, 5000), () -> look(seen, left));
        };
        switch (dice.below(10)) {
            case 0 -> walk(known.getCustomer(), dice.between(2, 20), pages -> again.accept(pages.getLast()));
            case 1, 2, 3, 4 -> clients.awaitChange(known, dice.millis(10, 3000), again);
            case 9 -> {
                Exchange.Builder byId = Clients.reading(known);
                byId.getReadBuilder().setById(true);
                clients.shop(byId, again);
            }
            default -> clients.shop(Clients.reading(known), again);
        }
    }

    /** No two are alike, so that an order which no answer named can be traced to its request. */
    private Place.Builder newBasket() {
        baskets++;
        return Place.newBuilder()
                .setPaymentToken((baskets % 8 == 0 ? "tok_norefund_" : "tok_") + baskets)
                .setContents(Contents.newBuilder()
                        .addLines(line("TEAPOT"))
                        .setCurrency("USD")
                        .setShipTo(Contents.Address.newBuilder()
                                .setName("Shopper " + baskets)
                                .setLine1("1 High Street")
                                .setCity("Springfield")
                                .setPostalCode("12345")
                                .setCountry("US")));
    }

    private Contents.Line.Builder line(String sku) {
        return Contents.Line.newBuilder()
                .setSku(sku)
                .setQuantity(dice.between(1, 3))
                .setUnitPrice(dice.between(1, 5000));
    }
}
