package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.api.Topology;
import larkspur.engine.v1.StoredFence;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.platform.v1.Release;
import larkspur.replication.Store;
import larkspur.simulators.Provider;
import larkspur.spi.Bytes;
import larkspur.spi.v1.RecoveryReport;
import larkspur.testkit.SimulatedCluster;
import larkspur.transport.HttpClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Orders whose calls went to another region than the present list gives their customers. */
class RegionChangeTest {
    enum Layout {
        ONE_SHARD,
        TWO_SHARDS,
        SERVICES_APART
    }

    /** The shard goes on calling its first region, so after its first start with the new list nothing else shows the change. */
    @ParameterizedTest
    @EnumSource(names = {"ONE_SHARD", "SERVICES_APART"})
    void aNewLeaderBeforeTheRecoveryStillKnowsThatASecondRegionWasAdded(Layout layout) {
        run(layout, 1, shop -> {
            List<Exchange> placed = finished(shop);
            shop.world.fleet.closures().giveCause();
            shop.world.recoveries.stayAway();
            shop.cutPower(() -> shop.world.providers.list(0, 1, 2));

            change(shop, shop.world.recoveries::attend);

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    /** The last guard of the new regions has never heard of the first orders. */
    @Test
    void aForgottenKeyThatIsNoUuidIsNotChargedAgainInAnotherRegion() {
        Shop shop = BeyondARestoreTest.outcome(plan(Layout.ONE_SHARD, 1), Plant.NONE, opened -> opened);
        shop.world.fleet.setKeyWindow(Duration.ofSeconds(10));
        ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(5)));
        Exchange charged = shop.ask(keyed(shop, "basket-1", "tok_1"));
        Exchange declined = shop.ask(keyed(shop, "basket-2", "tok_decline"));
        shop.idle(180);
        retire(shop, 0, 1);

        assertThat(shop.decide(ArchiveTest.again(charged)).getProblem()).isEqualTo("key_expired");
        assertThat(shop.decide(ArchiveTest.again(declined)).getHttpStatus()).isEqualTo(202);
        assertThat(shop.decide(keyed(shop, "basket-3", "tok_1")).getHttpStatus())
                .isEqualTo(202);
        shop.awaitRest();
        assertThat(shop.executed()).filteredOn("capture"::equals).hasSize(2);
    }

    /** The shard opens before it has searched the archive, so its last order then is not the last from before the change. */
    @Test
    void anOrderThatOnlyTheArchiveGivesBackIsRefundedAtItsFormerRegion() {
        Shop shop = BeyondARestoreTest.outcome(plan(Layout.ONE_SHARD, 1), Plant.NONE, opened -> opened);
        ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(5)));
        Backups.Copy empty = shop.world.backups.take();
        Exchange charged = shop.ask(keyed(shop, "basket-1", "tok_1"));
        shop.idle(60);
        List.of(Provider.values()).forEach(shop.world.providers::deleteOldCalls);
        retire(shop, 0, 1);

        shop.world.recoveries.forgetLostOrders();
        shop.restore(empty);
        shop.idle(30);
        shop.refund(shop.read(charged.getOrders(0)), "refund", 1);
        shop.idle(5);

