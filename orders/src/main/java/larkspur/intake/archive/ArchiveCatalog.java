package larkspur.intake.archive;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.Label;
import larkspur.intake.v1.Shelve;
import larkspur.intake.v1.Slice;
import larkspur.intake.v1.SliceEnds;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Keeps what a shard knows of the archive. These rows alone say which files count, so a file that a crashed or deposed archivist
 * wrote is never read.
 */
final class ArchiveCatalog {

    private ArchiveCatalog() {}

    static long edition(Transaction tx) {
        return Tables.CATALOG.get(tx).getEdition();
    }

    static Slice sliceOf(Transaction tx, ByteString key) {
        List<Slice> slices = ArchiveLookups.overlapping(tx, key, Bytes.next(key));
        return slices.isEmpty() ? Slice.newBuilder().setTo(OrderKeys.END).build() : slices.getFirst();
    }

    static boolean shelve(Transaction tx, Shelve shelve) {
        Catalog catalog = Tables.CATALOG.get(tx);
        if (shelve.getEdition() != catalog.getEdition()
                || (catalog.getEdition() > 0 && !shelve.getArchive().equals(catalog.getArchive()))) {
            return false;
        }
        for (Slice slice : shelve.getSlicesList()) {
            Tables.SLICES.put(tx, slice.getTo(), slice);
            int place = ArchiveLookups.placeOf(tx, slice.getTo());
            if (place < 0) {
                List<ByteString> ends =
                        new ArrayList<>(Tables.SLICE_ENDS.get(tx).getEndsList());
                ends.add(-place - 1, slice.getTo());
                Tables.SLICE_ENDS.set(
                        tx, SliceEnds.newBuilder().addAllEnds(ends).build());
            }
        }
        Catalog.Builder next = catalog.toBuilder()
                .setArchive(shelve.getArchive())
                .setStampLead(ArchiveLookups.stampLeadIn(catalog))
                .setEdition(catalog.getEdition() + 1)
                .setNewestStamp(Math.max(catalog.getNewestStamp(), shelve.getNewestStamp()));
        if (shelve.hasOrigin()) {
            Tables.INDEX_ORIGINS.put(
                    tx,
                    shelve.getOrigin().getIndex(),
                    shelve.getOrigin().toBuilder().setEdition(next.getEdition()).build());
        } else if (catalog.hasUnnotedThroughStamp()) {
            next.setUnnotedThroughStamp(Math.max(catalog.getUnnotedThroughStamp(), shelve.getNewestStamp()));
        }
        if (shelve.hasSummary()) {
            FileSummaries.keep(tx, shelve.getSummary());
        }
        if (shelve.getHasGap()) {
            next.setLossEdition(next.getEdition());
        }
        Tables.CATALOG.set(tx, next.build());
        return true;
    }

    /** For an order that is leaving the nodes. */
    static void noteStampLead(Transaction tx, long millis) {
        Catalog catalog = Tables.CATALOG.get(tx);
        if (millis > catalog.getStampLead().getMostMillis()) {
            Tables.CATALOG.set(
                    tx,
                    catalog.toBuilder()
                            .setStampLead(ArchiveLookups.stampLeadIn(catalog).toBuilder()
                                    .setMostMillis(millis))
                            .build());
        }
    }

    /** Keys last for this age and a window, also when their orders leave sooner. */
    static void noteUsualAge(Transaction tx, long millis) {
        Catalog catalog = Tables.CATALOG.get(tx);
        if (!catalog.hasUsualAgeMillis() || catalog.getUsualAgeMillis() != millis) {
            Tables.CATALOG.set(tx, catalog.toBuilder().setUsualAgeMillis(millis).build());
        }
    }

    static void noteChecked(Transaction tx, int home) {
        Catalog catalog = Tables.CATALOG.get(tx);
        if (home > catalog.getCheckedHome()) {
            // Files of a lost history may have been copied in since the last search.
            Tables.CATALOG.set(
                    tx,
                    catalog.toBuilder().setCheckedHome(home).clearSearchedHome().build());
            ErasureQueue.sweepAgain(tx);
        }
    }

    static Label label(Transaction tx) {
        return Tables.CATALOG.get(tx).getLabel();
    }

    /**
     * A node has found this label in its archive. Until a second has, it may be a folder that no other node can see. Once it is
     * settled, only its home changes, and only from the one that the node knew.
     */
    static Label sight(Transaction tx, Label seen) {
        Label known = label(tx);
        boolean sameArchive = known.getId().equals(seen.getId());
        if (!known.getSettled() && !known.equals(seen)) {
            boolean second = sameArchive && known.getSeenBy() != seen.getSeenBy();
            setLabel(tx, seen.toBuilder().setSettled(seen.getSettled() || second));
        } else if (sameArchive && seen.getHomes() == known.getHomes() + 1) {
            setLabel(
                    tx,
                    known.toBuilder()
                            .setHome(seen.getHome())
                            .setHomes(seen.getHomes())
                            .setEndpoint(seen.getEndpoint()));
        } else if (known.equals(seen.toBuilder().clearEndpoint().build()) && !known.equals(seen)) {
            // The home is from before cluster version 5.
            setLabel(tx, seen.toBuilder());
        }
        return label(tx);
    }

    private static void setLabel(Transaction tx, Label.Builder label) {
        Tables.CATALOG.set(
                tx, Tables.CATALOG.get(tx).toBuilder().setLabel(label).build());
    }
}
