package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import larkspur.events.OrderEvent.FollowUpParked;
import larkspur.events.OrderRef;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.archive.Recalled;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.ArchiveResult;
import larkspur.intake.v1.Copies;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Gather;
import larkspur.intake.v1.Gathered;
import larkspur.intake.v1.KeyEpoch;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.KeySearch;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Restore;
import larkspur.intake.v1.Shelve;
import larkspur.spi.Bytes;
import larkspur.spi.Cell;
import larkspur.spi.Message;
import larkspur.spi.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a client's idempotency key lasts. */
class ClientKeysTest {
    private static final Table<OrderRow> ORDERS = new Table<>('o', OrderRow.getDefaultInstance());
    private static final Cell<KeyEpoch> EPOCH = new Cell<>('e', KeyEpoch.getDefaultInstance());
    /** Enough upkeep to check an epoch against every bucket. */
    private static final int BEATS = 300;

    /** The first half of the SHA-256 of "basket-21473". */
    private static final String HASH = "01393d2d-1bdf-7baf-b4c3-56af7cf303ac";

    private final RulesBench bench = new RulesBench(1, 10_000);
    private final NavigableMap<ByteString, Copy> archived = new TreeMap<>(Bytes::compare);

    @Test
    void aKeyLastsWhileItsOrderIsOnTheNodes() {
        Order finished = finish("finished");
        Order open = bench.place("open");
        passWindows(5);

        assertThat(bench.place("finished").getId()).isEqualTo(finished.getId());
        assertThat(bench.place("open").getId()).isEqualTo(open.getId());
        assertThat(bench.place("ada", "finished", "tok_other").getRefusal()).isEqualTo(Refusal.KEY_REUSED);
    }

    @Test
    void anOperatorsKeyOutlastsTheArchivingOfItsOrder() {
        Order order = bench.place("key");
        Request.Builder replay =
                Request.newBuilder().setReplay(RulesBench.nameOf(order)).setActionKey(7);
        bench.ask(replay);
        bench.payment.answer("declined");
        List<Copy> copies = List.of(archive(order));

        assertThat(Recalled.complete(replay.build(), bench.ask(replay), copies).getRepeated())
                .isTrue();
        Request.Builder cancel = replay.setCancel(RulesBench.nameOf(order));
        assertThat(Recalled.complete(cancel.build(), bench.ask(cancel), copies).getRefusal())
                .isEqualTo(Refusal.NOT_CANCELLABLE);
    }

    @Test
    void aShardKeepsAHundredThousandKeysOfOperators() {
        Request.Builder replay = Request.newBuilder().setReplay(RulesBench.nameOf(bench.place("key")));
        for (int key = 1; key <= 100_001; key++) {
            bench.ask(replay.setActionKey(key));
        }

        assertThat(rowsOf('a')).isEqualTo(200_000);
        assertThat(bench.ask(replay.setActionKey(2)).getRepeated()).isTrue();
        assertThat(bench.ask(replay.setActionKey(1)).getRepeated()).isFalse();
    }

