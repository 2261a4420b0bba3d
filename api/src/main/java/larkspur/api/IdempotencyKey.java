package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.regex.Pattern;
import larkspur.transport.Headers;
import org.jspecify.annotations.Nullable;

/** Reads the Idempotency-Key header, which the IETF's draft quotes and most clients don't. */
final class IdempotencyKey {
    static final String NAME = "Idempotency-Key";

    private static final int MAX_CHARACTERS = 255;
    private static final Pattern ESCAPE = Pattern.compile("\\\\([\"\\\\])");

    private IdempotencyKey() {}

    static @Nullable String read(Headers headers) {
        String key = null;
        for (int i = 0; i < headers.size(); i++) {
            if (headers.name(i).equals("idempotency-key")) {
                String next = unquote(headers.value(i));
                if (key != null && !key.equals(next)) {
                    throw Problem.invalid(NAME, "is given twice, with different values");
                }
                key = next;
            }
        }
        if (key != null) {
            check(key);
        }
        return key;
    }

    static UUID digest(String key) {
        return UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
    }

    private static String unquote(String value) {
        boolean quoted = value.length() >= 2 && value.startsWith("\"") && value.endsWith("\"");
        return quoted ? ESCAPE.matcher(value.substring(1, value.length() - 1)).replaceAll("$1") : value;
    }

    /** A key is compared byte for byte, and decoded only to be measured. */
    private static void check(String key) {
        String text = new String(key.getBytes(ISO_8859_1), UTF_8);
        if (text.isEmpty() || text.codePointCount(0, text.length()) > MAX_CHARACTERS) {
            throw Problem.invalid(NAME, "must have 1 to " + MAX_CHARACTERS + " characters");
        }
        for (int i = 0; i < text.length(); i++) {
            if (Character.isISOControl(text.charAt(i))) {
                throw Problem.invalid(NAME, "must not hold control characters");
            }
        }
    }
}
