package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import larkspur.events.Decision;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Refund;
import larkspur.events.v1.Step;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Status;
import larkspur.spi.Bytes;
import larkspur.spi.Layout;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import larkspur.spi.Rows;
import larkspur.spi.Subject;
import larkspur.spi.Transaction;
import larkspur.spi.UnreadableException;
import org.jspecify.annotations.Nullable;

/**
 * An order's state as a record and as a row. The row is written when the order has finished or has to wait. Until then the table
 * has an empty row for it, by which a list finds it.
 */
enum OrderLayout implements Layout<OrderState> {
    ORDERS;

    /** A stored renewal's list of steps begins with this, so that it is never empty. */
    private static final Letter RENEWAL = DeadLetters.letter(Step.PAYMENT, Reason.NO_REASON, true);

    @Override
    public OrderState copy(OrderState state) {
        return state.clone();
    }

    @Override
    public void write(OrderState order, RecordWriter record) {
        record.number(order.status.getNumber())
                .number(order.step.getNumber())
                .number(order.reason.getNumber())
                .number(order.hold.getNumber())
                .number(order.charge.getNumber());
        record.number(order.version)
                .number(order.total)
                .number(order.stampAheadMillis)
                .number(order.holdExpiresAt)
                .number(order.failingMillis)
                .number(order.outageMillis)
                .number(order.outageUnnoticedMillis)
                .number(order.outageChanges)
                .number(order.countedAt)
                .number(order.nextAttemptAt)
                .number(order.feedEvents)
                .number(order.replays)
                .number(order.resumedIn);
        record.flag(order.dismissed).flag(order.parkedClean).flag(order.mayRenew);
        record.text(order.trackingNumber).bytes(order.keyDigest).number(order.history.length);
        for (long entry : order.history) {
            record.number(entry);
        }
        writeAll(order.letters, Letter::toByteString, record);
        writeAll(stepsAfterRenewal(order), Letter::toByteString, record);
        writeAll(eventsAfterRenewal(order), Function.identity(), record);
        record.flag(order.countsOnPayment).flag(order.holdUntimed).number(order.failingSince);
        record.bytes(order.wish == null ? ByteString.EMPTY : stored(order.wish).toByteString())
                .bytes(order.laterFields);
        record.flag(order.free).text(order.paymentReference).text(order.declineCode);
        writeAll(order.refunds, Refund::toByteString, record);
    }

    @Override
    public OrderState read(RecordReader record) {
        OrderState order = new OrderState();
        order.status = Status.forNumber(record.count());
        order.step = Step.forNumber(record.count());
        order.reason = Reason.forNumber(record.count());
        order.hold = Hold.forNumber(record.count());
        order.charge = Charge.forNumber(record.count());
        order.version = record.number();
        order.total = record.number();
        order.stampAheadMillis = record.number();
        order.holdExpiresAt = record.number();
        order.failingMillis = record.number();
        order.outageMillis = record.number();
        order.outageUnnoticedMillis = record.number();
        order.outageChanges = record.number();
        order.countedAt = record.number();
        order.nextAttemptAt = record.number();
        order.feedEvents = record.count();
        order.replays = record.count();
        order.resumedIn = record.count();
        if (record.format() < 3) {
            return OldOrders.readRest(order, record);
        }
        order.dismissed = record.flag();
        order.parkedClean = record.flag();
        order.mayRenew = record.flag();
        readTextsAndLists(order, record);
        order.countsOnPayment = record.flag();
        order.holdUntimed = record.flag();
        order.failingSince = record.number();
        order.wish = wishIn(Bytes.decode(OrderRow.Wish.parser(), record.bytes()));
        order.laterFields = record.bytes();
        order.free = record.flag();
        order.paymentReference = record.text();
        order.declineCode = record.text();
        order.refunds = readAll(record, bytes -> Bytes.decode(Refund.parser(), bytes));
        return order;
    }

