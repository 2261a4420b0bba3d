package larkspur.api;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/**
 * Encodes one protobuf message after another from fields that come in any order, with no object for a field. The bytes are those that
 * the generated class would write: fields in the order of their numbers, and none that is empty or zero. For one thread.
 */
final class MessageEncoder {
    /** The tags of fields below this number take one byte. */
    private static final int FIELDS = 16;

    private static final int TYPE_BITS = 3;
    private static final int MOST_TAG_AND_NUMBER_BYTES = 11;

    /** Where each field that is present lies in {@link #bytes}, with its tag. */
    private final int[] starts = new int[FIELDS];

    private final int[] ends = new int[FIELDS];
    /** The fields in the order in which they came. */
    private byte[] bytes = new byte[0];

    private int size;
    /** A bit for each field's number. */
    private int present;

    /** Starts the next message. */
    MessageEncoder clear() {
        size = 0;
        present = 0;
        return this;
    }

    void number(int field, long value) {
        if (value != 0) {
            reserve(field, WIRETYPE_VARINT, value, 0);
        }
    }

    void bytes(int field, byte[] value) {
        bytes(field, value, 0, value.length);
    }

    void bytes(int field, byte[] source, int offset, int length) {
        if (length > 0) {
            int at = reserve(field, WIRETYPE_LENGTH_DELIMITED, length, length);
            System.arraycopy(source, offset, bytes, at, length);
        }
    }

    /** The entries of a repeated field must follow each other, with no other field between them. */
    void message(int field, MessageEncoder value) {
        int at = reserve(field, WIRETYPE_LENGTH_DELIMITED, value.size, value.size);
        value.copyTo(bytes, at);
    }

    ByteString toByteString() {
        byte[] message = new byte[size];
        copyTo(message, 0);
        return UnsafeByteOperations.unsafeWrap(message);
    }

    private void copyTo(byte[] target, int offset) {
        int at = offset;
        for (int left = present; left != 0; left &= left - 1) {
            int field = Integer.numberOfTrailingZeros(left);
            int length = ends[field] - starts[field];
            System.arraycopy(bytes, starts[field], target, at, length);
            at += length;
        }
    }

    /** Writes a tag and a varint, and returns where that many further bytes go. */
    private int reserve(int field, int type, long number, int furtherBytes) {
        int needed = size + MOST_TAG_AND_NUMBER_BYTES + furtherBytes;
        if (needed > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(needed, 2 * bytes.length));
        }
        if ((present & 1 << field) == 0) {
            present |= 1 << field;
            starts[field] = size;
        }
        int at = size;
        bytes[at++] = (byte) (field << TYPE_BITS | type);
        long rest = number;
        for (; (rest & ~Byte.MAX_VALUE) != 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | Byte.MIN_VALUE);
        }
        bytes[at++] = (byte) rest;
        size = at + furtherBytes;
        ends[field] = size;
        return at;
    }
}
