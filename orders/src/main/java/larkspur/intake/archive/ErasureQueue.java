package larkspur.intake.archive;

import com.google.protobuf.ByteString;
import larkspur.events.OrderRef;
import larkspur.intake.orders.LostOrders;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Erasure;
import larkspur.intake.v1.ErasureBounds;
import larkspur.intake.v1.Sweep;
import larkspur.intake.v1.SweepProgress;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/** The erasures that have yet to reach the archive's files. A sweep reads all of a shard's files, so it takes many erasures at once. */
public final class ErasureQueue {
    /** A sweep begins when the oldest erasure has waited this part of its time. Two sweeps then fit into the rest. */
    private static final int PARTS_UNTIL_DUE = 4;
    /** An archivist that had copied an order before its erasure has nearly always written its file after this part. */
    private static final int PARTS_UNTIL_SETTLED = 8;
    /** With the longest ids they take a megabyte. */
    private static final int MOST_IN_A_SWEEP = 4096;
    /** Of those that have been swept, for a file that is written late. The log of actions names as many. */
    private static final int KEPT = 100_000;

    private ErasureQueue() {}

    public static void add(Transaction tx, OrderRef newest) {
        ErasureBounds.Builder bounds = bounds(tx).toBuilder();
        bounds.setLast(bounds.getLast() + 1);
        Tables.ERASURES.put(
                tx,
                Bytes.of(bounds.getLast()),
                Erasure.newBuilder()
                        .setNewestOrder(newest.key())
                        .setElapsedMillis(tx.elapsedMillis())
                        .build());
        Tables.ERASURE_BOUNDS.put(tx, ByteString.EMPTY, bounds.build());
    }

    static long count(Transaction tx) {
        return bounds(tx).getLast();
    }

    /** A file of orders that were copied after so many erasures has appeared. A sweep for any later one may have missed it, and is repeated. */
    static void sweepAgainAfter(Transaction tx, long erasures) {
        ErasureBounds bounds = bounds(tx);
        if (erasures < bounds.getSweeping()) {
            long swept = Math.min(bounds.getSwept(), Math.max(erasures, bounds.getLast() - KEPT));
            Tables.ERASURE_BOUNDS.put(
                    tx,
                    ByteString.EMPTY,
                    bounds.toBuilder()
                            .setSwept(swept)
                            .setSweeping(swept)
                            .clearLastFile()
                            .build());
        }
    }

    /** A late or repeated report does no harm: it is of another sweep, or has some files read again. */
    static Sweep.Builder answer(Transaction tx, SweepProgress progress) {
        ErasureBounds before = bounds(tx);
        ErasureBounds.Builder bounds = before.toBuilder();
        Sweep.Builder sweep = Sweep.newBuilder().setTimeline(tx.timeline());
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
        return sweep.setRound(bounds.getRound())
                .addAllFormerArchives(Tables.CATALOG.get(tx).getFormerArchivesList())
                .setLastFile(bounds.getLastFile());
    }

    private static void takeReport(Transaction tx, ErasureBounds.Builder bounds, SweepProgress progress) {
        if (progress.getTimeline() != tx.timeline()
                || progress.getRound() != bounds.getRound()
                || bounds.getSwept() == bounds.getSweeping()) {
            return;
        }
        bounds.setLastFile(progress.getLastFile());
        while (progress.getEnd() && bounds.getSwept() < bounds.getSweeping()) {
            bounds.setSwept(bounds.getSwept() + 1);
            if (bounds.getSwept() > KEPT) {
                Tables.ERASURES.delete(tx, Bytes.of(bounds.getSwept() - KEPT));
            }
        }
    }

    private static void beginIfDue(Transaction tx, ErasureBounds.Builder bounds, long withinMillis) {
        ByteString first = Bytes.of(bounds.getSwept() + 1);
        Erasure oldest = Tables.ERASURES.get(tx, first);
        if (bounds.getSweeping() > bounds.getSwept()
                || oldest == null
                || ageOf(tx, oldest) < withinMillis / PARTS_UNTIL_DUE) {
            return;
        }
        bounds.setRound(bounds.getRound() + 1);
        Tables.ERASURES.scan(tx, ByteString.EMPTY, first, (number, erasure) -> {
            boolean settled = ageOf(tx, erasure) >= withinMillis / PARTS_UNTIL_SETTLED;
            if (settled) {
                bounds.setSweeping(Bytes.longAt(number, 0));
            }
            return settled && bounds.getSweeping() - bounds.getSwept() < MOST_IN_A_SWEEP;
        });
    }

    private static long ageOf(Transaction tx, Erasure erasure) {
        return tx.elapsedMillis() - erasure.getElapsedMillis();
    }

    private static ErasureBounds bounds(Transaction tx) {
        return Tables.ERASURE_BOUNDS.getOrEmpty(tx, ByteString.EMPTY);
    }
}
