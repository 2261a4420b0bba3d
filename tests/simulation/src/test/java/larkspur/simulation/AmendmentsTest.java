package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import larkspur.load.v1.AskedAmendment;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.Units;
import larkspur.simulators.v1.Call;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Passes that amend their orders, and orders that take what is in stock. Each script is also judged on every promise. */
class AmendmentsTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);
    private static final long MONTH_MILLIS = Duration.ofDays(30).toMillis();
    private static final long PLACED_TOTAL = 2 * 1000 + 3 * 100 + 460;
    private static final long AMENDED_TOTAL = 1000 + 200;

    static LongStream seeds() {
        return LongStream.range(384_000_000_000L, 384_000_000_008L);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void stormsKeepEveryPromise(long seed) {
        SeedsTest.assertPassed(Run.of(seed));
    }

    @ParameterizedTest
    @CsvSource({"payment, 1200, 0", "stock, 2760, 0", "shipping, 2760, 3"})
    void everyCallAfterThePassIsForTheAmendedOrder(String before, long held, int reservedCups) {
        Shop.run(Shop.apart(Duration.ofSeconds(5), 3), Plant.NONE, shop -> {
            Exchange placing = shop.ask(waiting(shop, before));
            SeenOrder order = placing.getOrders(0);
            shop.idle(1);

            assertThat(pass(shop, order, fewer().setShipTo(elsewhere())).getOrders(0))
                    .extracting(SeenOrder::getTotal, SeenOrder::getOriginalTotal)
                    .containsExactly(AMENDED_TOTAL, PLACED_TOTAL);
            shop.awaitRest();

            assertThat(call(shop, "authorize").getAmount()).isEqualTo(held);
            assertThat(call(shop, "reserve").getQuantities(1)).isEqualTo(reservedCups);
            assertThat(call(shop, "book").getQuantitiesList()).containsExactly(1, 0);
            assertThat(call(shop, "book").getShipTo(0)).isEqualTo("Mover");
            assertThat(call(shop, "capture").getAmount()).isEqualTo(AMENDED_TOTAL);
            assertThat(shop.repeat(placing).getReplayed()).isTrue();
            assertThat(shop.refund(order, "too much", AMENDED_TOTAL + 1).getProblem())
                    .isEqualTo("refund_too_large");
            assertThat(shop.refund(order, "all", 0).getRefund().getAmount()).isEqualTo(AMENDED_TOTAL);
        });
    }

    @Test
    void anAmendmentThatOvertakesTheCheckForSoldOutItemsIsWhatIsAuthorized() {
        run(shop -> {
            shop.world.providers.put(WAREHOUSE, "stock/CUP", "{'units':0}");
            place(shop, waiting(shop));
            shop.world.providers.put(WAREHOUSE, "stock/CUP", "{'units':9}");
            shop.fail("hang check");
            pass(
                    shop,
                    shop.ask(waiting(shop, "shipping")).getOrders(0),
                    AskedAmendment.newBuilder().setShipTo(elsewhere()));
            shop.idle(3);
            shop.heal();
            shop.awaitRest();

            assertThat(call(shop, "authorize"))
                    .extracting(Call::getAmount, Call::getAmended)
                    .containsExactly(PLACED_TOTAL, true);
        });
    }

    @Test
    void aPassThatDoesNotFitChangesNothing() {
        run(shop -> {
            SeenOrder order = shop.read(place(shop, waiting(shop, "shipping", "confirm")));
            AskedAmendment.Builder dearer = fewer();
            dearer.getAdjustmentsBuilder(0).setAmount(2000);
            AskedAmendment.Builder free = fewer();
            free.getAdjustmentsBuilder(0).setKind("discount").setAmount(-1000);

            for (AskedAmendment.Builder unfit : List.of(
                    fewer().setQuantities(0, 3),
                    fewer().setQuantities(0, 0),
                    fewer().addQuantities(0),
                    fewer().clearReplacesAdjustments().clearAdjustments(),
                    dearer,
                    free)) {
                assertThat(pass(shop, order, unfit).getProblem()).isEqualTo("not_amendable");
            }
            assertThat(shop.decide(Amenders.amending(order, "gate1", fewer())).getProblem())
                    .isEqualTo("not_amendable");

            assertThat(shop.read(order)).isEqualTo(order);
            shop.intervene("cancel", order);
        });
    }

    @Test
    void aCancellationMakesNoRefusalOfAnAmendmentThatTookEffect() {
        run(shop -> {
            SeenOrder order = place(shop, waiting(shop, "shipping", "confirm"));
            shop.fail("refuse unbook", "refuse void");
            assertThat(shop.askOnce(Amenders.amending(order, "gate0", fewer())).getHttpStatus())
                    .isEqualTo(503);
            shop.heal();
            shop.idle(10);
            shop.intervene("cancel", order);

            assertThat(pass(shop, order, fewer()).getOrders(0).getTotal()).isEqualTo(AMENDED_TOTAL);
            assertThat(pass(shop, order, fewer().setShipTo(elsewhere())).getProblem())
                    .isEqualTo("wait_closed");
        });
    }

    @Test
    void noLineIsDroppedUntilItsWaitIsOpenSinceEarlierStepsWouldMissThat() {
        run(shop -> {
            shop.fail("refuse authorize");
            SeenOrder order = place(shop, waiting(shop, "shipping"));
            SeenOrder moved = place(shop, waiting(shop, "shipping"));

            assertThat(pass(shop, order, fewer()).getProblem()).isEqualTo("not_amendable");
            assertThat(shop.read(order).getTotal()).isEqualTo(PLACED_TOTAL);
            assertThat(pass(shop, moved, AskedAmendment.newBuilder().setShipTo(elsewhere()))
                            .getHttpStatus())
                    .isEqualTo(202);

            shop.heal();
            shop.idle(10);
            assertThat(pass(shop, order, fewer()).getHttpStatus()).isEqualTo(202);
            shop.awaitRest();
            assertThat(call(shop, "capture").getAmount()).isEqualTo(AMENDED_TOTAL);
        });
    }

    @Test
    void aWaitThatIsPassedTakesNoOtherAmendment() {
        run(shop -> {
            SeenOrder amended = place(shop, waiting(shop, "shipping"));
            pass(shop, amended, fewer().setShipTo(elsewhere()));
            SeenOrder plain = place(shop, waiting(shop, "shipping"));
            shop.decide(Clients.passing(plain, "gate0"));

            assertThat(pass(shop, amended, fewer().setShipTo(elsewhere())).getReplayed())
                    .isTrue();
            assertThat(pass(shop, amended, fewer().setShipTo(elsewhere().setCity("Ogdenville")))
                            .getProblem())
                    .isEqualTo("wait_passed");
            assertThat(pass(shop, amended, fewer()).getProblem()).isEqualTo("wait_passed");
            assertThat(pass(shop, plain, fewer()).getProblem()).isEqualTo("wait_passed");
        });
    }

    @Test
    void aShopperTakesWhatIsInStockAndTheRestIsFreed() {
        run(shop -> {
            SeenOrder order = placeShort(shop);
            assertThat(shop.read(order).getShortLinesList())
                    .containsExactly(
                            Units.newBuilder().setLine(1).setQuantity(2).build());
            assertThat(shop.decide(Clients.passing(order, "shortage")).getProblem())
                    .isEqualTo("not_amendable");
            assertThat(shop.decide(Amenders.amending(order, "shortage", fewer().setQuantities(1, 3)))
                            .getProblem())
                    .isEqualTo("not_amendable");

            shop.decide(Amenders.amending(order, "shortage", fewer().setQuantities(1, 1)));
            shop.awaitRest();

            assertThat(call(shop, "capture").getAmount()).isEqualTo(AMENDED_TOTAL + 100);
            Exchange.Builder lastCup = waiting(shop);
            lastCup.getPlaceBuilder().getContentsBuilder().getLinesBuilder(1).setQuantity(1);
            assertThat(shop.read(place(shop, lastCup)).getStatus()).isEqualTo("confirmed");
        });
    }

    @Test
    void aShortageThatNobodyAcceptsIsUndone() {
        run(shop -> {
            SeenOrder order = placeShort(shop);
            shop.idle(61);

            assertThat(shop.read(order).getReason()).isEqualTo("wait_timed_out");
            assertThat(shop.executed()).containsExactlyInAnyOrder("authorize", "reserve", "release", "void");
        });
    }

    @Test
    void anOrderThatIsInStockShowsNoShortage() {
        run(shop -> {
            Exchange.Builder request = waiting(shop);
            request.getPlaceBuilder().setShortageTimeoutMillis(1000);
            SeenOrder order = place(shop, request);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getCharge, SeenOrder::getWaitsCount)
                    .containsExactly("charged", 0);
            assertThat(shop.decide(Amenders.amending(order, "shortage", fewer()))
                            .getProblem())
                    .isEqualTo("no_shortage");
        });
    }

    @Test
    void aRestoreFromBeforeTheReservationOpensTheShortageAgain() {
        run(shop -> {
            shop.fail("refuse reserve");
            SeenOrder order = placeShort(shop);
            Backups.Copy copy = shop.world.backups.take();
            shop.heal();
            shop.idle(3);
            shop.restore(copy);
            shop.idle(1);

            assertThat(shop.read(order).getWaits(0).getState()).isEqualTo("open");
            assertThat(shop.executed()).doesNotContain("book");
            shop.decide(Amenders.amending(order, "shortage", fewer()));
            shop.awaitRest();
            assertThat(call(shop, "capture").getAmount()).isEqualTo(AMENDED_TOTAL);
        });
    }

    /** The copy knows nothing of the pass. No note holds an address, so an order that has lost its new one goes on only if it is booked. */
    @ParameterizedTest
    @CsvSource({"false, book, confirmed", "true, book, cancelled", "true, capture, confirmed"})
    void anAmendmentOutlastsARestore(boolean moves, String refused, String status) {
        run(shop -> {
            SeenOrder order = place(shop, waiting(shop, "shipping"));
            Backups.Copy copy = shop.world.backups.take();
            AskedAmendment.Builder asked = moves ? fewer().setShipTo(elsewhere()) : fewer();
            shop.fail("refuse " + refused);
            pass(shop, order, asked);
            shop.idle(1);

            shop.restore(copy);
            shop.awaitRest();

            assertThat(shop.read(order))
                    .extracting(
                            SeenOrder::getStatus,
                            SeenOrder::getTotal,
                            seen -> seen.getAmended().hasShipTo())
                    .containsExactly(status, AMENDED_TOTAL, !moves);
            assertThat(pass(shop, order, asked).getProblem()).isEqualTo(moves ? "address_not_kept" : "");
        });
    }

    @Test
    void aBookedOrderThatARestoreHasLostIsChargedItsAmendedTotal() {
        run(shop -> {
            shop.place(1);
            shop.idle(1);
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("refuse capture");
            Exchange placing = shop.ask(waiting(shop, "shipping"));
            SeenOrder order = placing.getOrders(0);
            shop.idle(1);
            pass(shop, order, fewer());
            shop.idle(1);

            shop.restore(copy);
            shop.awaitRest();

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getBasketLost, SeenOrder::getCharge, SeenOrder::getTotal)
                    .containsExactly(true, "charged", AMENDED_TOTAL);
            assertThat(shop.repeat(placing).getReplayed()).isTrue();
            assertThat(pass(shop, order, fewer()).getHttpStatus()).isEqualTo(202);
            assertThat(pass(shop, order, fewer().setQuantities(1, 1)).getProblem())
                    .isEqualTo("wait_passed");
        });
    }

    /** Payment captures such a hold by itself, for the amount that it was authorized for. */
    @Test
    void aHoldThatReplacesALapsedOneIsForTheAmendedTotal() {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':20}");
            shop.idle(1);
            SeenOrder order = place(shop, waiting(shop, "shipping"));
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':0}");
            shop.fail("refuse capture");
            shop.decide(Amenders.amending(order, "gate0", fewer()));
            shop.idle(25);
            shop.heal();
            shop.idle(60);

            assertThat(shop.executed()).filteredOn("authorize"::equals).hasSize(2);
            assertThat(call(shop, "authorize").getAmount()).isEqualTo(AMENDED_TOTAL);
            assertThat(call(shop, "capture").getAmount()).isEqualTo(AMENDED_TOTAL);
        });
    }

    @Test
    void aHoldIsRenewedForTheAmendedTotal() {
        run(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':100}");
            SeenOrder order = place(shop, waiting(shop, "shipping", "confirm"));
            pass(shop, order, fewer());
            shop.idle(100);

            assertThat(call(shop, "authorize").getAmount()).isEqualTo(AMENDED_TOTAL);
            shop.intervene("cancel", order);
        });
    }

    @Test
    void aPassWithAnotherAddressGetsNo202OnceTheFirstIsErased() {
        Shop.run(shop -> {
            SeenOrder order = place(shop, waiting(shop, "shipping"));
            pass(shop, order, fewer().setShipTo(elsewhere()));
            shop.awaitRest();
            shop.decide(Clients.erasing(order.getCustomer()));

            assertThat(pass(shop, order, fewer().setShipTo(elsewhere().setName("Another")))
                            .getProblem())
                    .isEqualTo("address_not_kept");
        });
    }

    @Test
    void anArchivedOrderKeepsItsAmendmentAndAnErasureTakesBothAddresses() {
        Shop.run(shop -> {
            SeenOrder order = place(shop, waiting(shop, "shipping"));
            pass(shop, order, fewer().setShipTo(elsewhere()));
            shop.splitTo(4);
            ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(2)));
            ArchiveTest.awaitOrdersOnNodes(shop, 0);

            assertThat(shop.read(order).getAmended().getShipTo().getName()).isEqualTo("Mover");
            assertThat(pass(shop, order, fewer().setShipTo(elsewhere())).getReplayed())
                    .isTrue();
            assertThat(pass(shop, order, fewer()).getProblem()).isEqualTo("wait_passed");
            shop.decide(Clients.erasing(order.getCustomer()));
            assertThat(shop.read(order))
                    .extracting(SeenOrder::getTotal, seen -> seen.getAmended().hasShipTo())
                    .containsExactly(AMENDED_TOTAL, false);
        });
    }

    private static void run(Consumer<Shop> script) {
        Shop.run(SMALL, Plant.NONE, script);
    }

    /** Two teapots and three cups, with a wait before each of these. */
    private static Exchange.Builder waiting(Shop shop, String... places) {
        Exchange.Builder request = shop.world.shoppers.newOrder("customer-2");
        Contents.Builder contents = request.getPlaceBuilder().getContentsBuilder();
        contents.getLinesBuilder(0).setQuantity(2).setUnitPrice(1000);
        contents.addLinesBuilder().setSku("CUP").setQuantity(3).setUnitPrice(100);
        contents.addAdjustmentsBuilder().setKind("tax").setAmount(460);
        for (String before : places) {
            String name = "gate" + contents.getWaitsCount();
            contents.addWaitsBuilder()
                    .setName(name)
                    .setBefore(before)
                    .setTimeoutMillis(MONTH_MILLIS)
                    .setThen("cancel");
        }
        return request;
    }

    private static SeenOrder place(Shop shop, Exchange.Builder request) {
        SeenOrder order = shop.ask(request).getOrders(0);
        shop.idle(1);
        return order;
    }

    /** The warehouse has two of the three cups. */
    private static SeenOrder placeShort(Shop shop) {
        shop.world.providers.put(WAREHOUSE, "stock/CUP", "{'units':2}");
        Exchange.Builder request = waiting(shop);
        request.getPlaceBuilder().setShortageTimeoutMillis(60_000);
        return place(shop, request);
    }

    private static AskedAmendment.Builder fewer() {
        return AskedAmendment.newBuilder()
                .addAllQuantities(List.of(1, 0))
                .setReplacesAdjustments(true)
                .addAdjustments(Contents.Adjustment.newBuilder().setKind("tax").setAmount(200));
    }

    static Contents.Address.Builder elsewhere() {
        return Contents.Address.newBuilder()
                .setName("Mover")
                .setLine1("2 Low Street")
                .setCity("Shelbyville")
                .setCountry("US");
    }

    private static Exchange pass(Shop shop, SeenOrder order, AskedAmendment.Builder amendment) {
        return shop.decide(Amenders.amending(order, "gate0", amendment));
    }

    /** The last that executed. */
    private static Call call(Shop shop, String operation) {
        return shop.world.providers.calls().stream()
                .filter(call -> call.getExecuted() && call.getOperation().equals(operation))
                .toList()
                .getLast();
    }
}
