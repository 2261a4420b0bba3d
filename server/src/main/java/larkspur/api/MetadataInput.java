package larkspur.api;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import larkspur.events.JsonBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the metadata of an order or a line. The limits are Stripe's, so that an adapter can pass it on as it is. */
final class MetadataInput {
    private static final int MAX_KEYS = 50;
    private static final int MAX_KEY_CHARACTERS = 40;
    private static final int MAX_VALUE_CHARACTERS = 500;

    private MetadataInput() {}

    /** Returns JSON with sorted keys, since their order must make no difference to a repeat. It is empty if no key has a value. */
    static ByteString read(JsonInput in) {
        Map<String, @Nullable String> sorted = new TreeMap<>();
        in.map(MAX_KEYS, key -> {
            checkKey(in, key);
            if (sorted.containsKey(key)) {
                throw in.invalid("is given twice");
            }
            sorted.put(key, in.skipsNull() ? null : in.freeText(MAX_VALUE_CHARACTERS));
        });
        JsonBuffer json = JsonBuffer.small().raw('{');
        int count = 0;
        for (Map.Entry<String, @Nullable String> entry : sorted.entrySet()) {
            String value = entry.getValue();
            if (value != null) {
                json.beforeEntry(count++).string(entry.getKey()).raw(':').string(value);
            }
        }
        return count == 0 ? ByteString.EMPTY : json.raw('}').toByteString();
    }

    private static void checkKey(JsonInput in, String key) {
        boolean usable = key.codePoints()
                .noneMatch(c -> c == '['
                        || c == ']'
                        || Character.isISOControl(c)
                        || Character.getType(c) == Character.SURROGATE);
        if (!usable || key.isEmpty() || key.codePointCount(0, key.length()) > MAX_KEY_CHARACTERS) {
            throw in.invalid("must be a key of 1 to " + MAX_KEY_CHARACTERS
                    + " characters, without square brackets or control characters");
        }
    }
}
