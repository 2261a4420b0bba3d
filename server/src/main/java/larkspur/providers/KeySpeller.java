package larkspur.providers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import larkspur.events.Operation;
import larkspur.spi.CallKey;

/** Spells idempotency keys as bytes. Nearly all are first tries, which are an order's id and one ending for each operation. */
final class KeySpeller {
    private static final Map<Operation, byte[]> FIRST_ENDINGS = new EnumMap<>(Operation.class);

    static {
        for (Operation operation : Operation.values()) {
            FIRST_ENDINGS.put(operation, CallKey.after(0).text("", operation).getBytes(ISO_8859_1));
        }
    }

    private KeySpeller() {}

    static byte[] spell(CallKey key, byte[] orderId, Operation operation) {
        byte[] ending = FIRST_ENDINGS.get(operation);
        if (!key.isFirst() || ending == null) {
            return key.text(new String(orderId, ISO_8859_1), operation).getBytes(ISO_8859_1);
        }
        byte[] text = Arrays.copyOf(orderId, orderId.length + ending.length);
        System.arraycopy(ending, 0, text, orderId.length, ending.length);
        return text;
    }
}
