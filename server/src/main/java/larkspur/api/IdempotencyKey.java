package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.regex.Pattern;
import larkspur.transport.Headers;
import larkspur.transport.Urls;
import org.jspecify.annotations.Nullable;

/**
 * The Idempotency-Key header, which the IETF's draft quotes and most clients don't.
 *
 * <p>A key that clients or proxies can spell in two ways would make two orders, so such a key may begin nothing. Releases up to
 * 0.3.0 accepted it, and their orders are stored under this same text.
 *
 * @param text without its quotes, with one character for each byte
 * @param flaw why it may arrive changed, as the rest of a sentence that begins with the header's name. Null if it can't
 */
record IdempotencyKey(String text, @Nullable String flaw) {
    static final String NAME = "Idempotency-Key";

    private static final int MAX_CHARACTERS = 255;
    private static final Pattern ESCAPE = Pattern.compile("\\\\([\"\\\\])");

    /** A key with a flaw is returned too, since it may be the repeat of an order. */
    static @Nullable IdempotencyKey read(Headers headers) {
        IdempotencyKey key = null;
        for (int i = 0; i < headers.size(); i++) {
            if (headers.name(i).equals("idempotency-key")) {
                IdempotencyKey next = parse(headers.value(i));
                if (key != null && !key.text.equals(next.text)) {
                    throw Problem.invalid(NAME, "is given twice, with different values");
                }
                key = next;
            }
        }
        return key;
    }

    /** For an operator's request, where the key is optional and one with a flaw is refused outright. */
    static @Nullable UUID readDigest(Headers headers) {
        IdempotencyKey key = read(headers);
        if (key == null) {
            return null;
        }
        if (key.flaw != null) {
            throw Problem.invalid(NAME, key.flaw);
        }
        return UUID.nameUUIDFromBytes(key.text.getBytes(UTF_8));
    }

    private static IdempotencyKey parse(String value) {
        boolean quoted = value.length() >= 2 && value.startsWith("\"") && value.endsWith("\"");
        String text =
                quoted ? ESCAPE.matcher(value.substring(1, value.length() - 1)).replaceAll("$1") : value;
        if (isUsual(text)) {
            return new IdempotencyKey(text, null);
        }
        check(text);
        return new IdempotencyKey(text, flawOf(text, quoted));
    }

    /** Whether it has only the characters of a UUID or of base64url, which can have no flaw. */
    private static boolean isUsual(String key) {
        return !key.isEmpty() && key.length() <= MAX_CHARACTERS && Urls.isUnreserved(key);
    }

    /** Refuses what no release has accepted. A key is compared byte for byte, and decoded only to be measured. */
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

    private static @Nullable String flawOf(String text, boolean quoted) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c > '~') {
                return "must be ASCII, since clients encode other characters in different ways";
            }
            if (c == '?') {
                return "must not hold a question mark, which some clients send in place of a character that is not ASCII";
            }
            if (c == '"' || c == '\\') {
                return "must not hold a quote or a backslash, and nothing may follow its closing quote";
            }
            if (!quoted && (c == ',' || c == ';')) {
                return "must be in quotes if it holds a comma or a semicolon, which would begin a second value or a parameter";
            }
        }
        return text.startsWith(" ") || text.endsWith(" ") ? "must not begin or end with a space" : null;
    }
}
