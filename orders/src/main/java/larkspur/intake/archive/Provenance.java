package larkspur.intake.archive;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;
import larkspur.events.OrderRef;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.BatchPage;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.CopyNote;
import larkspur.intake.v1.Departures;
import larkspur.intake.v1.Editions;
import larkspur.intake.v1.Gathered;
import larkspur.intake.v1.Restore;
import larkspur.platform.Feature;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Remembers enough about which batch took which orders to say what a lost batch can't have held. So the archive's other files are served, with no
 * outdated copy shown and no order denied.
 */
final class Provenance {
    private static final int BATCHES_IN_A_PAGE = 512;

    private Provenance() {}

    static BatchPage.Builder batches(Transaction tx, ByteString from) {
        BatchPage.Builder page =
                BatchPage.newBuilder().setArchive(Tables.CATALOG.get(tx).getArchive());
        Tables.INDEX_ORIGINS.scan(tx, ByteString.EMPTY, from, (index, origin) -> {
            if (page.getFilesCount() == BATCHES_IN_A_PAGE) {
                page.setNext(index);
            } else if (!origin.getOrders().isEmpty()) {
                page.addFiles(origin.getOrders());
            }
            return page.getNext().isEmpty();
        });
        return page;
    }

    /** Any copy that is gathered may be shelved, though its order then changes and stays on the nodes. */
    static void noteGathered(Transaction tx, Gathered.Builder gathered) {
        if (!isKept(tx)) {

            Catalog catalog = Tables.CATALOG.get(tx);
            Tables.CATALOG.set(
                    tx,
                    catalog.toBuilder()
                            .setUnnotedThroughStamp(catalog.getNewestStamp())
                            .setNotedSinceEdition(catalog.getEdition())
                            .build());
        }
        gathered.setNoted(true);
        for (Copy copy : gathered.getCopiesList()) {
            if (Tables.COPY_NOTES.get(tx, copy.getKey()) == null) {
                Tables.COPY_NOTES.insert(
                        tx,
                        copy.getKey(),
                        CopyNote.newBuilder().setFirstVersion(copy.getVersion()).build());
            }
        }
    }

    static void noteRecalled(Transaction tx, ByteString order) {
        if (isKept(tx) && Tables.COPY_NOTES.get(tx, order) == null) {
            Tables.COPY_NOTES.put(
                    tx, order, CopyNote.newBuilder().setLatestEdition(0).build());
        }
    }

    /** @param edition the one that shelved the copy */
    static void noteReleased(Transaction tx, Copy copy, long edition) {
        if (!isKept(tx)) {
            return;
        }
        Catalog catalog = Tables.CATALOG.get(tx);
        CopyNote note = Tables.COPY_NOTES.getOrEmpty(tx, copy.getKey());
        if (note.hasFirstVersion()
                && note.getFirstVersion() == copy.getVersion()
                && new OrderRef(copy.getKey()).stamp() > catalog.getUnnotedThroughStamp()) {
            Tables.COPY_NOTES.delete(tx, copy.getKey());
        } else {
            Tables.COPY_NOTES.put(
                    tx,
                    copy.getKey(),
                    CopyNote.newBuilder()
                            .setLatestEdition(Math.max(edition, note.getLatestEdition()))
                            .build());
        }
        ByteString customers = ArchiveLookups.departuresKeyOf(copy.getKey());
        Departures before = Tables.DEPARTURES.getOrEmpty(tx, customers);
        Departures after = including(edition, before, catalog.getLossEdition())
                .setCustomers(customersWith(tx, copy.getKey(), before))
                .build();
        if (!after.equals(before)) {
            Tables.DEPARTURES.put(tx, customers, after);
        }
    }

    /**
     * Whether an order of the customer with this key may have left the nodes. If none has, the archive can have only copies that the
     * nodes' own rows hide.
     */
    static boolean mayHaveLeft(Transaction tx, ByteString key) {
        Catalog catalog = Tables.CATALOG.get(tx);
        if (!catalog.hasNotedSinceEdition() || catalog.getNotedSinceEdition() > 0) {
            return true;
        }
        Departures departures = Tables.DEPARTURES.get(tx, ArchiveLookups.departuresKeyOf(key));
        return departures != null && covers(departures, key);
    }

    private static boolean covers(Departures departures, ByteString key) {
        ByteString customers = departures.getCustomers();
        return customers.isEmpty()
                || IntStream.range(0, customers.size())
                        .anyMatch(at -> customers.byteAt(at) == key.byteAt(ArchiveLookups.DEPARTURES_KEY_BYTES));
    }

    /** A row that was begun without its customers never gets them, since its first ones are unknown. */
    private static ByteString customersWith(Transaction tx, ByteString key, Departures before) {
        boolean adds = before.getSpansCount() == 0
                ? Feature.DEPARTED_CUSTOMERS.isOnAt(tx.clusterVersion())
                : !covers(before, key);
        return adds
                ? before.getCustomers().concat(Bytes.ofByte(key.byteAt(ArchiveLookups.DEPARTURES_KEY_BYTES)))
                : before.getCustomers();
    }

    /** Whether the order has not left the nodes with a later copy since this one was looked up. Other orders' batches don't count. */
    static boolean isLatest(Transaction tx, Restore found) {
        Catalog catalog = Tables.CATALOG.get(tx);
        long edition = found.getEdition();
        // An order's first copy leaves no note, so only its own edition shows that the archive has none.
        boolean notedSince = !found.getCopy().getRow().isEmpty()
                && found.hasTimeline()
                && found.getTimeline() == tx.timeline()
                && catalog.hasNotedSinceEdition()
                && catalog.getNotedSinceEdition() <= edition;
        return edition == catalog.getEdition()
                || (notedSince
                        && Tables.COPY_NOTES
                                        .getOrEmpty(tx, found.getCopy().getKey())
                                        .getLatestEdition()
                                <= edition);
    }

    private static boolean isKept(Transaction tx) {
        return Tables.CATALOG.get(tx).hasUnnotedThroughStamp();
    }

    /** No span grows across a loss, which would then seem to have touched these customers. */
    private static Departures.Builder including(long edition, Departures before, long lossEdition) {
        Departures.Builder after = before.toBuilder();
        int last = before.getSpansCount() - 1;
        if (last >= 0 && before.getSpans(last).getLast() > lossEdition) {
            Editions.Builder span = after.getSpansBuilder(last);
            span.setFirst(Math.min(span.getFirst(), edition)).setLast(Math.max(span.getLast(), edition));
        } else if (last < 0 || before.getSpans(last).getLast() != edition) {
            after.addSpansBuilder().setFirst(edition).setLast(edition);
        }
        return after;
    }
}
