package larkspur.events;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * A cursor in a JSON document, for a caller that knows what should come next. It has no symbol table, contexts or tokens to set up,
 * which for a small document is most of a parser's work. journal/request-path.md has the figures.
 */
public final class JsonScanner {
    /** What {@link #peek} returns after the last byte. */
    public static final int END = -1;

    /** The document is not JSON, or not of the expected shape. */
    public static final class Malformed extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Malformed() {
            super(null, null, false, false);
        }
    }

    private static final JsonFactory JACKSON = new JsonFactory();
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final Pattern LITERAL =
            Pattern.compile("true|false|null|-?(?:0|[1-9]\\d*+)(?:\\.\\d++)?(?:[eE][-+]?\\d++)?");
    /** Jackson's limit. Skipping recurses, and the stack holds this many levels with ease. */
    private static final int MOST_DEPTH = 500;

    /** By byte. One look-up replaces four comparisons. */
    private static final boolean[] PLAIN = new boolean[1 << Byte.SIZE];

    static {
        for (char c = ' '; c <= '~'; c++) {
            PLAIN[c] = c != '"' && c != '\\';
        }
    }

    private final byte[] json;
    private int at;

    public JsonScanner(byte[] json) {
        this.json = json;
        if (current() == Byte.toUnsignedInt(BYTE_ORDER_MARK[0])) {
            skip(BYTE_ORDER_MARK);
        }
    }

    /** Check this first: the other methods would replace bad bytes silently. */
    public boolean isUtf8() {
        return UnsafeByteOperations.unsafeWrap(json).isValidUtf8();
    }

    public int position() {
        return at;
    }

    /** The byte at the cursor, or {@link #END}. */
    public int current() {
        return at < json.length ? Byte.toUnsignedInt(json[at]) : END;
    }

    public void advance() {
        at++;
    }

    public void advance(int bytes) {
        at += bytes;
    }

    /** Moves past white space, and returns the byte that follows it. */
    public int peek() {
        int next = current();
        while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
            at++;
            next = current();
        }
        return next;
    }

    public void expect(char punctuation) {
        if (peek() != punctuation) {
            throw new Malformed();
        }
        at++;
    }

    /** Moves past the bytes if they stand at the cursor. */
    public boolean skip(byte[] wanted) {
        int end = at + wanted.length;
        boolean found = end <= json.length && Arrays.equals(json, at, end, wanted, 0, wanted.length);
        at = found ? end : at;
        return found;
    }

    /** Moves to the next entry of an object or array, or past its closing bracket. */
    public boolean hasEntry(char closing, boolean first) {
        if (peek() == closing) {
            at++;
            return false;
        }
        if (!first) {
            expect(',');
        }
        return true;
    }

    /** Reads a field's name and its colon. */
    public String name() {
        String name = string();
        expect(':');
        return name;
    }

    public String string() {
        int length = plainStringLength();
        expect('"');
        if (length < 0) {
            return unusualString();
        }
        String text = new String(json, at, length, ISO_8859_1);
        at += length + 1;
        return text;
    }

    /** The length between the quotes, if a string of printable ASCII without escapes comes next, and otherwise -1. It stops at the opening quote. */
    public int plainStringLength() {
        if (peek() != '"') {
            return -1;
        }
        int end = at + 1;
        while (end < json.length && PLAIN[json[end] & 0xff]) {
            end++;
        }
        return end < json.length && json[end] == '"' ? end - at - 1 : -1;
    }

    /** A number, true, false or null, as it is written. */
    public String literal() {
        peek();
        int first = at;
        while (current() > ' ' && current() != ',' && current() != '}' && current() != ']') {
            at++;
        }
        String literal = new String(json, first, at - first, ISO_8859_1);
        if (!LITERAL.matcher(literal).matches()) {
            throw new Malformed();
        }
        return literal;
    }

    /** Passes over a value of any kind, which must still be valid. */
    public void skipValue() {
        skipValue(0);
    }

    private void skipValue(int depth) {
        int opening = peek();
        if (opening == '"') {
            string();
        } else if (opening != '{' && opening != '[') {
            literal();
        } else if (depth == MOST_DEPTH) {
            throw new Malformed();
        } else {
            at++;
            for (boolean first = true; hasEntry(opening == '{' ? '}' : ']', first); first = false) {
                if (opening == '{') {
                    name();
                }
                skipValue(depth + 1);
            }
        }
    }

    /** Reads on from just after an opening quote. Jackson undoes any escapes. */
    private String unusualString() {
        int first = at;
        boolean escaped = false;
        for (; current() != '"'; at++) {
            if (current() < ' ') {
                throw new Malformed();
            }
            if (current() == '\\') {
                escaped = true;
                at++;
            }
        }
        String text = new String(json, first, at++ - first, UTF_8);
        if (!escaped) {
            return text;
        }
        try (JsonParser parser = JACKSON.createParser(ObjectReadContext.empty(), '"' + text + '"')) {
            parser.nextToken();
            return parser.getString();
        } catch (JacksonException e) {
            throw new Malformed();
        }
    }
}
