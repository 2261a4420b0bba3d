package larkspur.simulation;

import static larkspur.simulation.RestoreTest.awaitStuck;
import static larkspur.simulation.RestoreTest.cutPower;
import static larkspur.simulation.RestoreTest.run;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulation.RestoreTest.Layout;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes start while a provider is down, so it can take no fence. */
class RestartInOutageTest {
    private static final int PARKING_SECONDS = 20;

    @ParameterizedTest
    @CsvSource({
        "PAYMENT, authorize, true, cancel",
        "PAYMENT, authorize, true, replay",
        "PAYMENT, authorize, false, cancel",
        "PAYMENT, authorize, false, replay",
        "PAYMENT, reserve, false, replay",
        "PAYMENT, book, false, cancel",
        "WAREHOUSE, reserve, true, cancel",
        "WAREHOUSE, reserve, true, replay",
        "WAREHOUSE, book, true, replay",
        "WAREHOUSE, book, false, replay"
    })
    void anOrderIsStuckAndUnchargedAndTakesCommands(Provider down, String operation, boolean stuck, String verb) {
        for (Layout layout : Layout.values()) {
            run(layout, shop -> {
                shop.fail("refuse " + operation);
                SeenOrder order = shop.place(1).getFirst().getOrders(0);
                shop.idle(stuck ? PARKING_SECONDS : 1);
                shop.cutPowerInAnOutageOf(down);
                shop.idle(PARKING_SECONDS);

                assertThat(shop.read(order))
                        .extracting(SeenOrder::getStatus, SeenOrder::getCharge, SeenOrder::getReason)
                        .containsExactly(
                                "stuck",
                                "uncharged",
                                down == PAYMENT ? "payment_unavailable" : "warehouse_unavailable");
                // Once a booking has been asked for, a cancellation needs the fences at both providers.
                boolean waits = verb.equals("cancel") && operation.equals("book");
                assertThat(shop.intervene(verb, order).getHttpStatus()).isEqualTo(waits ? 503 : 202);
                // A replay may have to wait for two of a void's attempts.
                shop.idle(130);
                assertThat(shop.read(order).getStatus())
                        .isEqualTo(verb.equals("cancel") && !waits ? "cancelled" : "stuck");
                shop.heal();
                shop.idle(70);
                assertThat(shop.read(order).getStatus()).isEqualTo(verb.equals("cancel") ? "cancelled" : "stuck");
                assertThat(shop.read(order).getHold()).isNotEqualTo("unknown");
            });
        }
    }

    @Test
    void aWholeBacklogAtTheWarehouseBlamesPaymentForItsFence() {
        Plan plan = Shop.small(Duration.ofSeconds(30), Duration.ofSeconds(1), 402);
        List<SeenOrder> backlog = BeyondARestoreTest.outcome(plan, Plant.NONE, shop -> {
            shop.fail("refuse reserve");
            List<Exchange> orders = shop.place(400);
            shop.idle(6);
            shop.cutPowerInAnOutageOf(PAYMENT, () -> {
                shop.heal();
                shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse'}]");
            });
            shop.idle(10);
            return shop.read(orders);
        });

        assertThat(backlog).extracting(SeenOrder::getReason).containsOnly("payment_unavailable");
    }

    @ParameterizedTest
    @CsvSource({"reserve, refuse", "reserve, hang", "book, refuse"})
    void aBacklogThatWaitsForPaymentsFenceGetsStuckOnTime(String operation, String fault) {
        Plan plan = Plan.scripted(
                List.of("", "", ""),
                12,
                1_000_000,
                Duration.ofSeconds(60),
                Duration.ofSeconds(1),
                SimulatedCluster.SMALL,
                2002);
        Shop.run(plan, Plant.NONE, shop -> {
            shop.fail("refuse " + operation);
            List<Exchange> orders = shop.sell(10);
            shop.cutPowerInAnOutageOf(PAYMENT, () -> {
                shop.heal();
                shop.world.providers.put(PAYMENT, "faults", "[{'fault':'" + fault + "'}]");
            });
            shop.idle(35);
            assertThat(shop.backlog("stuck")).isZero();
            shop.idle(30);

            assertThat(shop.backlog("moving")).isZero();
            assertThat(shop.read(orders))
                    .extracting(order -> order.getStatus() + " " + order.getReason())
                    .containsOnly("stuck payment_unavailable");
            shop.heal();
        });
    }

