package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import larkspur.api.Topology;
import larkspur.archive.StoreAddress;
import larkspur.backup.BackupSettings;
import larkspur.backup.Restore;
import larkspur.directory.Directory;
import larkspur.directory.GroupPlacements;
import larkspur.load.v1.Exchange;
import larkspur.platform.Buckets;
import larkspur.replication.Limits;
import larkspur.testkit.KnownFailure;
import larkspur.testkit.SimulatedNetwork.Conditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Both bounds of the limit, on 24 shards with payment down. {@link Closing} holds every run to the upper one. */
class BacklogLimitTest {
    private static final int SHARDS = 24;
    private static final int LIMIT = 2400;
    private static final int ORDERS_A_SECOND = 120;
    private static final int SECONDS_TO_FILL = LIMIT / ORDERS_A_SECOND;

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.3, 1})
    void noOrderIsRefusedBeforeNineTenthsOfTheLimitHoweverBusyOneCustomerIs(double busiestShare) {
        run(3, world -> {
            List<Exchange> placings = sell(world, SECONDS_TO_FILL + 2, busiestShare);
            assertThat(beforeTheFirstRefusal(placings)).isBetween(LIMIT * 9L / 10, (long) LIMIT);
        });
    }

    /** The orders that wait for the shard's leader reach it at once, and are more than its share. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.3, 1})
    void noOrderIsRefusedEarlyIfTheSaleBeginsWithARestartOfAllNodes(double busiestShare) {
        run(3, world -> {
            // Nodes that still have the founding map don't wait as they start, so the first restart is a quick one.
            world.fleet.restartAll();
            world.simulation.runFor(Duration.ofSeconds(20));
            world.fleet.restartAll();
            List<Exchange> placings = sell(world, SECONDS_TO_FILL + 6, busiestShare);

            // Many shoppers give up while they wait, and their orders may be made although no 202 says so.
            assertThat(placings).extracting(Exchange::getProblem).contains("backlog_full");
            assertThat(moving(world) - notRefusedAfterTheFirstRefusal(placings).count())
                    .isGreaterThanOrEqualTo(LIMIT * 9L / 10);
        });
    }

    /** Orders pile up while the shard elects a leader, and in the frozen node's sockets. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void noOrderIsRefusedEarlyIfANodeFreezesAndThaws(int node) {
        run(3, world -> {
            int first = world.clients.history().size();
            sell(world, 3, 1);
            world.fleet.cluster().process(node).pause();
            sell(world, 5, 1);
            world.fleet.cluster().process(node).resume();
            sell(world, SECONDS_TO_FILL, 1);
            List<Exchange> history = world.clients.history();
            assertThat(beforeTheFirstRefusal(history.subList(first, history.size())))
                    .isBetween(LIMIT * 9L / 10, (long) LIMIT);
        });
    }

    @Test
    void onlyAShardsFirstRefusalsWaitForALoan() {
        run(3, world -> {
            assertThat(slowestRefusal(sell(world, SECONDS_TO_FILL + 2, 1))).isLessThan(Duration.ofMillis(500));
            assertThat(slowestRefusal(sell(world, 8, 1))).isLessThan(Duration.ofMillis(50));
        });
    }

    @Test
    void lendingNeedsNoDirectoryAndGoesRoundShardsThatAreDown() {
        run(12, world -> {
            List<Integer> down = GroupPlacements.nodesOf(world.fleet.newestMap().groupPlacement(Directory.GROUP));
            down.forEach(world.fleet.cluster()::kill);
            List<Exchange> placings = sell(world, SECONDS_TO_FILL + 6, 1);
            long reachable = LIMIT * (12L - down.size()) / 12;
            down.forEach(world.fleet::startIfDead);

            // An impatient shopper's order may be made although no 202 says so.
            long made = moving(world);
            long perhapsMadeLater = notRefusedAfterTheFirstRefusal(placings)
                    .filter(placing ->
                            down.stream().noneMatch(node -> placing.getNode().equals("node " + node)))
                    .count();
            assertThat(placings).extracting(Exchange::getProblem).contains("backlog_full");
            assertThat(made).isLessThanOrEqualTo(reachable);
            assertThat(made - perhapsMadeLater).isGreaterThanOrEqualTo(reachable * 9 / 10);
        });
    }

    @Test
    void aBorrowerThatIsDownLeavesTheOtherShardsTheirShares() {
        run(6, world -> {
            sell(world, SECONDS_TO_FILL, 1);
            world.providers.put(PAYMENT, "faults", "[]");
            world.simulation.runFor(Duration.ofMinutes(2));
            world.providers.put(PAYMENT, "faults", "[{'fault':'refuse'}]");
            int borrower = Buckets.shardOf(Buckets.of(world.shoppers.customers().getFirst()), SHARDS);
            List<Integer> down = GroupPlacements.nodesOf(
                    world.fleet.newestMap().groupPlacement(world.plan.groupOf("intake", borrower)));
            down.forEach(world.fleet.cluster()::kill);

            assertThat(beforeTheFirstRefusal(sell(world, 4 * SECONDS_TO_FILL, 0)))
                    .isGreaterThan(LIMIT / 2 * 9 / 10);
            down.forEach(world.fleet::startIfDead);
        });
    }

    @Test
    @ExpectedToFail(value = "Only the borrower can hand a loan back", withExceptions = KnownFailure.class)
    void aBorrowerThatGoesDownInTheOutageLeavesTheOtherShardsTheirShares() {
        AtomicLong accepted = new AtomicLong();
        run(6, world -> {
            sell(world, SECONDS_TO_FILL / 2, 1);
            int borrower = Buckets.shardOf(Buckets.of(world.shoppers.customers().getFirst()), SHARDS);
            List<Integer> down = GroupPlacements.nodesOf(
                    world.fleet.newestMap().groupPlacement(world.plan.groupOf("intake", borrower)));
            down.forEach(world.fleet.cluster()::kill);

            accepted.set(beforeTheFirstRefusal(sell(world, 4 * SECONDS_TO_FILL, 0)));
            down.forEach(world.fleet::startIfDead);
        });

        KnownFailure.of(() -> assertThat(accepted).hasValueGreaterThan(LIMIT / 2 * 9 / 10));
    }

    @Test
    void lostAndRepeatedLoansNeitherMakeNorLoseAllowance() {
        run(3, world -> {
            world.simulation.network().set(Conditions.ROUGH);
            for (int node : world.plan.founders()) {
                sell(world, 2, 0.5);
                world.fleet.cluster().kill(node);
                sell(world, 2, 0.5);
                world.fleet.startIfDead(node);
                sell(world, 2, 0.5);
            }
            world.simulation.network().set(Conditions.CALM);
            sell(world, SECONDS_TO_FILL, 0.1);
            assertThat(moving(world)).isEqualTo(LIMIT);
        });
    }

    /** A shard that has lent one of its two orders splits, so one half gets nothing. Shards with a share of one pass no loan on. */
    @Test
    void aShardThatASplitLeftWithoutAllowanceGetsItBackFromWhicheverShardHasIt() {
        run(3, 2 * SHARDS, world -> {
            Shop shop = new Shop(world);
            // A split needs providers that take fences.
            shop.heal();
            shop.idle(10);
            shop.fail("refuse authorize");
            sell(world, 2, 1);
            shop.splitTo(2 * SHARDS);
            shop.heal();
            shop.idle(120);

            assertThat(moving(world)).isZero();
            assertThat(shop.backlog("shards_backlog_full")).isZero();
        });
    }

    /** What is left of the loans is small beside the old shares, and more than the new ones. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 1})
    void bothBoundsHoldOnceTheLimitIsLoweredAfterAnOutage(double busiestShare) {
        // The sale begins as the nodes end their wait for later ones, before any shard has a leader.
        assertBothBoundsAfterLowering(busiestShare, Duration.ofSeconds(3));
    }

    @Test
    void aLoweredLimitHoldsIfAnEvenSaleBeginsAtOnce() {
        assertBothBoundsAfterLowering(0, Duration.ZERO);
    }

    @Test
    void aLoweredLimitHoldsIfASaleInASingleShardBeginsAtOnce() {
        assertBothBoundsAfterLowering(1, Duration.ZERO);
    }

    private static void assertBothBoundsAfterLowering(double busiestShare, Duration untilTheSale) {
        run(3, 100 * LIMIT, world -> {
            sell(world, 3 * SECONDS_TO_FILL, 1);
            world.providers.put(PAYMENT, "faults", "[]");
            world.simulation.runFor(Duration.ofMinutes(3));
            assertThat(moving(world)).isZero();
            world.providers.put(PAYMENT, "faults", "[{'fault':'refuse'}]");
            // All nodes restart, and would then wait for a provider that they had not seen go down.
            world.simulation.runFor(Duration.ofSeconds(5));
            world.fleet.setBacklogLimit(LIMIT);
            world.simulation.runFor(untilTheSale);

            List<Exchange> placings = sell(world, SECONDS_TO_FILL + 4, busiestShare);
            assertThat(beforeTheFirstRefusal(placings)).isGreaterThanOrEqualTo(LIMIT * 9L / 10);
            assertThat(moving(world)).isLessThanOrEqualTo(LIMIT);
        });
    }

    @Test
    void aBacklogThatIsJustUnderALoweredLimitDoesNotPassIt() {
        run(3, 100 * LIMIT, world -> {
            sell(world, SECONDS_TO_FILL - 1, 1);
            sell(world, 1, 0.9);
            world.simulation.runFor(Duration.ofSeconds(5));
            world.fleet.setBacklogLimit(LIMIT);
            world.simulation.runFor(Duration.ofSeconds(10));
            sell(world, 4, 0);

            assertThat(moving(world)).isLessThanOrEqualTo(LIMIT);
        });
    }

    @Test
    void aLimitThatIsLoweredToTheBacklogHoldsAtOnce() {
        long backlog = BeyondARestoreTest.outcome(plan(3, 100 * LIMIT), Plant.NONE, shop -> {
            shop.takeDown(PAYMENT);
            sell(shop.world, SECONDS_TO_FILL, 1);
            assertThat(FeedTest.change(shop, Map.of("backlog_limit", Integer.toString(LIMIT))))
                    .isEqualTo(new Topology.Done());

            sell(shop.world, 1, 0);
            return moving(shop.world);
        });

        assertThat(backlog).isLessThanOrEqualTo(LIMIT);
    }

    /** Each of the other shards has lent more than its new share. */
    @Test
    void aLimitFarUnderOneCustomersBacklogIsConfirmedAndHolds() {
        assertThat(acceptedAfterLowering(1, false)).isZero();
    }

    @Test
    void noOrderIsAcceptedWhileAnEvenBacklogDrainsTowardsALowerLimit() {
        assertThat(acceptedAfterLowering(0, true)).isZero();
    }

    @Test
    void noOrderIsAcceptedWhileAnUnevenBacklogDrainsTowardsALowerLimit() {
        long accepted = acceptedAfterLowering(0.6, true) + acceptedAfterLowering(1, true);

        assertThat(accepted).isZero();
    }

    @Test
    void noOrderIsAcceptedIfLeadersChangeWhileABacklogDrainsTowardsALowerLimit() {
        // About half of all seeds showed it while leaders kept the others' debts in memory.
        assertThat(LongStream.rangeClosed(1, 10)).noneMatch(seed -> acceptsWhileLeadersChange(seed, 9));
    }

    /** A debtor once kept only about 30 other shards closed. */
    @Test
    void noOrderIsAcceptedWhileManyShardsDrainTowardsALowerLimit() {
        assertThat(LongStream.rangeClosed(1, 2)).noneMatch(seed -> acceptsWhileLeadersChange(seed, 120));
    }

    @Test
    void aShardThatIsDownForbidsALowerLimitAndNotAHigherOne() {
        run(6, world -> {
            Shop shop = new Shop(world);
            List<Integer> directory =
                    GroupPlacements.nodesOf(world.fleet.newestMap().groupPlacement(Directory.GROUP));
            List<Integer> down = IntStream.range(0, SHARDS)
                    .mapToObj(shard ->
                            GroupPlacements.nodesOf(
                                            world.fleet.newestMap().groupPlacement(world.plan.groupOf("intake", shard)))
                                    .stream()
                                    .filter(node -> node != 0 && !directory.contains(node))
                                    .toList())
                    .filter(nodes -> nodes.size() >= 2)
                    .findFirst()
                    .orElseThrow();
            down.forEach(world.fleet.cluster()::kill);
            shop.idle(3);

            assertThat(FeedTest.change(shop, Map.of("backlog_limit", "2000")).toString())
                    .contains("backlog_limit is refused: shard", "does not answer");
            assertThat(FeedTest.change(shop, Map.of("backlog_limit", "3000"))).isEqualTo(new Topology.Done());
            shop.idle(1);
            List<Exchange> placings = sell(world, 2, 0);
            shop.idle(5);
            assertThat(placings).extracting(Exchange::getHttpStatus).contains(202);
            down.forEach(world.fleet::startIfDead);
        });
    }

    private static boolean acceptsWhileLeadersChange(long seed, int shards) {
        int lower = 3 * ORDERS_A_SECOND;
        return BeyondARestoreTest.outcome(seed, plan(3, shards, LIMIT), Plant.NONE, shop -> {
            World world = shop.world;
            shop.takeDown(PAYMENT);
            sell(world, 10, 0.7);
            assertThat(FeedTest.change(shop, Map.of("backlog_limit", Integer.toString(lower))))
                    .isEqualTo(new Topology.Done());
            world.providers.put(PAYMENT, "settings", "{'capacity':50}");
            shop.heal();
            shop.idle(5);

            int first = world.clients.history().size();
            for (int node : world.plan.founders()) {
                world.fleet.cluster().kill(node);
                sell(world, 1, 0);
                world.fleet.startIfDead(node);
                sell(world, 2, 0);
            }
            assertThat(shop.backlog("moving")).isGreaterThan(lower);
            return world.clients.history().stream().skip(first).anyMatch(placing -> placing.getHttpStatus() == 202);
        });
    }

    private static long acceptedAfterLowering(double busiestShare, boolean draining) {
        return BeyondARestoreTest.outcome(plan(3, 4 * LIMIT), Plant.NONE, shop -> {
            World world = shop.world;
            shop.takeDown(PAYMENT);
            sell(world, 3 * SECONDS_TO_FILL, busiestShare);
            assertThat(FeedTest.change(shop, Map.of("backlog_limit", Integer.toString(LIMIT))))
                    .isEqualTo(new Topology.Done());
            if (draining) {
                long before = moving(world);
                world.providers.put(PAYMENT, "settings", "{'capacity':100}");
                shop.heal();
                shop.idle(10);
                assertThat(moving(world)).isLessThan(before);
            }

            List<Exchange> placings = sell(world, 5, 0);
            assertThat(moving(world)).isGreaterThan(LIMIT);
            return placings.stream()
                    .filter(placing -> placing.getHttpStatus() == 202)
                    .count();
        });
    }

    @Test
    void aLimitThatIsLoweredUnderTheBacklogTakesNoOrderAndShowsWhatIsStillInForce() {
        run(3, 100 * LIMIT, world -> {
            sell(world, SECONDS_TO_FILL + 5, 0.5);
            world.simulation.runFor(Duration.ofSeconds(5));
            long backlog = moving(world);
            world.fleet.setBacklogLimit(LIMIT);
            world.simulation.runFor(Duration.ofSeconds(20));
            sell(world, 4, 0);

            assertThat(moving(world)).isEqualTo(backlog).isGreaterThan(LIMIT);
            assertThat(Closing.backlog(world).get("limit").asLong()).isEqualTo(backlog);
            assertThat(Closing.backlog(world).get("configured_limit").asLong()).isEqualTo(LIMIT);

            world.providers.put(PAYMENT, "faults", "[]");
            world.simulation.runFor(Duration.ofMinutes(3));
            assertThat(Closing.backlog(world).get("limit").asLong()).isEqualTo(LIMIT);
            world.providers.put(PAYMENT, "faults", "[{'fault':'refuse'}]");
            assertThat(beforeTheFirstRefusal(sell(world, SECONDS_TO_FILL + 2, 0.3)))
                    .isBetween(LIMIT * 9L / 10, (long) LIMIT);
        });
    }

    @Test
    void aRestoreOfLendersThatHaveForgottenTheirLoansMakesNoAllowance() {
        run(3, world -> {
            Set<String> before = beginBackup(world);
            sell(world, SECONDS_TO_FILL / 2, 1);
            int borrower = Buckets.shardOf(Buckets.of(world.shoppers.customers().getFirst()), SHARDS);

            restoreAndFill(world, file -> before.contains(file) || file.contains("/orders-" + borrower + "/"));

            assertThat(moving(world)).isEqualTo(LIMIT);
        });
    }

    @Test
    void lendersThatAreRecoveredBeforeTheirBorrowerUseNoLoanThatTheyHaveForgotten() {
        int limit = 2 * ORDERS_A_SECOND;
        long backlog = BeyondARestoreTest.outcome(plan(3, limit), Plant.NONE, shop -> {
            World world = shop.world;
            Set<String> before = beginBackup(world);
            sell(world, 1, 1);
            int borrower = Buckets.shardOf(Buckets.of(world.shoppers.customers().getFirst()), SHARDS);
            world.recoveries.leaveClosed(Set.of(borrower));
            restoreOnly(shop, file -> before.contains(file) || file.contains("/orders-" + borrower + "/"));
            shop.idle(20);

            assertThat(sell(world, 2, 0)).extracting(Exchange::getHttpStatus).contains(202);
            world.recoveries.leaveClosed(Set.of());
            shop.awaitRecovery();
            return moving(world) + shop.backlog("stuck");
        });

        assertThat(backlog).isLessThanOrEqualTo(limit);
    }

    @Test
    void aRestoreThatUndoesASplitEndsTheLoansOfItsChild() {
        run(3, world -> {
            Shop shop = new Shop(world);
            Set<String> before = beginBackup(world);
            shop.splitTo(SHARDS + 1);
            sell(world, SECONDS_TO_FILL / 2, 1);

            restoreAndFill(world, file -> before.contains(file) || !file.matches(".*/orders-(0|24)/.*"));

            assertThat(shop.get("/v1/shards").get("count").asInt()).isEqualTo(SHARDS);
            assertThat(moving(world)).isEqualTo(LIMIT);
        });
    }

    /** Returns the backup's first files. Payment then takes fences, and no orders. */
    private static Set<String> beginBackup(World world) {
        Shop shop = new Shop(world);
        shop.fail("refuse authorize");
        world.fleet.setBackup(new BackupSettings(StoreAddress.ofFolder("/backup"), Duration.ofDays(7), false));
        world.fleet.restartAll();
        shop.awaitNodes();
        shop.idle(30);
        return Set.copyOf(world.backupStore.files().keySet());
    }

    /** Restores a backup that had got only these files, lets the backlog drain, and sells more than the limit in another outage. */
    private static void restoreAndFill(World world, Predicate<String> shipped) {
        Shop shop = new Shop(world);
        restoreOnly(shop, shipped);
        shop.heal();
        shop.awaitRecovery();
        shop.await("/v1/cluster", status -> status.at("/backlog/dead_letters").asLong() == 0);
        shop.awaitRest();
        shop.takeDown(PAYMENT);
        sell(world, SECONDS_TO_FILL + 10, 0);
    }

    private static void restoreOnly(Shop shop, Predicate<String> shipped) {
        World world = shop.world;
        shop.idle(3);
        world.backupStore.files().keySet().removeIf(shipped.negate());
        // A segment that was never shipped was never noted either.
        world.backupStore.files().keySet().removeIf(file -> file.contains("/end/note"));
        world.backups.restoreFromStore(Restore.Choice.LATEST);
    }

    private static void run(int nodes, Consumer<World> script) {
        run(nodes, LIMIT, script);
    }

    private static Plan plan(int nodes, int limit) {
        return plan(nodes, SHARDS, limit);
    }

    private static Plan plan(int nodes, int shards, int limit) {
        return Plan.scripted(
                Collections.nCopies(nodes, ""),
                shards,
                limit,
                Duration.ofMinutes(15),
                Duration.ofSeconds(1),
                // So many groups would fill a small log before any checkpoint.
                shards > SHARDS ? Limits.PRODUCTION : Plan.SMALL_LOG,
                500);
    }

    private static void run(int nodes, int limit, Consumer<World> script) {
        SeedsTest.assertPassed(Run.of(1, plan(nodes, limit), Plant.NONE, world -> {
            world.providers.put(PAYMENT, "faults", "[{'fault':'refuse'}]");
            world.simulation.runFor(Duration.ofSeconds(5));
            script.accept(world);
            world.providers.put(PAYMENT, "faults", "[]");
        }));
    }

    private static List<Exchange> sell(World world, int seconds, double busiestShare) {
        Dice dice = world.dice();
        List<String> customers = world.shoppers.customers();
        List<Exchange> history = world.clients.history();
        int first = history.size();
        for (int order = 0; order < seconds * ORDERS_A_SECOND; order++) {
            String customer = dice.chance(busiestShare) ? customers.getFirst() : dice.pick(customers);
            world.clients.shop(world.shoppers.newOrder(customer), _ -> {});
            world.simulation.runFor(Duration.ofSeconds(1).dividedBy(ORDERS_A_SECOND));
        }
        return List.copyOf(history.subList(first, history.size()));
    }

    private static long beforeTheFirstRefusal(List<Exchange> placings) {
        assertThat(placings).extracting(Exchange::getProblem).contains("backlog_full");
        return placings.stream()
                .takeWhile(placing -> !placing.getProblem().equals("backlog_full"))
                .filter(placing -> placing.getHttpStatus() == 202)
                .count();
    }

    private static Stream<Exchange> notRefusedAfterTheFirstRefusal(List<Exchange> placings) {
        return placings.stream()
                .dropWhile(placing -> !placing.getProblem().equals("backlog_full"))
                .filter(placing -> !placing.getProblem().equals("backlog_full"));
    }

    private static Duration slowestRefusal(List<Exchange> placings) {
        return placings.stream()
                .filter(placing -> placing.getProblem().equals("backlog_full"))
                .map(placing -> Duration.of(placing.getAnsweredMicros() - placing.getSentMicros(), ChronoUnit.MICROS))
                .max(Duration::compareTo)
                .orElseThrow();
    }

    private static long moving(World world) {
        return Closing.backlog(world).get("moving").asLong();
    }
}