    /** Every format has these alike. */
    static void readTextsAndLists(OrderState order, RecordReader record) {
        order.trackingNumber = record.text();
        order.keyDigest = record.bytes();
        order.history =
                LongStream.generate(record::number).limit(record.number()).toArray();
        order.letters = readAll(record, bytes -> Bytes.decode(Letter.parser(), bytes));
        loadRenewal(
                order,
                readAll(record, bytes -> Bytes.decode(Letter.parser(), bytes)),
                readAll(record, Function.identity()));
    }

    @Override
    public @Nullable OrderState load(Rows rows, Subject subject) {
        OrderRow row = Tables.ORDERS.get(rows, subject.key());
        return row == null ? null : stateIn(row, subject);
    }

    /** The state of an order whose row a scan has met. That row is empty or out of date while the order is in a slot. */
    static OrderState latest(Transaction tx, Subject subject, OrderRow row) {
        OrderState inSlot = tx.getIfInSlot(ORDERS, subject);
        return inSlot != null ? inSlot : stateIn(row, subject);
    }

    static OrderState stateIn(OrderRow row, Subject subject) {
        OrderRow.Open open = row.getOpen();
        subject.learn(row.getBasket(), open.getTraceparent());
        OrderState order = new OrderState();
        order.version = OldOrders.versionIn(row);
        order.status = row.getStatus();
        order.step = row.getStep();
        order.reason = row.getReason();
        order.hold = row.getHold();
        order.charge = row.getCharge();
        order.trackingNumber = row.getTrackingNumber();
        order.stampAheadMillis = row.getStampAheadMillis();
        order.feedEvents = row.getFeedEvents();
        order.replays = row.getReplays();
        order.resumedIn = row.getResumedIn();
        order.dismissed = row.getDismissed();
        order.total = OldOrders.totalIn(row);
        order.free = row.getFree();
        order.paymentReference = row.getPaymentReference();
        order.declineCode = row.getDeclineCode();
        order.history = new long[row.getHistoryCount()];
        Arrays.setAll(order.history, row::getHistory);
        order.letters = row.getLettersList();
        order.refunds = row.getRefundsList();
        order.keyDigest = row.hasOpen() ? ClientKeys.digestOf(open.getKey()) : row.getKeyDigest();
        order.holdExpiresAt = row.hasOpen() ? open.getHoldExpiresAt() : row.getOwedHoldExpiresAt();
        order.failingMillis = open.getFailingMillis();
        order.outageMillis = open.getOutageMillis();
        order.outageUnnoticedMillis = open.getOutageUnnoticedMillis();
        order.outageChanges = open.getOutageChanges();
        order.countedAt = open.getCountedAt();
        order.nextAttemptAt = open.getNextAttemptAt();
        order.failingSince = open.getFailingSince();
        order.parkedClean = open.getParkedClean();
        order.mayRenew = open.getMayRenew();
        order.holdUntimed = row.getHoldUntimed();
        order.countsOnPayment = open.getCountsOnPayment();
        order.wish = wishIn(row.getWish());
        order.laterFields = laterFieldsIn(row);
        loadRenewal(order, open.getAfterRenewalList(), open.getEventsAfterRenewalList());
        return order;
    }

