package larkspur.api;

import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.UnexpectedEndOfInputException;

/**
 * Words the refusal of a body. Jackson reads the body again as far as the fault, and so knows the field's path, what stands there,
 * and the line and column of a syntax error. A syntax error comes before any other cause.
 */
final class JsonFaults {
    private static final Pattern ADVICE_TO_PROGRAMMERS = Pattern.compile("(: enable `|\\? \\(not recognized as).*");
    /** The parser would repeat the word, which may be a payment token. */
    private static final Pattern BARE_WORD =
            Pattern.compile("^Unrecognized token '.*?'(?=: was expecting)", Pattern.DOTALL);

    private static final Pattern NO_NEXT_FIELD = Pattern.compile("Unexpected character \\('}'.*to start property name");
    private static final Pattern NO_NEXT_ENTRY =
            Pattern.compile("Unexpected character \\(']'.*expected a (valid )?value");

    private final JsonParser parser;

    /** Takes text, because Jackson would guess at the encoding of bytes, and count columns in them. */
    JsonFaults(String body) {
        parser = Json.FACTORY.createParser(ObjectReadContext.empty(), body);
    }

    /** For a body that is known to be something other than one JSON value. */
    Problem syntaxError() {
        return after(1, () -> {
            while (!parser.streamReadContext().inRoot()) {
                next();
            }
            if (parser.nextToken() == null) {
                throw new IllegalStateException("the body is valid JSON after all");
            }
            return Problem.invalid("body", "goes on after its JSON object");
        });
    }

    /** Refuses the value at a token, which counts from 1. */
    Problem invalid(int token, String cause) {
        return after(token, () -> invalidValue(cause));
    }

    Problem wrongType(int token, String wanted) {
        return after(token, () -> invalidValue("must be " + wanted + ", not " + describe(parser.currentToken())));
    }

    /** The token is the end of the object that lacks the field. */
    Problem missing(int token, String field) {
        return after(token, () -> Problem.invalid(join(path(parser.streamReadContext()), field), "is missing"));
    }

    /** The token starts the entry that is one too many. */
    Problem tooManyEntries(int token, int maxSize) {
        return after(
                token,
                () -> Problem.invalid(path(contextOfValue().getParent()), "must have at most " + maxSize + " entries"));
    }

    private Problem after(int tokens, Supplier<Problem> refusal) {
        try (parser) {
            for (int i = 0; i < tokens; i++) {
                if (next() == null) {
                    return Problem.invalid("body", "is empty, and must be a JSON object");
                }
            }
            return refusal.get();
        } catch (UnexpectedEndOfInputException e) {
            return Problem.invalid("body", "ends in the middle of its JSON");
        } catch (JacksonException e) {
            return malformed(e);
        }
    }

    /** Jackson says more of what it expected after a name if it was asked for a name. */
    private @Nullable JsonToken next() {
        if (parser.streamReadContext().inObject() && parser.currentToken() != JsonToken.PROPERTY_NAME) {
            parser.nextName();
            return parser.currentToken();
        }
        return parser.nextToken();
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

    private Problem invalidValue(String cause) {
        String path = path(contextOfValue());
        return Problem.invalid(path.isEmpty() ? "body" : path, cause);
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
