package larkspur.simulation;

import static larkspur.simulation.BackupTest.assertWhole;
import static larkspur.simulation.BackupTest.restore;
import static larkspur.simulation.BackupTest.turnOn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import larkspur.api.Topology;
import larkspur.archive.StoreAddress;
import larkspur.backup.BackupSettings;
import larkspur.backup.Restore;
import larkspur.directory.GroupPlacements;
import larkspur.directory.v1.DirectoryMessage;
import larkspur.directory.v1.Heartbeat;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Buckets;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.ShardMap;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.Tap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From its fork on, a shard exists that the map and the backup have yet to hear of. */
class NewShardTest {
    private static final Duration WEEK = Duration.ofDays(7);
    private static final Duration MINUTE = Duration.ofMinutes(1);

    /** Drops the heartbeats' reports of shard 1 while it is told to. */
    private static final class Unreported implements Plant {
        boolean on = true;

        @Override
        public Network network(int node, Network network, Loop loop) {
            return new Tap(network, (_, _, message) -> {
                if (!on || !(message instanceof DirectoryMessage known) || !known.hasHeartbeat()) {
                    return message;
                }
                Heartbeat heartbeat = known.getHeartbeat();
                return known.toBuilder()
                        .setHeartbeat(heartbeat.toBuilder()
                                .clearReports()
                                .addAllReports(heartbeat.getReportsList().stream()
                                        .filter(report -> report.getShard() != 1)
                                        .toList()))
                        .build();
            });
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {512_000_000_000L, 512_000_000_004L, 514_000_000_000L})
    void stormsThatStrikeAtForksKeepEveryPromise(long seed) {
        SeedsTest.assertPassed(Run.of(seed));
    }

    @Test
    void aShardThatWasLeftBehindIsFoundOnceItsNodesRunAgain() {
        Unreported unreported = new Unreported();
        var _ = BeyondARestoreTest.outcome(plan(6, 1), unreported, shop -> {
            Fleet fleet = shop.world.fleet;
            List<Exchange> sold = shop.place(20);
            shop.awaitRest();
            List<Integer> nodes = nodesOf(shop, 0);
            splitOffUnreported(shop);
            Assignment asBorn = new Assignment(
                    nodes, 0, fleet.newestMap().groupPlacement(group(0)).getRecorded(), false, true);
            // The parent then takes its child for placed, and moves away as under release 0.6.0.
            fleet.inService()
                    .forEach(node -> fleet.cluster().stores(node).place(group(1), asBorn, _ -> {
                        throw new AssertionError("The child is open already");
                    }));
            nodes.forEach(node -> shop.world.caretaker.wish(node, Caretaker.Wish.DRAINED));
            shop.world.simulation.runUntil(
                    () -> nodes.stream()
                            .noneMatch(node -> fleet.cluster().stores(node).holds(group(0))),
                    MINUTE);
            shop.idle(5);
            List<Integer> all = List.copyOf(fleet.inService());
            all.forEach(fleet.cluster()::kill);
            all.stream().filter(node -> !nodes.contains(node)).forEach(fleet::startIfDead);
            unreported.on = false;
            shop.idle(20);
            assertThat(fleet.newestMap().shardMap().count()).isEqualTo(1);

            nodes.forEach(fleet::startIfDead);

            shop.world.simulation.runUntil(() -> fleet.newestMap().shardMap().count() == 2, MINUTE);
            shop.idle(30);
            assertWhole(shop, sold);
            return true;
        });
    }

    @Test
    void aDrainWaitsForAShardThatTheMapLacks() {
        Unreported unreported = new Unreported();
        Shop.run(plan(6, 1), unreported, shop -> {
            Fleet fleet = shop.world.fleet;
            List<Exchange> sold = shop.place(20);
            List<Integer> nodes = nodesOf(shop, 0);
            splitOffUnreported(shop);

            nodes.forEach(node -> shop.world.caretaker.wish(node, Caretaker.Wish.SWITCHED_OFF));
            shop.idle(40);
            assertThat(fleet.inService()).containsAll(nodes);

            unreported.on = false;
            shop.world.simulation.runUntil(() -> fleet.inService().size() == 3, MINUTE);
            assertWhole(shop, sold);
        });
    }