    @Test
    void aBacklogBlamesTheWarehouseOnceThePaymentProviderIsBack() {
        Plan plan = Shop.small(Duration.ofSeconds(60), Duration.ofSeconds(1), 1002);
        Shop.run(plan, Plant.NONE, shop -> {
            shop.fail("refuse reserve");
            List<Exchange> orders = shop.place(100);
            shop.idle(5);
            shop.cutPowerInAnOutageOf(
                    PAYMENT,
                    () -> shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','operation':'fence'}]"));
            shop.sell(2);
            shop.idle(10);
            shop.world.providers.put(PAYMENT, "faults", "[]");
            shop.idle(70);

            assertThat(shop.read(orders))
                    .extracting(order -> order.getStatus() + " " + order.getReason())
                    .containsOnly("stuck warehouse_unavailable");
            shop.heal();
        });
    }

    /** A booking needs payment's fence too. The warehouse was down before the restart, or only slow. */
    @ParameterizedTest
    @CsvSource({"reserve, 1, refuse", "reserve, 20, refuse", "book, 20, refuse", "reserve, 20, hang"})
    void aFenceThatFailsAtPaymentIsNotBlamedOnTheWarehouse(String operation, int waitedSeconds, String fault) {
        Shop.run(Shop.small(Duration.ofSeconds(90), Duration.ofSeconds(1), 12), Plant.NONE, shop -> {
            shop.fail("refuse " + operation);
            List<Exchange> orders = shop.place(10);
            shop.idle(waitedSeconds);
            shop.cutPowerInAnOutageOf(PAYMENT, () -> {
                shop.heal();
                shop.world.providers.put(PAYMENT, "faults", "[{'fault':'" + fault + "'}]");
            });
            shop.idle(30);

            assertThat(shop.read(orders))
                    .extracting(order -> order.getStatus() + " " + order.getReason())
                    .containsOnly("pending payment_unavailable");
            shop.idle(90);
            assertThat(shop.read(orders))
                    .extracting(order -> order.getStatus() + " " + order.getReason())
                    .containsOnly("stuck payment_unavailable");
            shop.heal();
        });
    }

    /** The new leader's gate has seen no failure, but the shard's outage clock is running. */
    @ParameterizedTest
    @ValueSource(strings = {"refuse", "hang"})
    void aNewLeaderDoesNotSendTheBacklogAtAProviderThatIsDown(String fault) {
        Plan plan = Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 5 * Shop.ORDERS_A_SECOND + 1);
        Shop.run(plan, Plant.NONE, shop -> {
            shop.fail(fault + " authorize");
            shop.sell(5);
            shop.idle(5);
            long before = shop.world.providers.callsTo(PAYMENT);
            shop.world.fleet.cluster().kill(0);
            shop.world.fleet.cluster().start(0);
            shop.awaitNodes();
            shop.idle(5);

            assertThat(shop.world.providers.callsTo(PAYMENT) - before).isLessThan(150);
            shop.heal();
        });
    }

