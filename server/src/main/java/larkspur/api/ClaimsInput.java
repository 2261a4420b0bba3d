package larkspur.api;

import java.util.Comparator;
import java.util.SortedSet;
import java.util.TreeSet;
import larkspur.events.v1.Claim;
import larkspur.events.v1.Claims;

/** Reads an order's claims. They are put in the order of their names, so that bodies which mean the same give the same bytes. */
final class ClaimsInput {
    private static final int MOST = 20;
    private static final int HIGHEST_LIMIT = larkspur.intake.storefront.Claims.HIGHEST_LIMIT;
    private static final JsonInput.Shape CLAIM = JsonInput.Shape.requiring("name", "quantity", "limit", "until");

    private ClaimsInput() {}

    static Claims read(JsonInput in) {
        SortedSet<Claim> claims = new TreeSet<>(Comparator.comparing(Claim::getName));
        in.arrayOrEmpty(MOST, () -> {
            Claim.Builder claim = Claim.newBuilder();
            in.object(CLAIM, field -> {
                switch (field) {
                    case "name" -> {
                        claim.setName(in.text().strip());
                        if (claims.contains(claim.build())) {
                            throw in.invalid("is that of an earlier claim; add their quantities up");
                        }
                    }
                    case "quantity" -> claim.setQuantity((int) in.integer(1, OrderInput.MAX_QUANTITY));
                    case "limit" -> claim.setLimit((int) in.integer(1, HIGHEST_LIMIT));
                    default ->
                        claim.setUntil(
                                Math.max(1, Times.parse(in.text().strip()).orElseThrow(() -> in.invalid(Times.RULE))));
                }
            });
            claims.add(claim.build());
        });
        return Claims.newBuilder().addAllClaims(claims).build();
    }
}
