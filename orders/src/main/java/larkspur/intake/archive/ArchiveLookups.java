package larkspur.intake.archive;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.Versions;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.ReadOrder;
import larkspur.intake.v1.Slice;
import larkspur.intake.v1.StampLead;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Says where in the archive an order may be. The files don't change, so a {@link Lookup} describes the archive as of its
 * transaction for ever.
 */
public final class ArchiveLookups {

    /** So a cluster has at most 17 million such rows, however many customers it has. */
    static final int DEPARTURES_KEY_BYTES = 3;

    private ArchiveLookups() {}

    public static ByteString departuresKeyOf(ByteString order) {
        return order.substring(0, Math.min(order.size(), DEPARTURES_KEY_BYTES));
    }

    /** Whether the archive may hold an order with this stamp, or a later one. */
    public static boolean reach(Transaction tx, long stamp) {
        Catalog catalog = Tables.CATALOG.get(tx);
        return catalog.getEdition() > 0 && stamp <= catalog.getNewestStamp();
    }

    public static Optional<Lookup> lookup(Transaction tx, OrderRef order) {
        return reach(tx, order.stamp())
                ? Optional.of(lookup(tx, order.key(), Bytes.next(order.key()), 1))
                : Optional.empty();
    }

    /** An archived order changes only by coming back, so a reader who has its latest copy can wait for that. */
    public static void awaitReturn(Transaction tx, ReadOrder request) {
        long edition = request.getArchiveEdition();
        if (edition > 0 && edition == Tables.CATALOG.get(tx).getEdition()) {
            OrderRef.parse(request.getOrder().getCustomer(), request.getOrder().getId())
                    .ifPresent(order -> tx.awaitChange(tx.subject(order.key())));
        }
    }

    public static Optional<Lookup> sliceWith(Transaction tx, ByteString key) {
        return reach(tx, Long.MIN_VALUE) ? Optional.of(lookup(tx, key, Bytes.next(key), 1)) : Optional.empty();
    }

    public static Lookup everything(Transaction tx) {
        return lookup(tx, ByteString.EMPTY, OrderKeys.END, 0);
    }

    /**
     * For those of a customer's orders that the nodes lack. It names no slice if none has left them, and so costs the store no call.
     *
     * @param from empty for the newest
     */
    public static Lookup ofCustomer(Transaction tx, String customer, ByteString from, int limit) {
        ByteString prefix = OrderRef.prefixOf(customer);
        ByteString first = from.isEmpty() ? prefix : from;
        // A recovery may withhold the reply by its range, so even then there is a lookup.
        return Provenance.mayHaveLeft(tx, prefix)
                ? lookup(tx, first, Bytes.after(prefix), limit)
                : withoutSlices(tx, first, Bytes.after(prefix), limit).build();
    }

    public static Lookup lookup(Transaction tx, ByteString from, ByteString to, int limit) {
        return withoutSlices(tx, from, to, limit)
                .addAllSlices(overlapping(tx, from, to))
                .build();
    }

    private static Lookup.Builder withoutSlices(Transaction tx, ByteString from, ByteString to, int limit) {
        Catalog catalog = Tables.CATALOG.get(tx);
        Lookup.Builder lookup = Lookup.newBuilder();
        if (catalog.getLossEdition() > 0
                && from.size() > DEPARTURES_KEY_BYTES
                && to.startsWith(departuresKeyOf(from))) {
            lookup.setDepartures(Tables.DEPARTURES.getOrEmpty(tx, departuresKeyOf(from)))
                    .setLatestCopyEdition(Tables.COPY_NOTES.getOrEmpty(tx, from).getLatestEdition());
        }
        return lookup.setArchive(catalog.getArchive())
                .setEdition(catalog.getEdition())
                .setNewestStamp(catalog.getNewestStamp())
                .setCheckedHome(catalog.getCheckedHome())
                .setFrom(from)
                .setTo(to)
                .setLimit(limit)
                .setStampLead(stampLeadIn(catalog))
                .setTimeline(tx.timeline())
                .setVersionRange(Versions.range(tx));
    }

    public static StampLead stampLeadIn(Catalog catalog) {
        return catalog.hasStampLead()
                ? catalog.getStampLead()
                : StampLead.newBuilder()
                        .setUnknownThrough(catalog.getNewestStamp())
                        .build();
    }

    public static List<Slice> overlapping(Transaction tx, ByteString from, ByteString to) {
        List<Slice> slices = new ArrayList<>();
        List<ByteString> ends = Tables.SLICE_ENDS.get(tx).getEndsList();
        for (ByteString end : ends.subList(Math.abs(placeOf(tx, from) + 1), ends.size())) {
            slices.add(Objects.requireNonNull(Tables.SLICES.get(tx, end), "a slice has no row"));
            if (Bytes.compare(end, to) >= 0) {
                break;
            }
        }
        return slices;
    }

    public static int placeOf(Transaction tx, ByteString end) {
        return Collections.binarySearch(Tables.SLICE_ENDS.get(tx).getEndsList(), end, Bytes::compare);
    }
}
