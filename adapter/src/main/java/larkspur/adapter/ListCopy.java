package larkspur.adapter;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds an order's items in a provider's list that grows only at its head, and can't be filtered by order. A long list is copied, so that
 * each call reads only what is new, and goes on where another broke off. A restore takes the copy back too, so what was lost is read again.
 */
public record ListCopy(Database database) {
    /** Its order is null if the adapter didn't make it. */
    public record Item(String id, @Nullable String order) {}

    /** The newest come first. */
    public record Page(List<Item> items, boolean hasMore) {}

    /** The provider's list. */
    public interface Source {
        /** Null gives the first page. */
        Page after(@Nullable String id) throws ProviderFailure;
    }

    public List<String> idsOf(String order, String list, Source source) throws ProviderFailure {
        Page first = source.after(null);
        if (!first.hasMore) {
            return first.items.stream()
                    .filter(item -> order.equals(item.order))
                    .map(Item::id)
                    .toList();
        }
        Optional<String> gap = store(list, null, first);
        while (gap.isPresent()) {
            gap = store(list, gap.get(), source.after(gap.get()));
        }
        return database.query("SELECT id FROM listed WHERE order_id = ?", row -> row.getString(1), order);
    }

    /** Returns an item that the copy may lack the successor of. */
    private Optional<String> store(String list, @Nullable String after, Page page) {
        String[] ids = page.items.stream().map(Item::id).toArray(String[]::new);
        return database.transact(tx -> {
            tx.run("SELECT pg_advisory_xact_lock(3, hashtext(?))", list);
            tx.run("UPDATE listed SET before_gap = false WHERE id = ?", after);
            tx.run(
                    """
                    INSERT INTO listed SELECT id, order_id, ?, id = ? FROM unnest(?, ?) AS page (id, order_id)
                    ON CONFLICT (id) DO UPDATE SET before_gap = false WHERE listed.before_gap AND NOT excluded.before_gap""",
                    list,
                    page.hasMore ? page.items.getLast().id : "",
                    ids,
                    page.items.stream().map(Item::order).toArray(String[]::new));
            return tx
                    .query("SELECT id FROM listed WHERE list = ? AND before_gap LIMIT 1", row -> row.getString(1), list)
                    .stream()
                    .findFirst();
        });
    }
}