    @Test
    void aChildGetsNoCopyOnItsParentsStandIn() {
        Unreported unreported = new Unreported();
        Shop.run(plan(6, 1), unreported, shop -> {
            Fleet fleet = shop.world.fleet;
            shop.place(20);
            List<Integer> nodes = nodesOf(shop, 0);
            splitOffUnreported(shop);
            fleet.cluster().kill(nodes.getLast());
            shop.world.simulation.runUntil(
                    () -> fleet.newestMap().groupPlacement(group(0)).getHomeCount() > 0, MINUTE);

            unreported.on = false;
            shop.world.simulation.runUntil(() -> fleet.newestMap().shardMap().count() == 2, MINUTE);

            assertThat(GroupPlacements.homeOf(fleet.newestMap().groupPlacement(group(1))))
                    .hasSameElementsAs(nodes);
            fleet.startIfDead(nodes.getLast());
        });
    }

    @Test
    void theHealthReportNamesAShardThatTheMapLacks() {
        Unreported unreported = new Unreported();
        Shop.run(plan(3, 1), unreported, shop -> {
            shop.world.fleet.judgeHealth();
            splitOffUnreported(shop);
            shop.place(20);
            shop.idle(5);

            assertThat(shop.get("/v1/health").toString()).contains("map_outdated");

            unreported.on = false;
            shop.awaitShards(2);
            shop.idle(5);
            assertThat(shop.get("/v1/health").toString()).doesNotContain("map_outdated");
        });
    }

    @Test
    void noShardForksBehindOneWhoseNodesHaveCrashedAtItsFork() {
        Shop.run(plan(6, 4), Plant.NONE, shop -> {
            Fleet fleet = shop.world.fleet;
            List<Integer> nodes = nodesOf(shop, 1);
            assertThat(nodesOf(shop, 2)).doesNotContainAnyElementsOf(nodes);
            shop.askForShards(7);
            shop.world.simulation.runUntil(
                    () -> nodes.stream()
                            .anyMatch(node -> fleet.cluster().stores(node).holds(group(5))),
                    MINUTE);
            List<Integer> crashed = nodes.subList(1, 3);
            crashed.forEach(fleet.cluster()::kill);
            shop.idle(20);

            assertThat(fleet.newestMap().shardMap().count()).isEqualTo(5);
            assertThat(nodesOf(shop, 2))
                    .noneMatch(node -> fleet.cluster().stores(node).holds(group(6)));

            crashed.forEach(fleet::startIfDead);
            shop.awaitShards(7);
        });
    }

    @Test
    void aSplitThatTheStoreLacksKeepsNoOtherShardOutOfARestore() {
        Shop.run(plan(3, 2), Plant.NONE, shop -> {
            turnOn(shop, WEEK, false);
            shop.world.backupStore.refuse("/orders-2/");
            shop.askForShards(4);
            shop.world.simulation.runUntil(() -> shop.world.fleet.leaders().shards() >= 3, MINUTE);
            shop.idle(10);
            assertThat(shop.get("/v1/shards").toString()).contains("the backup to catch up");
            List<Exchange> others = shop.place(20).stream()
                    .filter(placing -> ShardMap.unsplit(2).shardOf(Buckets.of(placing.getCustomer())) == 1)
                    .toList();
            shop.idle(3);

            shop.world.backups.restoreFromStore(Restore.Choice.LATEST);
            shop.world.backupStore.refuse();
            shop.awaitRecovery();

            assertThat(others).isNotEmpty();
            assertWhole(shop, others);
        });
    }

    @Test
    void noShardForksBehindOneThatIsInTheMapAndLostItsNodesBeforeTheStoreHadIt() {
        Shop.run(plan(6, 4), Plant.NONE, shop -> {
            Fleet fleet = shop.world.fleet;
            turnOn(shop, WEEK, false);
            shop.splitTo(5);
            shop.idle(5);
            shop.world.backupStore.refuse("/orders-5/");
            shop.splitTo(6);
            List<Integer> crashed = nodesOf(shop, 1);
            crashed.forEach(fleet.cluster()::kill);
            shop.idle(10);

            shop.askForShards(7);
            shop.idle(20);
            assertThat(fleet.leaders().shards()).isEqualTo(6);

            shop.world.backupStore.refuse();
            crashed.forEach(fleet::startIfDead);
            shop.awaitShards(7);
        });
    }