    @Test
    void aKeyOutlastsItsOrdersArchivingByAWindowWhateverTheTimeOfDay() {
        Order order = finish("key");
        passWindows(3);
        bench.elapsedMillis += RulesBench.KEY_WINDOW.toMillis() - 1;
        archive(order);
        bench.wallMillis += Duration.ofDays(30).toMillis();
        passMillis(1);
        passMillis(RulesBench.KEY_WINDOW.toMillis() - 1);
        assertLeadsToArchive("key", order);

        passMillis(1);
        assertThat(rowsOf('k') + rowsOf('f')).isZero();
        assertThat(bench.place("key").getId()).isNotEmpty().isNotEqualTo(order.getId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderThatLeavesEarlyKeepsItsKeyForAsLongAsAnyOther(boolean byTheEarlierRelease) {
        passMillis(1);
        Order order = finish("key");
        archive(order, RulesBench.KEY_WINDOW.multipliedBy(7));
        if (byTheEarlierRelease) {
            moveKeyIntoEpoch(order, RulesBench.KEY_WINDOW.multipliedBy(7));
        }
        for (int window = 0; window < 7; window++) {
            passWindows(1);
            assertLeadsToArchive("key", order);
            assertThat(rowsOf('k') + rowsOf('f')).isOne();
        }
        passMillis(RulesBench.KEY_WINDOW.toMillis() - 1);
        assertLeadsToArchive("key", order);

        passWindows(1);
        assertThat(rowsOf('k') + rowsOf('f')).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, true, true", "1, true, true", "1, true, false", "0, false, true", "1, false, true"})
    void anOrderThatComesBackTakesItsKeyBack(int windowsAway, boolean byTheEarlierRelease, boolean hinted) {
        Order order = finish("key");
        Copy.Builder copy = archive(order).toBuilder();
        if (byTheEarlierRelease) {
            moveKeyIntoEpoch(order, Duration.ZERO);
        }
        if (!hinted) {
            OrderRow row = Bytes.decode(OrderRow.parser(), copy.getRow());
            copy.setRow(row.toBuilder().clearKeyDigest().build().toByteString());
        }
        passWindows(windowsAway);
        bench.stock.publish(new Message(
                bench.stock.subject(keyOf(order)), 0, new FollowUpParked(Step.STOCK, Reason.PROVIDER_REFUSED, "400")));
        bench.deliverAll();
        assertThat(archiveRequest(ArchiveRequest.newBuilder()
                                .setRestore(Restore.newBuilder().setEdition(1).setCopy(copy)))
                        .getDone())
                .isTrue();
        passWindows(3);

        assertThat(bench.place("key").getId()).isEqualTo(order.getId());
        assertThat(ORDERS.get(bench.intake, keyOf(order)).getKeyDigest().size()).isEqualTo(14);
        assertThat(rowsOf('f')).isZero();
    }

    @Test
    void anOrderThatLeavesInTimeDoesNotWriteItsKeyAgain() {
        passWindows(1);
        Order order = finish("key");
        ByteString before = bench.intake.rows.get(keyRowOf(ORDERS.get(bench.intake, keyOf(order)), order));

        Copy copy = archive(order);

        assertThat(bench.intake.rows.get(keyRowOf(Bytes.decode(OrderRow.parser(), copy.getRow()), order)))
                .isSameAs(before);
    }

    @Test
    void anOrderThatLeavesLongAfterItsNeighboursKeepsItsKeyForAWindow() {
        passWindows(1);
        Order straggler = bench.place("straggler");
        bench.payment.answer("declined");
        archive(finish("neighbour"));
        passWindows(4);
        assertThat(rowsOf('k')).isOne();
        bench.elapsedMillis += RulesBench.KEY_WINDOW.toMillis() - 1;

        archive(straggler);

        passMillis(1);
        passMillis(RulesBench.KEY_WINDOW.toMillis() - 1);
        assertLeadsToArchive("straggler", straggler);
        passMillis(1);
        assertThat(rowsOf('k')).isZero();
    }

    @Test
    void aSweepFindsTheOldOrderOfACustomerBehindThousandsOfNewOnes() {
        passWindows(1);
        Order kept = finish("kept");
        archive(finish("gone"));
        passWindows(1);
        IntStream.range(0, 2500).forEach(i -> finish("new" + i));

        passWindows(1);

        assertThat(rowsOf('k')).isEqualTo(2501);
        assertThat(bench.place("kept").getId()).isEqualTo(kept.getId());
    }

    /** The manual states this limit: bounded records can't tell a forgotten key that has no date from a new one. */
    @Test
    void onlyAKeyWithoutADateMakesASecondOrderOnceItIsForgotten() {
        String dated = datedKey(bench.wallMillis, 1);
        Order order = finish("undated");
        archive(order);
        archive(finish(dated));
        assertLeadsToArchive("undated", order);
        passDays(3);

        assertThat(send(dated).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
        assertThat(send("undated").getOrder().getId()).isNotEmpty().isNotEqualTo(order.getId());
    }

    @Test
    void aShardWithOrdersOfAnEarlierVersionTakesAHashThatLooksLikeAnOldDatedKey() {
        bench.clusterVersion = 5;
        archive(finish("dropped"));
        archived.replaceAll((_, copy) -> withDigestCutTo(3, copy));
        passDays(3);

        assertThat(bench.place("ada", HASH, "tok").hasKeySearch()).isTrue();
        assertThat(send(HASH).hasOrder()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aKeyThatAnEarlierReleaseArchivedWithLessOfItsDigestMakesNoSecondOrder(int bytes) {
        String key = datedKey(bench.wallMillis, 1);
        archive(finish(key));
        archived.replaceAll((_, copy) -> withDigestCutTo(bytes, copy));
        passDays(3);

        assertThat(send(key).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void aForgottenDatedKeyIsRefusedThoughTheClockFallsBehind(int clusterVersion) {
        bench.clusterVersion = clusterVersion;
        long madeMillis = bench.wallMillis;
        archive(finish(datedKey(madeMillis, 1)));
        passDays(3);
        assertThat(send(datedKey(madeMillis, 1)).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);

        bench.wallMillis = madeMillis;

        assertThat(send(datedKey(madeMillis, 1)).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
        assertThat(send(datedKey(madeMillis, 2)).hasOrder()).isTrue();
    }

    @Test
    void aKeyThatWasAcceptedByAClockDaysBehindMakesNoSecondOrder() {
        String key = datedKey(bench.wallMillis + Duration.ofDays(10).toMillis(), 1);
        archive(finish(key));
        passDays(11);
        passDays(3);

        assertThat(rowsOf('k') + rowsOf('f')).isZero();
        assertThat(send(key).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    @Test
    void aHashThatIsDatedInTheFarFutureIsDroppedAndCostsNewKeysNoSearch() {
        archive(finish(datedKey(bench.wallMillis + Duration.ofDays(400).toMillis(), 1)));
        passDays(3);

        assertThat(rowsOf('k') + rowsOf('f')).isZero();
        assertThat(bench.place(datedKey(bench.wallMillis, 2)).getId()).isNotEmpty();
    }

    @Test
    void aSearchGoesThroughEveryPageOfTheCustomersOrders() {
        long startMillis = bench.wallMillis;
        IntStream.range(0, 250).forEach(serial -> archive(finish(datedKey(startMillis, serial))));
        passDays(3);

        for (int serial : List.of(0, 47, 48, 49, 148, 149, 150, 249)) {
            assertThat(send(datedKey(startMillis, serial)).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
        }
        assertThat(send(datedKey(startMillis, 250)).hasOrder()).isTrue();
    }

    @Test
    void aSearchThatFoundNothingCountsOnlyUntilMoreKeysAreDropped() {
        String key = datedKey(bench.wallMillis, 1);
        archive(finish(datedKey(bench.wallMillis, 2)));
        passDays(3);
        KeySearch.Builder nothing =
                bench.place("ada", key, "tok").getKeySearch().toBuilder().setFoundNothing(true);
        Request.Builder late = RulesBench.placing("ada", key, "tok").setKeySearch(nothing);
        Order order = bench.ask(late).getOrder();
        bench.payment.answer("declined");
        archive(order);
        passDays(3);

        assertThat(complete(late).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    @Test
    void anOrderThatComesBackAfterItsKeyExpiredKeepsItsDigest() {
        Order order = finish(datedKey(bench.wallMillis, 1));
        Copy copy = archive(order);
        passDays(3);
        bench.stock.publish(new Message(
                bench.stock.subject(keyOf(order)), 0, new FollowUpParked(Step.STOCK, Reason.PROVIDER_REFUSED, "400")));
        bench.deliverAll();

        archiveRequest(ArchiveRequest.newBuilder()
                .setRestore(Restore.newBuilder().setEdition(1).setCopy(copy)));

        assertThat(ORDERS.get(bench.intake, keyOf(order)).getKeyDigest().size()).isEqualTo(14);
    }

    @Test
    void aKeyFromAClockThatWasNeverSetMakesNoSecondOrderOnceItIsForgotten() {
        archive(finish(datedKey(60_000, 1)));
        passDays(3);

        assertThat(send(datedKey(60_000, 1)).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    @Test
    void aNewKeyIsTakenThoughItIsAHashThatLooksLikeAnOldDatedKey() {
        archive(finish(datedKey(bench.wallMillis, 1)));
        passDays(3);

        Reply reply = send(HASH);

        assertThat(reply.getRefusal()).isNotEqualTo(Refusal.KEY_EXPIRED);
        assertThat(reply.hasOrder()).isTrue();
    }

    @Test
    void aDatedKeyMakesNoSecondOrderOnceItIsForgotten() {
        String key = datedKey(bench.wallMillis, 1);
        String ahead = datedKey(bench.wallMillis + Duration.ofMinutes(59).toMillis(), 2);
        archive(finish(key));
        archive(finish(ahead.toUpperCase(Locale.ROOT)));
        passDays(3);

        assertThat(rowsOf('k') + rowsOf('f')).isZero();
        bench.shortOfDisk = true;
        assertThat(send(key).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
        assertThat(send(ahead.toUpperCase(Locale.ROOT)).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    @Test
    void aForgottenDatedKeyMakesNoSecondOrderOnceTheWindowIsRaised() {
        String key = datedKey(bench.wallMillis, 1);
        archive(finish(key));
        passDays(3);

        bench.intakeRules.setKeyWindow(Duration.ofDays(30));

        for (int day = 0; day < 70; day++) {
            assertThat(send(key).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
            passDays(1);
        }
    }

    @Test
    void anOldDatedKeyIsTakenUnlessItHasHadAnOrder() {
        long startMillis = bench.wallMillis;
        Order kept = finish(datedKey(startMillis, 1));
        passDays(3);
        assertThat(bench.place(datedKey(startMillis, 2)).getId()).isNotEmpty();
        bench.payment.answer("declined");

        long droppedMillis = bench.wallMillis;
        archive(finish(datedKey(droppedMillis, 5)));
        passDays(3);

        assertThat(bench.place(datedKey(startMillis, 1)).getId()).isEqualTo(kept.getId());
        assertThat(send(datedKey(droppedMillis, 5)).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
        assertThat(send(datedKey(startMillis, 3)).hasOrder()).isTrue();
        assertThat(bench.place(datedKey(droppedMillis + Duration.ofHours(2).toMillis(), 4))
                        .getId())
                .isNotEmpty();
    }

    @Test
    void anOrderFromAFastClockIsArchivedAtItsTrueAge() {
        long yearMillis = Duration.ofDays(365).toMillis();
        passMillis(1000);
        bench.wallMillis += yearMillis;
        Order order = finish("key");
        bench.wallMillis -= yearMillis;
        ArchiveRequest.Builder gather = ArchiveRequest.newBuilder()
                .setGather(Gather.newBuilder().setFrom(keyOf(order)).setAgeMillis(10_000));

        passMillis(9_000);
        assertThat(archiveRequest(gather).getGathered().getCopiesList()).isEmpty();
        passMillis(1_000);
        assertThat(archiveRequest(gather).getGathered().getCopiesList()).hasSize(1);
    }

    @Test
    void aKeyThatTheSameFastClockDatedLastsUntilItLooksOld() {
        long aheadMillis = Duration.ofDays(10).toMillis();
        passMillis(1000);
        bench.wallMillis += aheadMillis;
        String key = datedKey(bench.wallMillis, 1);
        Order order = finish(key);
        bench.wallMillis -= aheadMillis;
        archive(order);

        passDays(9);
        assertLeadsToArchive(key, order);
        passDays(5);
        assertThat(send(key).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    @Test
    void aClockThatWasOnceFarAheadRefusesNoNewDatedKey() {
        long yearMillis = Duration.ofDays(365).toMillis();
        bench.wallMillis += yearMillis;
        archive(finish(datedKey(bench.wallMillis - yearMillis, 2)));
        bench.wallMillis -= yearMillis;
        passDays(3);

        assertThat(bench.place(datedKey(bench.wallMillis, 1)).getId()).isNotEmpty();
    }

    @Test
    void aDatedKeyThatTheEarlierReleaseForgotMakesNoSecondOrder() {
        String key = datedKey(bench.wallMillis, 1);
        archive(finish(key));
        passDays(3);
        EPOCH.set(
                bench.intake,
                EPOCH.get(bench.intake).toBuilder()
                        .clearDroppedStamp()
                        .clearDroppedDate()
                        .build());

        assertThat(send(key).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
        passDays(2);
        assertThat(send(key).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    @Test
    void aDatedKeyThatTheEarlierReleaseForgotMakesNoSecondOrderUnderALongerWindow() {
        String key = datedKey(bench.wallMillis, 1);
        archive(finish(key));
        passDays(3);
        EPOCH.set(
                bench.intake,
                EPOCH.get(bench.intake).toBuilder()
                        .clearDroppedStamp()
                        .clearDroppedDate()
                        .clearDroppedAgeMillis()
                        .build());

        bench.intakeRules.setKeyWindow(Duration.ofDays(30));

        for (int day = 0; day < 70; day++) {
            assertThat(send(key).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
            passDays(1);
            archive(finish(datedKey(bench.wallMillis, 2)));
        }
    }

    @Test
    void aKeyThatMayOnlyRepeatFindsItsOrderAndMakesNone() {
        PlaceOrder.Builder order = PlaceOrder.newBuilder().setCustomer("ada").setIdempotencyKey("zoé");
        assertThat(bench.ask(Request.newBuilder().setPlace(order.setRepeatOnly(true)))
                        .getRefusal())
                .isEqualTo(Refusal.NOT_A_REPEAT);
        Order stored = bench.ask(Request.newBuilder().setPlace(order.setRepeatOnly(false)))
                .getOrder();

        Reply repeat = bench.ask(Request.newBuilder().setPlace(order.setRepeatOnly(true)));
        assertThat(repeat.getRepeated()).isTrue();
        assertThat(repeat.getOrder().getId()).isEqualTo(stored.getId());
        assertThat(rowsOf('k')).isOne();
    }

    @Test
    void anOrderThatIsArchivedAgainLeavesANewerOrderItsKey() {
        Order first = finish("key");
        OrderRow withDigest = ORDERS.get(bench.intake, keyOf(first));
        OrderRow copy = Bytes.decode(OrderRow.parser(), archive(first).getRow());
        assertThat(copy).isEqualTo(withDigest);
        passWindows(2);
        Order second = finish("key");

        // The newer order keeps the key whether or not the restored row still names it.
        for (OrderRow restored : List.of(copy.toBuilder().clearKeyDigest().build(), withDigest)) {
            ORDERS.put(bench.intake, keyOf(first), restored);
            archive(first);
            passWindows(3);
            assertThat(bench.place("key").getId()).isEqualTo(second.getId());
        }
    }

    @Test
    void keysThatTheEarlierReleaseFiledLastUntilTheirOrdersAreArchivedToo() {
        passWindows(1);
        // One customer has more orders than one step of the check reads.
        List<Order> orders =
                IntStream.range(0, 2500).mapToObj(i -> finish("key" + i)).toList();
        fileKeysAsTheEarlierRelease(orders);
        bench.elapsedMillis += RulesBench.KEY_WINDOW.toMillis();
        bench.upkeep();
        archive(orders.getFirst());
        // The window is over long before the check is.
        passWindows(1);
        assertLeadsToArchive("key0", orders.getFirst());

        passWindows(3);
        assertThat(rowsOf('f') + rowsOf('v')).isZero();
        assertThat(rowsOf('k')).isEqualTo(orders.size() - 1);
        for (int i = 1; i < orders.size(); i++) {
            assertThat(bench.place("key" + i).getId()).isEqualTo(orders.get(i).getId());
        }
        archive(orders.getLast());
        passWindows(2);
        assertThat(rowsOf('k') + rowsOf('f')).isEqualTo(orders.size() - 2);
    }

    @Test
    void aKeyThatAnEarlierReleaseFiledLeavesWithAnOrderThatWasInASlotDuringTheCheck() {
        passWindows(1);
        Order order = bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("out_of_stock");
        fileKeysAsTheEarlierRelease(List.of(order));

        bench.intake.holdInSlots();
        bench.payment.answer("voided");
        passWindows(2);
        bench.intake.spill();

        assertThat(rowsOf('k')).isOne();
        archive(order);
        passWindows(2);
        assertThat(rowsOf('k') + rowsOf('f')).isZero();
    }

    @Test
    void anOrderInASlotIsNotReleasedOnTheStrengthOfItsOldRow() {
        Order order = finish("key");
        Gathered gathered = archiveRequest(ArchiveRequest.newBuilder()
                        .setGather(Gather.newBuilder().setFrom(keyOf(order))))
                .getGathered();
        bench.intake.holdInSlots();
        bench.stock.publish(new Message(
                bench.stock.subject(keyOf(order)), 0, new FollowUpParked(Step.STOCK, Reason.PROVIDER_REFUSED, "400")));
        bench.deliverAll();
        archiveRequest(
                ArchiveRequest.newBuilder().setRelease(Copies.newBuilder().addCopies(gathered.getCopies(0))));

        assertThat(ORDERS.get(bench.intake, keyOf(order))).isNotNull();
        assertThat(rowsOf('k')).isOne();
    }

    @Test
    void aKeyFromAFastClockMakesOneOrderUnderAShortWindow() {
        Duration window = Duration.ofMinutes(1);
        bench.intakeRules.setKeyWindow(window);
        String key = datedKey(bench.wallMillis + Duration.ofMinutes(10).toMillis(), 1);
        archive(finish(key));

        for (int windows = 0; windows < 15; windows++) {
            bench.wallMillis += window.toMillis();
            passMillis(window.toMillis());
            assertThat(send(key).hasOrder()).isFalse();
        }

        assertThat(send(key).getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
        assertThat(bench.place(datedKey(bench.wallMillis, 2)).getId()).isNotEmpty();
    }

    /** Release 0.1.0 moved a final order's key to the current epoch, and left no digest in the order. */
    private void fileKeysAsTheEarlierRelease(List<Order> orders) {
        ByteString epoch =
                Bytes.ofByte('f').concat(Bytes.of(EPOCH.get(bench.intake).getNumber()));
        for (Order order : orders) {
            OrderRow row = ORDERS.get(bench.intake, keyOf(order));
            ByteString name = keyOf(order).substring(0, Short.BYTES).concat(row.getKeyDigest());
            bench.intake.rows.put(
                    epoch.concat(name),
                    bench.intake.rows.remove(Bytes.ofByte('k').concat(name)));
            ORDERS.put(
                    bench.intake, keyOf(order), row.toBuilder().clearKeyDigest().build());
        }
    }

    /** As releases 0.2.0 to 0.5.0 did when the order left. */
    private void moveKeyIntoEpoch(Order order, Duration usualAge) {
        ByteString name = keyRowOf(
                Bytes.decode(OrderRow.parser(), archived.get(keyOf(order)).getRow()), order);
        KeyRow row = Bytes.decode(KeyRow.parser(), bench.intake.rows.remove(name));
        bench.intake.rows.put(
                Bytes.ofByte('f')
                        .concat(Bytes.of(EPOCH.get(bench.intake).getNumber()))
                        .concat(name.substring(1)),
                row.toBuilder()
                        .setMayExpire(true)
                        .setDueElapsedMillis(row.getAcceptedElapsedMillis() + usualAge.toMillis())
                        .build()
                        .toByteString());
    }

    private static ByteString keyRowOf(OrderRow row, Order order) {
        return Bytes.ofByte('k').concat(keyOf(order).substring(0, Short.BYTES)).concat(row.getKeyDigest());
    }

    private Order finish(String key) {
        Order order = send(key).getOrder();
        bench.payment.answer("declined");
        return order;
    }

    private Copy archive(Order order) {
        return archive(order, Duration.ZERO);
    }

    private Copy archive(Order order, Duration usualAge) {
        Gathered gathered = archiveRequest(ArchiveRequest.newBuilder()
                        .setGather(Gather.newBuilder().setFrom(keyOf(order))))
                .getGathered();
        archiveRequest(ArchiveRequest.newBuilder()
                .setShelve(Shelve.newBuilder().setEdition(gathered.getEdition()).setNewestStamp(Long.MAX_VALUE)));
        archiveRequest(ArchiveRequest.newBuilder()
                .setRelease(
                        Copies.newBuilder().addCopies(gathered.getCopies(0)).setUsualAgeMillis(usualAge.toMillis())));
        assertThat(ORDERS.get(bench.intake, keyOf(order))).isNull();
        archived.put(keyOf(order), gathered.getCopies(0));
        return gathered.getCopies(0);
    }

    private Reply send(String key) {
        return complete(RulesBench.placing("ada", key, "tok"));
    }

    /** Asks as a node does, which searches the archive for a key that may have been dropped. */
    private Reply complete(Request.Builder request) {
        Reply reply = bench.ask(request);
        if (reply.hasKeySearch() && reply.hasLookup()) {
            Lookup lookup = reply.getLookup();
            List<Copy> page = archived.subMap(lookup.getFrom(), lookup.getTo()).values().stream()
                    .limit(lookup.getLimit())
                    .toList();
            reply = Recalled.complete(request.build(), reply, page);
        }
        return reply.hasKeySearch() ? complete(request.setKeySearch(reply.getKeySearch())) : reply;
    }

    private static Copy withDigestCutTo(int bytes, Copy copy) {
        OrderRow row = Bytes.decode(OrderRow.parser(), copy.getRow());
        return copy.toBuilder()
                .setRow(row.toBuilder()
                        .setKeyDigest(row.getKeyDigest().substring(0, bytes))
                        .build()
                        .toByteString())
                .build();
    }

    private ArchiveResult archiveRequest(ArchiveRequest.Builder archiveRequest) {
        return bench.ask(Request.newBuilder().setChore(archiveRequest)).getChore();
    }

    private void assertLeadsToArchive(String key, Order order) {
        Reply reply = bench.place("ada", key, "tok");
        assertThat(reply.getLookup().getFrom()).isEqualTo(keyOf(order));
    }

    private static String datedKey(long millis, int serial) {
        return new UUID(millis << 16 | 0x7000, Long.MIN_VALUE + serial).toString();
    }

    /** On both clocks. */
    private void passDays(int days) {
        bench.wallMillis += Duration.ofDays(days).toMillis();
        passWindows(days);
    }

    private void passWindows(int windows) {
        for (int window = 0; window < windows; window++) {
            passMillis(RulesBench.KEY_WINDOW.toMillis());
        }
    }

    private void passMillis(long millis) {
        bench.elapsedMillis += millis;
        for (int beat = 0; beat < BEATS; beat++) {
            bench.upkeep();
        }
    }

    private long rowsOf(char table) {
        return bench.intake.rows.keySet().stream()
                .filter(key -> key.byteAt(0) == table)
                .count();
    }

    private static ByteString keyOf(Order order) {
        return OrderRef.parse(order.getCustomer(), order.getId()).orElseThrow().key();
    }
}
