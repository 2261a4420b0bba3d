package larkspur.simulators;

import java.time.Instant;
import larkspur.transport.Exchange;
import org.jspecify.annotations.Nullable;

/**
 * A request of the providers' API that names an order.
 *
 * @param key null for a look-up, and for a call that left it out
 */
record Call(
        Exchange exchange,
        Operation operation,
        @Nullable String key,
        Contents contents,
        Instant receivedAt,
        Conditions.Fate fate) {
    private static final int LONGEST_KEY = 255;

    /** Why the call is invalid, if it is. */
    @Nullable
    String flaw() {
        if (operation != Operation.LOOKUP && (key == null || key.isEmpty() || key.length() > LONGEST_KEY)) {
            return operation + " needs an Idempotency-Key of 1 to " + LONGEST_KEY + " characters";
        }
        String lacking = contents.lacks(operation);
        return lacking == null ? null : operation + " needs " + lacking;
    }
}
