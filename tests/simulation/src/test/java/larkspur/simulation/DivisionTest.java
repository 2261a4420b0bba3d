package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.replication.Store;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Splits of a shard whose cancelled orders are each still owed a note to payment, which no count of the backlog shows. */
class DivisionTest {
    private static final int STUCK = 100;

    /** The leaders that have committed a step of a division, and have more to take. */
    private final List<Store> dividing = new ArrayList<>();

    private int mostDeletesInAnEntry;
    private long rowsScanned;

    @Test
    void aSplitWaitsWhileManyCallsAreQueuedForOrdersThatAreFinal() {
        run(31_000, shop -> {
            rowsScanned = 0;
            shop.askForShards(2);

            assertThat(shop.sell(4)).extracting(Exchange::getHttpStatus).containsOnly(202);
            assertThat(shop.get("/v1/shards").get("waits_for").asString())
                    .isEqualTo("its queued calls and events to drain");
            // Counting them again and again would slow their drain.
            assertThat(rowsScanned).isLessThan(60_000);
            shop.heal();
            shop.idle(60);
            shop.awaitShards(2);
        });
    }

    /** The bug strikes always, or in one half and not in the other. The judge then wants each shard's counts to end at zero. */
    @ParameterizedTest
    @ValueSource(doubles = {1, 0.5})
    void ordersThatASplitCannotReadAreCountedByTheirOwnHalf(double share) {
        Shop.run(Shop.small(Duration.ofMinutes(5), Duration.ofSeconds(1), 3), Plant.NONE, shop -> {
            shop.place(1);
            shop.idle(1);
            shop.fail("refuse capture");
            for (int order = 0; order < 10; order++) {
                shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER));
            }
            shop.idle(1);
            shop.world.fleet.poison().set("intake", share);

            shop.splitTo(2);
            shop.world.fleet.poison().set("intake", 0);
            shop.idle(1);

            assertThat(shop.world.fleet.leaders().withOpenCounts())
                    .containsExactly("Shard 1 still counts unfinished orders: [0, 0, 0, 0, 0, 0, 0, 10]");
            shop.heal();
        });
    }

    @Test
    void queuedCallsAreDividedInSmallEntriesAndAPowerCutBetweenThemMiscountsNothing() {
        run(9000, shop -> {
            JsonNode backlog = shop.get("/v1/cluster").get("backlog");
            shop.askForShards(2);
            awaitStepInBothHalves(shop);

            shop.cutPower(() -> {});
            shop.awaitShards(2);

            assertThat(mostDeletesInAnEntry).isBetween(1, 2000);
            assertThat(shop.backlog("stuck")).isEqualTo(STUCK);
            assertThat(shop.get("/v1/cluster").get("backlog")).isEqualTo(backlog);
            shop.heal();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyFromWithinADivisionClosesThoughItsFirstLeadersOnlyTookAStep(boolean providersAreDown) {
        run(9000, shop -> {
            Fleet fleet = shop.world.fleet;
            shop.askForShards(2);
            awaitStepInBothHalves(shop);
            Backups.Copy undivided = shop.world.backups.take();
            shop.heal();
            shop.awaitShards(2);
            List<Exchange> later = shop.place(20);
            shop.awaitRest();

            shop.world.recoveries.stayAway();
            shop.world.backups.rollBack(
                    undivided, providersAreDown ? () -> shop.takeDown(Provider.values()) : () -> {});
            awaitStepInBothHalves(shop);
            int leader = fleet.inService().stream()
                    .filter(node -> fleet.leaders().leads(node, shop.world.plan.groupOf("intake", 0)))
                    .findFirst()
                    .orElseThrow();
            fleet.cluster().process(leader).pause();
            shop.idle(5);
            fleet.cluster().process(leader).resume();
            if (providersAreDown) {
                shop.idle(10);
                assertThat(later)
                        .extracting(placed -> shop.readOnce(placed.getOrders(0)).getHttpStatus())
                        .containsOnly(503);
                shop.heal();
                shop.idle(5);
            }

            assertThat(fleet.closures().closedShards()).containsExactly(0, 1);
            shop.world.recoveries.attend();
            shop.awaitRecovery();
        });
    }

    private void awaitStepInBothHalves(Shop shop) {
        dividing.clear();
        shop.world.simulation.runUntil(() -> dividing.stream().distinct().count() == 2, Duration.ofMinutes(1));
    }

    /** Plays the script once so many orders are stuck, and all but a few of them cancelled. Payment takes fences, and no calls. */
    private void run(int orders, Consumer<Shop> script) {
        Plant watch = new Plant() {
            @Override
            public Store store(Store store, Loop loop) {
                return new Watched(store);
            }
        };
        Shop.run(Shop.small(Duration.ofSeconds(3), Duration.ofSeconds(1), 1000), watch, shop -> {
            World world = shop.world;
            shop.fail("refuse authorize", "refuse void");
            List<SeenOrder> placed = new ArrayList<>();
            for (int order = 0; order < orders; order++) {
                place(world, world.shoppers.newOrder(world.shoppers.customers().get(1 + order % 999)), placed);
                world.simulation.runFor(Duration.ofNanos(500_000));
            }
            world.simulation.runUntil(() -> placed.size() == orders, Duration.ofMinutes(1));
            shop.awaitRest();
            for (SeenOrder order : placed.subList(STUCK, orders)) {
                cancel(world, order);
                world.simulation.runFor(Duration.ofNanos(500_000));
            }
            shop.await("/v1/cluster", status -> status.at("/backlog/stuck").asLong(0) == STUCK);
            shop.awaitRest();
            script.accept(shop);
        });
    }

    private static void place(World world, Exchange.Builder order, List<SeenOrder> placed) {
        world.clients.shop(order, answer -> {
            if (!placed.addAll(answer.getOrdersList())) {
                place(world, order, placed);
            }
        });
    }

    private static void cancel(World world, SeenOrder order) {
        world.clients.cancel(order, answer -> {
            if (answer.getHttpStatus() != 202) {
                cancel(world, order);
            }
        });
    }

    private final class Watched extends SameStore {
        private final boolean undivided = lastFork().isPresent() && hasSplit();
        private int deletes;

        Watched(Store store) {
            super(store);
        }

        private boolean hasSplit() {
            return Objects.requireNonNull(Closures.fenceIn(this)).hasSplit();
        }

        @Override
        public void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor) {
            super.scan(from, to, (key, row) -> {
                rowsScanned++;
                return visitor.test(key, row);
            });
        }

        @Override
        public void delete(ByteString key) {
            super.delete(key);
            if (undivided && deletes++ == 0) {
                whenCommitted(() -> {
                    mostDeletesInAnEntry = Math.max(mostDeletesInAnEntry, deletes);
                    deletes = 0;
                    if (hasSplit()) {
                        dividing.add(this);
                    }
                });
            }
        }
    }
}
