package larkspur.events;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import larkspur.platform.Buckets;
import larkspur.rules.Bytes;

/**
 * Names an order in every store and envelope: its bucket, its customer and its stamp, laid out so that a customer's orders
 * lie together, newest first. A stamp is unique in its bucket, so the two make an id that names no shard.
 */
public record OrderRef(ByteString key) {
    private static final String ID_PREFIX = "ord_";
    private static final int STAMP_DIGITS = 2 * Long.BYTES;
    private static final int ID_LENGTH = ID_PREFIX.length() + STAMP_DIGITS + 2 * Short.BYTES;
    private static final HexFormat HEX = HexFormat.of();

    public static OrderRef of(String customer, long stamp) {
        return new OrderRef(prefixOf(customer).concat(Bytes.of(~stamp)));
    }

    /** Empty if this can't be the id of an order of this customer. */
    public static Optional<OrderRef> parse(String customer, String id) {
        if (id.length() != ID_LENGTH || !id.chars().skip(ID_PREFIX.length()).allMatch(HexFormat::isHexDigit)) {
            return Optional.empty();
        }
        long stamp = HexFormat.fromHexDigitsToLong(id, ID_PREFIX.length(), ID_PREFIX.length() + STAMP_DIGITS);
        return Optional.of(of(customer, stamp)).filter(order -> order.id().equals(id));
    }

    /** What the keys of all the customer's orders start with. It begins with the bucket, in two bytes. */
    public static ByteString prefixOf(String customer) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(Short.BYTES + customer.length() + 1)
                .putShort((short) Buckets.of(customer))
                .put(customer.getBytes(US_ASCII))
                .array());
    }

    public String id() {
        return ID_PREFIX + HEX.toHexDigits(stamp()) + HEX.toHexDigits(key.byteAt(0)) + HEX.toHexDigits(key.byteAt(1));
    }

    public int bucket() {
        return Byte.toUnsignedInt(key.byteAt(0)) << Byte.SIZE | Byte.toUnsignedInt(key.byteAt(1));
    }

    public String customer() {
        return key.substring(Short.BYTES, key.size() - Long.BYTES - 1).toStringUtf8();
    }

    public long stamp() {
        return ~Bytes.longAt(key, key.size() - Long.BYTES);
    }
}
