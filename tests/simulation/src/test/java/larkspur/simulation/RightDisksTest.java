package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Buckets;
import larkspur.replication.GroupId;
import larkspur.simulators.Provider;
import larkspur.testkit.KnownFailure;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Nodes start on old folders, and their shard does not open. An operator then mounts the right disks. The shard must open by itself, with every
 * order, and the judges allow nothing for that start.
 */
class RightDisksTest {
    private static final GroupId FIRST = new GroupId("orders", 0);
    private static final GroupId SECOND = new GroupId("orders", 1);

    /** The order is the last entry on the right disks, so they don't know that it has committed. */
    @Test
    void theLastOrderOutlivesAStartWithTheOneDiskThatLackedIt() {
        run(3, 1, play -> {
            play.order();
            Backups.Copy old = play.copy();
            play.order();
            play.shop.awaitRest();
            play.kill(play.home.get(2));
            play.orderJustBeforeAPowerCut();
            Backups.Copy right = play.copy();

            play.startOn(old, play.home.subList(0, 2));
            play.assertClosed();
            play.startOn(right, play.home.subList(0, 2));
        });
    }

    /** After some seconds the others have held elections. After a minute the map says that the node is lost. */
    @ParameterizedTest
    @CsvSource({"3, 0, 0", "3, 0, 3", "3, 2, 3", "3, 0, 70", "4, 0, 2", "4, 2, 8", "6, 2, 2", "6, 0, 8"})
    void aShardOpensBesideOthersThatHavePassed(int nodes, int lagging, int secondsAway) {
        run(nodes, 6, play -> {
            play.order();
            Backups.Copy old = play.copy();
            play.kill(play.home.get(lagging));
            play.shop.idle(secondsAway);
            play.order();
            play.order();
            play.shop.idle(1);
            Backups.Copy right = play.copy();
            List<Integer> others = new ArrayList<>(play.home);
            others.remove(/* index */ lagging);

            play.startOn(old, others);
            play.assertServesNothing();
            play.startOn(right, others);
        });
    }

    /** A shard that passed on three old folders would have gone on there, so those cases have no second shard on the same nodes. */
    @ParameterizedTest
    @CsvSource({"3, 6, 2, 0", "3, 6, 2, 1", "3, 6, 2, 2", "6, 2, 3, 0", "6, 2, 2, 0"})
    void allThreeFoldersAreOld(int nodes, int shards, int putRight, int powerCutsSince) {
        run(nodes, shards, play -> {
            play.order();
            Backups.Copy old = play.copy();
            for (int cut = 0; cut < powerCutsSince; cut++) {
                play.shop.cutPower(() -> {});
                play.order();
            }
            play.order();
            play.shop.idle(1);
            Backups.Copy right = play.copy();

            play.startOn(old, play.home);
            play.assertServesNothing();
            play.startOn(right, play.home.subList(0, putRight));
        });
    }

    @Test
    void theRightDisksAreMountedOneAtATime() {
        run(3, 1, play -> {
            play.order();
            Backups.Copy old = play.copy();
            play.kill(play.home.get(2));
            play.orderJustBeforeAPowerCut();
            Backups.Copy right = play.copy();
            play.startOn(old, play.home.subList(0, 2));
            play.assertClosed();

            for (int node : play.home.subList(0, 2)) {
                play.kill(node);
                play.putBack(right, List.of(node));
                play.fleet.startIfDead(node);
                play.shop.idle(20);
            }
        });
    }

