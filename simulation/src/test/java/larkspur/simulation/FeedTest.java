package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import larkspur.feed.Feed;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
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

    @Test
    void aNodeWithoutTheOptionKeepsItsShardsEventsAndSaysSo() {
        withFeed((shop, topic) -> {
            topic.setups.put(1, Feed.Setup.NONE);
            restartInTurn(shop);
            shop.sell(1);
            shop.awaitRest();
            shop.idle(2);

            JsonNode status = shop.get("/v1/cluster");
            assertThat(status.at("/feed/events").asLong()).isPositive();
            assertThat(status.at("/nodes/1/feed_trouble").asString()).contains("--feed");

            topic.setups.clear();
            restartInTurn(shop);
            assertThat(topic.differences(drain(shop))).isEmpty();
        });
    }

    @Test
    void offDiscardsAndCountsAndOnTellsOnlyOfLaterOrders() {
        withFeed((shop, topic) -> {
            topic.failingShare = 1;
            shop.sell(1);
            shop.awaitRest();
            shop.world.plan.founders().forEach(node -> topic.setups.put(node, Feed.Setup.OFF));
            restartInTurn(shop);
            shop.sell(1);
            shop.awaitRest();

            JsonNode feed = shop.get("/v1/cluster").get("feed");
            assertThat(feed.get("shards_on").asInt()).isZero();
            assertThat(feed.get("discarded").asLong()).isEqualTo(5 * Shop.ORDERS_A_SECOND);
            assertThat(shop.world.fleet.leaders().rows()).doesNotContainKey('m');

            List<String> earlier = drain(shop).stream().map(SeenOrder::getId).toList();
            topic.failingShare = 0;
            topic.setups.clear();
            restartInTurn(shop);
            shop.sell(1);
            List<SeenOrder> later = drain(shop).stream()
                    .filter(order -> !earlier.contains(order.getId()))
                    .toList();
            assertThat(later).hasSize(Shop.ORDERS_A_SECOND);
            assertThat(topic.differences(later)).isEmpty();
        });
    }

    private static void withFeed(BiConsumer<Shop, Topic> script) {
        Topic topic = new Topic(1);
        Shop.run(3, Map.of(), topic, shop -> {
            topic.standIn(shop.world);
            script.accept(shop, topic);
        });
    }

    /** Returns every order, as it has ended. */
    private static List<SeenOrder> drain(Shop shop) {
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
            Run.weather(world);
            topic.failingShare = 0;
        }));
        World world = played.getFirst();
        world.simulation.runFor(DRAINING);
        return topic.differences(world.clients.orders());
    }
}
