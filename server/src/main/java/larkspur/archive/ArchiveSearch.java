package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Place;
import larkspur.intake.storefront.OrderSearches;
import larkspur.intake.storefront.PageRoom;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.OrderSearch;
import larkspur.intake.v1.Slice;

/** The archive's part of one step of a search. It walks the index, and reads only the orders whose keys may match. */
final class ArchiveSearch {
    /** Archived orders leave deleted rows on the nodes, and a step's width follows from this. So it bounds the shard's work too. */
    private static final int MOST_KEYS = 32_768;

    /** Of the rows that one step reads. A block's other rows are kept for the keys that follow. */
    private static final int MOST_KEPT_BYTES = 2 << 20;

    /** @param end the first key that it has not covered */
    record Step(List<Copy> copies, ByteString end) {}

    private final OrderSearch search;
    private final Lookup lookup;
    private final ShardFiles orders;
    private final ShardFiles.Source orderBlocks;
    private final ShardFiles.Source indexBlocks;
    private final Map<ByteString, ByteString> rows = new HashMap<>();
    private int keptBytes;

    ArchiveSearch(
            OrderSearch search,
            Lookup lookup,
            ShardFiles orders,
            ShardFiles.Source orderBlocks,
            ShardFiles.Source indexBlocks) {
        this.search = search;
        this.lookup = lookup;
        this.orders = orders;
        this.orderBlocks = orderBlocks;
        this.indexBlocks = indexBlocks;
    }

    /** Blocks. It covers at least one key, however hurried it is. */
    Step run(BooleanSupplier hurried) throws IOException {
        List<Copy> found = new ArrayList<>();
        PageRoom room = new PageRoom(search.getLimit());
        int keys = 0;
        for (Slice slice : lookup.getSlicesList()) {
            List<Walk> walks = Finder.walks(indexBlocks, slice, lookup, _ -> false);
            for (Entry entry = Walk.next(walks); entry != null; entry = Walk.next(walks)) {
                if (++keys > MOST_KEYS || keptBytes > MOST_KEPT_BYTES || (keys > 1 && hurried.getAsBoolean())) {
                    return new Step(found, entry.getKey());
                }
                if (mayMatch(entry)) {
                    Copy copy = read(entry.getKey(), entry.getPlace());
                    if (OrderSearches.matches(search, copy) && !(room.takes(copy) && found.add(copy))) {
                        return new Step(found, entry.getKey());
                    }
                }
            }
        }
        return new Step(found, lookup.getTo());
    }

    private boolean mayMatch(Entry entry) {
        return OrderSearches.mayMatch(search, lookup.getStampLead(), entry.getKey());
    }

    /** A row is kept under its file's name too, since an order that was archived twice has an outdated copy in another file. */
    private Copy read(ByteString key, Place place) throws IOException {
        ByteString name = place.getFile().concat(key);
        if (!rows.containsKey(name)) {
            for (Entry order : orderBlocks.read(place)) {
                if (mayMatch(order)) {
                    rows.put(place.getFile().concat(order.getKey()), order.getRow());
                    keptBytes += order.getRow().size();
                }
            }
        }
        ByteString row = rows.remove(name);
        if (row == null) {
            throw new IOException(orders.pathOf(place.getFile()) + " lacks an order");
        }
        return Copy.newBuilder().setKey(key).setRow(row).build();
    }
}
