package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.events.JsonScanner;

/**
 * Reads a body strictly, value by value. What it refuses, it refuses by the field's path, such as {@code lines[1].sku}.
 *
 * <p>The caller always says what must come next, so this only has to recognize that. Whatever else it meets, {@link JsonFaults}
 * names.
 */
final class JsonInput {
    /** The largest whole number that every JSON reader holds exactly. */
    static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    private static final int MAX_TEXT_CHARACTERS = 255;
    /** Any number of this many digits fits a long. */
    private static final int MAX_DIGITS = 18;

    private static final byte[] TRUE = "true".getBytes(UTF_8);
    private static final byte[] FALSE = "false".getBytes(UTF_8);
    private static final byte[] NULL = "null".getBytes(UTF_8);
    private static final int QUOTES = 2;

    /** The fields of an object, the required ones first. */
    static final class Shape {
        private final List<String> names;
        private final int required;
        private final boolean nullIsAbsent;
        private final byte[][] quotedNames;

        private Shape(List<String> names, int required, boolean nullIsAbsent) {
            if (names.size() > Long.SIZE) {
                throw new IllegalArgumentException("A shape has one bit of a long for each field: " + names);
            }
            this.names = names;
            this.required = required;
            this.nullIsAbsent = nullIsAbsent;
            this.quotedNames = names.stream()
                    .map(name -> ('"' + name + '"').getBytes(UTF_8))
                    .toArray(byte[][]::new);
        }

        static Shape requiring(String... names) {
            return new Shape(List.of(names), names.length, true);
        }

        Shape allowing(String... optional) {
            return new Shape(Stream.concat(names.stream(), Stream.of(optional)).toList(), required, nullIsAbsent);
        }

        /** For a body in which an absent field means "leave it as it is", and a null might be meant as "turn it off". */
        Shape refusingNull() {
            return new Shape(names, required, false);
        }

        List<String> names() {
            return names;
        }
    }

    private final byte[] body;
    private final JsonScanner in;
    /** Where the text starts, after any byte order mark. */
    private final int start;
    /** How many names, values and closing brackets have been begun, which is how a parser counts tokens. */
    private int token;

    JsonInput(byte[] body) {
        this.body = body;
        this.in = new JsonScanner(body);
        this.start = in.position();
        if (!in.isUtf8()) {
            throw notUtf8(body);
        }
    }

    private static Problem notUtf8(byte[] body) {
        ByteBuffer bytes = ByteBuffer.wrap(body);
        UTF_8.newDecoder().decode(bytes, CharBuffer.allocate(body.length), true);
        return Problem.invalid("body", "is not UTF-8, at byte " + bytes.position());
    }

    /** Reads the whole body as one object. */
    void document(Shape shape, Consumer<String> field) {
        token++;
        try {
            object(shape, field);
        } catch (JsonScanner.Malformed e) {
            throw faults().syntaxError();
        }
        if (in.peek() != JsonScanner.END) {
            throw faults().syntaxError();
        }
    }

    /** Calls {@code field} to read each value. An optional field that is null counts as absent, unless the shape refuses that. */
    void object(Shape shape, Consumer<String> field) {
        expectType('{', "an object");
        in.advance();
        long seen = 0;
        while (hasEntry('}', seen == 0)) {
            int index = name(shape, seen);
            if (index < 0) {
                throw invalid("is not a known field; here they are " + String.join(", ", shape.names));
            }
            if ((seen & (1L << index)) != 0) {
                throw invalid("is given twice");
            }
            seen |= 1L << index;
            in.expect(':');
            token++;
            if (index < shape.required || !shape.nullIsAbsent || !skipsNull()) {
                field.accept(shape.names.get(index));
            }
        }
        int firstMissing = Long.numberOfTrailingZeros(~seen);
        if (firstMissing < shape.required) {
            throw faults().missing(token, shape.names.get(firstMissing));
        }
    }

    /** Reads an object whose names are the sender's own. Calls {@code entry} to check each name and read its value. */
    void map(int maxSize, Consumer<String> entry) {
        expectType('{', "an object");
        in.advance();
        for (int size = 0; hasEntry('}', size == 0); size++) {
            if (size == maxSize) {
                throw faults().tooManyEntries(token, maxSize);
            }
            String name = in.name();
            token++;
            entry.accept(name);
        }
    }

    boolean skipsNull() {
        return in.peek() == 'n' && in.skip(NULL);
    }

    void array(int maxSize, Runnable element) {
        if (arrayOrEmpty(maxSize, element) == 0) {
            throw invalid("must not be empty");
        }
    }

    /** Returns its size. */
    int arrayOrEmpty(int maxSize, Runnable element) {
        expectType('[', "an array");
        in.advance();
        int size = 0;
        while (hasEntry(']', size == 0)) {
            if (++size > maxSize) {
                throw faults().tooManyEntries(token, maxSize);
            }
            element.run();
        }
        return size;
    }

