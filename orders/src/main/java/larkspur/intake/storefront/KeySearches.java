package larkspur.intake.storefront;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import larkspur.events.OrderRef;
import larkspur.intake.archive.ArchiveLookups;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.keys.DatedKeys;
import larkspur.intake.keys.KeyEpochs;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.KeySearch;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Decides whether a {@linkplain DatedKeys dated key} that may have been dropped is new. A key is dropped only after its order has been
 * archived, with the key's digest. So the node that took the request reads the customer's archived orders a page at a time, and sends the
 * request again after each.
 *
 * <p>The repeat of a dropped key without a date is left to the adapters' last guard. But each adapter knows only its own orders, so once a
 * shard's regions have changed, such a key is searched for too.
 */
public final class KeySearches {
    private static final int PAGE = 100;

    private KeySearches() {}

    /** The next step of the search for a key that the shard doesn't know, or nothing if the key is new. */
    public static Optional<Reply.Builder> next(Transaction tx, Request request) {
        PlaceOrder order = request.getPlace();
        boolean unguarded = tx.hasChangedRegions()
                && DatedKeys.isUndated(tx, order.getIdempotencyKey())
                && KeyEpochs.droppedStamp(tx) != 0;
        if (!(unguarded || DatedKeys.mayBeDropped(tx, order.getIdempotencyKey()))
                || !ArchiveLookups.reach(tx, Long.MIN_VALUE)) {
            return Optional.empty();
        }
        long epoch = Tables.KEY_EPOCH.get(tx).getNumber();
        KeySearch search = request.getKeySearch();
        if (!request.hasKeySearch() || search.getKeyEpoch() != epoch || search.getTimeline() != tx.timeline()) {
            // This reply has no look-up, since a node of 0.5.0 would take any order that it found for the key's.
            return Optional.of(goOn(KeySearch.newBuilder()
                    .setKeyEpoch(epoch)
                    .setTimeline(tx.timeline())
                    .setUndated(unguarded)));
        }
        if (search.getFoundNothing()) {
            return Optional.empty();
        }
        ByteString from =
                search.getSearchedThrough().isEmpty() ? ByteString.EMPTY : Bytes.next(search.getSearchedThrough());
        return Optional.of(
                goOn(search.toBuilder()).setLookup(ArchiveLookups.ofCustomer(tx, order.getCustomer(), from, PAGE + 1)));
    }

    /**
     * Returns the refusal of the key, or the search with which to send the order again.
     *
     * @param page the first orders that the archive has for the reply's look-up
     * @param whole whether they are all that the look-up asked for
     */
    public static Reply afterPage(PlaceOrder order, Reply reply, List<Copy> page, boolean whole) {
        ByteString digest = ClientKeys.digestOf(order.getCustomer(), order.getIdempotencyKey());
        if (page.stream().anyMatch(copy -> refuses(copy, order, digest, reply.getKeySearch()))) {
            return Refusals.of(Refusal.KEY_EXPIRED).build();
        }
        KeySearch.Builder search = reply.getKeySearch().toBuilder();
        PageRoom room = new PageRoom(PAGE);
        if (whole && page.stream().allMatch(room::takes)) {
            return goOn(search.setFoundNothing(true)).build();
        }
        return goOn(search.setSearchedThrough(page.getLast().getKey())).build();
    }

    /** Releases 0.3.0 to 0.5.0 archived only the first three bytes of a digest, and earlier ones none. */
    private static boolean refuses(Copy copy, PlaceOrder order, ByteString digest, KeySearch search) {
        OrderRow row = Bytes.decode(OrderRow.parser(), copy.getRow());
        if (!row.getKeyDigest().isEmpty()) {
            return digest.startsWith(row.getKeyDigest())
                    && (!search.getUndated() || row.getStatus() == Status.CONFIRMED);
        }
        // A key that is dated after the order can be its own only if a clock was wrong, and a repeat has the same
        // content.
        return !search.getUndated()
                && (!DatedKeys.isDatedAfter(order.getIdempotencyKey(), new OrderRef(copy.getKey()).stamp())
                        || Storefront.matches(order, StoredOrder.view(copy, 0)));
    }

    private static Reply.Builder goOn(KeySearch.Builder search) {
        return Refusals.of(Refusal.ARCHIVE_UNAVAILABLE).setKeySearch(search);
    }
}
