package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import larkspur.client.ApiRequests;
import larkspur.client.FencingTokens;
import larkspur.load.Requests;
import larkspur.simulators.Provider;
import larkspur.testkit.KnownFailure;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An overloaded shard decides an order whose caller is about to give up. Node 0 leads the one shard. */
class LastTryTest {
    private static final Duration LONG = Duration.ofMinutes(1);

    private final World world = new World(1, Shop.small(LONG, Duration.ofSeconds(1), 2000), Plant.NONE);
    private final Iterator<String> customers = world.shoppers.customers().iterator();
    private final ApiRequests api = new ApiRequests(Fleet.STOREFRONT_KEY);
    private final HttpRequest order = Requests.toHttp(world.shoppers.newOrder("alice"), api);

    @BeforeEach
    void start() {
        world.simulation.runFor(Duration.ofSeconds(5));
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "0, false", "1, false"})
    void itIsRefusedAndNoEarlierTryMakesAnOrderAfterwards(int node, boolean withToken) {
        FencingTokens tokens = new FencingTokens();
        HttpRequest first = withToken ? tokens.addTo(order, 0) : order;
        overload();
        assertThat(send(node, first).text()).contains("\"overloaded\"");

        assertThat(send(node, ApiRequests.asLastTry(first)).text()).contains("\"too_busy\"");

        setOverloaded(false);
        world.fleet.cluster().kill(0);
        world.simulation.runFor(Duration.ofSeconds(5));
        assertThat(tokens.renewFrom(send(1, first), 0))
                .as("a late try is stale")
                .isTrue();
        assertThat(send(1, api.list("alice", 10, "")).text()).contains("\"orders\":[]");
        assertThat(send(1, tokens.addTo(order, 0)).status()).isEqualTo(202);
    }

    @Test
    void itFindsTheOrderThatAnEarlierTryMade() {
        assertThat(send(0, order).status()).isEqualTo(202);
        overload();
        assertThat(send(0, order).text()).contains("\"overloaded\"");

        HttpResponse answer = send(0, ApiRequests.asLastTry(order));

        assertThat(answer.headers().get("idempotent-replayed")).isEqualTo("true");
    }

    @Test
    void itIsAcceptedWhereThereIsRoom() {
        assertThat(send(1, ApiRequests.asLastTry(order)).status()).isEqualTo(202);
    }

    @Test
    void itIsNotRefusedWhileTheShardMayBeAnOldCopyThatLacksItsOrder() {
        Shop shop = new Shop(world);
        shop.cutPower(() -> shop.takeDown(Provider.values()));
        overload();
        assertThat(send(0, order).text()).contains("\"overloaded\"");

        assertThat(send(0, ApiRequests.asLastTry(order)).text()).contains("being checked");
    }

    @Test
    @ExpectedToFail(value = "Refusals may take only a part of a node's time", withExceptions = KnownFailure.class)
    void aWholeCrowdGetsDecisions() {
        overload();

        List<String> answers = Stream.generate(() -> Requests.toHttp(world.shoppers.newOrder(customers.next()), api))
                .limit(100)
                .map(other -> send(0, ApiRequests.asLastTry(other)).text())
                .toList();

        assertThat(answers).anyMatch(answer -> answer.contains("\"too_busy\""));
        KnownFailure.of(() -> assertThat(answers).noneMatch(answer -> answer.contains("\"overloaded\"")));
    }

    private void overload() {
        setOverloaded(true);
        for (int shopper = 0; shopper < 400; shopper++) {
            world.clients.shop(world.shoppers.newOrder(customers.next()), _ -> {});
            world.simulation.runFor(Duration.ofMillis(10));
        }
    }

    private void setOverloaded(boolean overloaded) {
        world.plan.founders().forEach(node -> world.fleet.setOverloaded(node, overloaded));
    }

    private HttpResponse send(int node, HttpRequest request) {
        return new HeldRequest(world, node, request).arrive().awaitResponse(LONG);
    }
}
