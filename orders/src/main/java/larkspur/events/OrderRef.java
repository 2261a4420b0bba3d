package larkspur.events;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import larkspur.platform.Buckets;
import larkspur.spi.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Names an order in every store and envelope: its bucket, its customer and its stamp, laid out so that a customer's orders
 * lie together, newest first. A stamp is unique in its bucket, so the two make an id that names no shard.
 */
public record OrderRef(ByteString key) {
    /** A stamp has so many random bits below its time. */
    public static final int FINE_BITS = 21;

    private static final String ID_PREFIX = "ord_";
    private static final byte[] ID_PREFIX_BYTES = ID_PREFIX.getBytes(US_ASCII);
    private static final int STAMP_DIGITS = 2 * Long.BYTES;
    private static final int BUCKET_DIGITS = 2 * Short.BYTES;
    private static final int ID_LENGTH = ID_PREFIX.length() + STAMP_DIGITS + BUCKET_DIGITS;
    private static final int HASH_BYTES = 4;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);
    /** By character, or -1. A table has no branch to mispredict between digits and letters. */
    private static final int[] DIGIT_VALUES = IntStream.range(0, 1 << Byte.SIZE)
            .map(new String(HEX_DIGITS, US_ASCII)::indexOf)
            .toArray();

    private record Id(long stamp, int bucket) {
        static @Nullable Id parse(String id) {
            byte[] text = id.getBytes(ISO_8859_1);
            if (text.length != ID_LENGTH || !id.startsWith(ID_PREFIX)) {
                return null;
            }
            long stamp = 0;
            int bucket = 0;
            int allDigits = 0;
            for (int at = ID_PREFIX.length(); at < ID_LENGTH; at++) {
                int digit = DIGIT_VALUES[Byte.toUnsignedInt(text[at])];
                allDigits |= digit;
                stamp = stamp << 4 | bucket >>> 12;
                bucket = (bucket << 4 | digit) & 0xffff;
            }
            return allDigits < 0 ? null : new Id(stamp, bucket);
        }
    }

    public static OrderRef of(String customer, long stamp) {
        byte[] key = startKey(customer, Long.BYTES);
        LONG.set(key, key.length - Long.BYTES, ~stamp);
        return new OrderRef(UnsafeByteOperations.unsafeWrap(key));
    }

    /** Empty if this can't be the id of an order of this customer. */
    public static Optional<OrderRef> parse(String customer, String id) {
        Id parsed = Id.parse(id);
        if (parsed == null) {
            return Optional.empty();
        }
        OrderRef order = of(customer, parsed.stamp);
        return order.bucket() == parsed.bucket ? Optional.of(order) : Optional.empty();
    }

    /** Takes an id that has a {@linkplain #bucketOf bucket}. */
    public static long stampOf(String id) {
        return HexFormat.fromHexDigitsToLong(id, ID_PREFIX.length(), ID_LENGTH - BUCKET_DIGITS);
    }

    /** Empty if this can't be an order's id. */
    public static OptionalInt bucketOf(String id) {
        Id parsed = Id.parse(id);
        return parsed == null ? OptionalInt.empty() : OptionalInt.of(parsed.bucket);
    }

    /** What the keys of all the customer's orders start with. It begins with the bucket, in two bytes, and the rest of the hash
     * that the bucket comes from, so that storage can tell from four bytes where a customer has no orders. */
    public static ByteString prefixOf(String customer) {
        return UnsafeByteOperations.unsafeWrap(startKey(customer, 0));
    }

    /** Whether these bytes are laid out as one whole key, with nothing after it. */
    public static boolean isKey(ByteString bytes) {
        int endOfName = HASH_BYTES;
        while (endOfName < bytes.size() && bytes.byteAt(endOfName) != 0) {
            endOfName++;
        }
        return bytes.size() == endOfName + 1 + Long.BYTES;
    }

    private static byte[] startKey(String customer, int moreBytes) {
        byte[] name = customer.getBytes(UTF_8);
        // A zero ends the name.
        byte[] key = new byte[HASH_BYTES + name.length + 1 + moreBytes];
        INT.set(key, 0, Integer.rotateLeft(Buckets.hashOf(name), Short.SIZE));
        System.arraycopy(name, 0, key, HASH_BYTES, name.length);
        return key;
    }

    public String id() {
        return new String(idAscii(), ISO_8859_1);
    }

    public byte[] idAscii() {
        byte[] id = Arrays.copyOf(ID_PREFIX_BYTES, ID_LENGTH);
        writeHex(id, ID_PREFIX.length(), STAMP_DIGITS, stamp());
        writeHex(id, ID_PREFIX.length() + STAMP_DIGITS, BUCKET_DIGITS, bucket());
        return id;
    }

    private static void writeHex(byte[] text, int at, int digits, long number) {
        for (int digit = 0; digit < digits; digit++) {
            text[at + digit] = HEX_DIGITS[(int) (number >>> (4 * (digits - 1 - digit))) & 0xf];
        }
    }

    public int bucket() {
        return Byte.toUnsignedInt(key.byteAt(0)) << Byte.SIZE | Byte.toUnsignedInt(key.byteAt(1));
    }

    public String customer() {
        return new String(customerUtf8(), UTF_8);
    }

    public byte[] customerUtf8() {
        return key.substring(HASH_BYTES, key.size() - Long.BYTES - 1).toByteArray();
    }

    public long stamp() {
        return ~Bytes.longAt(key, key.size() - Long.BYTES);
    }
}