        assertThat(shop.read(charged.getOrders(0)).getRefunds(0).getStatus()).isEqualTo("refunded");
    }

    private static Exchange.Builder keyed(Shop shop, String key, String token) {
        Exchange.Builder order = shop.world.shoppers.newOrder("regular");
        order.getPlaceBuilder().setKey(key).setPaymentToken(token);
        return order;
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
            retire(shop, 1, 0);
            placed.addAll(finished(shop));

            shop.world.providers.list(0);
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

    @ParameterizedTest
    @EnumSource
    void ordersAreRefundedAtAProviderThatAnotherHasReplacedWhichGetsNoNewOnes(Layout layout) {
        run(layout, 1, shop -> {
            List<Exchange> placed = new ArrayList<>(finished(shop));
            retire(shop, 0, 1);
            placed.addAll(finished(shop));

            assertThat(shop.world.providers.calls().stream()
                            .filter(call -> call.getOperation().equals("capture"))
                            .map(call -> call.getCaller().replaceAll(".*/", "")))
                    .as("each provider is region 0 while it serves")
                    .containsOnly("payment-r0");
            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    /** The holds stand at the old provider, and the new one would answer that it has none. */
    @ParameterizedTest
    @EnumSource
    void aRecoveryStopsAtAnAdapterThatTheListNoLongerLeadsTo(Layout layout) {
        run(layout, 1, shop -> {
            shop.fail("refuse capture");
            List<Exchange> placed = shop.place(10);
            shop.idle(2);
            shop.world.fleet.closures().giveCause();
            shop.cutPower(() -> shop.world.providers.list(1));
            shop.heal();
            int before = shop.executed().size();

            shop.world.recoveries.recoverAll();
            shop.idle(10);

            assertStopped(shop, "the adapter with the id", "former:URL");
            assertThat(shop.executed()).hasSize(before);
            retire(shop, 0, 1);
            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    /** So it is at cluster version 5, and at version 6 until the adapters have answered. */
    @Test
    void aRecoveryStopsAtAnAdapterThatHasNeverHeardOfAShardWhichKnowsNoIds() {
        Shop.run(plan(Layout.ONE_SHARD, 1), AbilitiesTest.AT_VERSION_5, shop -> {
            shop.fail("refuse capture");
            List<Exchange> placed = shop.place(10);
            shop.idle(2);
            shop.world.fleet.closures().giveCause();
            shop.cutPower(() -> shop.world.providers.list(1));
            shop.heal();
            int before = shop.executed().size();

            shop.world.recoveries.setKnowsAllRegions(false);
            shop.world.recoveries.recoverAll();
            shop.idle(30);

            assertThat(shop.get("/v1/recovery").at("/shards/0/phase").asString())
                    .isEqualTo("needs_all_regions_listed");
            assertThat(shop.executed()).hasSize(before);
            shop.world.recoveries.setKnowsAllRegions(true);
            retire(shop, 0, 1);
            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRestoreChargesNoKeyTwiceAtAProviderThatHasReplacedAnother(int onlyListed) {
        run(Layout.ONE_SHARD, 1, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            List<Exchange> placed = new ArrayList<>(finished(shop));
            retire(shop, 0, 1);
            placed.addAll(finished(shop));

            shop.world.providers.list(onlyListed);
            assertStaysClosed(shop, copy);
            retire(shop, 0, 1);

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    /** The copy is from version 5 and names no adapter, so only the successor can tell of the first provider. */
    @Test
    void anAdapterThatReplacesAnUnreachableOneTellsALaterRestoreOfIt() {
        Shop.run(plan(Layout.ONE_SHARD, 1), AbilitiesTest.AT_VERSION_5, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            assertThat(AbilitiesTest.upgradeAndRaise(shop)).isEqualTo(new Topology.Done());
            List<Exchange> placed = finished(shop);
            assertThat(phaseAfterGivingUp(shop, () -> replaceOnlyPayment(shop))).isEqualTo("open");
            shop.world.recoveries.attend();

            assertStaysClosed(shop, copy);
            assertStopped(shop, "the adapter with the id");
            retire(shop, 0, 1);

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    /** Neither old adapter would hear of the change, so a restore that lists only those two would charge the later orders again. */
    @Test
    void aRecoveryGivesUpOneProviderAtATimeSoThatTheOtherTellsALaterRestore() {
        run(Layout.ONE_SHARD, 1, shop -> {
            Backups.Copy copy = shop.world.backups.take();

            assertThat(phaseAfterGivingUp(shop, () -> shop.world.providers.list(1)))
                    .isEqualTo("needs_known_adapter");
            assertThat(phaseAfterGivingUp(shop, () -> replaceOnlyPayment(shop))).isEqualTo("open");
            assertThat(phaseAfterGivingUp(shop, () -> shop.world.providers.list(1)))
                    .isEqualTo("open");
            shop.world.recoveries.attend();
            List<Exchange> placed = finished(shop);

            shop.world.providers.list(0);
            assertStaysClosed(shop, copy);
            retire(shop, 0, 1);
            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    @Test
    void aRecoveryGivesNewAdaptersTheMarksOfTheSettings() {
        run(Layout.ONE_SHARD, 1, shop -> {
            shop.world.<JsonNode>insist(
                    "a change",
                    then -> shop.world.clients.operate("PATCH", "/v1/settings", "{\"erase_within\":\"9h\"}", then));

            retire(shop, 0, 1);

            assertThat(shop.world.providers.fences(Provider.PAYMENT))
                    .hasSize(2)
                    .allSatisfy(fences -> assertThat(fences).contains("/settings/erase-within"));
        });
    }

    private static void replaceOnlyPayment(Shop shop) {
        shop.world.providers.list(1);
        shop.world.providers.list(Provider.WAREHOUSE, Providers.addresses(Provider.WAREHOUSE, IntStream.of(0)));
    }

    private static String phaseAfterGivingUp(Shop shop, Runnable edit) {
        shop.world.fleet.closures().giveCause();
        shop.cutPower(edit);
        shop.world.recoveries.stayAway();
        shop.post("/v1/recovery", "{\"forget_lost_orders\":true}");
        shop.idle(10);
        return shop.get("/v1/recovery").at("/shards/0/phase").asString();
    }

    /** The plant hides the marks, which release 0.4.0 did not leave. */
    @Test
    void aRestoreWithTheListOfItsTimeChargesNoKeyTwiceThoughTheChangeLeftNoMark() {
        Plant unmarked = new Plant() {
            @Override
            public Release firstRelease() {
                return Upgrade.EARLIER;
            }

            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return RecoveryBugs.changingRequests(
                        client, "\"caller\":\"(?=[^\"]*/regions-)", "\"caller\":\"hidden-");
            }
        };
        Shop.run(plan(Layout.ONE_SHARD, 2), unmarked, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            change(shop, 0, 1, 2);
            List<Exchange> placed = finished(shop);

            shop.world.providers.list(0, 1);
            shop.world.recoveries.setKnowsAllRegions(false);
            shop.world.backups.restore(copy);
            shop.idle(30);
            assertThat(shop.get("/v1/recovery").at("/shards/0/phase").asString())
                    .isEqualTo("needs_all_regions_listed");
            shop.cutPower(() -> shop.world.providers.list(0, 1, 2));
            shop.post("/v1/recovery", "{\"all_regions_listed\":true}");
            shop.awaitRecovery();

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    /** The plant stores no former regions during the change, as nodes before cluster version 5 did not. */
    @Test
    void earlierOrdersAreRefundedAfterAChangeThatKeptNoFormerRegionsOnceAllAreSearched() {
        AtomicBoolean forgets = new AtomicBoolean(true);
        Plant forgetful = new Plant() {
            @Override
            public Store store(Store store, Loop loop) {
                return new SameStore(store) {
                    @Override
                    public void put(ByteString key, ByteString value) {
                        boolean isFence = key.equals(ByteString.copyFrom(new byte[] {0, 'f'}));
                        super.put(key, isFence && forgets.get() ? withoutFormerRegions(value) : value);
                    }
                };
            }
        };
        Shop.run(plan(Layout.ONE_SHARD, 2), forgetful, shop -> {
            List<Exchange> placed = finished(shop);
            change(shop, 1, 0);
            shop.cutPower(() -> forgets.set(false));

            searchAllRegions(shop);

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    /** Calls from before release 0.4.0 name no shard, so a region may have some although it shows no sign of the shard. */
    @ParameterizedTest
    @EnumSource
    void aSearchOfAllRegionsTakesInThoseThatAShardHasNeverCalledAndARepeatChangesNothing(Layout layout) {
        run(layout, shop -> {
            List<Exchange> placed = finished(shop);
            shop.world.providers.list(0, 1);

            JsonNode searched = searchAllRegions(shop);

            assertThat(shop.world.providers.fences(Provider.PAYMENT))
                    .allSatisfy(fences -> assertThat(fences).containsPattern("/s0/\\w+/payment-r"));
            assertThat(searchAllRegions(shop)).isEqualTo(searched);
            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    @ParameterizedTest
    @EnumSource
    void twoRegionsMayLeadToOneAdapter(Layout layout) {
        run(layout, 1, shop -> {
            List<Exchange> placed = new ArrayList<>(finished(shop));
            change(shop, 0, 0);
            Backups.Copy copy = shop.world.backups.take();
            placed.addAll(finished(shop));

            shop.restore(copy);

            assertChargedOnceAndRefundable(shop, placed);
        });
    }

    /** Otherwise a node that still went by the old order would have its calls taken at the wrong region. */
    @Test
    void afterASwapEachNameHasThePresentFenceAtOneAdapterOnly() {
        run(Layout.ONE_SHARD, shop -> {
            finished(shop);
            change(shop, 1, 0);

            assertThat(shop.world.providers.fences(Provider.PAYMENT).stream()
                            .flatMap(answer -> JsonMapper.shared()
                                    .readTree(answer)
                                    .get("fences")
                                    .valueStream())
                            .filter(held -> held.get("caller").asString().contains("/s0/orders/"))
                            .map(held -> held.get("caller") + " " + held.get("fence")))
                    .hasSize(4)
                    .doesNotHaveDuplicates();
        });
    }

    private static JsonNode searchAllRegions(Shop shop) {
        shop.world.fleet.closures().giveCause();
        shop.post("/v1/recovery", "{\"search_all_regions\":true}");
        shop.idle(5);
        shop.awaitRecovery();
        return shop.get("/v1/recovery");
    }

    private static ByteString withoutFormerRegions(ByteString fence) {
        return Bytes.decode(StoredFence.parser(), fence).toBuilder()
                .clearFormerRegions()
                .clearMovedThrough()
                .build()
                .toByteString();
    }

    private static void assertStopped(Shop shop, String... words) {
        JsonNode shard = shop.get("/v1/recovery").at("/shards/0");
        assertThat(shard.get("phase").asString()).isEqualTo("needs_forget_lost_orders");
        assertThat(shard.get("reason").asString()).contains(words);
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
        change(shop, () -> shop.world.providers.list(regions));
    }

    /** The same, to a list of one region and a former one. */
    private static void retire(Shop shop, int former, int serving) {
        change(shop, () -> {
            shop.world.providers.list(serving);
            shop.world.providers.listAsFormer(former);
        });
    }

    private static void change(Shop shop, Runnable edit) {
        shop.world.fleet.closures().giveCause();
        shop.cutPower(edit);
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
