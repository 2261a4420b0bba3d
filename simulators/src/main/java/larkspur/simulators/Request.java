package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import larkspur.transport.HttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * A POST of the providers' API that names an order.
 *
 * @param key null for a look-up, and for a call that left it out
 * @param fingerprint the same for the same operation and contents, however they were spelled
 * @param flaw why the request is invalid, if it is
 */
record Request(
        Operation operation,
        @Nullable String key,
        Contents contents,
        long fingerprint,
        @Nullable String flaw,
        int bodyBytes) {
    private static final int LONGEST_KEY = 255;

    static Request read(Operation operation, HttpRequest http) {
        Contents contents = Contents.parse(http.body());
        String key =
                operation == Operation.LOOKUP ? null : unquote(http.headers().get("idempotency-key"));
        boolean badKey = operation != Operation.LOOKUP && (key == null || key.isEmpty() || key.length() > LONGEST_KEY);
        String lacking =
                badKey ? "an Idempotency-Key of 1 to " + LONGEST_KEY + " characters" : contents.lacks(operation);
        return new Request(
                operation,
                key,
                contents,
                fingerprint(operation, contents),
                lacking == null ? null : operation + " needs " + lacking,
                http.body().length);
    }

    private static @Nullable String unquote(@Nullable String key) {
        return key != null && key.length() > 1 && key.startsWith("\"") && key.endsWith("\"")
                ? key.substring(1, key.length() - 1)
                : key;
    }

    private static long fingerprint(Operation operation, Contents contents) {
        try {
            MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
            sha256.update(operation.toString().getBytes(UTF_8));
            return ByteBuffer.wrap(sha256.digest(Json.bytes(contents))).getLong();
        } catch (NoSuchAlgorithmException impossible) {
            throw new AssertionError(impossible);
        }
    }
}
