package larkspur.events;

import com.google.protobuf.ByteString;
import larkspur.spi.CallKey;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;

/** A call's request as it is logged in a slot. Its first number says which parts follow. */
public final class RequestRecord {
    private static final int MONEY = 1;
    private static final int TOKEN = 1 << 1;
    private static final int OF = 1 << 2;
    private static final int KEY_DIGEST = 1 << 3;
    private static final int REASON = 1 << 4;
    private static final int EXPIRY = 1 << 5;
    private static final int RENEWS = 1 << 6;
    private static final int MAY_BE_BOOKED = 1 << 7;
    private static final int MEMO = 1 << 8;
    private static final int AMENDED = 1 << 9;

    private RequestRecord() {}

    public static void write(CallRequest request, RecordWriter record) {
        CallKey of = request.of();
        Decision reason = request.reason();
        int parts = (request.amount() == 0 && request.currency().isEmpty() ? 0 : MONEY)
                | (request.paymentToken().isEmpty() ? 0 : TOKEN)
                | (of == null ? 0 : OF)
                | (request.keyDigest().isEmpty() ? 0 : KEY_DIGEST)
                | (reason == null ? 0 : REASON)
                | (request.holdExpiresAt() == 0 ? 0 : EXPIRY)
                | (request.renews() ? RENEWS : 0)
                | (request.mayBeBooked() ? MAY_BE_BOOKED : 0)
                | (request.memo().isEmpty() ? 0 : MEMO)
                | (request.amended().isEmpty() ? 0 : AMENDED);
        record.number(parts);
        if ((parts & MONEY) != 0) {
            record.number(request.amount()).text(request.currency());
        }
        if ((parts & TOKEN) != 0) {
            record.text(request.paymentToken());
        }
        if (of != null) {
            of.write(record);
        }
        if ((parts & KEY_DIGEST) != 0) {
            record.bytes(request.keyDigest());
        }
        if (reason != null) {
            record.text(reason.word());
        }
        if ((parts & EXPIRY) != 0) {
            record.number(request.holdExpiresAt());
        }
        if ((parts & MEMO) != 0) {
            record.bytes(request.memo());
        }
        if ((parts & AMENDED) != 0) {
            record.bytes(request.amended());
        }
    }

    public static CallRequest read(RecordReader record) {
        if (record.format() < 4) {
            return readEveryField(record);
        }
        int parts = record.count();
        return new CallRequest(
                (parts & MONEY) != 0 ? record.number() : 0,
                (parts & MONEY) != 0 ? record.text() : "",
                (parts & TOKEN) != 0 ? record.text() : "",
                (parts & OF) != 0 ? CallKey.read(record) : null,
                (parts & KEY_DIGEST) != 0 ? record.bytes() : ByteString.EMPTY,
                (parts & REASON) != 0 ? Decision.of(record.text()).orElse(null) : null,
                (parts & EXPIRY) != 0 ? record.number() : 0,
                (parts & RENEWS) != 0,
                (parts & MAY_BE_BOOKED) != 0,
                (parts & MEMO) != 0 ? record.bytes() : ByteString.EMPTY,
                (parts & AMENDED) != 0 ? record.bytes() : ByteString.EMPTY);
    }

    private static CallRequest readEveryField(RecordReader record) {
        boolean old = record.format() < 3;
        return new CallRequest(
                record.number(),
                record.text(),
                record.text(),
                record.flag() ? CallKey.read(record) : null,
                old ? ByteString.EMPTY : record.bytes(),
                old ? null : Decision.of(record.text()).orElse(null),
                record.number(),
                record.flag(),
                !old && record.flag(),
                ByteString.EMPTY,
                ByteString.EMPTY);
    }
}
