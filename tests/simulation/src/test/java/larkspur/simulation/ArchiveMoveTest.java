package larkspur.simulation;

import static larkspur.simulation.ArchiveTest.archiveAfter;
import static larkspur.simulation.ArchiveTest.awaitOrdersOnNodes;
import static larkspur.simulation.ArchiveTest.list;
import static larkspur.simulation.ArchiveTest.ordersOnNodes;
import static larkspur.simulation.ArchiveTest.placeOrders;
import static larkspur.simulation.ArchiveTest.withArchivedOrder;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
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
    void aBucketOfTheSameNameAtAnotherEndpointGetsNoOrderUnannounced() {
        Shop.run(shop -> {
            List<Exchange> placed = placeAtBothEndpoints(shop);
            List<String> troubles = troubles(shop);
            nameBucketAt(shop, "https://Original.example/");
            awaitOrdersOnNodes(shop, 0);

            assertThat(statuses(shop, placed)).containsOnly(200);
            assertThat(troubles).isNotEmpty().allMatch(text -> text.contains("move-1-to-original"));
        });
    }

    @Test
    void theArchiveMovesToAnotherEndpointOnceThatIsAnnounced() {
        Shop.run(shop -> {
            ObjectStores stores = shop.world.objectStores;
            List<Exchange> placed = placeAtBothEndpoints(shop);
            announce(stores.filesElsewhere(), "original");
            awaitOrdersOnNodes(shop, 0);
            shop.idle(120);

            assertThat(statuses(shop, placed)).containsOnly(200);
            assertThat(troubles(shop)).isEmpty();
            assertThat(stores.files().keySet()).anyMatch(name -> name.endsWith("/move-1-from-original"));
        });
    }

    private static List<Exchange> placeAtBothEndpoints(Shop shop) {
        ObjectStores stores = shop.world.objectStores;
        archiveAfter(shop, Optional.of(Duration.ofSeconds(1)));
        nameBucketAt(shop, "https://original.example");
        List<Exchange> placed = new ArrayList<>(shop.place(5));
        awaitOrdersOnNodes(shop, 0);
        shop.idle(30);
        stores.filesElsewhere().putAll(stores.files());
        nameBucketAt(shop, ObjectStores.OTHER_ENDPOINT);
        placed.addAll(shop.place(5));
        shop.idle(90);
        return placed;
    }

    private static void nameBucketAt(Shop shop, String endpoint) {
        change(shop, """
                {"archive": "s3://orders", "archive_endpoint": "%s", "archive_access_key": "key", "archive_secret_key": "secret"}
                """.formatted(endpoint));
    }

    @Test
    void archivingGoesOnInACopyThatIsBehindAndAllIsServedOnceItsFilesTurnUp() {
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

            assertThat(troubles(shop)).singleElement().asString().contains("Copy the missing files");
            assertThat(statuses(shop, later)).containsOnly(200);
            assertThat(statuses(shop, late)).containsOnly(503);

            shop.world.objectStores.files().putAll(lost);
            shop.idle(120);
            assertThat(shop.read(early)).isEqualTo(before);
            assertThat(list(shop, 100)).hasSize(59);
            assertThat(troubles(shop)).isEmpty();
        });
    }

    @Test
    void anOrderWhoseLatestCopyIsAwayIsNeitherShownNorChanged() {
        withArchivedOrder((shop, placed) -> {
            SeenOrder order = placed.getOrders(0);
            Map<String, byte[]> copy = Map.copyOf(shop.world.objectStores.files());
            shop.refund(order, "return", 0);
            awaitOrdersOnNodes(shop, 0);

            Map<String, byte[]> lost = putBack(shop, copy);

            assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(503);
            assertThat(shop.askOnce(Clients.refunding(order, "other", 0)).getHttpStatus())
                    .isEqualTo(503);
            shop.world.objectStores.files().putAll(lost);
            assertThat(shop.refund(order, "other", 0).getProblem()).isEqualTo("refund_too_large");
            assertThat(shop.read(order).getAmountRefunded()).isEqualTo(order.getTotal());
        });
    }

    @Test
    void aCopyThatIsBehindServesTheOrdersThatHaveNotChangedSince() {
        List<Integer> statuses = new ArrayList<>();
        withArchivedOrder((shop, _) -> {
            List<Exchange> early = placeOrders(shop, 30);
            awaitOrdersOnNodes(shop, 0);
            Map<String, byte[]> copy = Map.copyOf(shop.world.objectStores.files());
            placeOrders(shop, 8);
            awaitOrdersOnNodes(shop, 0);

            Map<String, byte[]> lost = putBack(shop, copy);
            statuses.addAll(statuses(shop, early));
            shop.world.objectStores.files().putAll(lost);
        });

        assertThat(statuses).hasSize(30).isSubsetOf(200, 503);
        assertThat(statuses).containsOnly(200);
    }

    @Test
    void aFileThatAMoveHasCutOffCountsAsMissingUntilItIsReplaced() {
        withArchivedOrder((shop, _) -> {
            Map<String, byte[]> copy = new HashMap<>(shop.world.objectStores.files());
            copy.replaceAll(
                    (name, bytes) -> name.contains("/orders/") ? Arrays.copyOf(bytes, bytes.length / 2) : bytes);

            Map<String, byte[]> intact = putBack(shop, copy);

            assertThat(troubles(shop)).anyMatch(trouble -> trouble.contains("Copy the missing files"));
            shop.world.objectStores.files().putAll(intact);
            shop.idle(120);
            assertThat(troubles(shop)).isEmpty();
        });
    }

    @Test
    void filesThatAreCopiedInAfterTheAnnouncementGiveLostOrdersTheirBaskets() {
        assertThat(lostOrdersOnceLateFilesAreCopiedIn(3)).hasSize(3).noneMatch(SeenOrder::getBasketLost);
    }

    @Test
    void filesThatAreCopiedInAfterTheAllClearGiveLostOrdersTheirBaskets() {
        List<SeenOrder> lost = lostOrdersOnceLateFilesAreCopiedIn(0);

        assertThat(lost).hasSize(3);
        assertThat(lost).noneMatch(SeenOrder::getBasketLost);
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

    /** @param ordersBehind how many of the backup's archived orders the archive's copy lacks */
    private static List<SeenOrder> lostOrdersOnceLateFilesAreCopiedIn(int ordersBehind) {
        List<SeenOrder> seen = new ArrayList<>();
        withArchivedOrder((shop, _) -> {
            SortedMap<String, byte[]> files = shop.world.objectStores.files();
            Map<String, byte[]> copy = Map.copyOf(files);
            placeOrders(shop, ordersBehind);
            awaitOrdersOnNodes(shop, 0);
            Backups.Copy backup = shop.world.backups.take();
            List<Exchange> late = placeOrders(shop, 3);
            awaitOrdersOnNodes(shop, 0);
            Map<String, byte[]> all = Map.copyOf(files);

            files.keySet().retainAll(copy.keySet());
            shop.restore(backup);
            announce(files, "original");
            shop.idle(30);
            files.putAll(all);
            shop.idle(120);
            seen.addAll(shop.read(late));
        });
        return seen;
    }

    private static List<Integer> statuses(Shop shop, List<Exchange> placed) {
        return placed.stream()
                .map(order -> shop.readOnce(order.getOrders(0)).getHttpStatus())
                .toList();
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
        change(shop, "{\"archive\": \"%s\"}".formatted(ObjectStores.ELSEWHERE));
    }

    private static void change(Shop shop, String change) {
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
