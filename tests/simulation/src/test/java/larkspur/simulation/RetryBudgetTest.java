package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.transport.HttpClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An order's fourth attempt comes by 15 s and its fifth as late as 31 s, so the end of a 20 s budget falls between them. */
class RetryBudgetTest {
    private static final Duration BUDGET = Duration.ofSeconds(20);
    private static final int ORDERS = 20;

    /** With a match, the provider's health check passes, and only the orders' own calls fail. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "PAYMENT | {'fault':'refuse'}",
                "PAYMENT | {'fault':'hang'}",
                "PAYMENT | {'fault':'refuse','match':'tok_'}",
                "PAYMENT | {'fault':'hang','match':'tok_'}",
                "WAREHOUSE | {'fault':'refuse'}",
                "WAREHOUSE | {'fault':'refuse','operation':'book','match':'TEAPOT'}"
            })
    void anOrderIsParkedOnlyIfItsProviderStillFailsAfterTheBudget(Provider provider, String fault) {
        Shop.run(Shop.small(BUDGET, Duration.ofSeconds(1), 2 * ORDERS + 1), Plant.NONE, shop -> {
            assertThat(failFor(shop, provider, fault, BUDGET.minusMillis(100)))
                    .as("with the provider back just in time")
                    .containsOnly("confirmed");
            assertThat(failFor(shop, provider, fault, BUDGET.multipliedBy(3)))
                    .as("with the provider back too late")
                    .containsOnly("stuck");
        });
    }

    /** Calls that have failed wait by when they are due, and a new leader has only the first of those in memory. */
    @Test
    void anOrderBehindYoungerOnesIsParkedOnTimeAfterAChangeOfLeader() {
        Shop.run(Shop.small(Duration.ofSeconds(100), Duration.ofSeconds(1), 2801), Plant.NONE, shop -> {
            // Among healthy orders the gate stays open, and these have their retries.
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse','match':'tok_bad'}]");
            List<Exchange> placings = new ArrayList<>();
            for (int order = 0; order < 700; order++) {
                shop.place(4);
                Exchange.Builder request = shop.world.shoppers.newOrder(
                        shop.world.shoppers.customers().get(1 + order));
                request.getPlaceBuilder().setPaymentToken("tok_bad_" + order);
                placings.add(shop.ask(request));
                shop.world.simulation.runFor(Duration.ofMillis(90));
            }
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse'}]");
            for (int node : shop.world.plan.founders()) {
                shop.world.fleet.cluster().kill(node);
                shop.world.fleet.startIfDead(node);
                shop.awaitNodes();
            }
            shop.idle(60);

            assertThat(shop.read(placings.subList(0, 300)))
                    .extracting(SeenOrder::getStatus)
                    .containsOnly("stuck");
            shop.heal();
        });
    }

    /** The old orders' budgets end a second apart, so one ends just after the sweep has passed it. Their calls fail last, which puts them last in the queue. */
    @Test
    void anOrderBehindThousandsOfRetriesIsParkedOnTime() {
        HeldAuthorizations held = new HeldAuthorizations();
        List<String> statuses =
                BeyondARestoreTest.outcome(Shop.small(Duration.ofSeconds(40), BUDGET, 1000), held, shop -> {
                    List<SeenOrder> old =
                            Stream.generate(shop::placeHeldUpBy).limit(8).toList();
                    List<String> customers = shop.world.shoppers.customers();
                    for (int order = 0; order < 10_000; order++) {
                        shop.world.clients.shop(shop.world.shoppers.newOrder(customers.get(10 + order % 990)), _ -> {});
                        shop.world.simulation.runFor(Duration.ofNanos(20_000));
                    }
                    shop.idle(1);
                    shop.takeDown(Provider.PAYMENT);
                    held.releaseFrom(old.size());
                    shop.idle(2);
                    held.releaseFrom(0);

                    return old.stream()
                            .map(order -> {
                                shop.world.simulation.runUntil(
                                        () -> shop.world.story.micros() > order.getAcceptedMicros() + 43_000_000,
                                        Duration.ofMinutes(1));
                                return shop.read(order).getStatus();
                            })
                            .toList();
                });

        assertThat(statuses).containsOnly("stuck");
    }

    /** Stock's rules can neither take the order's event nor park it, so stock has no call that it could give up. */
    @Test
    void anOutageCountsNoRoundsPastTheBudgetForAnOrderThatItsStepHasNotTaken() {
        Shop.run(Shop.small(Duration.ofSeconds(4), Duration.ofSeconds(1), 2 * ORDERS + 1), Plant.NONE, shop -> {
            shop.takeDown(Provider.WAREHOUSE);
            shop.world.fleet.poison().set("stock", 1);
            shop.place(2 * ORDERS);
            SeenOrder order = shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                    .getOrders(0);
            shop.idle(150);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason, SeenOrder::getAttempt)
                    .containsExactly("pending", "warehouse_unavailable", 3);
            shop.world.fleet.poison().set("stock", 0);
            shop.heal();
        });
    }

    @Test
    void replaysOutwaitAProviderThatIsAlwaysLate() {
        Plant late = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                Duration lateness = Duration.ofMillis(3500);
                return (request, timeout, callback) -> {
                    if (!request.path().equals("/v1/authorize")) {
                        client.send(request, timeout, callback);
                    } else if (timeout.compareTo(lateness) > 0) {
                        loop.schedule(lateness, () -> client.send(request, timeout, callback));
                    } else {
                        loop.schedule(timeout, () -> callback.accept(new HttpClient.InDoubt("timed out")));
                        loop.schedule(lateness, () -> client.send(request, timeout, _ -> {}));
                    }
                };
            }
        };
        Shop.run(Shop.small(Duration.ofSeconds(4), Duration.ofSeconds(1), 2), late, shop -> {
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            for (int replays = 0; replays < 3; replays++) {
                shop.idle(20);
                shop.intervene("replay", order);
            }

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    /** Returns the statuses, a while later, of orders that were placed as the fault began. */
    private static List<String> failFor(Shop shop, Provider provider, String fault, Duration time) {
        shop.world.providers.put(provider, "faults", "[" + fault + "]");
        shop.world.simulation.loop().schedule(time, shop::heal);
        List<Exchange> orders = shop.place(ORDERS);
        shop.world.simulation.runFor(time.plusSeconds(60));
        return shop.read(orders).stream().map(SeenOrder::getStatus).toList();
    }

    /** Holds authorizations back until the first are released. */
    private static final class HeldAuthorizations implements Plant {
        private final List<Runnable> calls = new ArrayList<>();
        private boolean holding = true;

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return (request, timeout, callback) -> {
                if (holding && request.path().equals("/v1/authorize")) {
                    calls.add(() -> client.send(request, timeout, callback));
                } else {
                    client.send(request, timeout, callback);
                }
            };
        }

        void releaseFrom(int first) {
            holding = false;
            List<Runnable> released = calls.subList(first, calls.size());
            released.forEach(Runnable::run);
            released.clear();
        }
    }
}
