package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;

/**
 * Reads a body strictly, value by value. What it refuses, it refuses by the field's path, such as {@code lines[1].sku}.
 *
 * <p>The caller always says what must come next, so this only has to recognize that. Whatever else it meets, {@link JsonFaults}
 * names. journal/request-path.md has what this gains over a general parser.
 */
final class JsonInput {
    /** The largest whole number that every JSON reader holds exactly. */
    static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    private static final int MAX_TEXT_CHARACTERS = 255;
    /** Any number of this many digits fits a long. */
    private static final int MAX_DIGITS = 18;

    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final byte[] NULL = "null".getBytes(UTF_8);
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';
    private static final int DELETE = 0x7f;
    private static final int END_OF_BODY = -1;

    /** The fields of an object, the required ones first. */
    static final class Shape {
        private final List<String> names;
        private final int required;
        private final byte[][] quotedNames;

        private Shape(List<String> names, int required) {
            this.names = names;
            this.required = required;
            this.quotedNames = names.stream()
                    .map(name -> ('"' + name + '"').getBytes(UTF_8))
                    .toArray(byte[][]::new);
        }

        static Shape requiring(String... names) {
            return new Shape(List.of(names), names.length);
        }

        Shape allowing(String... optional) {
            return new Shape(Stream.concat(names.stream(), Stream.of(optional)).toList(), required);
        }

        List<String> names() {
            return names;
        }
    }

    private final byte[] body;
    private final int start;
    private int at;
    /** How many names, values and closing brackets have been begun, which is how a parser counts tokens. */
    private int token;

    JsonInput(byte[] body) {
        if (new String(body, UTF_8).indexOf(REPLACEMENT_CHARACTER) >= 0) {
            checkUtf8(body);
        }
        this.body = body;
        skip(BYTE_ORDER_MARK);
        this.start = at;
    }

    private static void checkUtf8(byte[] body) {
        ByteBuffer bytes = ByteBuffer.wrap(body);
        if (UTF_8.newDecoder()
                .decode(bytes, CharBuffer.allocate(body.length), true)
                .isError()) {
            throw Problem.invalid("body", "is not UTF-8, at byte " + bytes.position());
        }
    }

    /** Reads the whole body as one object. */
    void document(Shape shape, Consumer<String> field) {
        token++;
        object(shape, field);
        if (peek() != END_OF_BODY) {
            throw faults().syntaxError();
        }
    }

    /** Calls {@code field} to read each value. An optional field that is null counts as absent. */
    void object(Shape shape, Consumer<String> field) {
        open('{', "an object");
        int seen = 0;
        while (hasEntry('}', seen == 0)) {
            int index = name(shape, seen);
            if (index < 0) {
                throw invalid("is not a known field; here they are " + String.join(", ", shape.names));
            }
            if ((seen & (1 << index)) != 0) {
                throw invalid("is given twice");
            }
            seen |= 1 << index;
            punctuation(':');
            token++;
            if (index < shape.required || peek() != 'n' || !skip(NULL)) {
                field.accept(shape.names.get(index));
            }
        }
        int firstMissing = Integer.numberOfTrailingZeros(~seen);
        if (firstMissing < shape.required) {
            throw faults().missing(token, shape.names.get(firstMissing));
        }
    }

    void array(int maxSize, Runnable element) {
        open('[', "an array");
        int size = 0;
        while (hasEntry(']', size == 0)) {
            if (++size > maxSize) {
                throw faults().tooManyEntries(token, maxSize);
            }
            element.run();
        }
        if (size == 0) {
            throw invalid("must not be empty");
        }
    }

    /** A fraction is refused even if it is zero: a price of 20.00 was hardly meant as 20 cents. */
    long integer(long min, long max) {
        boolean negative = peek() == '-';
        at += negative ? 1 : 0;
        int first = at;
        long value = 0;
        for (; current() >= '0' && current() <= '9'; at++) {
            value = 10 * value + (current() - '0');
        }
        int digits = at - first;
        if (digits == 0 || (digits > 1 && body[first] == '0')) {
            throw faults().wrongType(token, "a whole number");
        }
        if (current() == '.' || current() == 'e' || current() == 'E') {
            throw invalid("must be a whole number, without a point or exponent");
        }
        value = negative ? -value : value;
        if (digits > MAX_DIGITS || value < min || value > max) {
            throw invalid("must be from " + min + " to " + max);
        }
        return value;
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
        open('"', "a string");
        return restOfString();
    }

