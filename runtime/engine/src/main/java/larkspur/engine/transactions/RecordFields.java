package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Objects;
import larkspur.spi.RecordBuffer;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import org.jspecify.annotations.Nullable;

/**
 * A record's fields before they are encoded, so that two versions of it can be compared. A text that has not changed is the same object
 * in both, so it is neither written again nor fetched from memory.
 */
final class RecordFields implements RecordWriter {
    private static final int FIRST_ROOM = 16;

    /** A field is its text, as a String or a ByteString, or else its number. */
    private @Nullable Object[] texts = new Object[FIRST_ROOM];

    private long[] numbers = new long[FIRST_ROOM];
    private int size;

    RecordFields clear() {
        size = 0;
        return this;
    }

    /** Lets go of the texts. Storing into a young array also spares the collector's write barrier. */
    void release() {
        texts = new Object[numbers.length];
    }

    @Override
    public RecordFields number(long number) {
        return add(number, null);
    }

    @Override
    public RecordFields bytes(ByteString value) {
        return add(0, value);
    }

    @Override
    public RecordFields text(String text) {
        return add(0, text);
    }

    /** Writes the count of fields, each field that differs after its distance from the last such one, and a 0. */
    void writeChangesSince(RecordFields earlier, RecordBuffer out) {
        out.number(size);
        int last = -1;
        for (int index = 0; index < size; index++) {
            if (index < earlier.size ? equalsAt(index, earlier) : isBlank(index)) {
                continue;
            }
            Object text = texts[index];
            out.number(2L * (index - last) + (text == null ? 0 : 1));
            last = index;
            if (text == null) {
                out.number(numbers[index]);
            } else if (text instanceof String string) {
                out.text(string);
            } else {
                out.bytes((ByteString) text);
            }
        }
        out.number(0);
    }

    /** Becomes the version whose changes since this one are read. */
    RecordFields applyChanges(RecordReader in) {
        int count = in.count();
        while (size < count) {
            number(0);
        }
        size = count;
        int index = -1;
        for (int head = in.count(); head != 0; head = in.count()) {
            index += head / 2;
            boolean isText = head % 2 == 1;
            texts[index] = isText ? in.bytes() : null;
            numbers[index] = isText ? 0 : in.number();
        }
        return this;
    }

    /** For fields that {@link #applyChanges} has read. A 0 and an empty text are encoded alike, so a blank field reads as either. */
    RecordReader reader(int format) {
        RecordBuffer record = new RecordBuffer();
        for (int index = 0; index < size; index++) {
            if (texts[index] instanceof ByteString bytes) {
                record.bytes(bytes);
            } else {
                record.number(numbers[index]);
            }
        }
        return new RecordReader(record.view(), format);
    }

    private boolean equalsAt(int index, RecordFields other) {
        return numbers[index] == other.numbers[index] && Objects.equals(texts[index], other.texts[index]);
    }

    private boolean isBlank(int index) {
        Object text = texts[index];
        if (text == null) {
            return numbers[index] == 0;
        }
        return text instanceof String string ? string.isEmpty() : ((ByteString) text).isEmpty();
    }

    private RecordFields add(long number, @Nullable Object text) {
        if (size == numbers.length) {
            grow();
        }
        numbers[size] = number;
        texts[size++] = text;
        return this;
    }

    private void grow() {
        numbers = Arrays.copyOf(numbers, 2 * size);
        texts = Arrays.copyOf(texts, 2 * size);
    }
}
