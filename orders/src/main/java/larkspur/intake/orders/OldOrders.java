package larkspur.intake.orders;

import static larkspur.intake.orders.OrderRecord.readList;

import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Status;
import larkspur.spi.RecordReader;

/** Reads what releases 0.1.0 to 0.3.0 stored of an order. They kept guesses at a restore, which are dropped here. */
final class OldOrders {
    private OldOrders() {}

    static long versionIn(OrderRow row) {
        return shownVersion(row.getVersion(), row.getUnverified());
    }

    static long totalIn(OrderRow row) {
        return row.hasTotal()
                ? row.getTotal()
                : PackedBasket.of(row.getBasket()).sumOfLines();
    }

    /** An unverified order has read as unknown under its stored version. It reads otherwise now, and so needs a higher one. */
    private static long shownVersion(long stored, boolean unverified) {
        return unverified ? stored + 1 : stored;
    }

    /** Reads a slot's record of format 1 or 2. */
    static OrderState read(RecordReader record) {
        OrderState order = readStart(new OrderState(), record);
        long failingMillis = record.number();
        order.outage = new OutageReading(record.number(), record.number(), record.number());
        order.countedAt = record.number();
        long nextAttemptAt = record.number();
        order.feedEvents = record.count();
        int replays = record.count();
        int resumedIn = record.count();
        record.skip(2);
        boolean dismissed = record.flag();
        order.version = shownVersion(order.version, record.flag());
        record.skip(1);
        boolean parkedClean = record.flag();
        boolean mayRenew = record.flag();
        record.skip(1);
        readTextsAndHistory(new OrderState(), order, record);
        order.trouble = new Trouble(readList(record, Letter.parser()), parkedClean, null, dismissed);
        order.replays = new ReplayState(
                replays,
                resumedIn,
                mayRenew,
                OrderLayout.renewalOf(readList(record, Letter.parser()), readList(record)));
        order.retries = new Retries(failingMillis, 0, nextAttemptAt, false);
        if (record.format() == 2) {
            record.skip(2);
            boolean countsOnPayment = record.flag();
            record.skip(4);
            order.holdUntimed = record.flag();
            order.retries = new Retries(failingMillis, record.number(), nextAttemptAt, countsOnPayment);
        }
        return order;
    }

    /** Reads one of format 3, which left out the long fields that the earlier state had too. */
    static OrderState readChange(OrderState earlier, RecordReader record) {
        int parts = record.count();
        OrderState order = readStart(earlier, record);
        order.countedAt = record.number() ^ earlier.countedAt;
        order.feedEvents = record.count();
        order.paymentReference = record.text(earlier.paymentReference);
        order.declineCode = record.text();
        readTextsAndHistory(earlier, order, record);
        OrderRecord.readRareParts(order, parts, record);
        return order;
    }

    private static OrderState readStart(OrderState earlier, RecordReader record) {
        OrderState order = new OrderState();
        order.status = Status.forNumber(record.count());
        order.step = Step.forNumber(record.count());
        order.reason = Reason.forNumber(record.count());
        order.hold = Hold.forNumber(record.count());
        order.charge = Charge.forNumber(record.count());
        order.version = record.number();
        order.total = record.number(earlier.total);
        order.stampAheadMillis = record.number();
        order.holdExpiresAt = record.number(earlier.holdExpiresAt);
        return order;
    }

    private static void readTextsAndHistory(OrderState earlier, OrderState order, RecordReader record) {
        order.trackingNumber = record.text();
        order.keyDigest = record.bytes(earlier.keyDigest);
        order.history = new long[record.count()];
        for (int index = 0; index < order.history.length; index++) {
            order.history[index] = record.number(entryOf(earlier, index));
        }
    }

    private static long entryOf(OrderState order, int index) {
        return index < order.history.length ? order.history[index] : 0;
    }

    /** The unknown fields of a row's message, but for those whose numbers the schema has reserved. */
    static UnknownFieldSet withoutRetiredFields(Message stored) {
        UnknownFieldSet.Builder kept = stored.getUnknownFields().toBuilder();
        stored.getUnknownFields().asMap().keySet().stream()
                .filter(stored.getDescriptorForType()::isReservedNumber)
                .forEach(kept::clearField);
        return kept.build();
    }
}
