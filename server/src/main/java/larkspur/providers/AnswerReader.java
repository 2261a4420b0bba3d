package larkspur.providers;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import larkspur.events.JsonScanner;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the JSON of a provider's answers. A number passes for text, since a tracking number may be one. Any other field of the wrong
 * type is named in the log, and in the error if the answer can't do without it. Values are never quoted, as they may hold a token.
 */
final class AnswerReader {
    static final String UNREADABLE = "the answer can't be read";

    private static final Logger LOG = LoggerFactory.getLogger(AnswerReader.class);

    /** A field breaks the API, so that the answer can't be used. */
    static final class BadField extends RuntimeException {
        private static final long serialVersionUID = 1;

        BadField(String name, String flaw) {
            super("the answer's " + name + " " + flaw, null, false, false);
        }
    }

    /** A faulty adapter gives the same answer to every call, so each fault is logged once. */
    private final Set<String> logged = new HashSet<>();

    /** Reads a whole document, or gives {@code failure} the reason why it can't. */
    <T> T read(byte[] json, Function<JsonScanner, T> reading, Function<String, T> failure) {
        JsonScanner in = new JsonScanner(json);
        if (!in.isUtf8()) {
            return failure.apply(UNREADABLE);
        }
        try {
            T answer = reading.apply(in);
            return in.peek() == JsonScanner.END ? answer : failure.apply(UNREADABLE);
        } catch (BadField e) {
            return failure.apply(warnOnce(String.valueOf(e.getMessage())));
        } catch (JsonScanner.Malformed e) {
            return failure.apply(UNREADABLE);
        }
    }

    /** Offers each field of an object by its name. The reader takes the value and returns true, or leaves it to be passed over. */
    static void fields(JsonScanner in, Predicate<String> reader) {
        in.expect('{');
        for (boolean first = true; in.hasEntry('}', first); first = false) {
            if (!reader.test(in.name())) {
                in.skipValue();
            }
        }
    }

    /** Reads these fields of an object as text. One that is null is absent from the map. */
    static Map<String, String> texts(JsonScanner in, Set<String> names) {
        return texts(in, names, _ -> false);
    }

    /** The same, and offers the other fields as {@link #fields} does. */
    static Map<String, String> texts(JsonScanner in, Set<String> names, Predicate<String> others) {
        Map<String, String> texts = new HashMap<>();
        fields(in, name -> {
            if (!names.contains(name)) {
                return others.test(name);
            }
            texts.compute(name, (_, _) -> text(in, name));
            return true;
        });
        return texts;
    }

    /** Reads a list of objects. Gives null for JSON's null. */
    static <T> @Nullable List<T> list(JsonScanner in, String name, Supplier<T> entry) {
        if (skipsNull(in)) {
            return null;
        }
        requireType(in, name, '[');
        in.expect('[');
        List<T> entries = new ArrayList<>();
        for (boolean first = true; in.hasEntry(']', first); first = false) {
            requireType(in, "entry in " + name, '{');
            entries.add(entry.get());
        }
        return entries;
    }

    /** Gives null for JSON's null. */
    static @Nullable String text(JsonScanner in, String name) {
        int first = in.peek();
        if (first == '"') {
            return in.string();
        }
        if (first == '-' || Character.isDigit(first)) {
            return in.literal();
        }
        if (!skipsNull(in)) {
            requireType(in, name, '"');
        }
        return null;
    }

    /** For a field that the answer can do without. One of the wrong type counts as absent. */
    @Nullable
    String textIfUsable(JsonScanner in, String name) {
        try {
            return text(in, name);
        } catch (BadField e) {
            warnOnce(e.getMessage() + ", so it is left out");
            return null;
        }
    }

    static boolean skipsNull(JsonScanner in) {
        return in.peek() == 'n' && in.literal().equals("null");
    }

    static <T> T required(@Nullable T value, String name) {
        if (value == null) {
            throw new BadField(name, "is missing");
        }
        return value;
    }

    /** Passes over a value of another type before it throws. */
    static void requireType(JsonScanner in, String name, char opening) {
        int first = in.peek();
        if (first != opening) {
            in.skipValue();
            throw new BadField(name, "is " + typeOf(first) + " instead of " + typeOf(opening));
        }
    }

    String warnOnce(String fault) {
        if (logged.add(fault)) {
            LOG.warn("A provider breaks its API: {}", fault);
        }
        return fault;
    }

    private static String typeOf(int firstByte) {
        return switch (firstByte) {
            case '{' -> "an object";
            case '[' -> "a list";
            case '"' -> "a string";
            case 't', 'f' -> "a boolean";
            case 'n' -> "null";
            default -> "a number";
        };
    }
}
