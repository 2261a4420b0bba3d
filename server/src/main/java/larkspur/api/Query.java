package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.net.URLDecoder;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request's query parameters. */
final class Query {
    static final Query NONE = new Query(List.of(), new String[0]);

    private static final int DEFAULT_LIMIT = 20;
    private static final int MAX_LIMIT = 100;
    /** Any number of this many digits fits a long. */
    private static final int MAX_DIGITS = 18;

    private static final Pattern DURATION = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?(ms|s|m|)");

    private final List<String> names;
    /** In the order of the names, with null for those that are absent. */
    private final @Nullable String[] values;

    private Query(List<String> names, @Nullable String[] values) {
        this.names = names;
        this.values = values;
    }

    /** An unknown name is refused: ignoring a misspelt {@code dry_run} would do what was meant to be previewed. */
    static Query parse(String raw, List<String> known) {
        if (raw.isEmpty()) {
            return NONE;
        }
        @Nullable String[] values = new String[known.size()];
        for (int start = 0, end; start < raw.length(); start = end + 1) {
            end = find(raw, '&', start, raw.length());
            if (end == start) {
                continue;
            }
            int equals = find(raw, '=', start, end);
            String name = decode(raw.substring(start, equals), "query");
            int index = known.indexOf(name);
            if (index < 0) {
                throw Problem.invalid(
                        name,
                        "is not a parameter of this request, which takes "
                                + (known.isEmpty() ? "none" : String.join(", ", known)));
            }
            String value = equals == end
                    ? ""
                    : decode(raw.substring(equals + 1, end), name).strip();
            if (values[index] != null) {
                throw Problem.invalid(name, "is given twice");
            }
            values[index] = value;
        }
        return new Query(known, values);
    }

    /** The end stands for "nowhere". */
    private static int find(String text, char wanted, int start, int end) {
        int at = text.indexOf(wanted, start, end);
        return at < 0 ? end : at;
    }

    private static boolean isEncoded(String text) {
        return text.indexOf('%') >= 0 || text.indexOf('+') >= 0;
    }

    private static String decode(String encoded, String field) {
        return decode(encoded, field, UTF_8);
    }

    static String decode(String encoded, String field, Charset charset) {
        try {
            return isEncoded(encoded) ? URLDecoder.decode(encoded, charset) : encoded;
        } catch (IllegalArgumentException e) {
            throw Problem.invalid(field, "has a % that is not followed by two hexadecimal digits");
        }
    }

    /** Empty if it is absent. */
    String text(String name) {
        return valueOr(name, "");
    }

    int limit() {
        return (int) number("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
    }

    long number(String name, long min, long max, long absent) {
        String text = text(name);
        if (text.isEmpty()) {
            return absent;
        }
        long number = wholeNumber(text);
        if (number < min || number > max) {
            throw Problem.invalid(name, "must be a whole number from " + min + " to " + max);
        }
        return number;
    }

    /** Zero if it is absent. */
    Duration duration(String name, Duration max) {
        if (text(name).isEmpty()) {
            return Duration.ZERO;
        }
        Matcher parts = DURATION.matcher(text(name).toLowerCase(Locale.ROOT));
        if (parts.matches()) {
            int unitMillis = parts.group(2).equals("ms") ? 1 : parts.group(2).equals("m") ? 60_000 : 1000;
            long millis = new BigDecimal(parts.group(1))
                    .multiply(BigDecimal.valueOf(unitMillis))
                    .longValue();
            if (millis <= max.toMillis()) {
                return Duration.ofMillis(millis);
            }
        }
        throw Problem.invalid(name, "must be a time of up to " + max.toSeconds() + "s, such as 20s or 500ms");
    }

    /** In milliseconds since 1970, rounded up. A date alone is the start of that day in UTC. */
    long time(String name, long absent) {
        // An offset's plus that was not percent-encoded has been read as a space.
        String text = text(name).replaceFirst("(?<=:\\d\\d|\\.\\d{1,9}) (?=\\d\\d:\\d\\d$)", "+");
        if (text.isEmpty()) {
            return absent;
        }
        return Times.parse(text).orElseThrow(() -> Problem.invalid(name, Times.RULE));
    }

    /** A flag that is named without a value is set. */
    boolean flag(String name) {
        return switch (valueOr(name, "false").toLowerCase(Locale.ROOT)) {
            case "", "true", "1" -> true;
            case "false", "0" -> false;
            case String _ -> throw Problem.invalid(name, "must be true or false");
        };
    }

    private String valueOr(String name, String absent) {
        int index = names.indexOf(name);
        String value = index < 0 ? null : values[index];
        return value == null ? absent : value;
    }

    /** Negative if the text is anything but a few ASCII digits. */
    static long wholeNumber(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (i == MAX_DIGITS || text.charAt(i) < '0' || text.charAt(i) > '9') {
                return -1;
            }
        }
        return Long.parseLong(text);
    }
}