    @Override
    public void store(Rows rows, Subject subject, @Nullable OrderState state, boolean loaded) {
        OrderState order = Objects.requireNonNull(state, "an order leaves only for the archive, and never from a slot");
        OrderRow.Builder row = order.laterFields.isEmpty()
                ? OrderRow.newBuilder()
                : Bytes.decode(OrderRow.parser(), order.laterFields).toBuilder();
        row.setBasket(LostOrders.basketOf(rows, subject))
                .setTotal(order.total)
                .setFree(order.free)
                .setPaymentReference(order.paymentReference)
                .setDeclineCode(order.declineCode)
                .setVersion(order.version)
                .setStatus(order.status)
                .setStep(order.step)
                .setReason(order.reason)
                .setHold(order.hold)
                .setCharge(order.charge)
                .setTrackingNumber(order.trackingNumber)
                .setStampAheadMillis(order.stampAheadMillis)
                .setFeedEvents(order.feedEvents)
                .setReplays(order.replays)
                .setResumedIn(order.resumedIn)
                .setDismissed(order.dismissed)
                .setHoldUntimed(order.holdUntimed);
        for (long entry : order.history) {
            row.addHistory(entry);
        }
        order.letters.forEach(row::addLetters);
        order.refunds.forEach(row::addRefunds);
        if (order.wish != null) {
            row.setWish(stored(order.wish));
        }

        if (order.isFinal()) {
            row.clearOpen().setKeyDigest(order.keyDigest).setOwedHoldExpiresAt(order.holdExpiresAt);
        } else {
            row.setOpen(row.getOpen().toBuilder()
                    .setKey(ClientKeys.nameOf(subject.key(), order.keyDigest))
                    .setTraceparent(subject.traceparent())
                    .setHoldExpiresAt(order.holdExpiresAt)
                    .setFailingMillis(order.failingMillis)
                    .setOutageMillis(order.outageMillis)
                    .setOutageUnnoticedMillis(order.outageUnnoticedMillis)
                    .setOutageChanges(order.outageChanges)
                    .setCountedAt(order.countedAt)
                    .setNextAttemptAt(order.nextAttemptAt)
                    .setFailingSince(order.failingSince)
                    .setParkedClean(order.parkedClean)
                    .setMayRenew(order.mayRenew)
                    .setCountsOnPayment(order.countsOnPayment)
                    .addAllAfterRenewal(stepsAfterRenewal(order))
                    .addAllEventsAfterRenewal(eventsAfterRenewal(order)));
        }
        Tables.ORDERS.put(rows, subject.key(), row.build());
    }

    /** An older leader may rewrite a row during an upgrade, and must not erase what a later release keeps in it. */
    private static ByteString laterFieldsIn(OrderRow row) {
        if (row.getUnknownFields().isEmpty() && row.getOpen().getUnknownFields().isEmpty()) {
            return ByteString.EMPTY;
        }
        OrderRow.Builder later = OrderRow.newBuilder().setUnknownFields(OldOrders.withoutRetiredFields(row));
        UnknownFieldSet open = OldOrders.withoutRetiredFields(row.getOpen());
        if (!open.isEmpty()) {
            later.getOpenBuilder().setUnknownFields(open);
        }
        return later.build().toByteString();
    }

    private static OrderRow.Wish stored(Wish wish) {
        return OrderRow.Wish.newBuilder()
                .setDecision(wish.decision().word())
                .addAllSteps(wish.steps())
                .build();
    }

    private static @Nullable Wish wishIn(OrderRow.Wish stored) {
        if (stored.getDecision().isEmpty()) {
            return null;
        }
        return new Wish(
                Decision.of(stored.getDecision())
                        .orElseThrow(() -> new UnreadableException(
                                "a wish that this version doesn't know: " + stored.getDecision())),
                List.copyOf(stored.getStepsList()));
    }

    private static List<Letter> stepsAfterRenewal(OrderState order) {
        return order.renewal == null
                ? List.of()
                : Stream.concat(Stream.of(RENEWAL), order.renewal.steps().stream())
                        .toList();
    }

    private static List<ByteString> eventsAfterRenewal(OrderState order) {
        return order.renewal == null ? List.of() : order.renewal.events();
    }

    private static void loadRenewal(OrderState order, List<Letter> steps, List<ByteString> events) {
        if (!steps.isEmpty()) {
            order.renewal = new Renewal(steps.subList(1, steps.size()), events);
        }
    }

    private static <T> void writeAll(List<T> items, Function<T, ByteString> encode, RecordWriter record) {
        record.number(items.size());
        for (int index = 0; index < items.size(); index++) {
            record.bytes(encode.apply(items.get(index)));
        }
    }

    private static <T> List<T> readAll(RecordReader record, Function<ByteString, T> decode) {
        return Stream.generate(record::bytes).limit(record.number()).map(decode).toList();
    }
}
