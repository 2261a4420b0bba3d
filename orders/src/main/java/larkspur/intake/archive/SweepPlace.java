package larkspur.intake.archive;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.Gather;
import larkspur.platform.Feature;
import larkspur.spi.Transaction;

/**
 * Keeps how far the archive's sweep has got, so that a new leader goes on from there. It is only a hint, since the next sweep takes
 * whatever one leaves behind. A sweep that archives nothing writes nothing.
 */
final class SweepPlace {
    private SweepPlace() {}

    /** The first key of a step. After a split the stored place may be the other half's. */
    static ByteString startOf(Transaction tx, Gather step) {
        ByteString from = step.hasResumeWithinMillis() ? Tables.CATALOG.get(tx).getSweepFrom() : step.getFrom();
        return from.isEmpty() || (step.hasResumeWithinMillis() && !tx.range().contains(new OrderRef(from).bucket()))
                ? OrderKeys.startOf(tx.range().first())
                : from;
    }

    /** How long ago the last sweep ended, if it is too soon for this step to begin another. */
    static OptionalLong tooSoonAfter(Transaction tx, Gather step) {
        Catalog catalog = Tables.CATALOG.get(tx);
        long agoMillis = tx.elapsedMillis() - catalog.getSweptElapsedMillis();
        return catalog.hasSweptElapsedMillis() && agoMillis >= 0 && agoMillis < step.getResumeWithinMillis()
                ? OptionalLong.of(agoMillis)
                : OptionalLong.empty();
    }

    /** @param next empty if the sweep has ended */
    static void note(Transaction tx, ByteString next) {
        if (Feature.ARCHIVE_BOOKMARKS.isOnAt(tx.clusterVersion())) {
            Catalog.Builder catalog =
                    Tables.CATALOG.get(tx).toBuilder().setSweepFrom(next).clearSweptElapsedMillis();
            if (next.isEmpty()) {
                catalog.setSweptElapsedMillis(tx.elapsedMillis()).setSweptThroughStamp(catalog.getNewestStamp());
            }
            Tables.CATALOG.set(tx, catalog.build());
        }
    }

    /** For a step that has reached the end of the shard, and has found no order. */
    static void noteEnd(Transaction tx) {
        if (!Tables.CATALOG.get(tx).getSweepFrom().isEmpty()) {
            note(tx, ByteString.EMPTY);
        }
    }
}
