package larkspur.intake.archive;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.stream.Collectors;
import larkspur.events.OrderRef;
import larkspur.intake.recovery.LostOrders;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Reattach;
import larkspur.intake.v1.Restore;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;
import org.jspecify.annotations.Nullable;

/** Takes what a search has found in the files that a recovered shard's slices don't name. A search may be repeated at any time. */
final class FoundCopies {
    private FoundCopies() {}

    /** @param home its number, or zero to ask only whether the shard waits for its first search */
    static boolean areWanted(Transaction tx, int home) {
        return LostOrders.awaitSearch(tx)
                || (tx.timeline() > 0 && Tables.CATALOG.get(tx).getSearchedHome() < home);
    }

    /** Returns false if the search is out of date. */
    static boolean take(Transaction tx, Reattach found) {
        if (found.getTimeline() != tx.timeline()
                || (found.hasEdition() && found.getEdition() != ArchiveCatalog.edition(tx))) {
            return false;
        }
        Map<ByteString, Copy> indexed =
                found.getIndexedList().stream().collect(Collectors.toMap(Copy::getKey, copy -> copy));
        for (Copy copy : found.getCopiesList()) {
            // The shards of a family share their folders.
            if (tx.range().contains(new OrderRef(copy.getKey()).bucket())) {
                take(tx, found, copy, indexed.get(copy.getKey()));
            }
        }
        if (found.getLast()) {
            Tables.CATALOG.set(
                    tx,
                    Tables.CATALOG.get(tx).toBuilder()
                            .setSearchedTimeline(tx.timeline())
                            .setSearchedHome(found.getWholeHome())
                            .build());
        }
        return true;
    }

    /** @param indexed null if the order is too new for the slices, or the search can't tell */
    private static void take(Transaction tx, Reattach found, Copy copy, @Nullable Copy indexed) {
        OrderRef order = new OrderRef(copy.getKey());
        OrderRow archived = Bytes.decode(OrderRow.parser(), copy.getRow());
        OrderRow known = Tables.ORDERS.lenient().get(tx, order.key());
        if (known == null && indexed != null && !indexed.getRow().isEmpty()) {
            known = Bytes.decode(OrderRow.parser(), indexed.getRow());
            if (LostOrders.hasMore(archived, known)) {
                ArchivedOrderEvents.recall(
                        tx,
                        Restore.newBuilder()
                                .setEdition(found.getEdition())
                                .setCopy(indexed)
                                .build());
            }
        }
        if (known == null) {
            boolean isOwn = found.getOtherArchive().isEmpty() || found.getWasOwnArchive();
            if (isOwn && (indexed != null || !ArchiveLookups.reach(tx, order.stamp()))) {
                LostOrders.bringBack(tx, order, archived);
                noteFormerArchive(tx, found.getOtherArchive());
            }
            return;
        }
        OrderRow stored = Tables.ORDERS.lenient().get(tx, order.key());
        if (stored != null) {
            LostOrders.merge(tx, order, stored, archived);
        }
        noteFormerArchive(tx, found.getOtherArchive());
        if (known.getErased() != archived.getErased()) {
            // The erasure's sweep has not reached every copy.
            ErasureQueue.add(tx, order);
        }
    }

    /** A stamp has random bits, so an archive that has one of the shard's orders was this cluster's. */
    private static void noteFormerArchive(Transaction tx, String id) {
        Catalog catalog = Tables.CATALOG.get(tx);
        if (!id.isEmpty() && !catalog.getFormerArchivesList().contains(id)) {
            Tables.CATALOG.set(tx, catalog.toBuilder().addFormerArchives(id).build());
        }
    }
}
