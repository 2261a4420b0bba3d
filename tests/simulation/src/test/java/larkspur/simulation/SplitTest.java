package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import larkspur.api.Topology;
import larkspur.load.v1.Exchange;
import larkspur.platform.Buckets;
import larkspur.platform.ShardMap;
import larkspur.replication.GroupId;
import larkspur.simulators.Provider;
import larkspur.spi.v1.RecoveryReport.Phase;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Each run ends with every promise judged, and with the backlog's counts compared with the orders. */
class SplitTest {
    private static final Plan ONE_SHARD = Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 30);

    @Test
    void ordersGoOnWhileThreeShardsBecomeTwelveAndOldKeysFindTheirOrders() {
        Shop.run(shop -> {
            List<Exchange> before = shop.sell(2);
            shop.askForShards(12);
            List<Exchange> during = shop.sell(15);

            assertThat(shop.get("/v1/topology").get("shards")).hasSize(12);
            assertThat(during)
                    .allMatch(placing -> placing.getHttpStatus() == 202
                            && placing.getAnsweredMicros() - placing.getSentMicros() < 1_000_000);
            assertKeysFindTheirOrders(shop, before);
        });
    }

    @Test
    void aSplitWaitsForNoTimerOfRaft() {
        Shop.run(shop -> {
            shop.sell(1);
            shop.askForShards(6);
            List<Exchange> during = shop.sell(4);

            assertThat(shop.get("/v1/topology").get("shards")).hasSize(6);
            assertThat(during.stream()
                            .mapToLong(placing -> placing.getAnsweredMicros() - placing.getSentMicros())
                            .max()
                            .orElseThrow())
                    .isLessThan(50_000);
        });
    }

    @Test
    void aNewShardAcceptsWithinTwoSecondsThoughItsFirstFenceRequestHangs() {
        List<Exchange> during = new ArrayList<>();
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(10), 10_000), Plant.NONE, shop -> {
            shop.sell(1);
            shop.askForShards(2);
            awaitFork(shop);
            shop.fail("hang fence");
            during.addAll(shop.sell(4));
            shop.heal();
            shop.awaitShards(2);
        });

        assertThat(during).extracting(Exchange::getHttpStatus).containsOnly(202);
        long slowestMicros = during.stream()
                .mapToLong(placing -> placing.getAnsweredMicros() - placing.getSentMicros())
                .max()
                .orElseThrow();
        assertThat(slowestMicros).isLessThan(2_000_000);
    }

    @Test
    void aBacklogAndItsDeadLettersAreDividedAndNoneIsCountedTwice() {
        Shop.run(shop -> {
            shop.fail("refuse reserve");
            shop.sell(3);
            shop.await("/v1/cluster", status -> status.at("/backlog/moving").asLong(1) == 0);
            JsonNode backlog = shop.get("/v1/cluster").get("backlog");
            assertThat(backlog.get("dead_letters").asLong()).isGreaterThan(100);

            shop.splitTo(7);

            assertThat(shop.get("/v1/cluster").get("backlog")).isEqualTo(backlog);
            shop.askForShards(12);
            shop.sell(6);
            shop.heal();
        });
    }

    @Test
    void aFinishedJobKeepsItsCountsAndEachActionIsListedOnce() {
        Shop.run(shop -> {
            shop.takeDown(Provider.PAYMENT);
            List<Exchange> placings = shop.place(30);
            shop.await("/v1/cluster", status -> status.at("/backlog/stuck").asLong(0) == 30);
            shop.heal();
            shop.read(placings.subList(0, 10)).forEach(order -> shop.intervene("replay", order));
            String job =
                    "/v1/replays/" + shop.post("/v1/replays", "{}").get("id").asString();
            JsonNode finished =
                    shop.await(job, state -> state.get("state").asString().equals("finished"));
            JsonNode actions = shop.get("/v1/actions");

            shop.splitTo(6);

            assertThat(shop.get(job)).isEqualTo(finished);
            JsonNode after = shop.get("/v1/actions");
            assertThat(after.withArrayProperty("actions").remove(0).path("verb").asString())
                    .isEqualTo("split");
            assertThat(after).isEqualTo(actions);
        });
    }

    @Test
    void aCursorAndAPreviewFromBeforeASplitStillCoverEachLetterOnce() {
        Shop.run(shop -> {
            shop.takeDown(Provider.PAYMENT);
            shop.place(90);
            shop.await("/v1/cluster", status -> status.at("/backlog/stuck").asLong(0) == 90);
            shop.heal();
            String preview =
                    shop.post("/v1/replays?dry_run=true", "{}").get("preview").asString();
            List<String> listed = new ArrayList<>();
            String cursor = "";
            for (int shards = 4; listed.isEmpty() || !cursor.isEmpty(); shards += 2) {
                JsonNode page = shop.get("/v1/dead-letters?limit=20&cursor=" + cursor);
                listed.addAll(page.findValuesAsString("order"));
                cursor = page.get("next_cursor").stringValueOpt().orElse("");
                shop.splitTo(shards);
            }

            assertThat(listed).hasSize(90).doesNotHaveDuplicates();
            assertThat(shop.post("/v1/replays", "{\"preview\":\"" + preview + "\"}")
                            .get("matched")
                            .asInt())
                    .isEqualTo(90);
        });
    }

    @Test
    void aJobMatchesNoMoreThanItsPreviewThoughEachHalfOfASplitHasLaterLetters() {
        Shop.run(shop -> {
            shop.takeDown(Provider.PAYMENT);
            shop.place(20);
            shop.await("/v1/cluster", status -> status.at("/backlog/stuck").asLong(0) == 20);
            String preview =
                    shop.post("/v1/replays?dry_run=true", "{}").get("preview").asString();
            shop.place(100);
            shop.await("/v1/cluster", status -> status.at("/backlog/stuck").asLong(0) == 120);
            shop.heal();
            shop.splitTo(6);

            JsonNode started = shop.post("/v1/replays", "{\"preview\":\"" + preview + "\"}");
            JsonNode finished = shop.await(
                    "/v1/replays/" + started.get("id").asString(),
                    job -> job.get("state").asString().equals("finished"));

            assertThat(List.of(started.get("matched"), finished.get("matched"), finished.get("done")))
                    .map(JsonNode::asInt)
                    .containsOnly(20);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 40})
    void aNodeThatMissesASplitKeepsNoReplicaThatTheMapHasTakenFromIt(int secondsCut) {
        Plan sixNodes = Plan.scripted(
                Collections.nCopies(6, ""),
                1,
                1000,
                Duration.ofMinutes(15),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                30);
        Shop.run(sixNodes, Plant.NONE, shop -> {
            Fleet fleet = shop.world.fleet;
            shop.place(20);
            List<Integer> nodes = fleet.newestMap()
                    .groupPlacement(sixNodes.groupOf("intake", 0))
                    .getTargetList();
            int follower = nodes.getLast();
            shop.world.simulation.network().cut(nodes.getFirst(), follower);
            shop.world.simulation.network().cut(follower, nodes.getFirst());
            shop.askForShards(3);
            shop.idle(secondsCut);
            assertThat(fleet.map(follower).shardMap().count()).isEqualTo(3);
            shop.world.simulation.network().heal();
            shop.idle(60);

            assertThat(fleet.replicas(follower))
                    .allMatch(replica -> fleet.newestMap()
                            .groupPlacement(replica.id())
                            .getTargetList()
                            .contains(follower));
            assertThat(fleet.isReady(follower)).isTrue();
        });
    }

    @Test
    void aSplitWaitsForAProviderThatIsDownAndSaysSo() {
        Shop.run(shop -> {
            shop.sell(1);
            shop.takeDown(Provider.WAREHOUSE);
            shop.askForShards(4);

            assertThat(shop.sell(4)).allMatch(placing -> placing.getHttpStatus() == 202);
            assertThat(shop.get("/v1/shards").get("waits_for").asString()).isEqualTo("the providers to answer");
            shop.heal();
            shop.awaitShards(4);
        });
    }

    @Test
    void aShardTakesOrdersThroughAnOutageAfterAPowerCutInItsSplit() {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 11_010), Plant.NONE, shop -> {
            shop.world.fleet.leaders().onSplitStep(_ -> shop.takeDown(Provider.PAYMENT));
            shop.askForShards(2);
            shop.idle(1);
            shop.cutPower(() -> shop.world.fleet.leaders().onSplitStep(_ -> {}));

            assertThat(shop.sell(55)).extracting(Exchange::getHttpStatus).containsOnly(202);

            assertThat(shop.backlog("moving")).isGreaterThan(10_900);
            shop.heal();
            shop.awaitShards(2);
        });
    }

    @Test
    void aCopyFromWithinASplitClosesThoughOnlyTheChildHasCalledSince() {
        Shop.run(ONE_SHARD, Plant.NONE, shop -> {
            Backups.Copy splitting = copyWithinASplit(shop);
            shop.awaitShards(2);
            Exchange placing = placeInTheChild(shop);
            shop.awaitRest();

            shop.world.backups.rollBack(splitting, () -> {});
            shop.awaitRecovery();

            assertKeysFindTheirOrders(shop, List.of(placing));
        });
    }

    @Test
    void aChildThatNeverRanFindsTheOrdersOfACopyThatGaveTheSplitUp() {
        Shop.run(ONE_SHARD, new AbsentWitnesses(), shop -> {
            Backups.Copy splitting = copyWithinASplit(shop);
            awaitFork(shop);
            shop.takeDown(Provider.values());
            shop.awaitShards(2);
            Backups.Copy forked = shop.world.backups.take();
            shop.world.backups.rollBackUnheard(splitting, () -> shop.takeDown(Provider.WAREHOUSE));
            shop.awaitNodes();
            List<Exchange> placings = shop.place(20);
            shop.idle(3);
            assertThat(shop.executed()).contains("authorize");

            shop.world.backups.rollBack(forked, shop::heal);
            shop.awaitRecovery();

            assertKeysFindTheirOrders(shop, placings);
        });
    }

    @Test
    void aChildRecoversFromAnUnsplitTwinThoughItsParentStaysClosed() {
        Shop.run(ONE_SHARD, Plant.NONE, shop -> {
            shop.place(1);
            shop.awaitRest();
            Backups.Copy whole = shop.world.backups.take();
            shop.splitTo(2);
            shop.awaitRest();
            shop.world.recoveries.stayAway();
            Fleet twin = shop.world.backups.startTwin(whole, true);
            Recoveries twinsOperator = new Recoveries(shop.world, twin);
            shop.idle(15);
            assertThat(twinsOperator.reports().getLast().getPhase()).isEqualTo(Phase.OPEN);
            twinsOperator.stayAway();
            shop.world.backups.stopTwin(twin);
            shop.world.recoveries.leaveClosed(Set.of(0));
            shop.world.recoveries.attend();

            shop.idle(15);

            assertThat(shop.world.recoveries.reports().getLast().getPhase()).isEqualTo(Phase.OPEN);
            assertThat(shop.world.fleet.closures().closedShards()).containsExactly(0);
            shop.world.recoveries.leaveClosed(Set.of());
            shop.awaitRecovery();
            assertKeysFindTheirOrders(shop, List.of(placeInTheChild(shop)));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void bothHalvesServeThoughANodeDiesAsTheShardForks(int victim) {
        Shop.run(shop -> {
            shop.sell(3);
            shop.askForShards(4);
            awaitFork(shop);
            shop.world.fleet.cluster().losePower(victim);
            shop.idle(4);

            assertThat(shop.world.fleet.leaders().shards()).isEqualTo(4);
            assertThat(shop.place(60)).allMatch(placing -> placing.getHttpStatus() == 202);
            shop.world.fleet.startIfDead(victim);
        });
    }

    /** A stand-in gets no rows, and so no child. Until the map has that child, nothing else could open it after a restart. */
    @ParameterizedTest
    @ValueSource(ints = {2000, 2500, 3000})
    void aShardThatGetsAStandInWithinItsSplitDoesNotFork(int askedAfterMillis) {
        Duration second = Duration.ofSeconds(1);
        Plan plan = Plan.scripted(
                List.of("", "", "", ""), 1, 1000, Duration.ofMinutes(15), second, SimulatedCluster.SMALL, 30);
        Shop.run(plan, Plant.NONE, shop -> {
            shop.idle(10);
            Fleet fleet = shop.world.fleet;
            GroupId parent = new GroupId("orders", 0);
            int victim = fleet.newestMap().groupPlacement(parent).getTarget(2);
            fleet.cluster().losePower(victim);
            shop.world.simulation.runFor(Duration.ofMillis(askedAfterMillis));
            fleet.leaders().onSplitStep(_ -> shop.takeDown(Provider.PAYMENT));
            shop.askForShards(2);
            shop.world.simulation.runUntil(
                    () -> fleet.newestMap().groupPlacement(parent).getRecorded().getLearnersCount() > 0,
                    Duration.ofMinutes(1));
            fleet.leaders().onSplitStep(_ -> {});
            shop.heal();
            shop.idle(5);

            assertThat(shop.world.story.counts()).doesNotContainKey("forks begun");
            fleet.startIfDead(victim);
            shop.awaitShards(2);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void bothHalvesServeThoughOneNodeIsLateForTheForkAndAnotherDies(int victim) {
        Shop.run(shop -> {
            shop.sell(1);
            shop.askForShards(4);
            awaitFork(shop);
            shop.world.fleet.cluster().process(2).pause();
            shop.idle(2);
            shop.world.fleet.cluster().losePower(victim);
            shop.world.fleet.cluster().process(2).resume();
            shop.idle(6);

            assertThat(shop.place(60)).allMatch(placing -> placing.getHttpStatus() == 202);
            shop.world.fleet.startIfDead(victim);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 11, 14, 80})
    void bothHalvesServeThoughTheirNodesLosePowerAndADiskBeforeTheMapHasTheChild(int millisAfterFork) {
        Plan sixNodes = Plan.scripted(
                Collections.nCopies(6, ""),
                6,
                1000,
                Duration.ofMinutes(15),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                70);
        GroupId parent = sixNodes.groupOf("intake", 1);
        Shop.run(sixNodes, Plant.NONE, shop -> {
            Fleet fleet = shop.world.fleet;
            shop.awaitNodes();
            shop.splitTo(7);
            shop.idle(20);
            List<Integer> nodes = fleet.newestMap().groupPlacement(parent).getTargetList();
            shop.askForShards(8);
            shop.world.simulation.runUntil(
                    () -> fleet.leaders().mostShardsBy(Long.MAX_VALUE) == 8, Duration.ofMinutes(1));
            shop.world.simulation.runFor(Duration.ofMillis(millisAfterFork));
            nodes.forEach(fleet.cluster()::losePower);
            shop.idle(1);
            fleet.cluster().disk(nodes.getFirst()).wipe();
            nodes.stream().skip(1).forEach(fleet::startIfDead);
            shop.idle(70);
            // The emptied node stays only until the parent can replace it, and so never reads of the fork.
            fleet.startIfDead(nodes.getFirst());
            shop.world.simulation.runUntil(
                    () -> nodes.stream()
                            .skip(1)
                            .flatMap(node -> fleet.replicas(node).stream())
                            .filter(replica -> replica.id().equals(parent))
                            .noneMatch(replica -> replica.waitingFor().contains(nodes.getFirst())),
                    Duration.ofMinutes(1));
            fleet.cluster().losePower(nodes.getFirst());
            shop.idle(70);

            fleet.startIfDead(nodes.getFirst());

            shop.awaitShards(8);
            shop.awaitNodes();
            assertThat(shop.place(60)).allMatch(placing -> placing.getHttpStatus() == 202);
        });
    }

    @Test
    void copiesFromBeforeAndAfterASplitEachFindTheOrdersThatTheOtherHasTaken() {
        Shop.run(shop -> {
            List<Exchange> placings = new ArrayList<>(shop.place(20));
            shop.awaitRest();
            Backups.Copy whole = shop.world.backups.take();
            shop.splitTo(8);
            Backups.Copy split = shop.world.backups.take();
            for (Backups.Copy copy : List.of(whole, split, whole)) {
                placings.addAll(shop.place(40));
                shop.awaitRest();

                shop.world.backups.rollBack(copy, () -> {});
                shop.awaitRecovery();

                assertKeysFindTheirOrders(shop, placings);
            }
        });
    }

    @Test
    void aClusterThatHasGrownPastItsShardsSplitsByItself() {
        Shop.run(shop -> {
            shop.sell(1);
            shop.world.caretaker.addLike(shop.world.fleet.profile(0));
            shop.sell(3);

            shop.awaitShards(12);
        });
    }

    @Test
    void newNodesRelieveTheOldOnesBeforeTheClusterSplitsByItself() {
        Shop.run(shop -> {
            List<Long> votingNodes = new ArrayList<>();
            shop.world
                    .fleet
                    .leaders()
                    .onSplitStep(_ -> votingNodes.add(shop.world.fleet.newestMap().groupPlacements().stream()
                            .flatMap(group -> group.getRecorded().getVotersList().stream())
                            .distinct()
                            .count()));
            shop.sell(1);
            for (int added = 0; added < 3; added++) {
                shop.world.caretaker.addLike(shop.world.fleet.profile(0));
            }
            shop.sell(3);

            shop.awaitShards(12);
            assertThat(votingNodes).isNotEmpty().containsOnly(6L);
        });
    }

    @Test
    void aClusterWithServiceNodesRefusesByName() {
        Shop.run(Shop.apart(Duration.ofSeconds(5)), Plant.NONE, shop -> {
            shop.awaitNodes();
            List<Topology.Result> results = new ArrayList<>();
            shop.world
                    .fleet
                    .cluster()
                    .process(0)
                    .loop()
                    .execute(() -> shop.world.fleet.node(0).cluster().splitTo(8, "", results::add));
            shop.idle(5);

            assertThat(results).singleElement().asString().contains("Refused", "--service-nodes");
        });
    }

    /** Payment is silent for a moment, which holds the split between its beginning and its fork. */
    private static Backups.Copy copyWithinASplit(Shop shop) {
        shop.world.fleet.leaders().onSplitStep(_ -> {
            shop.takeDown(Provider.PAYMENT);
            shop.world.story.count("splits held up", 1);
        });
        shop.askForShards(2);
        shop.world.simulation.runUntil(
                () -> shop.world.story.counts().containsKey("splits held up"), Duration.ofMinutes(1));
        shop.world.simulation.runFor(Duration.ofMillis(200));
        shop.world.fleet.leaders().onSplitStep(_ -> {});
        shop.heal();
        return shop.world.backups.take();
    }

    private static Exchange placeInTheChild(Shop shop) {
        String customer = shop.world.shoppers.customers().stream()
                .skip(1)
                .filter(name -> new ShardMap(1, 2).shardOf(Buckets.of(name)) == 1)
                .findFirst()
                .orElseThrow();
        return shop.ask(shop.world.shoppers.newOrder(customer));
    }

    private static void awaitFork(Shop shop) {
        shop.world.simulation.runUntil(
                () -> shop.world.story.counts().containsKey("forks begun"), Duration.ofMinutes(1));
    }

    private static void assertKeysFindTheirOrders(Shop shop, List<Exchange> placings) {
        assertThat(placings)
                .allMatch(placing -> shop.repeat(placing)
                        .getOrders(0)
                        .getId()
                        .equals(placing.getOrders(0).getId()));
    }
}