    /** Empty if it is blank, as a form sends a field that was left out. */
    String textOrEmpty() {
        open('"', "a string");
        int first = at;
        int end = endOfPrintableAscii(first);
        // Most texts are of this kind, which no check below could refuse.
        if (end < body.length && body[end] == '"' && body[first] != ' ' && end - first <= MAX_TEXT_CHARACTERS) {
            at = end + 1;
            return new String(body, first, end - first, ISO_8859_1);
        }
        return checked(restOfString());
    }

    /** A refusal of the value that is being read. */
    Problem invalid(String cause) {
        return faults().invalid(token, cause);
    }

    private String checked(String text) {
        int characters = 0;
        boolean blank = true;
        for (int i = 0; i < text.length(); characters++) {
            int character = text.codePointAt(i);
            if (Character.isISOControl(character)) {
                throw invalid("must not hold control characters, and has U+%04X".formatted(character));
            }
            if (character >= Character.MIN_SURROGATE && character <= Character.MAX_SURROGATE) {
                throw invalid("is not valid Unicode: it has the lone surrogate U+%04X".formatted(character));
            }
            blank = blank && Character.isSpaceChar(character);
            i += Character.charCount(character);
        }
        if (characters > MAX_TEXT_CHARACTERS) {
            throw invalid("must have at most " + MAX_TEXT_CHARACTERS + " characters, and has " + characters);
        }
        return blank ? "" : text;
    }

    /** Returns the name's index in the shape, or -1. Fields mostly come in the shape's order, so the search starts there. */
    private int name(Shape shape, int seen) {
        if (peek() != '"') {
            throw faults().syntaxError();
        }
        for (int i = Integer.numberOfTrailingZeros(~seen); i < shape.quotedNames.length; i++) {
            if (skip(shape.quotedNames[i])) {
                return i;
            }
        }
        at++;
        return shape.names.indexOf(restOfString());
    }

    /** Stops at an escape too. The bytes of other characters are negative. */
    private int endOfPrintableAscii(int from) {
        int end = from;
        while (end < body.length && body[end] >= ' ' && body[end] != '"' && body[end] != '\\' && body[end] != DELETE) {
            end++;
        }
        return end;
    }

    /** Reads on from just after an opening quote. */
    private String restOfString() {
        int first = at;
        boolean escaped = false;
        for (; current() != '"'; at++) {
            if (current() < ' ') {
                throw faults().syntaxError();
            }
            if (current() == '\\') {
                escaped = true;
                at++;
            }
        }
        at++;
        return escaped ? unescape(first - 1, at) : new String(body, first, at - 1 - first, UTF_8);
    }

    private String unescape(int from, int to) {
        try (JsonParser parser =
                Json.FACTORY.createParser(ObjectReadContext.empty(), new String(body, from, to - from, UTF_8))) {
            parser.nextToken();
            return parser.getString();
        } catch (JacksonException e) {
            throw faults().syntaxError();
        }
    }

    private void open(char first, String wanted) {
        if (peek() != first) {
            throw faults().wrongType(token, wanted);
        }
        at++;
    }

    /** Moves to the next entry of an object or array, or past its end. */
    private boolean hasEntry(char closing, boolean first) {
        token++;
        if (peek() == closing) {
            at++;
            return false;
        }
        if (!first) {
            punctuation(',');
        }
        return true;
    }

    private void punctuation(char wanted) {
        if (peek() != wanted) {
            throw faults().syntaxError();
        }
        at++;
    }

    /** Moves past the bytes if they come next. */
    private boolean skip(byte[] wanted) {
        int end = at + wanted.length;
        boolean found = end <= body.length && Arrays.equals(body, at, end, wanted, 0, wanted.length);
        at = found ? end : at;
        return found;
    }

    /** Moves past white space. */
    private int peek() {
        int next = current();
        while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
            at++;
            next = current();
        }
        return next;
    }

    private int current() {
        return at < body.length ? body[at] & 0xff : END_OF_BODY;
    }

    private JsonFaults faults() {
        return new JsonFaults(new String(body, start, body.length - start, UTF_8));
    }
}
