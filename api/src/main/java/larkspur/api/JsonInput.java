package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.UnexpectedEndOfInputException;

/** Reads a body strictly, value by value. What it refuses, it refuses by the field's path, such as {@code lines[1].sku}. */
final class JsonInput {
    /** The largest whole number that every JSON reader holds exactly. */
    static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    private static final int MAX_TEXT_CHARACTERS = 255;
    private static final Pattern ADVICE_TO_PROGRAMMERS = Pattern.compile("(: enable `|\\? \\(not recognized as).*");
    /** The parser would repeat the word, which may be a payment token. */
    private static final Pattern BARE_WORD =
            Pattern.compile("^Unrecognized token '.*?'(?=: was expecting)", Pattern.DOTALL);

    private static final Pattern NO_NEXT_FIELD = Pattern.compile("Unexpected character \\('}'.*to start property name");
    private static final Pattern NO_NEXT_ENTRY =
            Pattern.compile("Unexpected character \\(']'.*expected a (valid )?value");

    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    /** The fields of an object, the required ones first. */
    record Shape(List<String> names, int required) {
        static Shape requiring(String... names) {
            return new Shape(List.of(names), names.length);
        }

        Shape allowing(String... optional) {
            return new Shape(Stream.concat(names.stream(), Stream.of(optional)).toList(), required);
        }
    }

    private final JsonParser parser;

    /** Decodes first, because Jackson would guess at other encodings and let some bad UTF-8 through. */
    JsonInput(byte[] body) {
        String text = new String(body, UTF_8);
        if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            checkUtf8(body);
        }
        parser = Json.FACTORY.createParser(
                ObjectReadContext.empty(), text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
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
        try (parser) {
            if (parser.nextToken() == null) {
                throw Problem.invalid("body", "is empty, and must be a JSON object");
            }
            object(shape, field);
            if (parser.nextToken() != null) {
                throw Problem.invalid("body", "goes on after its JSON object");
            }
        } catch (UnexpectedEndOfInputException e) {
            throw Problem.invalid("body", "ends in the middle of its JSON");
        } catch (JacksonException e) {
            throw malformed(e);
        }
    }

    private Problem malformed(JacksonException e) {
        String cause = ADVICE_TO_PROGRAMMERS.matcher(e.getOriginalMessage()).replaceFirst("");
        TokenStreamContext context = parser.streamReadContext();
        if (cause.startsWith("Non-standard token") && !context.inRoot()) {
            return Problem.invalid(path(context), "is NaN or infinite, which JSON doesn't allow");
        }
        if ((context.inArray() ? NO_NEXT_ENTRY : NO_NEXT_FIELD).matcher(cause).lookingAt()) {
            cause = "A comma must not follow the last entry";
        }
        cause = BARE_WORD.matcher(cause).replaceFirst("A word without quotes");
        TokenStreamLocation at = e.getLocation();
        String where = at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
        return Problem.invalid("body", "is not valid JSON" + where + ": " + Problem.echo(cause));
    }

    /** Calls {@code field} to read each value. An optional field that is null counts as absent. */
    void object(Shape shape, Consumer<String> field) {
        expect(JsonToken.START_OBJECT, "an object");
        int seen = 0;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            int index = shape.names().indexOf(name);
            if (index < 0) {
                throw invalid("is not a known field; here they are " + String.join(", ", shape.names()));
            }
            if ((seen & (1 << index)) != 0) {
                throw invalid("is given twice");
            }
            seen |= 1 << index;
            if (parser.nextToken() != JsonToken.VALUE_NULL || index < shape.required()) {
                field.accept(name);
            }
        }
        int firstMissing = Integer.numberOfTrailingZeros(~seen);
        if (firstMissing < shape.required()) {
            throw Problem.invalid(
                    join(path(parser.streamReadContext()), shape.names().get(firstMissing)), "is missing");
        }
    }

    void array(int maxSize, Runnable element) {
        expect(JsonToken.START_ARRAY, "an array");
        int size = 0;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (++size > maxSize) {
                TokenStreamContext array = contextOfValue();
                throw Problem.invalid(path(array.getParent()), "must have at most " + maxSize + " entries");
            }
            element.run();
        }
        if (size == 0) {
            throw invalid("must not be empty");
        }
    }

    /** A fraction is refused even if it is zero: a price of 20.00 was hardly meant as 20 cents. */
    long integer(long min, long max) {
        if (parser.currentToken() == JsonToken.VALUE_NUMBER_FLOAT) {
            throw invalid("must be a whole number, without a point or exponent");
        }
        expect(JsonToken.VALUE_NUMBER_INT, "a whole number");
        if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                || parser.getLongValue() < min
                || parser.getLongValue() > max) {
            throw invalid("must be from " + min + " to " + max);
        }
        return parser.getLongValue();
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
        expect(JsonToken.VALUE_STRING, "a string");
        return parser.getString();
    }

    /** Empty if it is blank, as a form sends a field that was left out. */
    String textOrEmpty() {
        expect(JsonToken.VALUE_STRING, "a string");
        String text = parser.getString();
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

    /** A refusal of the value that is being read. */
    Problem invalid(String cause) {
        String path = path(contextOfValue());
        return Problem.invalid(path.isEmpty() ? "body" : path, cause);
    }

    private void expect(JsonToken token, String wanted) {
        JsonToken found = parser.currentToken();
        if (found != token) {
            throw invalid("must be " + wanted + ", not " + describe(found));
        }
    }

    private String describe(JsonToken token) {
        if (token.isStructStart()) {
            return token == JsonToken.START_ARRAY ? "an array" : "an object";
        }
        return token.isNumeric() ? "a number" : token == JsonToken.VALUE_STRING ? "a string" : parser.getString();
    }

    /** At the start of an object or array the parser is already inside it. */
    private TokenStreamContext contextOfValue() {
        TokenStreamContext context = parser.streamReadContext();
        return parser.currentToken().isStructStart() ? context.getParent() : context;
    }

    private static String path(TokenStreamContext context) {
        if (context.inRoot()) {
            return "";
        }
        String parent = path(context.getParent());
        return context.inArray() ? parent + "[" + context.getCurrentIndex() + "]" : join(parent, context.currentName());
    }

    private static String join(String parent, String name) {
        return parent.isEmpty() ? name : parent + "." + name;
    }
}