    /** The start is neither passed nor refused, and it makes no difference how often it is repeated. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void noWitnessAnswersTheStartOnOldFolders(int starts) {
        run(3, 1, play -> {
            play.order();
            Backups.Copy old = play.copy();
            play.kill(play.home.get(2));
            play.orderJustBeforeAPowerCut();
            Backups.Copy right = play.copy();

            play.shop.takeDown(Provider.values());
            for (int start = 0; start < starts; start++) {
                play.startOn(old, start == 0 ? play.home.subList(0, 2) : List.of());
                play.assertServesNothing();
            }
            play.fleet.inService().forEach(play::kill);
            play.shop.heal();
            play.startOn(right, play.home.subList(0, 2));
        });
    }

    /** The first right disk alone proves nothing, and no witness says yet that the start is wrong. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theRightDisksAreMountedOneAtATimeWhileNoWitnessAnswers(int mounted) {
        run(3, 1, play -> {
            play.order();
            Backups.Copy old = play.copy();
            play.shop.awaitRest();
            play.kill(play.home.get(2));
            play.orderJustBeforeAPowerCut(Duration.ofMillis(5));
            Backups.Copy right = play.copy();
            play.shop.takeDown(Provider.values());
            play.startOn(old, play.home.subList(0, 2));

            for (int node : play.home.subList(0, mounted)) {
                play.kill(node);
                play.putBack(right, List.of(node));
                play.fleet.startIfDead(node);
                play.shop.idle(20);
            }
            play.shop.heal();
            play.shop.idle(30);
        });
    }

    /**
     * The first node answers the gates of a start, and sees none of its entries. A start on old folders then leaps to the same term, and writes
     * as far as the order. The directory's nodes are down, or its era would tell the two apart.
     */
    @Test
    void twoStartsInTheSameTermAreToldApart() {
        run(6, 2, SECOND, play -> {
            int first = play.home.getFirst();
            List<Integer> others = play.home.subList(1, 3);
            play.order();
            play.shop.awaitRest();
            Backups.Copy old = play.copy();
            play.startShardAloneOn(old, List.of());
            play.shop.world.simulation.runUntil(
                    () -> others.stream().allMatch(play::hasHeardItsPeers), Duration.ofMinutes(1));
            play.kill(first);
            play.shop.idle(15);
            play.order();
            Backups.Copy right = play.copy();

            play.shop.takeDown(Provider.values());
            play.startShardAloneOn(old, others);
            play.shop.idle(120);
            play.home.forEach(play::kill);
            play.shop.heal();
            play.startOn(right, others);
        });
    }

    /** The idle shard passes on the old folders, since no witness has heard of its last order. */
    @Test
    @ExpectedToFail(value = "One contradicted replica stops its whole node", withExceptions = KnownFailure.class)
    void theRightDisksStartThoughAnIdleShardHasPassedOnTheOldFolders() {
        Shop shop = BeyondARestoreTest.outcome(plan(3, 2), Plant.NONE, opened -> opened);
        shop.world.recoveries.stayAway();
        Play play = new Play(shop, FIRST);
        List<Integer> two = play.home.subList(0, 2);
        play.order();
        shop.awaitRest();
        Backups.Copy old = play.copy();
        play.kill(play.home.get(2));
        play.order();
        shop.takeDown(Provider.values());
        new Play(shop, SECOND).order();
        two.forEach(play::kill);
        shop.heal();
        Backups.Copy right = play.copy();
        play.startOn(old, two);
        play.assertClosed();

        KnownFailure.of(() -> play.startOn(right, two));
    }

    @Test
    @ExpectedToFail(value = "The idle shard has taken a new fence there", withExceptions = KnownFailure.class)
    void anIdleShardOpensOnTheRightDisksAfterThreeOldFolders() {
        Shop shop = BeyondARestoreTest.outcome(plan(3, 2), Plant.NONE, opened -> opened);
        shop.world.recoveries.stayAway();
        Play play = new Play(shop, FIRST);
        play.order();
        shop.awaitRest();
        Backups.Copy old = play.copy();
        play.order();
        Backups.Copy right = play.copy();
        play.startOn(old, play.home);
        play.assertClosed();

        play.startOn(right, play.home);

        assertThat(play.fleet.closures().closedShards()).doesNotContain(0);
        KnownFailure.of(() -> assertThat(play.fleet.closures().closedShards()).isEmpty());
    }

    private static Plan plan(int nodes, int shards) {
        return Plan.scripted(
                Collections.nCopies(nodes, ""),
                shards,
                1000,
                Duration.ofMinutes(15),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                60);
    }

