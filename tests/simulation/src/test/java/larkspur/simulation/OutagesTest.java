package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulation.Sale.Call;
import larkspur.simulation.Sale.Order;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The outage workloads, scaled down. Work takes no simulated time, so CPU and memory are left to bench/spikes. */
class OutagesTest {
    private static final double ACCEPT_LIMIT_MICROS = 50_000;
    private static final double SETTLING_LIMIT_SECONDS = 0.25;

    /** Payment is away from 30 s to 120 s. Each gate's probes cost the same at any rate, so at this one there is one gate. */
    @ParameterizedTest
    @ValueSource(strings = {"payment-refusing", "payment-hanging"})
    void theSaleGoesOnWithoutPaymentAndHardlyCallsIt(String workload) {
        int rate = 300;
        Sale.run(1, rate, sale -> {
            sale.follow(workload, 300);
            sale.idle(25);
            sale.sellUntil(119);
            assertThat(sale.backlog().get("moving").asInt()).isGreaterThan(88 * rate);
            assertThat(sale.listed())
                    .filteredOn(order -> order.getFinalMicros() == 0)
                    .allMatch(order -> order.getStatus().equals("pending")
                            && order.getReason().equals("payment_unavailable"))
                    .extracting(SeenOrder::getAttempt)
                    .contains(1, 2, 3, 4, 5, 6, 7);
            sale.sellUntil(125);
            sale.drain();

            assertAllAcceptedInTime(sale);
            JsonNode stats = sale.paymentStats();
            List<Call> calls = sale.ledger(Provider.PAYMENT);
            long healthRequests = stats.get("calls").asLong()
                    - stats.get("operations")
                            .valueStream()
                            .mapToLong(JsonNode::asLong)
                            .sum();
            assertThat(count(calls, 30, 120, _ -> true) + healthRequests)
                    .as("calls in the outage")
                    .isLessThan(90 * rate / 100);
        });
    }

    @Test
    void aNewOrderPassesABacklogThatWaitsOnlyForCpuAndTheBacklogStillDrains() {
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 10_000), Plant.NONE, shop -> {
            shop.fail("refuse authorize");
            shop.sell(40);
            shop.world.plan.founders().forEach(node -> shop.world.fleet.setOverloaded(node, true));
            shop.heal();
            for (int second = 0; second < 30 && shop.backlog("moving") > 5000; second++) {
                shop.idle(1);
            }

            List<Exchange> late = shop.place(1);
            shop.idle(1);

            assertThat(shop.read(late)).extracting(SeenOrder::getStatus).containsExactly("confirmed");
            assertThat(shop.backlog("moving")).isPositive();
            shop.idle(10);
            assertThat(shop.backlog("moving")).isLessThan(100);
            shop.world.plan.founders().forEach(node -> shop.world.fleet.setOverloaded(node, false));
        });
    }

    /** Only the outage clock moves, so nothing but its ticks can wake a reader. */
    @Test
    void aWaitingReaderHearsOfEachRoundAsItBegins() {
        Sale.run(1, 20, sale -> {
            sale.follow("payment-refusing", 300);
            sale.idle(25);
            sale.sellUntil(50);
            SeenOrder order = sale.placings().getLast().getOrders(0);
            List<Integer> attempts = new ArrayList<>();
            while (order.getAttempt() < 5) {
                SeenOrder next = sale.awaitChange(order);
                if (next.getAttempt() > order.getAttempt()) {
                    attempts.add(next.getAttempt());
                }
                order = next;
            }
            assertThat(attempts).containsExactly(2, 3, 4, 5);
            sale.sellUntil(125);
            sale.drain();
        });
    }

    /** Payment returns at 120 s, with room for three calls for each new order, of which the sale needs almost two. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aFragileProviderIsKeptFullAndStanding(long seed) {
        int rate = 40;
        int capacity = 3 * rate;
        Sale.run(seed, 3, rate, sale -> {
            sale.follow("fragile-return", 300);
            sale.idle(25);
            int second = 130;
            sale.sellUntil(second);
            while (second < 400 && sale.backlog().get("moving").asInt() > 3 * rate) {
                sale.sellUntil(second += 2);
            }
            sale.drain();

            assertAllAcceptedInTime(sale);
            assertThat(sale.paymentStats().get("collapses").asInt()).isZero();
            assertThat(second).as("when the backlog was gone").isBetween(200, 300);
            long served = count(
                    sale.ledger(Provider.PAYMENT),
                    130,
                    second,
                    call -> !call.result().equals("throttled"));
            assertThat((served / (second - 130.0) - 2 * rate) / (capacity - 2 * rate))
                    .as("spare capacity used")
                    .isGreaterThan(0.9);
        });
    }

    /** An order that is accepted up to 4 s before a fault may still meet it, and one soon after it waits for the probes. */
    @Test
    void partialTroubleDelaysOnlyTheOrdersThatItTouches() {
        Sale.run(3, 60, sale -> {
            sale.follow("partial-trouble", 200);
            sale.sellUntil(180);
            List<Order> orders = sale.settled();

            assertAllAcceptedInTime(sale);
            assertSettledInTime("while payment is slow, once that is learned, and after", orders, 18, 46, _ -> true);
            assertThat(p99(orders, 46, 74, _ -> true))
                    .as("no order sits out two flaps")
                    .isLessThan(12);
            assertSettledInTime("after the flapping", orders, 74, 96, _ -> true);
            assertSettledInTime(
                    "while others fail",
                    orders,
                    96,
                    146,
                    order -> !order.token().startsWith("tok_flaky"));
            assertThat(p99(orders, 100, 126, order -> order.token().startsWith("tok_flaky")))
                    .as("those that fail")
                    .isGreaterThan(20);
            assertSettledInTime(
                    "without needing the warehouse",
                    orders,
                    146,
                    180,
                    order -> order.token().startsWith("tok_decline"));
            assertSettledInTime("after its return", orders, 176, 180, _ -> true);
        });
    }

    private static void assertSettledInTime(
            String when, List<Order> orders, int from, int until, Predicate<Order> which) {
        assertThat(p99(orders, from, until, which)).as(when).isLessThan(SETTLING_LIMIT_SECONDS);
    }

    private static void assertAllAcceptedInTime(Sale sale) {
        assertThat(sale.placings())
                .isNotEmpty()
                .allMatch(placing -> placing.getHttpStatus() == 202)
                .allMatch(placing -> placing.getAnsweredMicros() - placing.getSentMicros() < ACCEPT_LIMIT_MICROS);
    }

    private static long count(List<Call> calls, int from, int until, Predicate<Call> which) {
        return calls.stream()
                .filter(call -> call.at() >= from && call.at() < until)
                .filter(which)
                .count();
    }

    /** Of the settling overhead of orders that were accepted in this time. */
    private static double p99(List<Order> orders, int from, int until, Predicate<Order> which) {
        double[] overheads = orders.stream()
                .filter(order -> order.acceptedAt() >= from && order.acceptedAt() < until)
                .filter(which)
                .mapToDouble(Order::overhead)
                .sorted()
                .toArray();
        return overheads[overheads.length * 99 / 100];
    }
}
