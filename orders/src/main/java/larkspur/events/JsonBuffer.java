package larkspur.events;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/**
 * Builds JSON of a fixed shape from constant fragments and values. The caller supplies the punctuation, so none of a generator's
 * bookkeeping is needed. Numbers and escapes are still Jackson's. For one thread.
 */
public final class JsonBuffer {
    private static final byte[] NULL = fragment("null");
    /** Room for an order of a few lines. The buffer grows to the largest document that it has held. */
    private static final int INITIAL_BYTES = 2048;
    /** The digits of the lowest long, and its sign. */
    private static final int MOST_NUMBER_BYTES = 20;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long TOP_BITS = 0x8080808080808080L;
    private static final int SMALL_BYTES = 64;

    private byte[] bytes;
    private int size;

    public JsonBuffer() {
        this(INITIAL_BYTES);
    }

    private JsonBuffer(int initialBytes) {
        bytes = new byte[initialBytes];
    }

    /** For one short value. */
    public static JsonBuffer small() {
        return new JsonBuffer(SMALL_BYTES);
    }

    /** Encodes constant text, in which single quotes stand for double ones. */
    public static byte[] fragment(String text) {
        return text.replace('\'', '"').getBytes(US_ASCII);
    }

    /** Starts the next document. */
    public JsonBuffer clear() {
        size = 0;
        return this;
    }

    public JsonBuffer raw(byte[] fragment) {
        return raw(fragment, 0, fragment.length);
    }

    public JsonBuffer raw(byte[] json, int offset, int length) {
        System.arraycopy(json, offset, room(length), size, length);
        size += length;
        return this;
    }

    public JsonBuffer raw(char punctuation) {
        room(1)[size++] = (byte) punctuation;
        return this;
    }

    /** Writes the comma that comes before every entry of an array but the first. */
    public JsonBuffer beforeEntry(int index) {
        return index == 0 ? this : raw(',');
    }

    public JsonBuffer nullValue() {
        return raw(NULL);
    }

    public JsonBuffer number(long value) {
        size = NumberOutput.outputLong(value, room(MOST_NUMBER_BYTES), size);
        return this;
    }

    public JsonBuffer stringOrNull(String text) {
        return text.isEmpty() ? nullValue() : string(text);
    }

    public JsonBuffer string(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return string(utf8, 0, utf8.length);
    }

    /** Copies the text, and then looks for what needs an escape eight bytes at a time. */
    public JsonBuffer string(byte[] utf8, int offset, int length) {
        byte[] to = room(1 + length + Long.BYTES);
        int start = size + 1;
        int end = start + length;
        System.arraycopy(utf8, offset, to, start, length);
        WORDS.set(to, end, ' ' * EACH_BYTE);
        long special = 0;
        for (int at = start; at < end; at += Long.BYTES) {
            long word = (long) WORDS.get(to, at);
            special |= below(word, ' ') | below(word ^ '"' * EACH_BYTE, 1) | below(word ^ '\\' * EACH_BYTE, 1);
        }
        if (special != 0) {
            return escaped(new String(utf8, offset, length, UTF_8));
        }
        to[size] = '"';
        to[end] = '"';
        size = end + 1;
        return this;
    }

    /** Holds the document at its start, until the next write. */
    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    public ByteString toByteString() {
        return ByteString.copyFrom(bytes, 0, size);
    }

    /** Not zero if any byte of the word is below the limit, since only such a byte gains its top bit by the subtraction. */
    private static long below(long word, int limit) {
        return (word - limit * EACH_BYTE) & ~word & TOP_BITS;
    }

    private JsonBuffer escaped(String text) {
        return raw('"').raw(JsonStringEncoder.getInstance().quoteAsUTF8(text)).raw('"');
    }

    private byte[] room(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
        }
        return bytes;
    }
}
