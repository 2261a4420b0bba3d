package larkspur.intake.orders;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Status;
import larkspur.spi.RecordWriter;
import larkspur.spi.Subject;
import larkspur.spi.UnreadableException;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the plain fields of an {@link OrderRow} without making the message. They are all that an order has if it finished
 * without trouble, and each such order is written once and read several times.
 */
final class PlainRows {
    private static final int TYPE_BITS = 3;
    private static final int BYTES = WIRETYPE_LENGTH_DELIMITED;

    /** What a confirmed order has. */
    private static final int USUAL_HISTORY = 4;

    private PlainRows() {}

    static void write(OrderState order, ByteString basket, RecordWriter out) {
        bytes(OrderRow.BASKET_FIELD_NUMBER, basket, out);
        number(OrderRow.VERSION_FIELD_NUMBER, order.version, out);
        number(OrderRow.STATUS_FIELD_NUMBER, order.status.getNumber(), out);
        number(OrderRow.STEP_FIELD_NUMBER, order.step.getNumber(), out);
        number(OrderRow.REASON_FIELD_NUMBER, order.reason.getNumber(), out);
        number(OrderRow.HOLD_FIELD_NUMBER, order.hold.getNumber(), out);
        number(OrderRow.CHARGE_FIELD_NUMBER, order.charge.getNumber(), out);
        text(OrderRow.TRACKING_NUMBER_FIELD_NUMBER, order.trackingNumber, out);
        writeHistory(order.history, out);
        number(OrderRow.STAMP_AHEAD_MILLIS_FIELD_NUMBER, order.stampAheadMillis, out);
        number(OrderRow.FEED_EVENTS_FIELD_NUMBER, order.feedEvents, out);
        // An open order's row has the key's whole name instead.
        bytes(OrderRow.KEY_DIGEST_FIELD_NUMBER, order.isFinal() ? order.keyDigest : ByteString.EMPTY, out);
        out.number(OrderRow.TOTAL_FIELD_NUMBER << TYPE_BITS).number(order.total);
        text(OrderRow.PAYMENT_REFERENCE_FIELD_NUMBER, order.paymentReference, out);
        text(OrderRow.DECLINE_CODE_FIELD_NUMBER, order.declineCode, out);
    }

    /** Returns null if the row has any other field, or lacks its total as those of earlier releases do. */
    static @Nullable OrderState read(ByteString row, Subject subject) {
        CodedInputStream in = row.newCodedInput();
        in.enableAliasing(true);
        try {
            return read(in, subject);
        } catch (IOException e) {
            throw new UnreadableException("can't be decoded: " + e.getMessage());
        }
    }

    private static @Nullable OrderState read(CodedInputStream in, Subject subject) throws IOException {
        OrderState order = new OrderState();
        ByteString basket = ByteString.EMPTY;
        boolean hasTotal = false;
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (tag) {
                case OrderRow.BASKET_FIELD_NUMBER << TYPE_BITS | BYTES -> basket = in.readBytes();
                case OrderRow.VERSION_FIELD_NUMBER << TYPE_BITS -> order.version = in.readUInt64();
                case OrderRow.STATUS_FIELD_NUMBER << TYPE_BITS -> order.status = Status.forNumber(in.readEnum());
                case OrderRow.STEP_FIELD_NUMBER << TYPE_BITS -> order.step = Step.forNumber(in.readEnum());
                case OrderRow.REASON_FIELD_NUMBER << TYPE_BITS -> order.reason = Reason.forNumber(in.readEnum());
                case OrderRow.HOLD_FIELD_NUMBER << TYPE_BITS -> order.hold = Hold.forNumber(in.readEnum());
                case OrderRow.CHARGE_FIELD_NUMBER << TYPE_BITS -> order.charge = Charge.forNumber(in.readEnum());
                case OrderRow.TRACKING_NUMBER_FIELD_NUMBER << TYPE_BITS | BYTES ->
                    order.trackingNumber = in.readString();
                case OrderRow.HISTORY_FIELD_NUMBER << TYPE_BITS | BYTES -> order.history = readHistory(in);
                case OrderRow.STAMP_AHEAD_MILLIS_FIELD_NUMBER << TYPE_BITS -> order.stampAheadMillis = in.readUInt64();
                case OrderRow.FEED_EVENTS_FIELD_NUMBER << TYPE_BITS -> order.feedEvents = in.readUInt32();
                case OrderRow.KEY_DIGEST_FIELD_NUMBER << TYPE_BITS | BYTES -> order.keyDigest = in.readBytes();
                case OrderRow.TOTAL_FIELD_NUMBER << TYPE_BITS -> {
                    order.total = in.readUInt64();
                    hasTotal = true;
                }
                case OrderRow.PAYMENT_REFERENCE_FIELD_NUMBER << TYPE_BITS | BYTES ->
                    order.paymentReference = in.readString();
                case OrderRow.DECLINE_CODE_FIELD_NUMBER << TYPE_BITS | BYTES -> order.declineCode = in.readString();
                default -> {
                    return null;
                }
            }
        }
        if (!hasTotal || hasUnknownValue(order)) {
            return null;
        }
        subject.learn(basket, "");
        Baskets.carryIfMissing(subject, order, basket);
        return order;
    }

    private static boolean hasUnknownValue(OrderState order) {
        return order.status == null
                || order.step == null
                || order.reason == null
                || order.hold == null
                || order.charge == null;
    }

    private static void writeHistory(long[] history, RecordWriter out) {
        if (history.length == 0) {
            return;
        }
        int size = 0;
        for (long entry : history) {
            size += CodedOutputStream.computeUInt64SizeNoTag(entry);
        }
        out.number(OrderRow.HISTORY_FIELD_NUMBER << TYPE_BITS | BYTES).number(size);
        for (long entry : history) {
            out.number(entry);
        }
    }

    private static long[] readHistory(CodedInputStream in) throws IOException {
        int outerLimit = in.pushLimit(in.readRawVarint32());
        long[] history = new long[USUAL_HISTORY];
        int count = 0;
        while (!in.isAtEnd()) {
            history = count < history.length ? history : Arrays.copyOf(history, 2 * count);
            history[count++] = in.readUInt64();
        }
        in.popLimit(outerLimit);
        return count == history.length ? history : Arrays.copyOf(history, count);
    }

    private static void number(int field, long value, RecordWriter out) {
        if (value != 0) {
            out.number(field << TYPE_BITS).number(value);
        }
    }

    private static void bytes(int field, ByteString value, RecordWriter out) {
        if (!value.isEmpty()) {
            out.number(field << TYPE_BITS | BYTES).bytes(value);
        }
    }

    private static void text(int field, String value, RecordWriter out) {
        if (!value.isEmpty()) {
            out.number(field << TYPE_BITS | BYTES).text(value);
        }
    }
}
