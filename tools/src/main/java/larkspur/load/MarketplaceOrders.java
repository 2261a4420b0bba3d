package larkspur.load;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Place;
import org.apache.commons.rng.UniformRandomProvider;

/** Gives a plain order what a marketplace's has: sellers, freight, tax, coupons, a phone, and a customer from an identity provider. */
final class MarketplaceOrders {
    /** Of all reads. */
    static final double BY_ID_SHARE = 0.01;

    private static final HexFormat HEX = HexFormat.of();
    private static final List<String> ISSUERS =
            List.of("auth0|%s", "google-oauth2|%s", "%s+shop@example.com", "https://id.example/zoë/%s");
    private static final List<String> DECLINES = List.of("", "_insufficient_funds", "_authentication_required");

    private static final double WHOLESALE_SHARE = 0.005;

    private static final int FEWEST_WHOLESALE_LINES = 100;
    private static final int MOST_LINES = 1000;
    private static final double FREE_SHARE = 0.02;
    private static final double COUPON_SHARE = 0.2;
    private static final double GIFT_SHARE = 0.05;
    private static final int SELLERS = 3000;

    private MarketplaceOrders() {}

    /** The same plain customer always gets the same id. */
    static String customer(String plain) {
        SplittableRandom random = new SplittableRandom(plain.hashCode());
        return ISSUERS.get(random.nextInt(ISSUERS.size())).replace("%s", HEX.toHexDigits(random.nextLong()));
    }

    static void enrich(Place.Builder order, Supplier<Contents.Line> moreLines, UniformRandomProvider random) {
        Contents.Builder contents = order.getContentsBuilder();
        if (random.nextDouble() < WHOLESALE_SHARE) {
            // Each doubling of the length is as likely as the next.
            double lines = FEWEST_WHOLESALE_LINES
                    * Math.pow((double) MOST_LINES / FEWEST_WHOLESALE_LINES, random.nextDouble());
            while (contents.getLinesCount() < lines) {
                contents.addLines(moreLines.get());
            }
        }
        long goods = 0;
        for (Contents.Line.Builder line : contents.getLinesBuilderList()) {
            line.putMetadata("seller", "seller-" + Math.floorMod(line.getSku().hashCode(), SELLERS));
            goods += line.getQuantity() * line.getUnitPrice();
        }
        contents.putMetadata("cart", HEX.toHexDigits(random.nextLong()));
        if (random.nextDouble() < GIFT_SHARE) {
            contents.putMetadata("gift_message", "Dear " + contents.getShipTo().getName() + ",\n\"Enjoy!\" 🎁");
        }
        addContact(contents.getShipToBuilder());
        if (order.getPaymentToken().startsWith("tok_decline")) {
            order.setPaymentToken(order.getPaymentToken() + DECLINES.get(random.nextInt(DECLINES.size())));
        }
        adjust(order, goods, random);
    }

    private static void addContact(Contents.Address.Builder address) {
        SplittableRandom random = new SplittableRandom(address.getName().hashCode());
        address.setPhone("+1 555 " + random.nextInt(1_000_000, 10_000_000))
                .setEmail(HEX.toHexDigits(random.nextInt()) + "@example.com");
        if (random.nextInt(25) == 0 && !address.getPostalCode().equals(Visits.UNDELIVERABLE)) {
            address.setCountry("HK").clearPostalCode().clearRegion();
        }
    }

    private static void adjust(Place.Builder order, long goods, UniformRandomProvider random) {
        Contents.Builder contents = order.getContentsBuilder();
        long freight = random.nextInt(499, 2500);
        long tax = goods * 8 / 100;
        contents.addAdjustmentsBuilder().setKind("shipping").setAmount(freight);
        contents.addAdjustmentsBuilder().setKind("tax").setAmount(tax).setLabel("Sales tax");
        double luck = random.nextDouble();
        if (luck < FREE_SHARE) {
            contents.addAdjustmentsBuilder()
                    .setKind("discount")
                    .setAmount(-(goods + freight + tax))
                    .setLabel("Gift card");
            order.clearPaymentToken();
        } else if (luck < FREE_SHARE + COUPON_SHARE) {
            contents.addAdjustmentsBuilder()
                    .setKind("discount")
                    .setAmount(-goods / 10)
                    .setLabel("SPRING10");
        }
    }
}
