package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Refund;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.OrderRow.Letter;
import larkspur.intake.v1.Shipment;
import larkspur.intake.v1.Status;
import larkspur.spi.Bytes;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;

/**
 * An order's state as it is logged while the order is in a slot. It leaves out the long fields that the earlier state has too. Its
 * first number says which of the rare parts follow at its end.
 */
final class OrderRecord {
    private static final int FREE = 1;
    private static final int HOLD_UNTIMED = 1 << 1;
    /** Every open order has a reading once its shard has seen an outage. */
    private static final int OUTAGE = 1 << 2;

    private static final int RETRIES = 1 << 3;
    private static final int REPLAYS = 1 << 4;
    private static final int TROUBLE = 1 << 5;
    private static final int REFUNDS = 1 << 6;
    private static final int LATER_FIELDS = 1 << 7;
    private static final int SHIPMENTS = 1 << 8;
    private static final int ERASED = 1 << 9;

    private OrderRecord() {}

    static void write(OrderState earlier, OrderState order, RecordWriter record) {
        int parts = partsOf(order);
        record.number(parts)
                .number(order.status.getNumber())
                .number(order.step.getNumber())
                .number(order.reason.getNumber())
                .number(order.hold.getNumber())
                .number(order.charge.getNumber())
                .number(order.version)
                .number(order.total, earlier.total)
                .number(order.stampAheadMillis)
                .number(order.holdExpiresAt, earlier.holdExpiresAt);
        // Two times that are near each other differ only in their low bits.
        record.number(order.countedAt ^ earlier.countedAt).number(order.feedEvents);
        record.text(order.paymentReference, earlier.paymentReference).text(order.declineCode);
        record.text(order.trackingNumber)
                .bytes(order.keyDigest, earlier.keyDigest)
                .number(order.history.length);
        for (int index = 0; index < order.history.length; index++) {
            record.number(order.history[index], entryOf(earlier, index));
        }
        if (parts >= OUTAGE) {
            writeRareParts(order, parts, record);
        }
    }

    static OrderState read(OrderState earlier, RecordReader record) {
        int parts = record.count();
        OrderState order = readStart(earlier, record);
        order.free = (parts & FREE) != 0;
        order.erased = (parts & ERASED) != 0;
        order.holdUntimed = (parts & HOLD_UNTIMED) != 0;
        order.countedAt = record.number() ^ earlier.countedAt;
        order.feedEvents = record.count();
        order.paymentReference = record.text(earlier.paymentReference);
        order.declineCode = record.text();
        readTextsAndHistory(earlier, order, record);
        readRareParts(order, parts, record);
        return order;
    }

    /** Every format has these fields alike. */
    static OrderState readStart(OrderState earlier, RecordReader record) {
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

    /** Every format has these fields alike. */
    static void readTextsAndHistory(OrderState earlier, OrderState order, RecordReader record) {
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

    static List<ByteString> readList(RecordReader record) {
        return Stream.generate(record::bytes).limit(record.number()).toList();
    }

    static <T> List<T> readList(RecordReader record, Parser<T> parser) {
        return readList(record).stream()
                .map(bytes -> Bytes.decode(parser, bytes))
                .toList();
    }

    private static int partsOf(OrderState order) {
        return (order.free ? FREE : 0)
                | (order.holdUntimed ? HOLD_UNTIMED : 0)
                | (order.outage.equals(OutageReading.NONE) ? 0 : OUTAGE)
                | (order.retries.equals(Retries.NONE) ? 0 : RETRIES)
                | (order.replays.equals(ReplayState.NONE) ? 0 : REPLAYS)
                | (order.trouble.equals(Trouble.NONE) ? 0 : TROUBLE)
                | (order.refunds.isEmpty() ? 0 : REFUNDS)
                | (order.laterFields.isEmpty() ? 0 : LATER_FIELDS)
                | (order.shipments.isEmpty() ? 0 : SHIPMENTS)
                | (order.erased ? ERASED : 0);
    }

    private static void writeRareParts(OrderState order, int parts, RecordWriter record) {
        if ((parts & OUTAGE) != 0) {
            OutageReading outage = order.outage;
            record.number(outage.downMillis()).number(outage.unnoticedMillis()).number(outage.changes());
        }
        if ((parts & RETRIES) != 0) {
            Retries retries = order.retries;
            record.number(retries.failingMillis()).number(retries.failingSince());
            record.number(retries.nextAttemptAt()).flag(retries.countsOnPayment());
        }
        if ((parts & REPLAYS) != 0) {
            ReplayState replays = order.replays;
            Renewal renewal = replays.renewal();
            record.number(replays.count()).number(replays.resumedIn());
            record.flag(replays.mayRenew()).flag(renewal != null);
            if (renewal != null) {
                writeList(renewal.steps(), Letter::toByteString, record);
                writeList(renewal.events(), Function.identity(), record);
            }
        }
        if ((parts & TROUBLE) != 0) {
            Wish wish = order.trouble.wish();
            writeList(order.trouble.letters(), Letter::toByteString, record);
            record.flag(order.trouble.parkedClean());
            record.bytes(wish == null ? ByteString.EMPTY : wish.stored().toByteString());
            record.flag(order.trouble.dismissed());
        }
        if ((parts & REFUNDS) != 0) {
            writeList(order.refunds, Refund::toByteString, record);
        }
        if ((parts & LATER_FIELDS) != 0) {
            record.bytes(order.laterFields);
        }
        if ((parts & SHIPMENTS) != 0) {
            writeList(order.shipments, Shipment::toByteString, record);
        }
    }

    private static void readRareParts(OrderState order, int parts, RecordReader record) {
        if ((parts & OUTAGE) != 0) {
            order.outage = new OutageReading(record.number(), record.number(), record.number());
        }
        if ((parts & RETRIES) != 0) {
            order.retries = new Retries(record.number(), record.number(), record.number(), record.flag());
        }
        if ((parts & REPLAYS) != 0) {
            order.replays = new ReplayState(
                    record.count(),
                    record.count(),
                    record.flag(),
                    record.flag() ? new Renewal(readList(record, Letter.parser()), readList(record)) : null);
        }
        if ((parts & TROUBLE) != 0) {
            order.trouble = new Trouble(
                    readList(record, Letter.parser()),
                    record.flag(),
                    Wish.in(Bytes.decode(OrderRow.Wish.parser(), record.bytes())),
                    record.flag());
        }
        if ((parts & REFUNDS) != 0) {
            order.refunds = readList(record, Refund.parser());
        }
        if ((parts & LATER_FIELDS) != 0) {
            order.laterFields = record.bytes();
        }
        if ((parts & SHIPMENTS) != 0) {
            order.shipments = readList(record, Shipment.parser());
        }
    }

    private static <T> void writeList(List<T> items, Function<T, ByteString> encode, RecordWriter record) {
        record.number(items.size());
        items.forEach(item -> record.bytes(encode.apply(item)));
    }
}
