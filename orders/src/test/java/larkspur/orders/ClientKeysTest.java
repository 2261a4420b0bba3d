package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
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
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How long a client's idempotency key lasts. */
class ClientKeysTest {
    private static final Table<OrderRow> ORDERS = new Table<>('o', OrderRow.getDefaultInstance());
    private static final Cell<KeyEpoch> EPOCH = new Cell<>('e', KeyEpoch.getDefaultInstance());
    /** Enough upkeep to check an epoch against every bucket. */
    private static final int BEATS = 300;

    private final RulesBench bench = new RulesBench(1, 10_000);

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

    @Test
    void anOrderThatLeavesEarlyKeepsItsKeyForAsLongAsAnyOther() {
        passMillis(1);
        Order order = finish("key");
        archive(order, RulesBench.KEY_WINDOW.multipliedBy(7));
        for (int window = 0; window < 7; window++) {
            passWindows(1);
            assertLeadsToArchive("key", order);
            assertThat(rowsOf('f')).isOne();
        }
        passMillis(RulesBench.KEY_WINDOW.toMillis() - 1);
        assertLeadsToArchive("key", order);

        passWindows(1);
        assertThat(rowsOf('k') + rowsOf('f')).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "1, false"})
    void anOrderThatComesBackTakesItsKeyBack(int windowsAway, boolean hinted) {
        Order order = finish("key");
        Copy.Builder copy = archive(order).toBuilder();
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
    @ExpectedToFail(
            value = "A key is forgotten a window after its order was archived",
            withExceptions = KnownFailure.class)
    void aKeyLastsForAsLongAsItsOrderCanBeRead() {
        Order order = finish("key");
        archive(order);
        assertLeadsToArchive("key", order);
        passWindows(3);

        KnownFailure.of(() -> assertLeadsToArchive("key", order));
    }

    @Test
    @ExpectedToFail(value = "The shard has no record of its earlier keys' times", withExceptions = KnownFailure.class)
    void aShardWithOrdersOfAnEarlierVersionTakesAHashThatLooksLikeAnOldDatedKey() {
        Order old = finish("dropped");
        EPOCH.set(
                bench.intake,
                EPOCH.get(bench.intake).toBuilder().clearNotesHours().build());
        archive(old);
        passDays(3);

        Reply reply = bench.place("ada", "01393d2d-1bdf-7baf-b4c3-56af7cf303ac", "tok");

        KnownFailure.of(() -> assertThat(reply.getRefusal()).isNotEqualTo(Refusal.KEY_EXPIRED));
    }

    @Test
    @ExpectedToFail(value = "By that clock the key is new", withExceptions = KnownFailure.class)
    void aForgottenDatedKeyIsRefusedThoughTheClockFallsBehind() {
        long madeMillis = bench.wallMillis;
        archive(finish(datedKey(madeMillis, 1)));
        passDays(3);
        assertThat(bench.place("ada", datedKey(madeMillis, 1), "tok").getRefusal())
                .isEqualTo(Refusal.KEY_EXPIRED);

        bench.wallMillis = madeMillis;
        Reply reply = bench.place("ada", datedKey(madeMillis, 1), "tok");

        KnownFailure.of(() -> assertThat(reply.getRefusal()).isEqualTo(Refusal.KEY_EXPIRED));
    }

    @Test
    void aKeyFromAClockThatWasNeverSetMakesNoSecondOrderOnceItIsForgotten() {
        archive(finish(datedKey(60_000, 1)));
        passDays(3);

        assertThat(bench.place("ada", datedKey(60_000, 1), "tok").getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    @Test
    void aNewKeyIsTakenThoughItIsAHashThatLooksLikeAnOldDatedKey() {
        archive(finish("dropped"));
        passDays(3);

        // The first half of the SHA-256 of "basket-21473".
        Reply reply = bench.place("ada", "01393d2d-1bdf-7baf-b4c3-56af7cf303ac", "tok");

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
        assertThat(bench.place("ada", key, "tok").getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
        assertThat(bench.place("ada", ahead.toUpperCase(Locale.ROOT), "tok").getRefusal())
                .isEqualTo(Refusal.KEY_EXPIRED);
    }

    @Test
    void aForgottenDatedKeyMakesNoSecondOrderOnceTheWindowIsRaised() {
        String key = datedKey(bench.wallMillis, 1);
        archive(finish(key));
        passDays(3);

        bench.intakeRules.setKeyWindow(Duration.ofDays(30));

        for (int day = 0; day < 70; day++) {
            assertThat(bench.place("ada", key, "tok").getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
            passDays(1);
        }
    }

    @Test
    void anOldDatedKeyIsTakenUnlessOneAsYoungHasBeenDropped() {
        long startMillis = bench.wallMillis;
        Order kept = finish(datedKey(startMillis, 1));
        passDays(3);
        assertThat(bench.place(datedKey(startMillis, 2)).getId()).isNotEmpty();
        bench.payment.answer("declined");

        long droppedMillis = bench.wallMillis;
        archive(finish("dropped"));
        passDays(3);

        assertThat(bench.place(datedKey(startMillis, 1)).getId()).isEqualTo(kept.getId());
        assertThat(bench.place("ada", datedKey(startMillis, 3), "tok").getRefusal())
                .isEqualTo(Refusal.KEY_EXPIRED);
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
        assertThat(bench.place("ada", key, "tok").getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    @Test
    void aClockThatWasOnceFarAheadRefusesNoNewDatedKey() {
        long yearMillis = Duration.ofDays(365).toMillis();
        bench.wallMillis += yearMillis;
        archive(finish("key"));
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
                EPOCH.get(bench.intake).toBuilder().clearDroppedStamp().build());

        assertThat(bench.place("ada", key, "tok").getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
        passDays(2);
        assertThat(bench.place("ada", key, "tok").getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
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
                        .clearDroppedAgeMillis()
                        .build());

        bench.intakeRules.setKeyWindow(Duration.ofDays(30));

        for (int day = 0; day < 70; day++) {
            assertThat(bench.place("ada", key, "tok").getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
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
        assertThat(copy)
                .isEqualTo(withDigest.toBuilder()
                        .setKeyDigest(withDigest.getKeyDigest().substring(0, 3))
                        .build());
        passWindows(2);
        Order second = finish("key");

        // The newer order keeps the key whether or not the restored row still names it.
        for (OrderRow restored : List.of(copy, withDigest)) {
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
            assertThat(bench.place("ada", key, "tok").hasOrder()).isFalse();
        }

        assertThat(bench.place("ada", key, "tok").getRefusal()).isEqualTo(Refusal.KEY_EXPIRED);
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

    private Order finish(String key) {
        Order order = bench.place(key);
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
        return gathered.getCopies(0);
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
