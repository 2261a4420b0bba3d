package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Buckets;
import org.junit.jupiter.api.Test;

/** Of six nodes, the first three hold shard 0, and node 0 leads it. A message takes a quarter of a millisecond. */
class ForwardedReadTest {
    private static final int FOLLOWER = 1;
    private static final int OUTSIDER = 4;
    private static final Duration ONE_ROUND_TRIP = Duration.ofNanos(600_000);
    private static final String CUSTOMER = IntStream.range(0, 1000)
            .mapToObj(number -> "c" + number)
            .filter(name -> Buckets.of(name) < Buckets.COUNT / 32)
            .findFirst()
            .orElseThrow();

    @Test
    void aFollowersReadTakesOneRoundTripAndAnOutsidersTwo() {
        Shop.run(6, Map.of(), shop -> {
            shop.idle(2);
            assertThat(isAnswered(shop, FOLLOWER, ONE_ROUND_TRIP)).isTrue();
            assertThat(isAnswered(shop, OUTSIDER, ONE_ROUND_TRIP.multipliedBy(2)))
                    .isTrue();
            assertThat(isAnswered(shop, OUTSIDER, ONE_ROUND_TRIP)).isFalse();
        });
    }

    @Test
    void aLeaderThatIsCutOffFromItsFollowersAnswersNoOutsider() {
        Shop.run(6, Map.of(), shop -> {
            shop.idle(2);
            shop.world.simulation.network().cut(0, 1);
            shop.world.simulation.network().cut(0, 2);
            assertThat(isAnswered(shop, OUTSIDER, Duration.ofMillis(500))).isFalse();
            shop.world.simulation.network().heal();
        });
    }

    private static boolean isAnswered(Shop shop, int node, Duration within) {
        List<Reply> replies = new ArrayList<>();
        Request list = Request.newBuilder()
                .setList(ListOrders.newBuilder().setCustomer(CUSTOMER).setLimit(1))
                .build();
        shop.world.fleet.node(node).requests().ask(0, list, Duration.ZERO, replies::add, _ -> {});
        shop.world.simulation.runFor(within);
        return !replies.isEmpty();
    }
}
