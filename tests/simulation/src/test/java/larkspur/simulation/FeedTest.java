package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import larkspur.api.SettingsAccess;
import larkspur.api.Topology;
import larkspur.engine.routing.Requests;
import larkspur.feed.FeedSettings;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.ReadOrder;
import larkspur.intake.v1.Request;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Buckets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The feed against a stand-in for Kafka. {@code -Dfeed.seeds=N} runs more storms. */
class FeedTest {
    private static final Duration DRAINING = Duration.ofSeconds(30);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("feed.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterAStormTheTopicTellsEveryOrderInOrder(long seed) {
        assertThat(differencesAfterStorm(seed, new Topic(seed))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {128_000_000_001L, 128_000_000_002L, 128_000_000_003L})
    void theTopicTellsOfEachWaitThatOpensOrIsPassed(long seed) {
        assertThat(differencesAfterStorm(seed, new Topic(seed))).isEmpty();
    }

    @Test
    void eventsThatWaitWhileTheirShardSplitsAreSentByTheHalfThatOwnsThem() {
        withFeed((shop, topic) -> {
            topic.failingShare = 1;
            shop.sell(3);
            shop.splitTo(6);
            shop.sell(1);
            topic.failingShare = 0;

            assertThat(topic.differences(drain(shop))).isEmpty();
        });
    }

    @Test
    void aBrokerThatLosesWhatItAcknowledgedIsNoticed() {
        Topic topic = new Topic(1);
        topic.lying = true;

        assertThat(differencesAfterStorm(1, topic)).isNotEmpty();
    }

    @Test
    void whileTheBrokerIsDownOrdersSettleAndTheirEventsOutliveEveryNode() {
        withFeed((shop, topic) -> {
            topic.failingShare = 1;
            assertThat(shop.sell(5)).allMatch(placing -> placing.getHttpStatus() == 202);
            shop.awaitRest();
            // A shopper who gives up at once may leave no order.
            long accepted = shop.backlog("accepted");
            restartInTurn(shop);

            JsonNode status = shop.get("/v1/cluster");
            assertThat(status.at("/feed/events").asLong()).isEqualTo(5 * accepted);
            assertThat(status.at("/feed/lag_ms").asLong()).isGreaterThan(20_000);
            assertThat(status.findValuesAsString("feed_trouble")).containsOnly("the broker is away");

            topic.failingShare = 0;
            assertThat(topic.differences(drain(shop))).isEmpty();
            assertThat(topic.repeats()).isZero();
            assertThat(shop.world.fleet.leaders().rows()).doesNotContainKey('m');
        });
    }

    @ParameterizedTest
    @CsvSource({"'', orders, --feed", "off, orders, --feed", "kafka:9092, mistyped, --feed-topic"})
    void oneNodeWithOtherOptionsSendsByTheClustersAndIsNamed(String brokers, String name, String flag) {
        withFeed((shop, topic) -> {
            Topic other = elsewhere(shop, 1);
            topic.route = (_, settings) -> settings.equals(Topic.USUAL) ? topic : other;
            topic.options.put(1, new FeedSettings(brokers, name, ""));
            restartInTurn(shop);
            shop.sell(1);

            assertThat(topic.differences(drain(shop))).isEmpty();
            assertThat(other.isEmpty()).isTrue();
            assertThat(shop.get("/v1/cluster")
                            .at("/nodes/1/differing_options/0")
                            .asString())
                    .isEqualTo(flag);
        });
    }

    @Test
    void noNodeIsSaidToDifferFromAWebhookSinceNoOptionCanNameOne() {
        withFeed((shop, topic) -> {
            topic.route = (_, _) -> topic;
            String secret = "whsec_" + "A".repeat(44);
            assertThat(change(shop, Map.of("feed", "https://localhost:1/hook", "feed_secret", secret)))
                    .isEqualTo(new Topology.Done());
            shop.idle(5);

            assertThat(shop.get("/v1/cluster").findValues("differing_options").toString())
                    .doesNotContain("--feed");
        });
    }

    @Test
    void aBrokerThatHangsIsNamedBeforeTheProducerGivesUp() {
        withFeed((shop, topic) -> {
            topic.hang = Duration.ofSeconds(30);
            shop.sell(1);
            shop.idle(12);
            assertThat(shop.get("/v1/cluster").findValuesAsString("feed_trouble"))
                    .containsOnly("a broker has not answered in 10 s");

            topic.hang = Duration.ZERO;
            assertThat(topic.differences(drain(shop))).isEmpty();
            assertThat(shop.get("/v1/cluster").findValuesAsString("feed_trouble"))
                    .containsOnly("");
        });
    }

    @Test
    void shoppersWhoTakeEveryPlaceForAWaitHoldUpNoEvent() {
        withFeed((shop, topic) -> {
            shop.sell(1);
            List<SeenOrder> followed = drain(shop);
            List<Requests.Failure> refusals = new ArrayList<>();
            // In rounds, so that they also take the place of any other wait that ends.
            for (int round = 0; round < 12; round++) {
                for (int wait = 0; wait < Requests.MOST_WAITING / 10; wait++) {
                    follow(shop, followed.get(wait % followed.size()), refusals::add);
                }
                shop.place(3);
            }
            assertThat(refusals)
                    .hasSizeGreaterThanOrEqualTo(Requests.MOST_WAITING / 5)
                    .hasSizeLessThan(Requests.MOST_WAITING / 4);
            shop.place(30);
            shop.idle(5);

            assertThat(shop.get("/v1/cluster").at("/feed/events").asLong()).isZero();
        });
    }

    @Test
    void brokersThatHangHoldNothingUpOnceTheFeedHasLeftThem() {
        withFeed((shop, topic) -> {
            Topic other = elsewhere(shop, 2);
            topic.route = (_, settings) -> settings.equals(Topic.USUAL) ? topic : other;
            topic.hang = Duration.ofDays(1);
            shop.sell(1);

            assertThat(change(shop, Map.of("feed", "other:9092"))).isEqualTo(new Topology.Done());

            assertThat(other.differences(drain(shop))).isEmpty();
            assertThat(shop.get("/v1/cluster").findValuesAsString("feed_trouble"))
                    .containsOnly("");
        });
    }

    @Test
    void aChangeToBrokersThatNeverAnswerIsRefused() {
        withFeed((shop, topic) -> {
            Topic other = elsewhere(shop, 2);
            topic.route = (_, settings) -> settings.equals(Topic.USUAL) ? topic : other;
            other.silent = true;

            assertThat(change(shop, Map.of("feed", "other:9092")))
                    .isEqualTo(new Topology.Refused(
                            "feed is refused: the brokers or their login server did not answer in 15 s"));
        });
    }

    @Test
    void aChangeOfTheSettingsMovesTheBacklogToAnotherTopicWithoutARestart() {
        withFeed((shop, topic) -> {
            Topic other = elsewhere(shop, 2);
            topic.route = (_, settings) -> settings.equals(Topic.USUAL) ? topic : other;
            topic.failingShare = 1;
            shop.sell(1);

            assertThat(change(shop, Map.of("feed", "other:9092", "feed_topic", "new")))
                    .isEqualTo(new Topology.Done());

            shop.sell(1);
            assertThat(other.differences(drain(shop))).isEmpty();
            assertThat(change(shop, Map.of("feed", Topic.USUAL.brokers(), "feed_topic", Topic.USUAL.topic())))
                    .isEqualTo(new Topology.Refused("feed is refused: the broker is away"));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anEventThatIsAlwaysRefusedHoldsUpNoOtherOrder(int refused) {
        withFeed((shop, topic) -> {
            shop.fail("refuse book");
            topic.failingShare = 1;
            SeenOrder large = shop.place(1).getFirst().getOrders(0);
            topic.refusedOrder = large.getId();
            topic.refusedSequence = refused;
            topic.failingShare = 0;
            // So that its last events come after the first have been set aside.
            shop.idle(3);
            shop.heal();
            shop.sell(2);
            shop.awaitRest();
            restartInTurn(shop);
            shop.idle(30);

            JsonNode status = shop.get("/v1/cluster");
            assertThat(status.at("/feed/events").asLong()).isEqualTo(6 - refused);
            assertThat(status.at("/feed/lag_ms").asLong()).isGreaterThan(30_000);
            assertThat(status.findValuesAsString("feed_trouble")).anyMatch(trouble -> trouble.endsWith("too large"));
            assertThat(topic.eventsOf(large)).hasSize(refused - 1);

            topic.refusedOrder = "";
            assertThat(topic.differences(drain(shop))).isEmpty();
            shop.idle(2);
            assertThat(shop.get("/v1/cluster").findValuesAsString("feed_trouble"))
                    .containsOnly("");
        });
    }

    @Test
    void aConsumerHearsWhatBecomesOfAnOrderAfterARestore() {
        hearsAfterARestore(_ -> {});
    }

    @Test
    void aConsumerHearsAfterARestoreThoughTheTopicWasMadeAgain() {
        hearsAfterARestore(Topic::makeAgain);
    }

    @Test
    void aConsumerHearsAfterARestoreThoughTheNodesHadNotReachedKafkaByTheBackup() {
        hearsAfterABackupFromBeforeKafka((_, _) -> {});
    }

    @Test
    void aConsumerHearsAfterAnEarlyBackupThoughTheTopicWasMadeAgainAndTheShopWentOn() {
        hearsAfterABackupFromBeforeKafka((shop, topic) -> {
            topic.makeAgain();
            shop.idle(10);
            shop.sell(1);
            shop.idle(2);
        });
    }

    @Test
    void aConsumerHearsAfterAnEarlyBackupThoughTheTopicWasMadeAgain() {
        hearsAfterABackupFromBeforeKafka((_, topic) -> topic.makeAgain());
    }

    @Test
    void aRestartBeforeTheNodesHaveReachedKafkaLeavesNoGap() {
        Topic topic = new Topic(1);
        topic.failingShare = 1;
        Shop.run(3, Map.of(), topic, shop -> {
            topic.standIn(shop.world);
            shop.fail("refuse authorize");
            shop.place(1);
            shop.cutPower(shop::heal);
            topic.failingShare = 0;
            shop.awaitNodes();

            assertThat(topic.differences(drain(shop))).isEmpty();
        });
    }

    private static void hearsAfterABackupFromBeforeKafka(BiConsumer<Shop, Topic> meanwhile) {
        Topic topic = new Topic(1);
        topic.failingShare = 1;
        Shop.run(3, Map.of(), topic, shop -> {
            topic.standIn(shop.world);
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            Backups.Copy beforeItSticks = shop.world.backups.take();
            topic.failingShare = 0;
            shop.idle(30);
            meanwhile.accept(shop, topic);
            int lost = topic.orders() - 1;
            restore(shop, topic, beforeItSticks);

            assertThat(topic.differences(drain(shop), lost)).isEmpty();
            assertThat(topic.eventsOf(order).getLast().getKind()).isEqualTo(FeedEvent.Kind.PAYMENT_CAPTURED);
        });
    }

    @Test
    void aJumpIsAboveThatOfAnEarlierRestoreAndSparesLaterOrders() {
        withFeed((shop, topic) -> {
            topic.allowsJumps = true;
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            Backups.Copy copy = shop.world.backups.take();
            shop.idle(30);

            shop.world.backups.restore(copy);
            shop.awaitNodes();
            shop.idle(30);
            assertThat(topic.jumps()).isOne();

            topic.failingShare = 1;
            restore(shop, topic, copy);
            shop.sell(1);
            shop.awaitRest();
            topic.failingShare = 0;

            assertThat(topic.differences(drain(shop))).isEmpty();
            assertThat(topic.eventsOf(order).getLast().getKind()).isEqualTo(FeedEvent.Kind.PAYMENT_CAPTURED);
            assertThat(topic.jumps()).isEqualTo(2);
        });
    }

    @Test
    void anEventThatIsToldAgainAfterARestoreCanBeSkippedByItsId() {
        withFeed((shop, topic) -> {
            shop.fail("refuse book");
            shop.place(1);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            drain(shop);

            restore(shop, topic, copy);

            assertThat(topic.differences(drain(shop))).isEmpty();
        });
    }

    /** The first recovery raises the order's numbers. The second backup has it settled, under its first ones. */
    @Test
    void aSettledOrdersNumbersDoNotFallAfterARecoveryThatLeftItAlone() {
        withFeed((shop, topic) -> {
            SeenOrder order = shop.placeHeldUpBy("refuse book");
            Backups.Copy open = shop.world.backups.take();
            shop.heal();
            drain(shop);
            Backups.Copy settled = shop.world.backups.take();
            restore(shop, topic, open);
            drain(shop);
            restore(shop, topic, settled);

            shop.refund(order, "refund", 1);
            SeenOrder later = shop.placeHeldUpBy();
            shop.refund(later, "refund", 1);

            assertThat(topic.differences(drain(shop))).isEmpty();
            assertThat(topic.eventsOf(order).getLast().getKind()).isEqualTo(FeedEvent.Kind.REFUND_PAID);
            assertThat(topic.eventsOf(later).getLast().getSequence()).isEqualTo(7);
        });
    }

    @Test
    void aConsumerHearsThatAReplayAfterARestoreHasFailedLikeTheLostOne() {
        withFeed((shop, topic) -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            RestoreTest.awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            shop.intervene("replay", order);
            RestoreTest.awaitStuck(shop, order);
            shop.idle(2);

            topic.allowsJumps = true;
            shop.world.backups.restore(copy);
            shop.awaitRecovery();
            shop.intervene("replay", order);
            RestoreTest.awaitStuck(shop, order);
            shop.idle(2);

            assertThat(topic.eventsOf(order))
                    .filteredOn(event -> event.getKind() == FeedEvent.Kind.ORDER_STUCK)
                    .as("the first time, after each replay, and from the recovery")
                    .hasSize(4);
            shop.heal();
        });
    }

    /** No provider hears of the first replay, so the recovery has no call by which to find the order. */
    @Test
    void aConsumerHearsOfAnOrderWhoseOnlyEventsSinceTheBackupReachedNoProvider() {
        withFeed((shop, topic) -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            RestoreTest.awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            shop.intervene("replay", order);
            shop.idle(30);

            restore(shop, topic, copy);
            shop.intervene("replay", order);
            drain(shop);

            assertThat(topic.eventsOf(order))
                    .extracting(FeedEvent::getKind)
                    .endsWith(
                            FeedEvent.Kind.ORDER_REPLAYED,
                            FeedEvent.Kind.PAYMENT_AUTHORIZED,
                            FeedEvent.Kind.STOCK_RESERVED,
                            FeedEvent.Kind.ORDER_CONFIRMED,
                            FeedEvent.Kind.PAYMENT_CAPTURED);
        });
    }

    private static void restore(Shop shop, Topic topic, Backups.Copy copy) {
        topic.allowsJumps = true;
        shop.restore(copy);
    }

    private static void hearsAfterARestore(Consumer<Topic> meanwhile) {
        withFeed((shop, topic) -> {
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            Backups.Copy beforeItSticks = shop.world.backups.take();
            shop.idle(30);
            meanwhile.accept(topic);
            restore(shop, topic, beforeItSticks);

            assertThat(topic.differences(drain(shop))).isEmpty();
            assertThat(topic.jumps()).isLessThanOrEqualTo(1);
            assertThat(topic.eventsOf(order))
                    .extracting(FeedEvent::getKind)
                    .contains(FeedEvent.Kind.ORDER_STUCK, FeedEvent.Kind.PAYMENT_AUTHORIZED);
        });
    }

    @Test
    void aConsumerMissesNothingThoughTheSameCopyIsRestoredTwice() {
        withFeed((shop, topic) -> {
            shop.fail("refuse book");
            shop.place(200);
            Backups.Copy copy = shop.world.backups.take();
            shop.idle(30);
            for (int restore = 0; restore < 2; restore++) {
                restore(shop, topic, copy);

                assertThat(topic.differences(drain(shop))).isEmpty();
            }
        });
    }

    @Test
    void noEventHasAVersionByTheClockOfANodeThatHasHeardNoProvider() {
        withFeed((shop, topic) -> {
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.world.plan.founders().forEach(node -> shop.world.fleet.stepClock(node, 1));
            RestoreTest.cutPower(shop, "hang authorize", "hang reserve", "hang release", "hang lookup");
            shop.idle(400);
            shop.world.plan.founders().forEach(node -> shop.world.fleet.stepClock(node, -1));
            shop.heal();
            shop.idle(70);

            long version = shop.read(order).getVersion();
            assertThat(topic.eventsOf(order)).hasSize(2).allMatch(event -> event.getVersion() <= version);
        });
    }

    @Test
    void aRestartOfAllNodesLeavesNoGap() {
        withFeed((shop, topic) -> {
            topic.failingShare = 0.5;
            shop.sell(3);
            shop.world.fleet.restartAll();
            shop.awaitNodes();
            topic.failingShare = 0;

            assertThat(topic.differences(drain(shop))).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noEventLeavesWhileOneNodeHasAnotherKafkaCluster(boolean onlyThatAnswers) {
        withFeed((shop, topic) -> {
            Topic other = elsewhere(shop, 2);
            topic.failingShare = onlyThatAnswers ? 1 : 0;
            topic.route = (node, _) -> node == 1 ? other : topic;
            restartInTurn(shop);
            shop.sell(1);
            shop.idle(5);
            assertThat(other.isEmpty()).isTrue();
            assertThat(shop.get("/v1/cluster").at("/nodes/1/feed_trouble").asString())
                    .contains("Kafka cluster");

            topic.failingShare = 0;
            topic.route = (_, _) -> topic;
            restartInTurn(shop);
            assertThat(topic.differences(drain(shop))).isEmpty();
        });
    }

    @Test
    void aRollingRestartWithOtherOptionsLeavesTheFeedWhereItIs() {
        withFeed((shop, topic) -> {
            Topic other = elsewhere(shop, 2);
            topic.route = (_, settings) -> settings.equals(Topic.USUAL) ? topic : other;
            shop.world
                    .plan
                    .founders()
                    .forEach(node -> topic.options.put(node, new FeedSettings("other:9092", "orders", "")));
            restartInTurn(shop);
            shop.sell(1);

            assertThat(topic.differences(drain(shop))).isEmpty();
            assertThat(other.isEmpty()).isTrue();
        });
    }

    @Test
    void offFreesAFullDiskWhileANodeIsDown() {
        withFeed((shop, topic) -> {
            topic.failingShare = 1;
            shop.sell(1);
            shop.awaitRest();
            shop.world.fleet.cluster().kill(2);
            shop.world.fleet.setShortOfDisk(0, true);
            shop.idle(10);
            assertThat(shop.get("/v1/cluster").at("/feed/discarded").asLong()).isZero();

            change(shop, Map.of("feed", "off"));

            shop.idle(5);
            assertThat(shop.get("/v1/cluster").at("/feed/discarded").asLong()).isEqualTo(5 * Shop.ORDERS_A_SECOND);
            shop.world.fleet.setShortOfDisk(0, false);
            shop.world.fleet.cluster().start(2);
            shop.awaitNodes();
        });
    }

    @Test
    void offDiscardsAndCountsAndOnTellsOnlyOfLaterOrders() {
        withFeed((shop, topic) -> {
            topic.failingShare = 1;
            shop.sell(1);
            shop.awaitRest();
            change(shop, Map.of("feed", "off"));
            shop.idle(5);
            shop.sell(1);
            shop.awaitRest();

            JsonNode feed = shop.get("/v1/cluster").get("feed");
            assertThat(feed.get("shards_on").asInt()).isZero();
            assertThat(feed.get("discarded").asLong()).isEqualTo(5 * Shop.ORDERS_A_SECOND);
            assertThat(shop.world.fleet.leaders().rows()).doesNotContainKey('m');

            List<String> earlier = drain(shop).stream().map(SeenOrder::getId).toList();
            topic.failingShare = 0;
            change(shop, Map.of("feed", Topic.USUAL.brokers()));
            shop.idle(1);
            shop.sell(1);
            List<SeenOrder> later = drain(shop).stream()
                    .filter(order -> !earlier.contains(order.getId()))
                    .toList();
            assertThat(later).hasSize(Shop.ORDERS_A_SECOND);
            assertThat(topic.differences(later)).isEmpty();
        });
    }

    private static void follow(Shop shop, SeenOrder order, Consumer<Requests.Failure> onFailure) {
        ReadOrder.Builder read = ReadOrder.newBuilder().setAfterVersion(order.getVersion());
        read.getOrderBuilder().setCustomer(order.getCustomer()).setId(order.getId());
        int shard = Buckets.shardOf(Buckets.of(order.getCustomer()), shop.world.plan.shards());
        shop.world
                .fleet
                .node(0)
                .requests()
                .ask(shard, Request.newBuilder().setRead(read).build(), Duration.ofSeconds(60), _ -> {}, onFailure);
    }

    static Topology.Result change(Shop shop, Map<String, String> settings) {
        List<Topology.Result> results = new ArrayList<>();
        shop.world
                .fleet
                .node(0)
                .cluster()
                .settingsAccess()
                .change(settings, SettingsAccess.Requester.UNNAMED, results::add);
        shop.world.simulation.runUntil(() -> !results.isEmpty(), DRAINING);
        return results.getFirst();
    }

    private static Topic elsewhere(Shop shop, int cluster) {
        Topic other = new Topic(cluster);
        other.standIn(shop.world);
        return other;
    }

    private static void withFeed(BiConsumer<Shop, Topic> script) {
        Topic topic = new Topic(1);
        Shop.run(3, Map.of(), topic, shop -> {
            topic.standIn(shop.world);
            script.accept(shop, topic);
        });
    }

    /** Returns every order, as it has ended. */
    static List<SeenOrder> drain(Shop shop) {
        // This makes the orders of shoppers who gave up at once.
        repeatPlacings(shop);
        shop.awaitRest();
        shop.await("/v1/cluster", status -> status.at("/feed/events").asLong() == 0);
        return repeatPlacings(shop);
    }

    private static List<SeenOrder> repeatPlacings(Shop shop) {
        return List.copyOf(shop.world.clients.history()).stream()
                .filter(Exchange::hasPlace)
                .map(placing -> shop.ask(Exchange.newBuilder()
                                .setCustomer(placing.getCustomer())
                                .setPlace(placing.getPlace()))
                        .getOrders(0))
                .distinct()
                .toList();
    }

    private static void restartInTurn(Shop shop) {
        for (int node : shop.world.plan.founders()) {
            shop.world.fleet.cluster().kill(node);
            shop.world.fleet.cluster().start(node);
            shop.awaitNodes();
        }
    }

    private static List<String> differencesAfterStorm(long seed, Topic topic) {
        List<World> played = new ArrayList<>();
        SeedsTest.assertPassed(Run.of(seed, Plan.of(seed), topic, world -> {
            played.add(world);
            topic.standIn(world);
            topic.failingShare = 0.2;
            if (Extra.WAITS.isIn(seed)) {
                world.shoppers.askForWaits();
            }
            world.splits.start();
            Run.weather(world);
            world.splits.end();
            topic.failingShare = 0;
        }));
        World world = played.getFirst();
        world.simulation.runFor(DRAINING);
        return topic.differences(world.clients.orders());
    }
}