    /** A fraction is refused even if it is zero: a price of 20.00 was hardly meant as 20 cents. */
    long integer(long min, long max) {
        boolean negative = in.peek() == '-';
        if (negative) {
            in.advance();
        }
        int first = in.position();
        long value = 0;
        for (; in.current() >= '0' && in.current() <= '9'; in.advance()) {
            value = 10 * value + (in.current() - '0');
        }
        int digits = in.position() - first;
        if (digits == 0 || (digits > 1 && body[first] == '0')) {
            throw faults().wrongType(token, "a whole number");
        }
        if (in.current() == '.' || in.current() == 'e' || in.current() == 'E') {
            throw invalid("must be a whole number, without a point or exponent");
        }
        value = negative ? -value : value;
        if (digits > MAX_DIGITS || value < min || value > max) {
            throw invalid("must be from " + min + " to " + max);
        }
        return value;
    }

    boolean flag() {
        in.peek();
        if (in.skip(TRUE)) {
            return true;
        }
        if (in.skip(FALSE)) {
            return false;
        }
        throw faults().wrongType(token, "true or false");
    }

    String text() {
        String text = textOrEmpty();
        if (text.isEmpty()) {
            throw invalid("must not be blank");
        }
        return text;
    }

    /** A value that the API gave out, of any length. Its reader checks it. */
    String opaque() {
        expectType('"', "a string");
        return in.string();
    }

    /** Empty if it is blank, as a form sends a field that was left out. */
    String textOrEmpty() {
        int length = skipPlainText();
        if (length > 0) {
            return new String(body, in.position() - 1 - length, length, ISO_8859_1);
        }
        String text = opaque();
        check(text, MAX_TEXT_CHARACTERS, "");
        for (int i = 0; i < text.length(); i++) {
            if (!Character.isSpaceChar(text.charAt(i))) {
                return text;
            }
        }
        return "";
    }

    /** Reads a {@link #text()} into a field of a message. */
    void text(MessageEncoder message, int field) {
        if (!copiesPlainText(message, field)) {
            message.bytes(field, text().getBytes(UTF_8));
        }
    }

    /** Reads a {@link #textOrEmpty()} into a field of a message. */
    void textOrEmpty(MessageEncoder message, int field) {
        if (!copiesPlainText(message, field)) {
            message.bytes(field, textOrEmpty().getBytes(UTF_8));
        }
    }

    /** A text that is kept exactly, and may be empty or have several lines, as a gift message does. */
    String freeText(int maxCharacters) {
        String text = opaque();
        check(text, maxCharacters, "\n\r\t");
        return text;
    }

    /** The same for one line. */
    String line(int maxCharacters) {
        String text = opaque();
        check(text, maxCharacters, "");
        return text;
    }

    /** A refusal of the value that is being read. */
    Problem invalid(String cause) {
        return faults().invalid(token, cause);
    }

    private boolean copiesPlainText(MessageEncoder message, int field) {
        int length = skipPlainText();
        message.bytes(field, body, in.position() - 1 - length, length);
        return length > 0;
    }

    /** Most texts are printable ASCII without escapes, and need no other check. Moves past such a one and returns its length, or returns 0. */
    private int skipPlainText() {
        int length = in.plainStringLength();
        if (length <= 0 || length > MAX_TEXT_CHARACTERS || body[in.position() + 1] == ' ') {
            return 0;
        }
        in.advance(length + QUOTES);
        return length;
    }

    private void check(String text, int maxCharacters, String allowedControls) {
        int characters = 0;
        for (int i = 0; i < text.length(); characters++) {
            int character = text.codePointAt(i);
            if (Character.isISOControl(character) && allowedControls.indexOf(character) < 0) {
                throw invalid("must not hold control characters, and has U+%04X".formatted(character));
            }
            if (character >= Character.MIN_SURROGATE && character <= Character.MAX_SURROGATE) {
                throw invalid("is not valid Unicode: it has the lone surrogate U+%04X".formatted(character));
            }
            i += Character.charCount(character);
        }
        if (characters > maxCharacters) {
            throw invalid("must have at most " + maxCharacters + " characters, and has " + characters);
        }
    }

    /** Returns the name's index in the shape, or -1. Fields mostly come in the shape's order, so the search starts there. */
    private int name(Shape shape, long seen) {
        in.peek();
        for (int i = Long.numberOfTrailingZeros(~seen); i < shape.quotedNames.length; i++) {
            if (in.skip(shape.quotedNames[i])) {
                return i;
            }
        }
        return shape.names.indexOf(in.string());
    }

    private void expectType(char first, String wanted) {
        if (in.peek() != first) {
            throw faults().wrongType(token, wanted);
        }
    }

    private boolean hasEntry(char closing, boolean first) {
        token++;
        return in.hasEntry(closing, first);
    }

    private JsonFaults faults() {
        return new JsonFaults(new String(body, start, body.length - start, UTF_8));
    }
}
