package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.spi.v1.RecoveryReport;
import larkspur.testkit.KnownFailure;
import larkspur.testkit.SimulatedCluster;
import larkspur.transport.HttpClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Orders whose calls went to another region than the present list gives their customers. */
class RegionChangeTest {
    enum Layout {
        ONE_SHARD,
        TWO_SHARDS,
        SERVICES_APART
    }

    @ParameterizedTest
    @EnumSource
    void aRestoreToBeforeARegionWasAddedFindsTheOrdersOfBothLists(Layout layout) {
        run(layout, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            List<Exchange> placed = new ArrayList<>(finished(shop));
            change(shop, 0, 1, 2);
            placed.addAll(finished(shop));

            shop.restore(copy);

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    @ParameterizedTest
    @EnumSource
    void heldOrdersAreCapturedThoughTheRestoredNodesListTheRegionsInAnotherOrder(Layout layout) {
        run(layout, shop -> {
            shop.fail("refuse authorize");
            List<Exchange> placed = shop.place(12);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse book");
            shop.idle(40);
            assertThat(shop.executed()).filteredOn("reserve"::equals).hasSameSizeAs(placed);

            shop.world.providers.list(1, 0);
            shop.restore(copy);

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aRestoreWithTheListOfItsTimeStaysClosedUntilTheLaterRegionIsListed(Layout layout) {
        run(layout, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            change(shop, 0, 1, 2);
            List<Exchange> placed = finished(shop);

            shop.world.providers.list(0, 1);
            assertStaysClosed(shop, copy);
            change(shop, 0, 1, 2);

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aRestoreToBeforeARegionWasRemovedStaysClosedUntilItIsListedAgain(Layout layout) {
        run(layout, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            List<Exchange> placed = new ArrayList<>(finished(shop));
            change(shop, 0);
            placed.addAll(finished(shop));

            assertStaysClosed(shop, copy);
            change(shop, 0, 1);

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aRestoreThatLeavesARegionOutByMistakeStaysClosed(Layout layout) {
        run(layout, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            List<Exchange> placed = finished(shop);

            shop.world.providers.list(0);
            assertStaysClosed(shop, copy);
            change(shop, 0, 1);

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    @ParameterizedTest
    @EnumSource
    void earlierOrdersAreRefundedAfterTwoChangesASplitAndAPowerCut(Layout layout) {
        run(layout, shop -> {
            List<Exchange> placed = new ArrayList<>(finished(shop));
            change(shop, 2, 0, 1);
            placed.addAll(finished(shop));
            change(shop, 2, 0, 1, 3);
            if (layout != Layout.SERVICES_APART) {
                shop.splitTo(4);
            }
            shop.cutPower(() -> {});

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    /** Shard 0 calls the first two regions under both lists, but the boundary between them moves. */
    @Test
    void aShardThatKeepsItsRegionsNoticesAFourthThoughItHasHadOnlyItsFirstLeader() {
        run(Layout.TWO_SHARDS, 3, shop -> {
            List<Exchange> placed = new ArrayList<>(finished(shop));
            placed.addAll(finished(shop));
            change(shop, 0, 1, 2, 3);

            assertThat(shop.world.story.counts().get("shards recovered")).isEqualTo(2);
            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    /** The plant hides the marks, which release 0.4.0 did not leave. */
    @Test
    @ExpectedToFail(value = "No region can show that another exists", withExceptions = KnownFailure.class)
    void aRestoreWithTheListOfItsTimeChargesNoKeyTwiceThoughTheChangeLeftNoMark() {
        Plant unmarked = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return RecoveryBugs.changingRequests(
                        client, "\"caller\":\"(?=[^\"]*/regions-)", "\"caller\":\"hidden-");
            }
        };
        List<String> executed = BeyondARestoreTest.outcome(plan(Layout.ONE_SHARD, 2), unmarked, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            change(shop, 0, 1, 2);
            List<Exchange> placed = finished(shop);
            shop.world.providers.list(0, 1);
            return executedForKeysAfterARestore(shop, copy, placed);
        });

        KnownFailure.of(() -> assertThat(executed).doesNotContain("capture"));
    }

    @Test
    @ExpectedToFail(value = "It looks like a provider that has lost its fences", withExceptions = KnownFailure.class)
    void aRestoreChargesNoKeyTwiceAtAProviderThatHasReplacedAnother() {
        List<String> executed = BeyondARestoreTest.outcome(plan(Layout.ONE_SHARD, 1), Plant.NONE, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            List<Exchange> placed = finished(shop);
            change(shop, 1);
            return executedForKeysAfterARestore(shop, copy, placed);
        });

        KnownFailure.of(() -> assertThat(executed).doesNotContain("capture"));
    }

    /** Each key is repeated only once, since the shard may stay closed. */
    private static List<String> executedForKeysAfterARestore(Shop shop, Backups.Copy copy, List<Exchange> placed) {
        int before = shop.executed().size();
        shop.world.backups.restore(copy);
        shop.idle(30);
        placed.forEach(placing -> shop.askOnce(ArchiveTest.again(placing)));
        shop.idle(5);
        return shop.executed().stream().skip(before).toList();
    }

    private static void assertStaysClosed(Shop shop, Backups.Copy copy) {
        shop.world.backups.restore(copy);
        shop.idle(30);
        assertThat(shop.world.fleet.closures().closedShards()).contains(shop.world.plan.shards() - 1);
        assertThat(shop.world.recoveries.reports())
                .anyMatch(report -> report.getPhase() == RecoveryReport.Phase.NEEDS_FORGET_LOST_ORDERS
                        && report.getReason().contains("List every region"));
    }

    private static void assertChargedOnceAndRefundable(Shop shop, List<Exchange> placed) {
        placed.forEach(shop::repeat);
        shop.awaitRest();
        assertThat(shop.read(placed)).extracting(SeenOrder::getCharge).containsOnly("charged");
        assertThat(shop.executed()).filteredOn("capture"::equals).hasSameSizeAs(placed);

        List<Exchange> refundable = refundable(placed);
        shop.read(refundable).forEach(order -> shop.refund(order, "refund", 1));
        // The backlog counts no refund, so the cluster is at rest before the last one is paid.
        shop.world.simulation.runFor(Duration.ofMillis(100));
        assertThat(shop.read(refundable))
                .extracting(order -> order.getRefunds(0).getStatus())
                .containsOnly("refunded");
    }

    private static List<Exchange> refundable(List<Exchange> placed) {
        return placed.stream()
                .filter(placing -> !placing.getPlace().getPaymentToken().startsWith("tok_norefund"))
                .toList();
    }

    private static List<Exchange> finished(Shop shop) {
        List<Exchange> placed = shop.place(20);
        shop.awaitRest();
        return placed;
    }

    /** The manual's steps. */
    private static void change(Shop shop, Integer... regions) {
        shop.world.fleet.closures().giveCause();
        shop.cutPower(() -> shop.world.providers.list(regions));
        shop.world.recoveries.recoverAll();
        shop.awaitRecovery();
    }

    private static void run(Layout layout, Consumer<Shop> script) {
        run(layout, 2, script);
    }

    private static void run(Layout layout, int regions, Consumer<Shop> script) {
        Shop.run(plan(layout, regions), Plant.NONE, script);
    }

    private static Plan plan(Layout layout, int regions) {
        boolean apart = layout == Layout.SERVICES_APART;
        return Plan.scripted(
                        Collections.nCopies(apart ? 6 : 3, ""),
                        layout == Layout.ONE_SHARD ? 1 : 2,
                        1000,
                        Duration.ofMinutes(15),
                        Duration.ofSeconds(1),
                        SimulatedCluster.SMALL,
                        41)
                .with(apart ? Map.of("intake", List.of(0, 1, 2), "payment", List.of(3, 4, 5)) : Map.of(), List.of())
                .with(new Plan.Regions(regions, regions));
    }
}