    @Test
    void aNodeThatHandsOverAHalfWhoseSplitTheStoreLacksStopsWithAnError() {
        Shop.run(plan(3, 1), Plant.NONE, shop -> {
            Fleet fleet = shop.world.fleet;
            turnOn(shop, WEEK, false);
            shop.world.backupStore.refuse("/orders-1/");
            shop.splitTo(2);
            shop.world.simulation.runUntil(() -> leaderOf(shop, 0) != leaderOf(shop, 1), MINUTE);
            // A node remembers the terms that the store lacks, and this one is to have led only the parent.
            int node = nodesOf(shop, 0).getFirst();
            fleet.cluster().kill(node);
            fleet.startIfDead(node);
            shop.awaitNodes();
            assertThat(leaderOf(shop, 0)).isEqualTo(node);
            shop.place(20);

            assertThat(stopsWithoutError(shop, node)).isFalse();
        });
    }

    @Test
    void aNodeThatHandsOverAShardWhileTheStoreLacksAnothersBaseStopsWithAnError() {
        Shop.run(plan(3, 2), Plant.NONE, shop -> {
            shop.world.backupStore.refuse("/orders-1/");
            assertThat(FeedTest.change(shop, Map.of("backup", "/backup"))).isEqualTo(new Topology.Done());
            shop.idle(10);
            shop.place(20);
            assertThat(leaderOf(shop, 0)).isNotEqualTo(leaderOf(shop, 1));

            assertThat(stopsWithoutError(shop, leaderOf(shop, 0))).isFalse();
        });
    }

    /** Shard 1's only base is from after it split shard 3 off, so a restore can neither take that split nor stop before it. */
    @Test
    void aNewStoreThatLacksALaterSplitsChildHasNoShardsOrders() {
        Shop.run(plan(3, 2), Plant.NONE, shop -> {
            shop.splitTo(4);
            shop.world.backupStore.refuse("/orders-3/");
            assertThat(FeedTest.change(shop, Map.of("backup", "/backup"))).isEqualTo(new Topology.Done());
            shop.idle(10);
            shop.place(20);
            int node = IntStream.range(0, 3)
                    .map(shard -> leaderOf(shop, shard))
                    .filter(leader -> leader != leaderOf(shop, 3))
                    .findFirst()
                    .orElseThrow();
            assertThatThrownBy(() -> shop.world.backups.fromStore(Restore.Choice.LATEST))
                    .hasMessageContaining("orders-3");

            assertThat(stopsWithoutError(shop, node)).isFalse();
        });
    }

    /** Shard 1 splits off shard 3, and shard 3 splits off shard 7. The store may have the lost shard's log, or nothing of it. */
    @ParameterizedTest
    @CsvSource({"4, 3, true", "4, 3, false", "4, 2, false", "8, 3, true", "8, 3, false"})
    void skippingDamageRestoresAllButTheChildThatANewStoreLacks(int shards, int lost, boolean hasItsLog) {
        Shop.run(plan(3, 2), Plant.NONE, shop -> {
            shop.splitTo(shards);
            List<Exchange> sold = shop.place(40);
            if (hasItsLog) {
                shop.world.backupStore.refuseBasesOf(group(lost));
            } else {
                shop.world.backupStore.refuse("/" + group(lost) + "/");
            }
            shop.world.fleet.setBackup(new BackupSettings(StoreAddress.ofFolder("/backup"), WEEK, false));
            shop.world.fleet.restartAll();
            shop.awaitNodes();
            shop.idle(10);
            List<String> skipped = new ArrayList<>();

            shop.world.backups.restoreFromStore(
                    new Restore.Choice(Optional.empty(), Long.MAX_VALUE, damage -> skipped.add(damage.getMessage())));
            shop.world.backupStore.refuse();
            shop.awaitRecovery();

            assertThat(skipped)
                    .filteredOn(line -> line.contains("restored empty"))
                    .singleElement(STRING)
                    .contains("shard " + lost);
            assertWhole(
                    shop,
                    sold.stream()
                            .filter(placing ->
                                    new ShardMap(2, shards).shardOf(Buckets.of(placing.getCustomer())) != lost)
                            .toList());
            assertThat(shop.read(sold)).hasSameSizeAs(sold).anyMatch(SeenOrder::getBasketLost);
            List<Exchange> later = shop.place(20);
            shop.idle(15);
            restore(shop, Restore.Choice.LATEST);
            assertWhole(shop, later);
        });
    }

