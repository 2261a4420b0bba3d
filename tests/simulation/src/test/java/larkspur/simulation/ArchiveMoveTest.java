package larkspur.simulation;

import static larkspur.simulation.ArchiveTest.archiveAfter;
import static larkspur.simulation.ArchiveTest.awaitOrdersOnNodes;
import static larkspur.simulation.ArchiveTest.list;
import static larkspur.simulation.ArchiveTest.ordersOnNodes;
import static larkspur.simulation.ArchiveTest.placeOrders;
import static larkspur.simulation.ArchiveTest.withArchivedOrder;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Moves of the archive, and copies of it that are put back. */
class ArchiveMoveTest {
    @Test
    void nodesThatAreCutOffDuringAMoveLeaveNoOrderInTheOldPlace() {
        Shop.run(5, Map.of(), shop -> {
            archiveAfter(shop, Optional.of(Duration.ofSeconds(40)));
            List<Exchange> placed = shop.place(60);
            shop.awaitRest();
            List<SeenOrder> before = shop.read(placed);
            for (int away : List.of(3, 4)) {
                for (int other : List.of(0, 1, 2)) {
                    shop.world.simulation.network().cut(away, other);
                    shop.world.simulation.network().cut(other, away);
                }
            }

            moveElsewhere(shop);
            shop.idle(90);
            shop.world.simulation.network().heal();
            awaitOrdersOnNodes(shop, 0);

            assertThat(shop.read(placed)).isEqualTo(before);
        });
    }

    @Test
    void aCopyThatIsBehindServesWhatItHoldsAndTheRestOnceItsFilesTurnUp() {
        withArchivedOrder((shop, _) -> {
            List<Exchange> early = placeOrders(shop, 30);
            awaitOrdersOnNodes(shop, 0);
            List<SeenOrder> before = shop.read(early);
            Map<String, byte[]> copy = Map.copyOf(shop.world.objectStores.files());
            List<Exchange> late = placeOrders(shop, 8);
            awaitOrdersOnNodes(shop, 0);

            Map<String, byte[]> lost = putBack(shop, copy);
            List<Exchange> later = placeOrders(shop, 20);
            awaitOrdersOnNodes(shop, 0);
            shop.idle(120);

            assertThat(shop.read(early)).isEqualTo(before);
            assertThat(shop.read(later)).hasSize(20);
            // Not a shopper's list, which the judge holds to an archive that keeps its files.
            assertThat(shop.get("/v1/customers/" + ArchiveTest.REGULAR + "/orders?limit=100")
                            .get("orders"))
                    .hasSize(51);
            assertThat(late)
                    .map(order -> shop.readOnce(order.getOrders(0)).getHttpStatus())
                    .containsOnly(503);
            assertThat(troubles(shop)).singleElement().asString().contains("Copy the missing files");

            shop.world.objectStores.files().putAll(lost);
            shop.idle(120);
            assertThat(list(shop, 100)).hasSize(59);
            assertThat(troubles(shop)).isEmpty();
        });
    }

    @Test
    void anOrderWhoseLatestCopyIsLostIsLookedUpAndNotRefundedAgain() {
        ArchiveTest.withLookUpWhileOpen((shop, placed) -> {
            SeenOrder order = placed.getOrders(0);
            Map<String, byte[]> copy = Map.copyOf(shop.world.objectStores.files());
            shop.refund(order, "return", 0);
            awaitOrdersOnNodes(shop, 0);

            putBack(shop, copy);

            assertThat(shop.refund(order, "other", 0).getProblem()).isEqualTo("refund_too_large");
            assertThat(shop.read(order).getAmountRefunded()).isEqualTo(order.getTotal());
        });
    }

    @Test
    void aRebuiltIndexHasEachOrdersLatestCopy() {
        withArchivedOrder((shop, _) -> {
            List<Exchange> placed = placeOrders(shop, 20);
            awaitOrdersOnNodes(shop, 0);
            placed.forEach(order -> shop.refund(order.getOrders(0), "return", 0));
            awaitOrdersOnNodes(shop, 0);
            List<SeenOrder> before = shop.read(placed);
            Map<String, byte[]> copy = new HashMap<>(shop.world.objectStores.files());
            copy.keySet().removeIf(name -> name.matches(".*/index/./[0-9a-b].*"));

            putBack(shop, copy);

            assertThat(shop.read(placed)).isEqualTo(before);
        });
    }

    @Test
    void aClusterThatIsRestoredToBeforeAMoveAsksForTheNewPlace() {
        withArchivedOrder((shop, _) -> {
            Backups.Copy backup = shop.world.backups.take();
            moveElsewhere(shop);
            List<Exchange> moved = placeOrders(shop, 5);
            awaitOrdersOnNodes(shop, 0);

            shop.restore(backup);
            placeOrders(shop, 2);
            shop.idle(30);

            assertThat(ordersOnNodes(shop)).isEqualTo(7);
            assertThat(troubles(shop)).anyMatch(trouble -> trouble.contains("has moved to " + ObjectStores.ELSEWHERE));
            nameElsewhere(shop);
            awaitOrdersOnNodes(shop, 0);
            assertThat(shop.read(moved)).noneMatch(SeenOrder::getBasketLost);
        });
    }

    /** By the manual's steps. */
    private static void moveElsewhere(Shop shop) {
        ObjectStores stores = shop.world.objectStores;
        stores.filesElsewhere().putAll(stores.files());
        nameElsewhere(shop);
        stores.filesElsewhere().putAll(stores.files());
        announce(stores.filesElsewhere(), "elsewhere");
    }

    private static void nameElsewhere(Shop shop) {
        String change = "{\"archive\": \"%s\"}".formatted(ObjectStores.ELSEWHERE);
        shop.world.<JsonNode>insist(
                "a setting", then -> shop.world.clients.operate("PATCH", "/v1/settings", change, then));
    }

    /** Returns the files that the archive had. */
    static Map<String, byte[]> putBack(Shop shop, Map<String, byte[]> copy) {
        SortedMap<String, byte[]> files = shop.world.objectStores.files();
        Map<String, byte[]> before = Map.copyOf(files);
        files.clear();
        files.putAll(copy);
        announce(files, "original");
        shop.idle(30);
        return before;
    }

    private static void announce(Map<String, byte[]> files, String place) {
        List<String> labels =
                files.keySet().stream().filter(name -> name.endsWith("/label")).toList();
        labels.forEach(label -> files.put(label.replace("label", "move-1-to-" + place), new byte[0]));
    }

    static List<String> troubles(Shop shop) {
        return shop.get("/v1/cluster").findValues("archive_trouble").stream()
                .filter(JsonNode::isString)
                .map(JsonNode::asString)
                .toList();
    }
}
