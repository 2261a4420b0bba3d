package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import larkspur.load.Requests;
import larkspur.load.v1.Exchange;
import larkspur.platform.Buckets;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes whose work takes time meet a crowd that asks for several times what they can do. */
class RequestCrowdTest {
    private static final Duration STEP = Duration.ofMillis(20);
    private static final int STEPS = 300;
    private static final int NODES = 3;
    private static final Duration COST = Duration.ofNanos(200_000);

    @ParameterizedTest
    @CsvSource({"GET, '', 100", "POST, /replay, 60", "POST, /cancel, 100"})
    void aCrowdOfOneRouteKeepsNoOrderOutAndMovesNoLead(String method, String action, int inAStep) {
        Shop.run(shop -> {
            List<Exchange> known = shop.sell(1);
            shop.awaitRest();
            Iterator<String> newcomers = shop.world.shoppers.customers().listIterator(1000);
            List<Exchange> orders = new ArrayList<>();
            long terms = shop.world.fleet.leaders().termsBegun();
            shop.world.plan.founders().forEach(node -> setCost(shop, node, COST));

            List<HttpResponse> answers = play(
                    shop,
                    inAStep,
                    number -> new HeldRequest(
                            shop.world,
                            number % NODES,
                            about(known.get(number / NODES % known.size()), method, action)),
                    () -> shop.world.clients.shop(shop.world.shoppers.newOrder(newcomers.next()), orders::add));

            assertThat(orders).hasSize(STEPS).noneMatch(order -> order.getHttpStatus() == 503);
            assertThat(orders).allMatch(order -> order.getAnsweredMicros() - order.getSentMicros() < 1_000_000);
            assertThat(shop.world.fleet.leaders().termsBegun()).isEqualTo(terms);
            assertThat(refusals(answers))
                    .hasSizeGreaterThan(answers.size() / 10)
                    .allMatch(RequestCrowdTest::didNothing);
        });
    }

    @Test
    void aNodeRefusesForTheLeaderThatHasShedItsRequests() {
        Shop.run(shop -> {
            List<Exchange> known = shop.sell(1).stream()
                    .filter(placing -> Buckets.shardOf(Buckets.of(placing.getCustomer()), NODES) == 0)
                    .toList();
            shop.awaitRest();
            int leader = shop.world.fleet.node(0).cluster().nodesOf(0).getFirst();
            // With a healthy peer, the shard would simply move there.
            shop.world.plan.founders().forEach(node -> shop.world.fleet.setOverloaded(node, true));
            setCost(shop, leader, COST);

            List<HttpResponse> answers = play(
                    shop,
                    100,
                    number -> new HeldRequest(
                            shop.world, (leader + 1) % NODES, about(known.get(number % known.size()), "GET", "")),
                    () -> {});

            // Only the node that never sent a read on knows that it did nothing.
            List<HttpResponse> late = refusals(answers.subList(answers.size() / 2, answers.size()))
                    .toList();
            assertThat(late).hasSizeGreaterThan(answers.size() / 10);
            assertThat(late.stream().filter(RequestCrowdTest::didNothing)).hasSizeGreaterThan(late.size() * 3 / 4);
            shop.world.plan.founders().forEach(node -> shop.world.fleet.setOverloaded(node, false));
        });
    }

    @Test
    void aNodeThatRefusesOneCustomersCrowdStillForwardsForTheOthers() {
        Shop.run(shop -> {
            List<Exchange> known = shop.sell(1).stream()
                    .filter(placing -> Buckets.shardOf(Buckets.of(placing.getCustomer()), NODES) == 0)
                    .toList();
            Exchange crowds = known.getFirst();
            Exchange others = known.stream()
                    .filter(placing -> !placing.getCustomer().equals(crowds.getCustomer()))
                    .findFirst()
                    .orElseThrow();
            shop.awaitRest();
            int leader = shop.world.fleet.node(0).cluster().nodesOf(0).getFirst();
            int door = (leader + 1) % NODES;
            shop.world.plan.founders().forEach(node -> shop.world.fleet.setOverloaded(node, true));
            setCost(shop, leader, COST);
            List<HeldRequest> bystanders = new ArrayList<>();

            List<HttpResponse> answers = play(
                    shop,
                    100,
                    _ -> new HeldRequest(shop.world, door, about(crowds, "GET", "")),
                    () -> bystanders.add(new HeldRequest(shop.world, door, about(others, "GET", "")).arrive()));

            assertThat(refusals(answers).filter(RequestCrowdTest::didNothing)).hasSizeGreaterThan(answers.size() / 10);
            assertThat(refusals(bystanders.stream()
                            .map(each -> each.awaitResponse(Duration.ofSeconds(4)))
                            .toList()))
                    .isEmpty();
            shop.world.plan.founders().forEach(node -> shop.world.fleet.setOverloaded(node, false));
        });
    }

    /** Returns the crowd's answers. */
    private static List<HttpResponse> play(
            Shop shop, int inAStep, IntFunction<HeldRequest> request, Runnable eachStep) {
        List<HeldRequest> crowd = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            for (int i = 0; i < inAStep; i++) {
                crowd.add(request.apply(crowd.size()).arrive());
            }
            eachStep.run();
            shop.world.simulation.runFor(STEP);
        }
        List<HttpResponse> answers = crowd.stream()
                .map(each -> each.awaitResponse(Duration.ofSeconds(4)))
                .toList();
        shop.world.plan.founders().forEach(node -> setCost(shop, node, Duration.ZERO));
        return answers;
    }

    private static HttpRequest about(Exchange placing, String method, String action) {
        String path = Clients.pathOf(placing.getOrders(0)) + action;
        return HttpRequest.of(method, path, Requests.bearer(Fleet.OPERATOR_KEY), new byte[0]);
    }

    private static Stream<HttpResponse> refusals(List<HttpResponse> answers) {
        return answers.stream().filter(answer -> answer.status() == 503);
    }

    private static boolean didNothing(HttpResponse refusal) {
        return refusal.text().contains("\"not_executed\":true");
    }

    private static void setCost(Shop shop, int node, Duration cost) {
        shop.world.fleet.cluster().process(node).setCostOfWork(cost);
    }
}
