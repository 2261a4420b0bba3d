package larkspur.intake.archive;

import com.google.protobuf.ByteString;
import larkspur.events.OrderRef;
import larkspur.intake.feed.UnsentMetadata;
import larkspur.intake.orders.ErasedCustomers;
import larkspur.intake.recovery.LostOrders;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.Erasure;
import larkspur.intake.v1.ErasureBounds;
import larkspur.intake.v1.ErasureMark;
import larkspur.intake.v1.ErasurePage;
import larkspur.intake.v1.Sweep;
import larkspur.intake.v1.SweepProgress;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/** The erasures that have yet to reach the archive's files. A sweep lists all of a shard's files, so it takes many erasures at once. */
public final class ErasureQueue {
    /** A sweep begins when the oldest erasure has waited this part of its time. Two sweeps then fit into the rest. */
    private static final int PARTS_UNTIL_DUE = 4;
    /** With the longest ids they take a megabyte. */
    private static final int MOST_IN_A_SWEEP = 4096;

    private static final int IN_A_PAGE = 1024;
    private static final OrderRef NOBODY = OrderRef.of("", 0);

    private ErasureQueue() {}

    public static void add(Transaction tx, OrderRef newest) {
        ByteString customer = OrderRef.prefixOf(newest.customer());
        if (!ErasedCustomers.covers(tx, newest)) {
            Tables.ERASED_CUSTOMERS.put(
                    tx,
                    customer,
                    Erasure.newBuilder()
                            .setNewestOrder(newest.key())
                            .setAfterRound(bounds(tx).getRound())
                            .build());
            UnsentMetadata.noteErasure(tx);
        }
        enqueue(tx, newest);
    }

    /** One page of all that the shard has ever had. Each sweep takes them all, since it can't tell which files have been put back. */
    static ErasurePage.Builder remembered(Transaction tx, ByteString from) {
        ErasurePage.Builder page = ErasurePage.newBuilder();
        Tables.ERASED_CUSTOMERS.scan(tx, ByteString.EMPTY, from, (customer, erasure) -> {
            if (page.getErasuresCount() == IN_A_PAGE) {
                page.setNext(customer);
            } else {
                page.addErasures(erasure);
            }
            return page.getNext().isEmpty();
        });
        return page;
    }

    private static void enqueue(Transaction tx, OrderRef newest) {
        ErasureBounds.Builder bounds = bounds(tx).toBuilder();
        append(tx, bounds, newest.key());
        Tables.ERASURE_BOUNDS.put(tx, ByteString.EMPTY, bounds.build());
    }

    /** A copy of the archive may have both a file and its replacement. Any sweep leaves only what is in both, so it needs no customer. */
    static void sweepAgain(Transaction tx) {
        if (bounds(tx).getLast() > 0) {
            enqueue(tx, NOBODY);
        }
    }

    private static void append(Transaction tx, ErasureBounds.Builder bounds, ByteString newestOrder) {
        bounds.setLast(bounds.getLast() + 1);
        Tables.ERASURES.put(
                tx,
                Bytes.of(bounds.getLast()),
                Erasure.newBuilder()
                        .setNewestOrder(newestOrder)
                        .setElapsedMillis(tx.elapsedMillis())
                        .build());
    }

    static ErasureMark mark(Transaction tx) {
        return ErasureMark.newBuilder()
                .setCount(bounds(tx).getLast())
                .setTimeline(tx.timeline())
                .setBuckets(tx.range().size())
                .build();
    }

    /** Whether each erasure after the mark has yet to begin its sweep. */
    static boolean hasNoSweepBegunSince(Transaction tx, ErasureMark mark) {
        return mark.getTimeline() == tx.timeline()
                && mark.getBuckets() == tx.range().size()
                && mark.getCount() >= bounds(tx).getSweeping();
    }

    /** A late or repeated report does no harm: it is of another sweep, or has some files read again. */
    static Sweep.Builder answer(Transaction tx, SweepProgress progress) {
        ErasureBounds before = bounds(tx);
        ErasureBounds.Builder bounds = before.toBuilder();
        Sweep.Builder sweep = Sweep.newBuilder()
                .setTimeline(tx.timeline())
                .setRemembers(true)
                .setSummarizes(FileSummaries.areKept(tx));
        if (progress.getRound() > 0) {
            takeReport(tx, bounds, progress);
        } else if (!LostOrders.awaitSearch(tx)) {
            // The search for lost orders lists the files, and could miss one that is being replaced.
            beginIfDue(tx, bounds, progress.getEraseWithinMillis());
            Tables.ERASURES.scan(tx, ByteString.EMPTY, Bytes.of(bounds.getSwept() + 1), (number, erasure) -> {
                boolean included = Bytes.longAt(number, 0) <= bounds.getSweeping();
                if (included) {
                    sweep.addErasures(erasure);
                }
                return included;
            });
        }
        if (!bounds.build().equals(before)) {
            Tables.ERASURE_BOUNDS.put(tx, ByteString.EMPTY, bounds.build());
        }
        Catalog catalog = Tables.CATALOG.get(tx);
        return sweep.setArchive(catalog.getArchive())
                .setRound(bounds.getRound())
                .addAllFormerArchives(catalog.getFormerArchivesList())
                .setLastFile(bounds.getLastFile());
    }

    private static void takeReport(Transaction tx, ErasureBounds.Builder bounds, SweepProgress progress) {
        if (progress.getTimeline() != tx.timeline()
                || progress.getRound() != bounds.getRound()
                || bounds.getSwept() == bounds.getSweeping()) {
            return;
        }
        bounds.setLastFile(progress.getLastFile());
        progress.getSummariesList().forEach(summary -> FileSummaries.keep(tx, summary));
        while (progress.hasEnd() && bounds.getSwept() < bounds.getSweeping()) {
            bounds.setSwept(bounds.getSwept() + 1);
            ByteString number = Bytes.of(bounds.getSwept());
            if (!progress.getEnd()) {
                // Behind the others, so that a file which is never mended holds up no later erasure.
                append(tx, bounds, Tables.ERASURES.getOrEmpty(tx, number).getNewestOrder());
            }
            Tables.ERASURES.delete(tx, number);
        }
    }

    private static void beginIfDue(Transaction tx, ErasureBounds.Builder bounds, long withinMillis) {
        Erasure oldest = Tables.ERASURES.get(tx, Bytes.of(bounds.getSwept() + 1));
        if (oldest == null
                && bounds.getLast() > 0
                && tx.elapsedMillis() - bounds.getBeganElapsedMillis() >= withinMillis / PARTS_UNTIL_DUE) {
            // Nobody announces a file that is put back, so a sweep begins in each half of the time.
            append(tx, bounds, NOBODY.key());
        } else if (bounds.getSweeping() == bounds.getSwept()
                && oldest != null
                && tx.elapsedMillis() - oldest.getElapsedMillis() >= withinMillis / PARTS_UNTIL_DUE) {
            bounds.setRound(bounds.getRound() + 1)
                    .setBeganElapsedMillis(tx.elapsedMillis())
                    .setSweeping(Math.min(bounds.getLast(), bounds.getSwept() + MOST_IN_A_SWEEP));
        }
    }

    private static ErasureBounds bounds(Transaction tx) {
        return Tables.ERASURE_BOUNDS.getOrEmpty(tx, ByteString.EMPTY);
    }
}
