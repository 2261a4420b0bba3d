package larkspur.node;

import java.util.LinkedHashMap;
import java.util.List;
import larkspur.intake.v1.KeySearch;
import larkspur.intake.v1.PlaceOrder;

/**
 * Remembers how far the latest searches for idempotency keys have come. A customer may have more archived orders than one try has time to
 * read, and the next try then goes on from there. Use it on the loop.
 */
final class KeySearchBookmarks {
    private static final int MOST = 1024;

    private final LinkedHashMap<List<String>, KeySearch> byKey = new LinkedHashMap<>();

    /** Takes the search that a shard or the archive has just returned, and returns the one to go on with. */
    KeySearch furthest(PlaceOrder order, KeySearch search) {
        List<String> key = List.of(order.getCustomer(), order.getIdempotencyKey());
        KeySearch known = byKey.remove(key);
        KeySearch next = known != null && search.equals(startOf(known)) ? known : search;
        byKey.put(key, next);
        if (byKey.size() > MOST) {
            byKey.pollFirstEntry();
        }
        return next;
    }

    private static KeySearch startOf(KeySearch search) {
        return search.toBuilder().clearSearchedThrough().clearFoundNothing().build();
    }
}
