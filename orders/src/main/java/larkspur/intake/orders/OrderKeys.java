package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import larkspur.platform.Buckets;
import larkspur.spi.Bytes;

/** Bounds for a scan of orders' keys, which begin with their bucket. */
public final class OrderKeys {
    /** After every order's key, since its fifth byte is of UTF-8 and so is not 0xFF. */
    public static final ByteString END = Bytes.of(-1);

    private OrderKeys() {}

    public static ByteString startOf(long bucket) {
        return bucket < Buckets.COUNT ? Bytes.of(bucket).substring(Long.BYTES - Short.BYTES) : END;
    }
}
