package larkspur.intake.orders;

import static larkspur.intake.orders.OrderRecord.readList;

import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import larkspur.events.PackedBasket;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.OrderRow.Letter;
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
        OrderState order = OrderRecord.readStart(new OrderState(), record);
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
        OrderRecord.readTextsAndHistory(new OrderState(), order, record);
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

    /** The unknown fields of a row's message, but for those whose numbers the schema has reserved. */
    static UnknownFieldSet withoutRetiredFields(Message stored) {
        UnknownFieldSet.Builder kept = stored.getUnknownFields().toBuilder();
        stored.getUnknownFields().asMap().keySet().stream()
                .filter(stored.getDescriptorForType()::isReservedNumber)
                .forEach(kept::clearField);
        return kept.build();
    }
}