    /** The store's latest state is then the end of the history that was undone, whose log is the longer one. */
    @Test
    void aNodeThatHandsOverARestoredShardBeforeItsNewBaseStopsWithAnError() {
        Shop shop = BeyondARestoreTest.outcome(plan(3, 1), Plant.NONE, opened -> opened);
        turnOn(shop, WEEK, false);
        Restore.Choice early = BackupTest.before(shop, Restore.DamageHandler.REFUSE);
        shop.idle(5);
        for (int order = 0; order < 100; order++) {
            shop.ask(WaitsTest.waiting(shop, "customer-" + order, "payment", WEEK, "cancel"));
        }
        shop.idle(5);
        shop.world.backupStore.refuseBases();
        restore(shop, early);
        shop.ask(WaitsTest.waiting(shop, "customer-late", "payment", WEEK, "cancel"));

        assertThat(stopsWithoutError(shop, leaderOf(shop, 0))).isFalse();
    }

    /** The last shard is a child of the first, or a child of that child. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void filesAreKeptForAShardThatHasNoBaseAndDeletedOnceItHas(int shards) {
        Shop.run(plan(3, 1), Plant.NONE, shop -> {
            turnOn(shop, MINUTE, false);
            List<Exchange> sold = shop.place(20);
            Set<String> old = Set.copyOf(shop.world.backupStore.files().keySet());
            shop.world.backupStore.refuseBases();
            shop.splitTo(shards);
            shop.world.backupStore.refuseBasesOf(group(shards - 1));
            shop.idle(5 * 65);

            assertThatCode(() -> shop.world.backups.fromStore(Restore.Choice.LATEST))
                    .doesNotThrowAnyException();

            shop.world.backupStore.refuse();
            shop.idle(6 * 65);
            assertThat(shop.world.backupStore.files().keySet()).doesNotContainAnyElementsOf(old);
            restore(shop, Restore.Choice.LATEST);
            assertWhole(shop, sold);
        });
    }

    @Test
    void aTimeBeforeAChildsFirstBaseCanBeRestoredForAsLongAsTheBackupIsKept() {
        Shop.run(plan(3, 1), Plant.NONE, shop -> {
            turnOn(shop, MINUTE.multipliedBy(3), false);
            shop.world.backupStore.refuseBasesOf(group(1));
            shop.splitTo(2);
            List<Exchange> sold = shop.place(20);
            shop.idle(10 * 65);
            Restore.Choice withoutABase = BackupTest.before(shop, Restore.DamageHandler.REFUSE);
            shop.world.backupStore.refuse();
            shop.idle(170);

            restore(shop, withoutABase);
            assertWhole(shop, sold);
        });
    }

    private static boolean stopsWithoutError(Shop shop, int node) {
        Fleet fleet = shop.world.fleet;
        List<Boolean> flushed = new ArrayList<>();
        fleet.node(node).stop(Runnable::run, flushed::add);
        shop.world.simulation.runUntil(() -> !flushed.isEmpty(), MINUTE);
        fleet.cluster().kill(node);
        shop.world.backupStore.refuse();
        fleet.startIfDead(node);
        return flushed.getFirst();
    }

    private static void splitOffUnreported(Shop shop) {
        Fleet fleet = shop.world.fleet;
        int node = nodesOf(shop, 0).getFirst();
        shop.askForShards(2);
        shop.world.simulation.runUntil(() -> fleet.cluster().stores(node).hasForkCommitted(group(1)), MINUTE);
        shop.idle(1);
        assertThat(fleet.newestMap().shardMap().count()).isEqualTo(1);
    }

    private static int leaderOf(Shop shop, int shard) {
        return shop.world.fleet.inService().stream()
                .filter(node -> shop.world.fleet.leaders().leads(node, group(shard)))
                .findFirst()
                .orElse(-1);
    }

    private static List<Integer> nodesOf(Shop shop, int shard) {
        return shop.world.fleet.newestMap().groupPlacement(group(shard)).getTargetList();
    }

    private static GroupId group(int shard) {
        return new GroupId("orders", shard);
    }

    private static Plan plan(int nodes, int shards) {
        return Plan.scripted(
                Collections.nCopies(nodes, ""),
                shards,
                1_000_000,
                Duration.ofMinutes(15),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                100);
    }
}
