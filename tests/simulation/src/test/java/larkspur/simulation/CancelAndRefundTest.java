package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenRefund;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedNetwork.Conditions;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that change after checkout, through outages and restores. */
class CancelAndRefundTest {
    private static final Duration BUDGET = Duration.ofMinutes(15);
    private static final int CUSTOMERS = 50;

    @ParameterizedTest
    @CsvSource({"authorize, false", "reserve, false", "book, false", "authorize, true", "reserve, true", "book, true"})
    void aCallThatWaitsForItsProviderIsNotSentAfterTheCancellation(String operation, boolean servicesApart) {
        Shop.run(plan(servicesApart), Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse " + operation);
            shop.idle(3);
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);

            shop.heal();
            shop.awaitRest();

            assertThat(shop.executed()).doesNotContain(operation, "capture");
            assertThat(shop.read(order).getHold()).isEqualTo("none");
        });
    }

    @Test
    void anOrderOnWhoseEventsIntakeThrowsCanBeCancelled() {
        int status = Shop.outcome(plan(false), Plant.NONE, shop -> {
            shop.world.fleet.poison().failEvents("intake", true);
            SeenOrder order = shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                    .getOrders(0);
            shop.idle(15);
            shop.intervene("cancel", order);
            shop.idle(60);
            int answered = shop.intervene("cancel", order).getHttpStatus();

            shop.world.fleet.poison().failEvents("intake", false);
            shop.idle(60);
            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
            return answered;
        });

        assertThat(status).isEqualTo(202);
    }

    /** The first order's call has failed and waits for a retry. The last one's has never been tried, since the gate is shut by then. */
    @ParameterizedTest
    @CsvSource({"reserve, false", "book, false", "reserve, true", "book, true"})
    void aCancelledOrdersHoldIsVoidedWhileTheWarehouseIsDown(String operation, boolean servicesApart) {
        Shop.run(plan(servicesApart), Plant.NONE, shop -> {
            SeenOrder first = shop.placeHeldUpBy("refuse " + operation, "refuse release");
            shop.place(40);
            shop.idle(10);
            SeenOrder last = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);

            for (SeenOrder order : List.of(first, last)) {
                assertThat(shop.read(order).getHold()).isEqualTo("held");
                assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
                shop.idle(2);
                assertThat(shop.read(order).getHold()).isEqualTo("none");
            }
            shop.heal();
        });
    }

    @Test
    void aLateCopyOfARefundThatWasRefusedPaysNothing() {
        Shop.run(plan(false), Plant.NONE, shop -> {
            shop.world.simulation.network().set(new Conditions(Duration.ofMillis(1), Duration.ofMillis(200), 0, 1));
            List<SeenOrder> orders = new ArrayList<>();
            int refused = 0;
            while (orders.size() < CUSTOMERS - 1) {
                orders.add(shop.place(1).getFirst().getOrders(0));
                while (shop.refund(orders.getLast(), "try-" + refused, 1).getHttpStatus() == 409) {
                    refused++;
                }
            }
            shop.world.simulation.network().set(Conditions.CALM);
            shop.awaitRest();

            assertThat(refused).isPositive();
            assertThat(orders).map(order -> shop.read(order).getRefundsCount()).containsOnly(1);
        });
    }

    @Test
    void aCancelledOrdersHoldStandsWhileItsBookingMayStillExecute() {
        Shop.run(plan(false), Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("lose_reply book", "refuse lookup");
            shop.idle(3);
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.idle(10);
            assertThat(shop.read(order).getHold()).isEqualTo("held");

            shop.heal();
            shop.awaitRest();
            assertThat(shop.read(order).getHold()).isEqualTo("none");
        });
    }

    @ParameterizedTest
    @CsvSource({"refuse, false", "lose_reply, false", "late, false", "refuse, true", "lose_reply, true"})
    void aRefundFromAfterTheBackupIsPaidOnce(String fault, boolean servicesApart) {
        Shop.run(plan(servicesApart), Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy(fault + " refund", "refuse lookup");
            shop.awaitRest();
            Backups.Copy copy = shop.world.backups.take();
            SeenRefund refund = shop.refund(order, "return", 0).getRefund();
            shop.idle(1);

            shop.restore(copy);
            shop.idle(10);

            SeenRefund paid = refund.toBuilder().setStatus("refunded").build();
            assertThat(shop.read(order).getRefundsList()).containsExactly(paid);
            assertThat(shop.refund(order, "return", 0).getRefund()).isEqualTo(paid);
            assertThat(shop.executed()).containsOnlyOnce("refund");
        });
    }

    @Test
    void theJudgeCatchesARefundThatIsSentAgainUnderANewKey() {
        Plant sendsTwice = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                // The adapter denies the first call, so the node uses another key.
                return (request, timeout, callback) -> client.send(
                        request,
                        timeout,
                        answer -> callback.accept(
                                request.path().equals("/v1/lookup") && answer instanceof HttpResponse response
                                        ? new HttpResponse(200, response.headers(), "{\"verdicts\":[]}".getBytes(UTF_8))
                                        : answer));
            }
        };

        assertThatThrownBy(() -> Shop.run(plan(false), sendsTwice, shop -> {
                    SeenOrder order = shop.placeHeldUpBy("lose_reply refund");
                    shop.awaitRest();
                    shop.refund(order, "return", 1);
                    shop.idle(5);
                    shop.heal();
                }))
                .hasMessageContaining("a refund was paid twice");
    }

    @ParameterizedTest
    @ValueSource(strings = {"not_charged", "refund_too_large"})
    void theJudgeCatchesARefundThatIsRefusedForNoReason(String code) {
        assertThatThrownBy(() -> Shop.run(plan(false), Plant.NONE, shop -> {
                    SeenOrder order = shop.placeHeldUpBy();
                    shop.awaitRest();
                    long after = shop.readOnce(order).getAnsweredMicros();
                    shop.world
                            .clients
                            .history()
                            .add(Clients.refunding(order, "return", 1)
                                    .setSentMicros(after + 1000)
                                    .setAnsweredMicros(after + 2000)
                                    .setHttpStatus(409)
                                    .setProblem(code)
                                    .build());
                }))
                .hasMessageContaining(code + " for no reason");
    }

    @Test
    void recoveryClosesOnlyTheLastKeyOfARefundThatHasFailedOften() {
        Shop.run(plan(false), Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.awaitRest();
            shop.world.providers.put(
                    Provider.PAYMENT, "faults", "[{'fault':'saved_error','effect':false,'operation':'refund'}]");
            shop.refund(order, "return", 0);
            shop.idle(300);
            long closedBefore = closings(shop);

            shop.restore(shop.world.backups.take());

            assertThat(closedBefore).isGreaterThan(5);
            assertThat(closings(shop)).isEqualTo(closedBefore + 1);
        });
    }

    private static long closings(Shop shop) {
        return shop.world.providers.calls().stream()
                .filter(call -> !call.getClose().isEmpty())
                .count();
    }

    private static Plan plan(boolean servicesApart) {
        return servicesApart ? Shop.apart(BUDGET, CUSTOMERS) : Shop.small(BUDGET, Duration.ofSeconds(1), CUSTOMERS);
    }
}
