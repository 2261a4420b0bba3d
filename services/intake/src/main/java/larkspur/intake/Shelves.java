package larkspur.intake;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import larkspur.events.OrderRef;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.Label;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Shelve;
import larkspur.intake.v1.Slice;
import larkspur.intake.v1.SliceEnds;
import larkspur.rules.Bytes;
import larkspur.rules.Cell;
import larkspur.rules.Table;
import larkspur.rules.Transaction;

/**
 * What a shard knows of the archive. These rows alone say which files count, so a file that a crashed or deposed archivist wrote
 * is never read. The files don't change, so a {@link Lookup} describes the archive as of its transaction for ever.
 */
final class Shelves {
    /** After every order's key, whose fifth byte is ASCII. */
    static final ByteString END = Bytes.of(-1);

    private static final Cell<Catalog> CATALOG = new Cell<>('c', Catalog.getDefaultInstance());
    private static final Table<Slice> SLICES = new Table<>('x', Slice.getDefaultInstance());

    /** Every list finds its slice here, in memory, since a scan for it would cost more than the rest of the list. */
    private static final Cell<SliceEnds> ENDS = new Cell<>('y', SliceEnds.getDefaultInstance());

    private Shelves() {}

    static long edition(Transaction tx) {
        return CATALOG.get(tx).getEdition();
    }

    /** Whether the archive may hold an order with this stamp, or a later one. */
    static boolean reach(Transaction tx, long stamp) {
        Catalog catalog = CATALOG.get(tx);
        return catalog.getEdition() > 0 && stamp <= catalog.getNewestStamp();
    }

    static Optional<Lookup> lookup(Transaction tx, OrderRef order) {
        return reach(tx, order.stamp())
                ? Optional.of(lookup(tx, order.key(), Bytes.next(order.key()), 1))
                : Optional.empty();
    }

    static Lookup lookup(Transaction tx, ByteString from, ByteString to, int limit) {
        Catalog catalog = CATALOG.get(tx);
        return Lookup.newBuilder()
                .setArchive(catalog.getArchive())
                .setEdition(catalog.getEdition())
                .setFrom(from)
                .setTo(to)
                .setLimit(limit)
                .addAllSlices(overlapping(tx, from, to))
                .build();
    }

    static Slice sliceOf(Transaction tx, ByteString key) {
        List<Slice> slices = overlapping(tx, key, Bytes.next(key));
        return slices.isEmpty() ? Slice.newBuilder().setTo(END).build() : slices.getFirst();
    }

    static boolean shelve(Transaction tx, Shelve shelve) {
        Catalog catalog = CATALOG.get(tx);
        if (shelve.getEdition() != catalog.getEdition()
                || (catalog.getEdition() > 0 && !shelve.getArchive().equals(catalog.getArchive()))) {
            return false;
        }
        for (Slice slice : shelve.getSlicesList()) {
            SLICES.put(tx, slice.getTo(), slice);
            int place = placeOf(tx, slice.getTo());
            if (place < 0) {
                List<ByteString> ends = new ArrayList<>(ENDS.get(tx).getEndsList());
                ends.add(-place - 1, slice.getTo());
                ENDS.set(tx, SliceEnds.newBuilder().addAllEnds(ends).build());
            }
        }
        CATALOG.set(
                tx,
                catalog.toBuilder()
                        .setArchive(shelve.getArchive())
                        .setEdition(catalog.getEdition() + 1)
                        .setNewestStamp(Math.max(catalog.getNewestStamp(), shelve.getNewestStamp()))
                        .build());
        return true;
    }

    static Label label(Transaction tx) {
        return CATALOG.get(tx).getLabel();
    }

    /** A node has found this label in its archive. Until a second has, it may be a folder that no other node can see. */
    static Label sight(Transaction tx, Label seen) {
        Label known = label(tx);
        if (!known.getSettled() && !known.equals(seen)) {
            boolean second = known.getId().equals(seen.getId()) && known.getSeenBy() != seen.getSeenBy();
            CATALOG.set(
                    tx,
                    CATALOG.get(tx).toBuilder()
                            .setLabel(seen.toBuilder().setSettled(seen.getSettled() || second))
                            .build());
        }
        return label(tx);
    }

    private static List<Slice> overlapping(Transaction tx, ByteString from, ByteString to) {
        List<Slice> slices = new ArrayList<>();
        List<ByteString> ends = ENDS.get(tx).getEndsList();
        for (ByteString end : ends.subList(Math.abs(placeOf(tx, from) + 1), ends.size())) {
            slices.add(Objects.requireNonNull(SLICES.get(tx, end), "a slice has no row"));
            if (Bytes.compare(end, to) >= 0) {
                break;
            }
        }
        return slices;
    }

    private static int placeOf(Transaction tx, ByteString end) {
        return Collections.binarySearch(ENDS.get(tx).getEndsList(), end, Bytes::compare);
    }
}
