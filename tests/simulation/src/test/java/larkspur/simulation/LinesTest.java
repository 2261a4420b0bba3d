package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.Units;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Refunds and parcels that name their lines. */
class LinesTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLineIsRefundedAndShippedOnlyOnceAlsoAfterARestore(boolean archived) {
        Shop.run(shop -> {
            SeenOrder order = twoMugs(shop, "tok_1");
            if (archived) {
                archive(shop);
            }
            Backups.Copy copy = shop.world.backups.take();
            assertThat(shop.decide(refund(order, "a", 0, 2)).getHttpStatus()).isEqualTo(202);
            assertThat(shop.decide(parcel(order, "a", 0, 1)).getHttpStatus()).isEqualTo(202);
            shop.idle(1);
            JsonNode before = shop.get(Clients.pathOf(order));

            shop.restore(copy);

            JsonNode after = shop.get(Clients.pathOf(order));
            assertThat(after.path("shipments")).isEqualTo(before.path("shipments"));
            assertThat(after.at("/shipments/0/added_at").isString()).isTrue();
            for (String field : new String[] {"lines", "requested_at", "provider_reference"}) {
                assertThat(after.at("/refunds/0/" + field)).isEqualTo(before.at("/refunds/0/" + field));
                assertThat(after.at("/refunds/0").hasNonNull(field)).isTrue();
            }
            assertThat(shop.decide(refund(order, "a", 0, 2)).getReplayed()).isTrue();
            assertThat(shop.decide(refund(order, "a", 0, 1)).getProblem()).isEqualTo("key_reused");
            assertThat(shop.decide(refund(order, "b", 0, 1)).getProblem()).isEqualTo("too_many_units");
            assertThat(shop.decide(refund(order, "c", 1, 1)).getProblem()).isEqualTo("no_such_line");
            assertThat(shop.decide(parcel(order, "b", 0, 2)).getProblem()).isEqualTo("too_many_units");
            assertThat(shop.decide(parcel(order, "c", 0, 1)).getHttpStatus()).isEqualTo(202);
        });
    }

    @Test
    void aFailedRefundFreesItsUnits() {
        Shop.run(shop -> {
            SeenOrder order = twoMugs(shop, "tok_norefund");
            shop.decide(refund(order, "a", 0, 2));
            shop.idle(1);
            assertThat(shop.decide(refund(order, "b", 0, 2)).getHttpStatus()).isEqualTo(202);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasureTakesARefundsReasonAndLeavesItsLines(boolean archived) {
        Shop.run(shop -> {
            SeenOrder order = twoMugs(shop, "tok_1");
            shop.decide(refund(order, "a", 0, 1));
            shop.idle(1);
            if (archived) {
                archive(shop);
            }
            assertThat(shop.get(Clients.pathOf(order)).at("/refunds/0/reason").asString())
                    .isEqualTo("return");

            shop.decide(Clients.erasing(order.getCustomer()));
            shop.decide(refund(order, "b", 0, 1));

            assertThat(shop.get(Clients.pathOf(order)).path("refunds"))
                    .hasSize(2)
                    .allSatisfy(refund -> {
                        assertThat(refund.path("reason").isNull()).isTrue();
                        assertThat(refund.path("lines")).hasSize(1);
                    });
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anExportByChangeFindsAnOldOrderThatWasRefundedInItsSpan(boolean archived) {
        Shop.run(shop -> {
            SeenOrder refunded = twoMugs(shop, "tok_1");
            twoMugs(shop, "tok_2");
            shop.idle(10);
            Instant from = shop.world.story.now().minusSeconds(4);
            shop.decide(refund(refunded, "a", 0, 1));
            shop.idle(10);
            Instant end = shop.world.story.now().minusSeconds(4);
            twoMugs(shop, "tok_3");
            if (archived) {
                archive(shop);
            }

            JsonNode page = shop.get("/v1/orders?changed_from=" + from + "&changed_before=" + end);

            assertThat(page.path("next_cursor").isNull()).isTrue();
            assertThat(page.path("orders"))
                    .extracting(found -> found.path("id").asString())
                    .containsExactly(refunded.getId());
        });
    }

    @Test
    void aRejectionNamesItsShortLinesAlsoAfterARestore() {
        Shop.run(shop -> {
            shop.world.providers.put(Provider.WAREHOUSE, "stock/MUG", "{'units':3}");
            Exchange.Builder basket =
                    shop.world.shoppers.newOrder(shop.world.shoppers.customers().getFirst());
            for (int line = 0; line < 3; line++) {
                basket.getPlaceBuilder()
                        .getContentsBuilder()
                        .addLinesBuilder()
                        .setSku("MUG")
                        .setQuantity(2)
                        .setUnitPrice(900);
            }
            shop.fail("refuse reserve");
            SeenOrder order = shop.ask(basket).getOrders(0);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.idle(4);
            String named = "[{\"line\":2,\"available\":1},{\"line\":3,\"available\":0}]";
            assertThat(shop.get(Clients.pathOf(order)).path("short")).hasToString(named);

            shop.restore(copy);

            assertThat(shop.get(Clients.pathOf(order)).path("short")).hasToString(named);
        });
    }

    private static void archive(Shop shop) {
        ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(2)));
        ArchiveTest.awaitOrdersOnNodes(shop, 0);
    }

    private static SeenOrder twoMugs(Shop shop, String token) {
        Exchange.Builder order =
                shop.world.shoppers.newOrder(shop.world.shoppers.customers().getFirst());
        order.getPlaceBuilder()
                .setPaymentToken(token)
                .getContentsBuilder()
                .getLinesBuilder(0)
                .setQuantity(2)
                .setUnitPrice(900);
        SeenOrder placed = shop.ask(order).getOrders(0);
        shop.idle(1);
        return placed;
    }

    private static Exchange.Builder refund(SeenOrder order, String key, int line, int quantity) {
        Exchange.Builder request = Clients.refunding(order, key, 100);
        request.getReadBuilder()
                .getRefundBuilder()
                .addLines(Units.newBuilder().setLine(line).setQuantity(quantity));
        return request;
    }

    private static Exchange.Builder parcel(SeenOrder order, String key, int line, int quantity) {
        Exchange.Builder request = Clients.shipping(order, key);
        request.getReadBuilder()
                .getShipmentBuilder()
                .getParcelBuilder()
                .addLines(Units.newBuilder().setLine(line).setQuantity(quantity));
        return request;
    }
}
