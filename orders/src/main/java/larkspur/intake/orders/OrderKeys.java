package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import larkspur.platform.Buckets;
import larkspur.spi.Bytes;

/** The keys of orders' rows and of their idempotency keys' rows, which both begin with the customer's bucket. */
public final class OrderKeys {
    /** After every order's key, since its fifth byte is of UTF-8 and so is not 0xFF. */
    public static final ByteString END = Bytes.of(-1);

    private OrderKeys() {}

    public static ByteString startOf(long bucket) {
        return bucket < Buckets.COUNT ? Bytes.of(bucket).substring(Long.BYTES - Short.BYTES) : END;
    }

    /** What an order keeps of its key's name. The rest is the bucket, with which the order's own name begins. */
    public static ByteString keyDigestIn(ByteString name) {
        return name.substring(Short.BYTES);
    }

    public static ByteString keyNameOf(ByteString order, ByteString digest) {
        return order.substring(0, Short.BYTES).concat(digest);
    }
}