    private static void run(int nodes, int shards, Consumer<Play> script) {
        run(nodes, shards, FIRST, script);
    }

    private static void run(int nodes, int shards, GroupId shard, Consumer<Play> script) {
        Shop.run(plan(nodes, shards), Plant.NONE, shop -> {
            shop.world.recoveries.stayAway();
            Play play = new Play(shop, shard);
            script.accept(play);
            shop.awaitNodes();

            assertThat(shop.world.fleet.closures().closedShards()).isEmpty();
            assertThat(play.orders)
                    .allSatisfy(
                            order -> assertThat(shop.read(order).getCharge()).isEqualTo("charged"));
        });
    }

    /** Places orders in one shard, and changes its nodes' disks. */
    private static final class Play {
        final Shop shop;
        final Fleet fleet;
        /** The shard's nodes, its leader first. */
        final List<Integer> home;

        final List<SeenOrder> orders = new ArrayList<>();
        private final GroupId shard;
        private final String customer;

        Play(Shop shop, GroupId shard) {
            this.shard = shard;
            this.shop = shop;
            this.fleet = shop.world.fleet;
            this.home = fleet.newestMap().groupPlacement(shard).getTargetList();
            this.customer = shop.world.shoppers.customers().stream()
                    .filter(each ->
                            fleet.newestMap().shardMap().rangeOf(shard.shard()).contains(Buckets.of(each)))
                    .findFirst()
                    .orElseThrow();
        }

        void order() {
            Exchange placed = shop.ask(shop.world.shoppers.newOrder(customer));
            orders.add(placed.getOrders(0));
            shop.idle(1);
        }

        /** The witnesses hear of the order by its call, which is answered too late to be written down. */
        void orderJustBeforeAPowerCut() {
            orderJustBeforeAPowerCut(Duration.ofMillis(250));
        }

        void orderJustBeforeAPowerCut(Duration ahead) {
            shop.world.providers.put(
                    Provider.PAYMENT, "faults", "[{'fault':'slow','operation':'authorize','delay_ms':900}]");
            orders.add(shop.ask(shop.world.shoppers.newOrder(customer)).getOrders(0));
            shop.world.simulation.runFor(ahead);
            fleet.inService().forEach(this::kill);
            shop.idle(2);
            shop.heal();
        }

        Backups.Copy copy() {
            return shop.world.backups.take();
        }

        boolean hasHeardItsPeers(int node) {
            return fleet.cluster().stores(node).status().stream()
                    .anyMatch(replica ->
                            replica.id().equals(shard) && replica.waitingFor().isEmpty());
        }

        void kill(int node) {
            fleet.cluster().kill(node);
        }

        /** Stops every node, gives these their disks of the copy, and starts all. */
        void startOn(Backups.Copy copy, List<Integer> nodes) {
            stopAndPutBack(copy, nodes);
            fleet.inService().forEach(fleet::startIfDead);
            shop.idle(20);
        }

        void startShardAloneOn(Backups.Copy copy, List<Integer> nodes) {
            stopAndPutBack(copy, nodes);
            home.forEach(fleet::startIfDead);
        }

        private void stopAndPutBack(Backups.Copy copy, List<Integer> nodes) {
            fleet.inService().forEach(this::kill);
            shop.idle(5);
            putBack(copy, nodes);
        }

        void putBack(Backups.Copy copy, List<Integer> nodes) {
            shop.world.story.tell("nodes " + nodes + " get other disks");
            fleet.closures().noteRestore();
            fleet.leaders()
                    .forgetTerms(IntStream.range(0, fleet.all().size())
                            .filter(node -> !fleet.isAlive(node))
                            .boxed()
                            .toList());
            nodes.forEach(node -> fleet.putBack(node, copy.disks().get(node), false));
        }

        void assertClosed() {
            assertThat(fleet.closures().closedShards()).containsExactly(0);
        }

        void assertServesNothing() {
            assertThat(shop.readOnce(orders.getLast()).getHttpStatus()).isEqualTo(503);
        }
    }
}
