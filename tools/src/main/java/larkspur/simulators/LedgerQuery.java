package larkspur.simulators;

import java.util.Map;
import java.util.Set;
import larkspur.platform.Buckets;
import org.jspecify.annotations.Nullable;

/**
 * Which of a ledger's lines are asked for: one order's, or all of the customers in a range of buckets.
 *
 * @param customer says only where to look for the order
 */
record LedgerQuery(@Nullable String order, @Nullable String customer, int firstBucket, int endBucket) {
    private static final Set<String> NAMES = Set.of("order", "customer", "first_bucket", "end_bucket");

    static LedgerQuery parse(String query) {
        Map<String, String> given =
                Query.parse(query, NAMES, "the ledger takes order and customer, or first_bucket and end_bucket");
        if (given.containsKey("customer") && !given.containsKey("order")) {
            throw new BadInput("customer only says where to find an order, so give order too");
        }
        return new LedgerQuery(
                given.get("order"),
                given.get("customer"),
                bucket(given, "first_bucket", 0),
                bucket(given, "end_bucket", Buckets.COUNT));
    }

    boolean covers(byte[] call) {
        int bucket = Buckets.of(CallStream.customerOf(call, 0, call.length));
        return bucket >= firstBucket && bucket < endBucket;
    }

    private static int bucket(Map<String, String> given, String name, int otherwise) {
        String text = given.getOrDefault(name, String.valueOf(otherwise));
        if (!text.matches("\\d{1,5}") || Integer.parseInt(text) > Buckets.COUNT) {
            throw new BadInput(name + " must be a whole number from 0 to " + Buckets.COUNT);
        }
        return Integer.parseInt(text);
    }
}
