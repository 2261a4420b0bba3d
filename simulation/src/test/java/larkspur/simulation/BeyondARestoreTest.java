package larkspur.simulation;

import static larkspur.simulation.RestoreTest.awaitStuck;
import static larkspur.simulation.RestoreTest.restore;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a restore still costs. */
class BeyondARestoreTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);
    private static final List<Integer> OTHERS = List.of(0, 1, 2);
    private static final List<Integer> ALONE = List.of(3, 4, 5);

    @Test
    @ExpectedToFail(value = "no backup holds the order or its key", withExceptions = AssertionError.class)
    void aKeyThatWasUsedAfterTheCopyIsNotChargedAgain() {
        List<String> executed = outcome(SMALL, shop -> {
            Backups.Copy copy = shop.world.backups.take();
            Exchange request =
                    shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER).build();
            shop.ask(request.toBuilder());
            shop.idle(5);
            restore(shop, copy);
            shop.ask(request.toBuilder());
            shop.idle(5);
            return shop.executed();
        });

        assertThat(executed).containsOnlyOnce("capture");
    }

    @Test
    @ExpectedToFail(value = "neither the backup nor a provider holds it", withExceptions = AssertionError.class)
    void aCancellationThatReachedNoProviderOutlastsARestore() {
        String status = outcome(SMALL, shop -> {
            SeenOrder order = stuckAtPayment(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse authorize", "refuse void", "refuse unbook");
            shop.intervene("cancel", order);
            shop.idle(5);
            restore(shop, copy);
            shop.idle(10);
            return shop.read(order).getStatus();
        });

        assertThat(status).isEqualTo("cancelled");
    }

    @Test
    void aConfirmedOrderNeverReadsStuckAgain() {
        Exchange answer = outcome(SMALL, shop -> {
            SeenOrder order = stuckAtPayment(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.intervene("replay", order);
            shop.idle(5);
            restore(shop, copy, "refuse lookup");
            return shop.readOnce(order);
        });

        assertThat(answer.getProblem()).isEqualTo("unavailable");
    }

    @Test
    void norInTheAnswerToARepeatedReplay() {
        Exchange answer = outcome(SMALL, shop -> {
            SeenOrder order = stuckAtPayment(shop);
            shop.intervene("replay", order, "first");
            awaitStuck(shop, order);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.intervene("replay", order);
            shop.idle(5);
            restore(shop, copy, "refuse lookup");
            return shop.intervene("replay", order, "first");
        });

        assertThat(answer.getProblem()).isEqualTo("unavailable");
    }

    @Test
    @ExpectedToFail(
            value = "with no provider to ask, an order that is moving shows the copy's status",
            withExceptions = AssertionError.class)
    void norPending() {
        Exchange answer = outcome(SMALL, shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.idle(10);
            restore(shop, copy, "refuse lookup");
            return shop.readOnce(order);
        });

        assertThat(answer.getOrdersList()).extracting(SeenOrder::getStatus).doesNotContain("pending");
    }

    @Test
    @ExpectedToFail(
            value = "with no provider to ask, a restart looks like a restore",
            withExceptions = AssertionError.class)
    void aStuckOrderReadsUnchargedAfterARestartWithBothProvidersDown() {
        Exchange answer = outcome(SMALL, shop -> {
            SeenOrder order = stuckAtPayment(shop);
            restore(shop, shop.world.backups.take(), "refuse lookup");
            shop.idle(20);
            return shop.readOnce(order);
        });

        assertThat(answer.getOrdersList()).extracting(SeenOrder::getCharge).containsExactly("uncharged");
    }

    @Test
    @ExpectedToFail(
            value = "after a restore, only payment might know of a decline",
            withExceptions = AssertionError.class)
    void anOrderThatGotStuckSinceARestartCanBeCancelledWhilePaymentIsDown() {
        assertThat(cancellationInOutage(Provider.PAYMENT, 1)).isEqualTo(202);
    }

    @Test
    @ExpectedToFail(
            value = "after a restore, only the warehouse might know of a booking",
            withExceptions = AssertionError.class)
    void andOneWithAHoldWhileTheWarehouseIsDown() {
        assertThat(cancellationInOutage(Provider.WAREHOUSE, 20)).isEqualTo(202);
    }

    @Test
    @ExpectedToFail(value = "no provider can tell that it was replayed", withExceptions = AssertionError.class)
    void anOrderThatWasStuckOnABookingInDoubtIsConfirmedAgain() {
        String status = outcome(SMALL, shop -> {
            shop.fail("lose_reply book", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            awaitStuck(shop, order);
            return statusAfterForgottenConfirmation(shop, order);
        });

        assertThat(status).isEqualTo("confirmed");
    }

    @Test
    @ExpectedToFail(value = "after a plain restart it would ship unpaid", withExceptions = AssertionError.class)
    void soIsOneThatWasWaitingOnItAndWhoseHoldHasEndedSince() {
        String status = outcome(SMALL, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':30}");
            shop.fail("lose_reply book", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse capture");
            shop.idle(20);
            assertThat(shop.read(order).getStatus()).isEqualTo("confirmed");
            restore(shop, copy);
            shop.idle(20);
            return shop.read(order).getStatus();
        });

        assertThat(status).isEqualTo("confirmed");
    }

    @Test
    @ExpectedToFail(value = "no provider can tell that it was replayed", withExceptions = AssertionError.class)
    void soIsOneThatWasStuckOnTheUnreadNewsOfItsBooking() {
        String status = outcome(SMALL, shop -> {
            SeenOrder order = ForgottenEndingTest.stuckOnUnreadBooking(shop);
            return statusAfterForgottenConfirmation(shop, order);
        });

        assertThat(status).isEqualTo("confirmed");
    }

    @Test
    @ExpectedToFail(
            value = "the ledgers are the same if the replay got stuck after its renewal",
            withExceptions = AssertionError.class)
    void andOneWhoseRenewedHoldHasEndedToo() {
        String status = outcome(SMALL, shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':30}");
            shop.fail("lose_reply book", "refuse lookup");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(40);
            return statusAfterForgottenConfirmation(shop, order);
        });

        assertThat(status).isEqualTo("confirmed");
    }

    @Test
    @ExpectedToFail(value = "only payment has heard of the decline", withExceptions = AssertionError.class)
    void anOrderThatWasDeclinedInAReplayCanNotBeCancelledWhilePaymentIsDown() {
        Exchange answer = outcome(SMALL, shop -> {
            SeenOrder order = stuckAtPayment(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.declineEveryCard(true);
            shop.fail("refuse unbook");
            shop.intervene("replay", order);
            shop.idle(20);
            assertThat(shop.read(order).getStatus()).isEqualTo("rejected");
            shop.world.backups.restore(
                    copy, () -> shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse'}]"));
            shop.awaitNodes();
            shop.idle(10);
            return shop.intervene("cancel", order);
        });

        assertThat(answer.getHttpStatus()).isNotEqualTo(202);
    }

    /** The leader is cut off at each moment of a cancellation. Its write is dropped, here with its disk, and comes back with the copy. */
    @Test
    void aWriteThatOnlyOneDiskOfTheCopyHasDoesNotChangeAnEnding() {
        List<String> endings = IntStream.range(0, 12)
                .mapToObj(step -> outcome(SMALL, shop -> {
                    SeenOrder order = stuckAtPayment(shop);
                    int leader = SMALL.founders().stream()
                            .filter(node -> shop.world.fleet.leaders().leads(node, SMALL.groupOf("intake", 0)))
                            .findFirst()
                            .orElseThrow();
                    Backups.Copy before = shop.world.backups.take();
                    shop.world.clients.intervene("cancel", order);
                    shop.world.simulation.runFor(Duration.ofNanos(200_000L * step));
                    shop.world.simulation.network().isolate(leader);
                    shop.world.simulation.runFor(Duration.ofMillis(100));
                    Backups.Copy copy = shop.world.backups.take();
                    SMALL.founders().forEach(shop.world.fleet.cluster()::kill);
                    shop.world
                            .fleet
                            .cluster()
                            .disk(leader)
                            .restore(before.disks().get(leader));
                    shop.world.simulation.network().heal();
                    SMALL.founders().forEach(shop.world.fleet::startIfDead);
                    shop.awaitNodes();
                    shop.heal();
                    shop.idle(10);
                    shop.intervene("replay", order);
                    shop.idle(10);
                    String told = shop.read(order).getStatus();
                    restore(shop, copy);
                    shop.idle(10);
                    return told + " " + shop.read(order).getStatus();
                }))
                .toList();

        assertThat(endings).isSubsetOf("confirmed confirmed", "cancelled cancelled");
    }

    /** The others' leaders change too, and so know only what they have stored. */
    @ParameterizedTest
    @ValueSource(strings = {"intake", "payment", "stock", "shipping"})
    void newOrdersAreRefusedWhileOneServiceAloneIsRestored(String service) {
        Shop.run(apart(service), Plant.NONE, shop -> {
            Backups.Copy old = shop.world.backups.take();
            shop.place(3);
            shop.idle(5);
            Backups.Copy newer = shop.world.backups.take();
            for (int node : OTHERS) {
                shop.world.fleet.cluster().kill(node);
                shop.world.fleet.startIfDead(node);
                shop.awaitNodes();
            }
            restoreAlone(shop, old);

            Exchange answer = shop.world.insist(
                    "a shopper",
                    then -> shop.world.clients.shop(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER), then));
            assertThat(answer.getProblem()).isEqualTo("unavailable");
            assertThat(shop.backlog("shards_restored_alone")).isEqualTo(1);

            restore(shop, newer);
            List<Exchange> later = shop.place(1);
            shop.idle(5);
            assertThat(shop.read(later).getFirst().getStatus()).isEqualTo("confirmed");
        });
    }

    @Test
    @ExpectedToFail(value = "the streams to and from that service stop", withExceptions = AssertionError.class)
    void openOrdersFinishAfterOneServiceAloneIsRestored() {
        String status = outcome(apart("payment"), shop -> {
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse authorize");
            List<Exchange> open = shop.place(1);
            shop.idle(1);
            restoreAlone(shop, copy);
            shop.heal();
            shop.idle(60);
            return shop.read(open).getFirst().getStatus();
        });

        assertThat(status).isIn("confirmed", "stuck");
    }

    private static Plan apart(String service) {
        Map<String, List<Integer>> nodes = Stream.of("intake", "payment", "stock", "shipping")
                .collect(Collectors.toMap(each -> each, each -> each.equals(service) ? ALONE : OTHERS));
        return Plan.scripted(
                        List.of("", "", "", "", "", ""),
                        1,
                        1000,
                        Duration.ofSeconds(5),
                        Duration.ofSeconds(1),
                        SimulatedCluster.SMALL,
                        9)
                .with(nodes, List.of());
    }

    private static void restoreAlone(Shop shop, Backups.Copy copy) {
        ALONE.forEach(shop.world.fleet.cluster()::kill);
        ALONE.forEach(node ->
                shop.world.fleet.cluster().disk(node).restore(copy.disks().get(node)));
        shop.world.fleet.leaders().forgetTerms();
        ALONE.forEach(shop.world.fleet::startIfDead);
        shop.awaitNodes();
    }

    /** No capture gets through before the restore. */
    private static String statusAfterForgottenConfirmation(Shop shop, SeenOrder stuck) {
        Backups.Copy copy = shop.world.backups.take();
        shop.fail("refuse capture");
        shop.intervene("replay", stuck);
        shop.idle(20);
        assertThat(shop.read(stuck).getStatus()).isEqualTo("confirmed");
        restore(shop, copy);
        shop.idle(20);
        return shop.read(stuck).getStatus();
    }

    /** Returns the status of the answer to a stuck order's cancellation, after all nodes have restarted this far into an outage. */
    private static int cancellationInOutage(Provider down, int seconds) {
        return outcome(SMALL, shop -> {
            shop.world.providers.put(down, "faults", "[{'fault':'refuse'}]");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(seconds);
            shop.world.fleet.restartAll();
            shop.awaitNodes();
            awaitStuck(shop, order);
            return shop.intervene("cancel", order).getHttpStatus();
        });
    }

    private static SeenOrder stuckAtPayment(Shop shop) {
        shop.fail("refuse authorize");
        SeenOrder order = shop.place(1).getFirst().getOrders(0);
        awaitStuck(shop, order);
        return order;
    }

    /** A script that breaks down throws another exception than the one that is expected. */
    static <T> T outcome(Plan plan, Plant plant, Function<Shop, T> script) {
        try {
            Shop shop = new Shop(new World(1, plan, plant));
            shop.awaitNodes();
            return script.apply(shop);
        } catch (AssertionError e) {
            throw new IllegalStateException("the script did not reach its end", e);
        }
    }

    private static <T> T outcome(Plan plan, Function<Shop, T> script) {
        return outcome(plan, Plant.NONE, script);
    }
}
