package larkspur.transport;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;

import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds one head at a time in HPACK (RFC 7541), without Huffman codes. A field that repeats enters the peer's table, and is one byte
 * from then on. Of one whose value {@linkplain Headers#VARYING varies}, only the name is looked up.
 *
 * <p>That table drops its oldest entries first. So two running totals tell whether an entry is still there, and at which index.
 */
final class HeadEncoder {
    // The first bits of each kind of field, and the mask of the number that follows them (section 6).
    private static final int INDEXED = 0x80;
    private static final int INDEXED_MASK = 0x7f;
    private static final int TO_INDEX = 0x40;
    private static final int TO_INDEX_MASK = 0x3f;
    private static final int TABLE_SIZE = 0x20;
    private static final int TABLE_SIZE_MASK = 0x1f;
    private static final int NEVER_INDEXED = 0x10;
    private static final int NEVER_INDEXED_MASK = 0x0f;
    private static final int LENGTH_MASK = 0x7f;

    private static final int NO_INDEX = 0;
    private static final int FIRST_DYNAMIC_INDEX = 62;
    private static final int ENTRY_OVERHEAD_BYTES = 32;
    private static final int CONTENT_LENGTH_INDEX = 28;

    /** Those of appendix A that most heads have. Any other name is spelt out once. */
    private static final Map<String, Integer> STATIC_NAMES = Map.of(
            ":authority",
            1,
            ":method",
            2,
            ":path",
            4,
            ":scheme",
            6,
            ":status",
            8,
            "content-length",
            CONTENT_LENGTH_INDEX,
            "content-type",
            31,
            "date",
            33,
            "etag",
            34,
            "location",
            46);

    private static final Map<List<String>, Integer> STATIC_FIELDS = Map.of(
            List.of(":method", "GET"),
            2,
            List.of(":method", "POST"),
            3,
            List.of(":scheme", "http"),
            6,
            List.of(":scheme", "https"),
            7,
            List.of(":status", "200"),
            8,
            List.of(":status", "304"),
            11);

    private static final int[] STATIC_VARYING_NAMES =
            Headers.VARYING.stream().mapToInt(HeadEncoder::staticIndex).toArray();

    /** Twice the entries that a table can hold. A field that finds no slot pushes out another, which is then only sent again. */
    private static final int SLOTS = 256;

    private static final int PROBES = 4;

    /** Holds an ordinary head. */
    private static final int USUAL_BYTES = 256;

    private static final int MOST_NUMBER_BYTES = 6;
    private static final int NO_NEW_SIZE = Integer.MAX_VALUE;

    /** Unless it is in the static table, it entered the peer's after so many others, of so many bytes. */
    private record Entry(AsciiString name, AsciiString value, int staticIndex, long entriesBefore, long bytesBefore) {}

    private final @Nullable Entry[] repeating = new Entry[SLOTS];
    private final @Nullable Entry[] varying = new Entry[Headers.VARYING.size()];
    private long enteredEntries;
    private long enteredBytes;

    /** Entries that began before this many bytes have been dropped. */
    private long droppedBytes;

    private int tableBytes = DEFAULT_HEADER_TABLE_SIZE;

    /** Of the table sizes that the peer has asked for since the last head. */
    private int smallestAskedBytes = NO_NEW_SIZE;

    private int lastAskedBytes;
    private byte[] bytes = new byte[USUAL_BYTES];
    private int size;

    /** Starts the next head, with a field that repeats. */
    HeadEncoder begin(AsciiString name, AsciiString value) {
        size = 0;
        if (smallestAskedBytes != NO_NEW_SIZE) {
            // A head announces the smallest size and the last, and no other (section 4.2).
            resizeTable(smallestAskedBytes);
            resizeTable(lastAskedBytes);
            smallestAskedBytes = NO_NEW_SIZE;
        }
        return addRepeating(name, value);
    }

    HeadEncoder add(Headers fields) {
        AsciiString[] namesAndValues = fields.encoded();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            add(namesAndValues[i], namesAndValues[i + 1]);
        }
        return this;
    }

    HeadEncoder add(AsciiString name, AsciiString value) {
        int place = Headers.varyingIndex(name);
        if (place < 0) {
            return addRepeating(name, value);
        }
        int nameIndex = STATIC_VARYING_NAMES[place] != NO_INDEX ? STATIC_VARYING_NAMES[place] : indexOf(varying[place]);
        if (nameIndex == NO_INDEX) {
            varying[place] = enter(name, value);
        } else {
            writeNumber(NEVER_INDEXED, NEVER_INDEXED_MASK, nameIndex);
            writeText(value);
        }
        return this;
    }

    /** For a field that is known to repeat, whatever its name. */
    HeadEncoder addRepeating(AsciiString name, AsciiString value) {
        int hash = name.hashCode() ^ value.hashCode() >> Byte.SIZE;
        int slot = hash & (SLOTS - 1);
        long oldest = Long.MAX_VALUE;
        for (int probe = 0; probe < PROBES; probe++) {
            Entry entry = repeating[(hash + probe) & (SLOTS - 1)];
            if (entry != null && isSame(entry.value, value) && isSame(entry.name, name) && indexOf(entry) != NO_INDEX) {
                writeNumber(INDEXED, INDEXED_MASK, indexOf(entry));
                return this;
            }
            long age = entry == null ? -1 : entry.entriesBefore;
            if (age < oldest) {
                oldest = age;
                slot = (hash + probe) & (SLOTS - 1);
            }
        }
        int staticIndex = STATIC_FIELDS.getOrDefault(List.of(name.toString(), value.toString()), NO_INDEX);
        if (staticIndex == NO_INDEX) {
            repeating[slot] = enter(name, value);
        } else {
            repeating[slot] = new Entry(name, value, staticIndex, enteredEntries, 0);
            writeNumber(INDEXED, INDEXED_MASK, staticIndex);
        }
        return this;
    }

    HeadEncoder addContentLength(int length) {
        int digits = 1;
        for (int rest = length; rest >= 10; rest /= 10) {
            digits++;
        }
        writeNumber(NEVER_INDEXED, NEVER_INDEXED_MASK, CONTENT_LENGTH_INDEX);
        writeNumber(0, LENGTH_MASK, digits);
        makeRoom(digits);
        for (int at = size + digits - 1, rest = length; at >= size; at--, rest /= 10) {
            bytes[at] = (byte) ('0' + rest % 10);
        }
        size += digits;
        return this;
    }

    /** Holds the head at its start, until the next begins. */
    byte[] bytes() {
        return bytes;
    }

    int size() {
        return size;
    }

    /** A peer may ask for a smaller table. A larger one is only an offer, and would let the peer decide our memory. */
    void limitTable(long peersBytes) {
        lastAskedBytes = (int) Math.min(peersBytes, DEFAULT_HEADER_TABLE_SIZE);
        smallestAskedBytes = Math.min(smallestAskedBytes, lastAskedBytes);
    }

    private void resizeTable(int newBytes) {
        if (newBytes != tableBytes) {
            tableBytes = newBytes;
            dropOldest();
            writeNumber(TABLE_SIZE, TABLE_SIZE_MASK, newBytes);
        }
    }

    private int indexOf(@Nullable Entry entry) {
        if (entry != null && entry.staticIndex != NO_INDEX) {
            return entry.staticIndex;
        }
        return entry == null || entry.bytesBefore < droppedBytes
                ? NO_INDEX
                : FIRST_DYNAMIC_INDEX + (int) (enteredEntries - 1 - entry.entriesBefore);
    }

    /** Spells the field out. Returns its new entry, or null if the table is too small for it. */
    private @Nullable Entry enter(AsciiString name, AsciiString value) {
        int entryBytes = ENTRY_OVERHEAD_BYTES + name.length() + value.length();
        boolean fits = entryBytes <= tableBytes;
        int nameIndex = staticIndex(name);
        writeNumber(fits ? TO_INDEX : NEVER_INDEXED, fits ? TO_INDEX_MASK : NEVER_INDEXED_MASK, nameIndex);
        if (nameIndex == NO_INDEX) {
            writeText(name);
        }
        writeText(value);
        if (!fits) {
            return null;
        }
        Entry entry = new Entry(name, value, NO_INDEX, enteredEntries++, enteredBytes);
        enteredBytes += entryBytes;
        dropOldest();
        return entry;
    }

    private void dropOldest() {
        droppedBytes = Math.max(droppedBytes, enteredBytes - tableBytes);
    }

    /** Netty's comparison takes no short cut before it has hashed both. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(AsciiString text, AsciiString other) {
        return text == other || text.equals(other);
    }

    private static int staticIndex(AsciiString name) {
        return STATIC_NAMES.getOrDefault(name.toString(), NO_INDEX);
    }

    /** Section 5.1: what doesn't fit under the mask follows in groups of seven bits. */
    private void writeNumber(int kind, int mask, int number) {
        makeRoom(MOST_NUMBER_BYTES);
        bytes[size++] = (byte) (kind | Math.min(number, mask));
        if (number >= mask) {
            int rest = number - mask;
            for (; rest > Byte.MAX_VALUE; rest >>>= Byte.SIZE - 1) {
                bytes[size++] = (byte) (rest | Byte.MIN_VALUE);
            }
            bytes[size++] = (byte) rest;
        }
    }

    private void writeText(AsciiString text) {
        writeNumber(0, LENGTH_MASK, text.length());
        makeRoom(text.length());
        System.arraycopy(text.array(), text.arrayOffset(), bytes, size, text.length());
        size += text.length();
    }

    private void makeRoom(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, size + more + USUAL_BYTES);
        }
    }
}