    @Test
    void stuckOrdersCanBeReadWhileABacklogTakesAllOfPaymentsCapacity() {
        int stuck = 20;
        Plan plan = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), stuck + 2 * Shop.ORDERS_A_SECOND + 1);
        Shop.run(plan, Plant.NONE, shop -> {
            shop.fail("refuse reserve");
            List<Exchange> orders = shop.place(stuck);
            shop.idle(PARKING_SECONDS);
            shop.heal();
            shop.world.providers.put(PAYMENT, "settings", "{'capacity':5}");
            shop.sell(2);
            shop.world.fleet.restartAll();
            shop.awaitNodes();
            shop.idle(60);

            assertThat(orders)
                    .extracting(placing -> shop.readOnce(placing.getOrders(0)))
                    .allSatisfy(read -> assertThat(read.getOrdersList())
                            .extracting(SeenOrder::getHold, SeenOrder::getCharge)
                            .containsExactly(tuple("held", "uncharged")));
            assertThat(shop.backlog("moving")).isPositive();
            shop.world.providers.put(PAYMENT, "settings", "{'capacity':null}");
        });
    }

    @Test
    void aReadDoesNotWaitForAProviderThatIsKnownToBeDown() {
        run(Layout.TOGETHER, shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse'}]");
            shop.idle(2);
            shop.world.fleet.restartAll();
            // The lease has run out by then.
            shop.idle(5);
            Exchange answer = shop.readOnce(order);

            assertThat(answer.getOrders(0).getCharge()).isEqualTo("uncharged");
            assertThat(answer.getAnsweredMicros() - answer.getSentMicros()).isLessThan(500_000);
            shop.heal();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldInDoubtIsVoidedAsSoonAsPaymentIsBack(boolean restartsAgain) {
        run(Layout.TOGETHER, shop -> {
            shop.fail("lose_reply authorize", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            if (restartsAgain) {
                cutPower(shop, "refuse lookup");
                shop.idle(400);
            }
            shop.cutPowerInAnOutageOf(PAYMENT);
            awaitStuck(shop, order);
            shop.world.providers.put(WAREHOUSE, "faults", "[{'fault':'refuse'}]");
            shop.world.providers.put(PAYMENT, "faults", "[]");
            shop.idle(70);

            assertThat(shop.executed()).containsExactly("authorize", "void");
            shop.heal();
            shop.idle(70);
        });
    }

    /** Only the provider that is down knows of the capture. */
    @Test
    void anOrderThatWasBookedSinceTheCopyClaimsNothingWhilePaymentIsDown() {
        run(Layout.TOGETHER, shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.intervene("replay", order);
            shop.idle(PARKING_SECONDS);
            restoreWith(shop, copy, PAYMENT);
            shop.idle(PARKING_SECONDS);

            assertThat(shop.readOnce(order).getProblem()).isEqualTo("unavailable");
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(503);
            shop.heal();
            shop.idle(70);
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void aCancellationThatWaitedForTheRecoveryVoidsAHoldThatWasMadeSinceTheCopy() {
        run(Layout.APART, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse book");
            shop.intervene("replay", order);
            shop.idle(PARKING_SECONDS);

            restoreWith(shop, copy, PAYMENT);
            shop.idle(PARKING_SECONDS);
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(503);
            shop.fail("refuse book");
            shop.awaitRecovery();
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.heal();
            shop.idle(70);

            assertThat(shop.executed()).containsExactlyInAnyOrder("authorize", "reserve", "release", "void");
        });
    }

    /** A closed shard spends no budget, so an order that was pending in the copy goes on from its last verdict. */
    @ParameterizedTest
    @ValueSource(strings = {"refuse book", ""})
    void anOutageThatHoldsUpTheRecoveryCostsNoFurtherReplay(String fault) {
        run(Layout.TOGETHER, shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.put(WAREHOUSE, "stock/TEAPOT", "{'units':" + (fault.isEmpty() ? 0 : 100) + "}");
            shop.fail(fault.isEmpty() ? new String[0] : new String[] {fault});
            shop.idle(PARKING_SECONDS);
            restoreWith(shop, copy, PAYMENT);
            shop.idle(PARKING_SECONDS);
            shop.heal();
            shop.idle(70);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReplays)
                    .containsExactly(fault.isEmpty() ? "rejected" : "confirmed", fault.isEmpty() ? 0 : 1);
            assertThat(shop.executed()).containsOnlyOnce("authorize");
        });
    }

    /** More wait than a queue keeps in memory. */
    @Test
    void aBacklogGetsStuckAndSoDoTheOrdersBehindIt() {
        Shop.run(shop -> {
            shop.world.providers.put(PAYMENT, "faults", "[{'fault':'refuse'}]");
            List<Exchange> older = shop.sell(5);
            shop.cutPowerInAnOutageOf(PAYMENT);
            List<Exchange> newer = shop.place(30);
            shop.idle(2 * PARKING_SECONDS);

            for (List<Exchange> orders : List.of(newer, older)) {
                assertThat(shop.read(orders))
                        .extracting(order -> order.getStatus() + " " + order.getCharge())
                        .containsOnly("stuck uncharged");
            }
            shop.heal();
        });
    }

    @Test
    void aDeclineNeedsNoOperatorWhileTheWarehouseIsDown() {
        run(Layout.TOGETHER, shop -> {
            shop.fail("refuse authorize");
            Exchange.Builder request = shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER);
            request.getPlaceBuilder().setPaymentToken("tok_decline");
            SeenOrder order = shop.ask(request).getOrders(0);
            shop.cutPowerInAnOutageOf(WAREHOUSE);
            shop.idle(360);

            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
            shop.heal();
        });
    }

    /** Payment's capacity is what a backlog waits for. */
    @Test
    void aDeclineAfterAPowerCutCostsPaymentOneCall() {
        int orders = 50;
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), orders + 1), Plant.NONE, shop -> {
            shop.fail("refuse authorize");
            for (String customer : shop.world.shoppers.customers().subList(1, orders + 1)) {
                Exchange.Builder request = shop.world.shoppers.newOrder(customer);
                request.getPlaceBuilder().setPaymentToken("tok_decline");
                shop.ask(request);
            }
            shop.idle(5);
            long before = shop.world.providers.callsTo(PAYMENT);
            shop.cutPower(shop::heal);
            shop.idle(10);

            assertThat(shop.backlog("settled")).isEqualTo(orders);
            assertThat(shop.world.providers.callsTo(PAYMENT) - before).isLessThan(orders + orders / 2);
        });
    }

    @Test
    void aReplayThatIsRefusedThroughoutLeavesNoDoubtOfItsHold() {
        run(Layout.TOGETHER, shop -> {
            shop.fail("lose_reply authorize", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(PARKING_SECONDS);
            cutPower(shop, "refuse authorize");
            shop.intervene("replay", order);
            shop.idle(PARKING_SECONDS);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReplays, SeenOrder::getHold)
                    .containsExactly("stuck", 1, "none");
            shop.heal();
        });
    }

    private static void restoreWith(Shop shop, Backups.Copy copy, Provider down) {
        shop.world.backups.restore(copy, () -> shop.takeDown(down));
        shop.awaitNodes();
    }
}
