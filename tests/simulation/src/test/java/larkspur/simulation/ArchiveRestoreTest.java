package larkspur.simulation;

import static larkspur.simulation.ArchiveTest.AGE;
import static larkspur.simulation.ArchiveTest.again;
import static larkspur.simulation.ArchiveTest.archiveAfter;
import static larkspur.simulation.ArchiveTest.awaitOrdersOnNodes;
import static larkspur.simulation.ArchiveTest.placeOrders;
import static larkspur.simulation.ArchiveTest.withArchivedOrder;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a restored cluster takes from an archive that other histories have written to. */
class ArchiveRestoreTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void basketsComeBackUnderANewVersionOnceTheirDamagedFileIsPutBack(boolean restart) {
        withArchivedOrder((shop, _) -> {
            Map<String, byte[]> files = shop.world.objectStores.files();
            Set<String> earlier = Set.copyOf(files.keySet());
            Backups.Copy backup = shop.world.backups.take();
            List<Exchange> placed = placeOrders(shop, 10);
            awaitOrdersOnNodes(shop, 0);
            Map<String, byte[]> sound = Map.copyOf(files);
            files.replaceAll((name, bytes) -> earlier.contains(name) ? bytes : new byte[1]);
            shop.restore(backup);
            awaitOrdersOnNodes(shop, 0);
            // Not a shopper's read, which the judge holds to an archive that keeps its files.
            JsonNode bare =
                    shop.get("/v1/orders/" + placed.getFirst().getOrders(0).getId());
            assertThat(bare.get("lines")).isEmpty();

            if (restart) {
                shop.cutPower(() -> files.putAll(sound));
            }
            files.putAll(sound);
            shop.idle(60);

            assertThat(shop.read(placed)).noneMatch(SeenOrder::getBasketLost);
            assertThat(shop.read(placed).getFirst().getVersion())
                    .isGreaterThan(bare.get("version").asLong());
        });
    }

    @Test
    void withoutTheProvidersListsNoOrderIsRefundedAgain() {
        withArchivedOrder((shop, old) -> {
            SeenOrder refundedTwice = placeOrders(shop, 1).getFirst().getOrders(0);
            SeenOrder refundedLast = placeOrders(shop, 1).getFirst().getOrders(0);
            awaitOrdersOnNodes(shop, 0);
            Backups.Copy backup = shop.world.backups.take();
            List<Exchange> placed = new ArrayList<>(placeOrders(shop, 10));
            placed.add(old);
            awaitOrdersOnNodes(shop, 0);
            placed.forEach(order -> shop.refund(order.getOrders(0), "return", 0));
            shop.refund(refundedTwice, "part", 1);
            awaitOrdersOnNodes(shop, 0);
            archiveAfter(shop, Optional.of(Duration.ofHours(1)));
            List<SeenOrder> inNoFile = List.of(refundedTwice, refundedLast);
            inNoFile.forEach(order -> shop.refund(order, "return", 0));
            shop.awaitRest();
            var refunds =
                    shop.read(placed).stream().map(SeenOrder::getRefundsList).toList();
            List.of(Provider.values()).forEach(shop.world.providers::deleteOldCalls);

            shop.world.recoveries.forgetLostOrders();
            shop.restore(backup);
            shop.idle(30);

            assertThat(shop.read(placed)).map(SeenOrder::getRefundsList).isEqualTo(refunds);
            shop.world.lookUps.expect(
                    inNoFile,
                    () -> assertThat(inNoFile)
                            .map(order -> shop.refund(order, "other", 0).getProblem())
                            .containsOnly("refund_too_large"));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOrderOfAnotherHistoryComesBackWithItsKeyThoughALaterOneIsArchived(boolean archivedThere) {
        withArchivedOrder((shop, _) -> {
            Backups.Copy early = shop.world.backups.take();
            shop.fail("refuse authorize");
            Exchange placed = placeOrders(shop, 1).getFirst();
            shop.idle(1);
            Backups.Copy withOrder = shop.world.backups.take();
            shop.restore(early);
            placeOrders(shop, 1);
            awaitOrdersOnNodes(shop, 0);
            Backups.Copy withLaterOrder = shop.world.backups.take();
            if (!archivedThere) {
                shop.world
                        .plan
                        .founders()
                        .forEach(node -> shop.world.objectStores.begin(node, ObjectStores.Trouble.DOWN));
            }
            shop.restore(withOrder);
            shop.idle(30);
            SeenOrder order = shop.read(placed.getOrders(0));
            assertThat(order.getCharge()).isEqualTo("charged");

            shop.world.backups.restore(
                    withLaterOrder, () -> shop.world.plan.founders().forEach(shop.world.objectStores::end));
            shop.awaitRecovery();

            assertThat(shop.ask(again(placed)).getOrders(0).getId()).isEqualTo(order.getId());
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            assertThat(shop.read(order).getBasketLost()).isEqualTo(!archivedThere);
        });
    }

    @Test
    void aSecondRestoreFindsWhatTheFirstRestoredClusterArchivedUnderItsOwnId() {
        Shop.run(shop -> {
            placeOrders(shop, 1);
            shop.awaitRest();
            Backups.Copy withoutArchive = shop.world.backups.take();
            archiveAfter(shop, Optional.of(AGE));
            awaitOrdersOnNodes(shop, 0);
            Backups.Copy withArchive = shop.world.backups.take();
            shop.restore(withoutArchive);
            archiveAfter(shop, Optional.of(AGE));
            List<Exchange> placed = placeOrders(shop, 3);
            awaitOrdersOnNodes(shop, 0);

            shop.restore(withArchive);
            shop.idle(10);

            assertThat(shop.read(placed)).noneMatch(SeenOrder::getBasketLost);
        });
    }

    /** A shard 0 that is restored empty lacks the label in the same way. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ordersComeBackFromUnderAForgottenIdUnlessThatIsAnotherClusters(boolean isOwn) {
        Plan plan = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 12_000);
        List<Integer> statuses = BeyondARestoreTest.outcome(plan, Plant.NONE, shop -> {
            Backups.Copy withoutLabel = shop.world.backups.take();
            archiveAfter(shop, Optional.of(AGE));
            List<Exchange> placed = placeOrders(shop, 3);
            awaitOrdersOnNodes(shop, 0);
            List.of(Provider.values()).forEach(shop.world.providers::deleteOldCalls);
            Map<String, byte[]> files = shop.world.objectStores.files();
            if (!isOwn) {
                String owner = files.keySet().stream()
                        .filter(name -> name.contains("/owner-"))
                        .findAny()
                        .orElseThrow();
                files.put(owner + "0", files.remove(owner));
            }

            shop.world.recoveries.forgetLostOrders();
            shop.restore(withoutLabel);
            archiveAfter(shop, Optional.of(AGE));
            shop.idle(20);
            return placed.stream()
                    .map(placing -> shop.readOnce(placing.getOrders(0)).getHttpStatus())
                    .toList();
        });

        assertThat(statuses).hasSize(3).allMatch(status -> (status == 200) == isOwn);
    }

    @Test
    void aShardKeepsToItsIdIfTheLabelsShardIsRestoredFromEarlier() {
        Plan plan = Plan.scripted(
                Collections.nCopies(6, ""),
                2,
                1000,
                Duration.ofSeconds(5),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                12_000);
        Shop.run(plan, Plant.NONE, shop -> {
            Backups.Copy early = shop.world.backups.take();
            archiveAfter(shop, Optional.of(AGE));
            placeOrders(shop, 3);
            awaitOrdersOnNodes(shop, 0);
            Backups.Copy mixed = shop.world.backups.take();
            for (JsonNode node : shop.get("/v1/topology").at("/shards/0/nodes")) {
                mixed.disks().put(node.asInt(), early.disks().get(node.asInt()));
            }

            shop.restore(mixed);
            archiveAfter(shop, Optional.of(AGE));
            placeOrders(shop, 3);

            awaitOrdersOnNodes(shop, 0);
            assertThat(shop.world.objectStores.files().keySet())
                    .filteredOn(name -> name.endsWith("/label"))
                    .hasSizeGreaterThan(1);
            shop.idle(120);
            assertThat(ArchiveMoveTest.troubles(shop)).isEmpty();
        });
    }

    @Test
    void anOrderThatRecoveryHasYetToDecideIsNotArchived() {
        withArchivedOrder((shop, placed) -> {
            SeenOrder order = placed.getOrders(0);
            Backups.Copy backup = shop.world.backups.take();
            shop.refund(order, "return", 0);
            shop.awaitRest();

            shop.world.backups.restore(backup, () -> shop.fail("garbage lookup"));
            shop.world.lookUps.expect(List.of(order), () -> {
                shop.idle(60);
                assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(503);
                shop.heal();
                shop.awaitRecovery();
                assertThat(shop.read(order).getAmountRefunded()).isEqualTo(order.getTotal());
            });
        });
    }
}
