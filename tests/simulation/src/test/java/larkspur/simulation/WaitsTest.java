package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.SeenWait;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Orders that wait. Each script is also judged on every promise, among them that no call follows an open wait. */
class WaitsTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);
    private static final Duration LONG = Duration.ofDays(30);
    private static final List<String> ALL = List.of("authorize", "reserve", "book", "capture", "dispatch");
    private static final List<String> PLACES = List.of("payment", "stock", "shipping", "confirm");

    static LongStream seeds() {
        return LongStream.range(128_000_000_000L, 128_000_000_008L);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void stormsKeepEveryPromise(long seed) {
        SeedsTest.assertPassed(Run.of(seed));
    }

    @ParameterizedTest
    @ValueSource(strings = {"payment", "stock", "shipping", "confirm"})
    void anOrderWaitsWithNoReasonAndNoBudgetThroughAnOutageAndAPowerCut(String before) {
        run(shop -> {
            SeenOrder order = place(shop, before, LONG, "cancel");
            shop.takeDown(PAYMENT, WAREHOUSE);
            shop.idle(30);
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getReason, SeenOrder::getAttempt, WaitsTest::state)
                    .containsExactly("pending", "", 1, "open");
            assertThat(List.of(shop.backlog("waiting"), shop.backlog("moving"))).containsExactly(1L, 0L);
            shop.heal();
            shop.idle(5);
            shop.cutPower(() -> {});
            assertThat(shop.executed()).isEqualTo(ALL.subList(0, PLACES.indexOf(before)));

            assertThat(pass(shop, order).getReplayed()).isFalse();
            assertThat(pass(shop, order).getReplayed()).isTrue();

            shop.awaitRest();
            assertThat(shop.executed()).isEqualTo(ALL);
        });
    }

    @ParameterizedTest
    @CsvSource({"pass, confirmed, '', passed", "cancel, cancelled, wait_timed_out, closed"})
    void aTimeoutDoesWhatTheOrderSaid(String then, String status, String reason, String state) {
        run(shop -> {
            SeenOrder order = place(shop, "shipping", Duration.ofMinutes(2), then);
            shop.idle(117);
            assertThat(state(shop.read(order))).isEqualTo("open");
            shop.idle(4);

            assertThat(shop.read(order))
                    .extracting(
                            SeenOrder::getStatus,
                            SeenOrder::getReason,
                            WaitsTest::state,
                            seen -> seen.getWaits(0).getBy())
                    .containsExactly(status, reason, state, "timeout");
            assertThat(pass(shop, order).getProblem()).isEqualTo(then.equals("pass") ? "" : "wait_closed");
        });
    }

    @Test
    void anOrderThatWaitsBeforeItsConfirmationShowsItsBookingWithItsTime() {
        run(shop -> {
            SeenOrder order = place(shop, "confirm", LONG, "cancel");
            JsonNode waiting = shop.get(Clients.pathOf(order));
            assertThat(waiting.at("/history/2/outcome").asString("")).isEqualTo("booked");
            assertThat(waiting.path("tracking_number").isString()).isTrue();
            shop.idle(10);

            pass(shop, order);
            shop.awaitRest();

            JsonNode history = shop.get(Clients.pathOf(order)).path("history");
            assertThat(history.findValuesAsString("outcome"))
                    .containsExactly("authorized", "reserved", "booked", "captured");
            assertThat(history.path(2)).isEqualTo(waiting.at("/history/2"));
        });
    }

    @Test
    void aBookedOrderThatIsCancelledShowsNoTrackingNumber() {
        run(shop -> {
            SeenOrder order = place(shop, "confirm", LONG, "cancel");

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);

            assertThat(shop.read(order).getTrackingNumber()).isEmpty();
        });
    }

    @Test
    void aPassMayComeBeforeItsWaitOpens() {
        run(shop -> {
            shop.fail("refuse reserve");
            SeenOrder order = place(shop, "confirm", LONG, "cancel");
            assertThat(state(shop.read(order))).isEqualTo("ahead");
            pass(shop, order);
            shop.heal();
            shop.awaitRest();

            assertThat(shop.executed()).isEqualTo(ALL);
        });
    }

    /** The later copy knows nothing of the first recovery, and no provider has heard of the order since it was taken. */
    @Test
    void aWaitingOrderThatOneRestoreHasParkedIsNotPendingAfterAnother() {
        run(shop -> {
            shop.world.recoveries.leaveParked();
            shop.fail("refuse reserve");
            SeenOrder order = place(shop, "shipping", LONG, "cancel");
            Backups.Copy early = shop.world.backups.take();
            shop.heal();
            shop.idle(10);
            Backups.Copy late = shop.world.backups.take();
            shop.restore(early);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");

            shop.restore(late);

            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.intervene("cancel", order);
        });
    }

    @Test
    void aCancellationBeatsAPassThatStillLacksItsNote() {
        run(shop -> {
            SeenOrder order = place(shop, "confirm", LONG, "cancel");
            shop.fail("refuse void");
            List<Exchange> answers = new ArrayList<>();
            shop.world.clients.shop(Clients.passing(order, "gate"), answers::add);
            shop.world.simulation.runFor(Duration.ofMillis(100));
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.heal();
            shop.idle(2);
            assertThat(answers).extracting(Exchange::getProblem).containsExactly("wait_closed");

            assertThat(pass(shop, order).getProblem()).isEqualTo("wait_closed");
            shop.awaitRest();
            assertThat(shop.executed()).doesNotContain("capture").contains("unbook", "release", "void");
        });
    }

    /** The pass's note is answered after half a second, and the cancellation's later still. */
    @ParameterizedTest
    @CsvSource({"100, closed, 409", "700, passed, 202"})
    void aPassAndItsRepeatAreAnsweredAsTheWaitReadsAfterACancellation(
            long cancelAfterMillis, String state, int status) {
        run(shop -> {
            SeenOrder order = place(shop, "payment", LONG, "cancel");
            shop.world.providers.put(PAYMENT, "settings", "{'latency_ms':{'void':{'p50':500,'p99':500}}}");
            shop.fail("refuse unbook", "refuse authorize");
            List<Exchange> answers = new ArrayList<>();
            shop.world.clients.shop(Clients.passing(order, "gate"), answers::add);
            shop.world.simulation.runFor(Duration.ofMillis(cancelAfterMillis));

            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.heal();
            shop.idle(1);

            assertThat(state(shop.read(order))).isEqualTo(state);
            assertThat(answers).extracting(Exchange::getHttpStatus).containsExactly(status);
            assertThat(pass(shop, order).getHttpStatus()).isEqualTo(status);
        });
    }

    /** Stock hears intake's start long after it would have heard payment pass the cancellation on. */
    @Test
    void aCancellationDoesNotOvertakeTheStartThatFollowsAWait() {
        Shop.run(Shop.apart(Duration.ofSeconds(60), 3), Plant.NONE, shop -> {
            SeenOrder order = place(shop, "stock", LONG, "cancel");
            shop.fail("hang reserve");
            pass(shop, order);
            shop.intervene("cancel", order);
            shop.heal();
            shop.awaitRest();

            assertThat(shop.executed()).doesNotContain("book").endsWith("void");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"stock", "shipping", "confirm"})
    void aHoldIsRenewedBeforeItExpires(String before) {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':100}");
            SeenOrder order = place(shop, before, LONG, "cancel");
            for (int look = 0; look < 4; look++) {
                shop.idle(50);
                assertThat(shop.read(order))
                        .extracting(SeenOrder::getStatus, SeenOrder::getHold, WaitsTest::state)
                        .containsExactly("pending", "held", "open");
            }
            assertThat(shop.executed()).filteredOn("authorize"::equals).hasSize(3);

            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0}");
            pass(shop, order);
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    /** The first hold is in its last hour all along. In the second case it is also in its last tenth, when a longer wait would renew it. */
    @ParameterizedTest
    @CsvSource({"stock, 5", "shipping, 5", "confirm, 5", "stock, 190", "shipping, 190", "confirm, 190"})
    void aWaitThatEndsBeforeItsHoldMakesNoSecondOne(String before, int seconds) {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':200}");
            SeenOrder order = place(shop, before, Duration.ofSeconds(seconds), "pass");
            shop.idle(seconds + 3);

            assertThat(shop.executed()).isEqualTo(ALL);
            assertThat(shop.read(order).getReplays()).isZero();
        });
    }

    /** The provider keeps no record of the void that it refuses, so only the renewal's note shows that the order may have read stuck. */
    @Test
    void aRestoreParksAnOrderWhoseRenewalHadFailed() {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':100}");
            SeenOrder order = place(shop, "confirm", LONG, "cancel");
            Backups.Copy copy = shop.world.backups.take();
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0}");
            shop.fail("refuse authorize");
            shop.idle(110);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");
            shop.world.recoveries.leaveParked();

            shop.restore(copy);
            shop.idle(120);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getReason, WaitsTest::state)
                    .containsExactly("restored", "open");
            assertThat(shop.executed()).containsOnlyOnce("authorize");
            pass(shop, order);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"payment", "stock", "shipping", "confirm"})
    void aRestoreLeavesAnOrderThatHasOnlyWaited(String before) {
        run(shop -> {
            SeenOrder order = place(shop, before, LONG, "cancel");
            shop.place(1);
            shop.idle(5);
            shop.world.recoveries.leaveParked();

            shop.restore(shop.world.backups.take());

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getMayLackReplays, WaitsTest::state)
                    .containsExactly("pending", false, "open");
            pass(shop, order);
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @ParameterizedTest
    @CsvSource({"payment, authorize", "stock, reserve", "shipping, book", "confirm, capture"})
    void aPassOutlastsARestoreThoughNoCallHadFollowedIt(String before, String next) {
        run(shop -> {
            SeenOrder order = place(shop, before, LONG, "cancel");
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse " + next);
            SeenWait passed = pass(shop, order).getOrders(0).getWaits(0);
            shop.idle(1);

            shop.restore(copy);

            assertThat(shop.read(order).getWaits(0)).isEqualTo(passed);
            shop.awaitRest();
            assertThat(shop.executed()).isEqualTo(ALL);
        });
    }

    /** A recovery takes any other free order past payment, which leaves no record of it. */
    @Test
    void aRestoreKeepsAFreeOrderBeforePayment() {
        run(shop -> {
            Exchange.Builder request = waiting(shop, "customer-2", "payment", LONG, "cancel");
            Contents.Builder contents = request.getPlaceBuilder().getContentsBuilder();
            contents.getLinesBuilder(0).setUnitPrice(0);
            contents.addWaits(contents.getWaits(0).toBuilder().setName("later").setBefore("stock"));
            SeenOrder order = shop.ask(request).getOrders(0);
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            shop.decide(Clients.passing(order, "later"));

            shop.restore(copy);

            assertThat(shop.read(order).getWaitsList())
                    .extracting(SeenWait::getState)
                    .containsExactly("open", "passed");
            pass(shop, order);
        });
    }

    /** A recovery confirms any other booked order. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreChargesNoBookedOrderThatAwaitsItsShipment(boolean lost) {
        run(shop -> {
            shop.place(1);
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse book");
            SeenOrder order = place(shop, "confirm", LONG, "cancel");
            copy = lost ? copy : shop.world.backups.take();
            shop.heal();
            shop.idle(4);
            assertThat(state(shop.read(order))).isEqualTo("open");

            shop.restore(copy);
            shop.awaitRest();

            assertThat(shop.executed()).containsOnlyOnce("capture");
            assertThat(shop.read(order).getStatus()).isEqualTo(lost ? "cancelled" : "replaying");
            assertThat(pass(shop, order).getHttpStatus()).isEqualTo(lost ? 409 : 202);
        });
    }

    @Test
    void waitingOrdersTakeNoMemoryOrBacklogAndTheirTimeoutsFollowASplit() {
        Plan plan = Plan.scripted(
                List.of("", "", ""), 1, 40, Duration.ofSeconds(5), Duration.ofSeconds(1), Plan.SMALL_LOG, 200);
        Shop.run(plan, Plant.NONE, shop -> {
            List<Exchange> placings = new ArrayList<>();
            for (String customer : shop.world.shoppers.customers().subList(1, 200)) {
                placings.add(shop.ask(waiting(shop, customer, "confirm", Duration.ofSeconds(90), "pass")));
                shop.world.simulation.runFor(Duration.ofMillis(20));
            }
            shop.idle(2);
            assertThat(shop.world.fleet.leaders().leftIn(Leaders.UNDER_WAY))
                    .singleElement()
                    .asString()
                    .endsWith("waits that will time out");

            shop.splitTo(4);

            assertThat(shop.backlog("waiting")).isEqualTo(199);
            assertThat(listed(shop, "gate"))
                    .containsExactlyInAnyOrderElementsOf(placings.stream()
                            .map(placing -> placing.getOrders(0).getId())
                            .toList());
            assertThat(listed(shop, "other")).isEmpty();
            shop.await("/v1/cluster", status -> status.at("/backlog/accepted").asLong() == 199);
            shop.idle(120);
            assertThat(shop.read(placings)).allMatch(order -> order.getCharge().equals("charged"));
        });
    }

    @Test
    void theLimitOfWaitingOrdersRefusesOnlyOrdersWithWaits() {
        run(shop -> {
            shop.world.<JsonNode>insist(
                    "a change",
                    then -> shop.world.clients.operate("PATCH", "/v1/settings", "{\"waiting_limit\": 1}", then));
            shop.idle(1);
            SeenOrder first = place(shop, "stock", LONG, "cancel");
            Exchange.Builder second = waiting(shop, "customer-2", "stock", Duration.ofSeconds(1), "pass");

            assertThat(shop.askOnce(second).getProblem()).isEqualTo("waiting_full");
            assertThat(shop.place(1).getFirst().getHttpStatus()).isEqualTo(202);
            pass(shop, first);
            assertThat(shop.ask(second).getHttpStatus()).isEqualTo(202);
        });
    }

    /** A node's pace for timeouts starts at 50 a second, and would need several seconds to reach this shop's. */
    @Test
    void timeoutsKeepUpWithTheOrdersThatBeginToWait() {
        Plan plan = Plan.scripted(
                List.of("", "", ""), 1, 5000, Duration.ofSeconds(5), Duration.ofSeconds(1), Plan.SMALL_LOG, 200);
        Shop.run(plan, Plant.NONE, shop -> {
            for (int order = 0; order < 1200; order++) {
                shop.world.clients.shop(
                        waiting(shop, "customer-" + order % 200, "stock", Duration.ofSeconds(1), "pass"), _ -> {});
                shop.world.simulation.runFor(Duration.ofMillis(2));
            }

            assertThat(shop.backlog("waiting")).isBetween(400L, 600L);
        });
    }

    /** They all came due while payment was down, so none of their notes could be taken. */
    @Test
    void timeoutsLeaveHalfOfTheBacklogToNewOrders() {
        Plan plan = Plan.scripted(
                List.of("", "", ""), 1, 40, Duration.ofMinutes(5), Duration.ofSeconds(1), Plan.SMALL_LOG, 200);
        Shop.run(plan, Plant.NONE, shop -> {
            IntStream.range(100, 200)
                    .forEach(number ->
                            shop.ask(waiting(shop, "customer-" + number, "payment", Duration.ofSeconds(20), "pass")));
            shop.takeDown(PAYMENT);
            shop.idle(30);

            assertThat(shop.backlog("moving")).isEqualTo(20);
            assertThat(shop.place(20)).allMatch(placing -> placing.getHttpStatus() == 202);
            shop.heal();
        });
    }

    @Test
    void anArchivedOrderKeepsItsWaitsAndAnErasureTakesTheirNotes() {
        Shop.run(shop -> {
            SeenOrder order = place(shop, "stock", LONG, "cancel");
            String path = Clients.pathOf(order);
            shop.world
                    .clients
                    .history()
                    .add(Clients.passing(order, "gate")
                            .setSentMicros(shop.world.story.micros())
                            .build());
            assertThat(shop.post(path + "/waits/GATE/pass", "{\"note\": \"Ada rang\"}")
                            .at("/waits/0/by")
                            .asString())
                    .isEqualTo("operator");
            ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(2)));
            ArchiveTest.awaitOrdersOnNodes(shop, 0);
            assertThat(pass(shop, order).getReplayed()).isTrue();
            assertThat(shop.askOnce(Clients.passing(order, "other")).getProblem())
                    .isEqualTo("no_such_wait");
            // The judge would take that 404 for a lost order.
            shop.world.clients.history().removeLast();
            assertThat(shop.get(path).at("/waits/0/note").asString()).isEqualTo("Ada rang");

            shop.decide(Clients.erasing(order.getCustomer()));

            assertThat(shop.get(path).at("/waits/0/note").isNull()).isTrue();
            assertThat(shop.get("/v1/actions").findValuesAsString("verb")).contains("pass");
        });
    }

    private static void run(Consumer<Shop> script) {
        Shop.run(SMALL, Plant.NONE, script);
    }

    /** It has a second to get there. */
    static SeenOrder place(Shop shop, String before, Duration timeout, String then) {
        SeenOrder order =
                shop.ask(waiting(shop, "customer-2", before, timeout, then)).getOrders(0);
        shop.idle(1);
        return order;
    }

    static Exchange.Builder waiting(Shop shop, String customer, String before, Duration timeout, String then) {
        Exchange.Builder request = shop.world.shoppers.newOrder(customer);
        request.getPlaceBuilder()
                .getContentsBuilder()
                .addWaitsBuilder()
                .setName("gate")
                .setBefore(before)
                .setTimeoutMillis(timeout.toMillis())
                .setThen(then);
        return request;
    }

    static Exchange pass(Shop shop, SeenOrder order) {
        return shop.decide(Clients.passing(order, "gate"));
    }

    static List<String> listed(Shop shop, String name) {
        List<String> orders = new ArrayList<>();
        String cursor = "";
        do {
            JsonNode page = shop.get("/v1/waits?limit=30&name=" + name + "&cursor=" + cursor);
            orders.addAll(page.findValuesAsString("order"));
            cursor = page.path("next_cursor").stringValue("");
        } while (!cursor.isEmpty());
        return orders;
    }

    static String state(SeenOrder order) {
        return order.getWaits(0).getState();
    }
}
