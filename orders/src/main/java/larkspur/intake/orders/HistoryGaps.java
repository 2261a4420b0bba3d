package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import java.time.Duration;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.StampGaps;
import larkspur.spi.Transaction;

/**
 * The stamps that orders may have which a shard has lost without knowing it. A cold start may be one on old folders, which lack what was
 * accepted between their last order and that start. No witness need have heard of those orders, but their ids show when they were made.
 */
public final class HistoryGaps {
    /** How far the clock that stamped a lost order may have been ahead of this leader's. */
    private static final Duration CLOCK_ERROR = Duration.ofHours(1);
    /** Beyond so many, the oldest two become one. */
    private static final int MOST_GAPS = 32;

    private HistoryGaps() {}

    /** Whether an order with this stamp, which the shard does not have, may have been accepted all the same. */
    static boolean mayHide(Transaction tx, long stamp) {
        StampGaps gaps = current(tx);
        // Nodes that were resumed from snapshots of their memory have had no cold start.
        boolean isAfterTheEnd = stamp > Math.max(Backlogs.lastStamp(tx), Stamps.firstAt(gaps.getSinceMillis()));
        return (isAfterTheEnd && stamp < latestStamp(tx))
                || gaps.getSpansList().stream().anyMatch(gap -> gap.getAfter() < stamp && stamp < gap.getBefore());
    }

    /** Stores the gap of a cold start. Call it soon after one, and before any order gets its stamp. */
    public static void noteStart(Transaction tx) {
        if (Tables.TOTALS.get(tx).getNotedStarts() != tx.starts()) {
            store(tx, current(tx));
        }
    }

    /** An operator has had every witness asked. What is still missing is lost, and storefronts must be told so. */
    public static void noteRecovery(Transaction tx) {
        store(tx, none(tx));
    }

    private static void store(Transaction tx, StampGaps gaps) {
        Tables.STAMP_GAPS.put(tx, ByteString.EMPTY, gaps);
        Tables.TOTALS.set(
                tx,
                Tables.TOTALS.get(tx).toBuilder().setNotedStarts(tx.starts()).build());
    }

    private static StampGaps current(Transaction tx) {
        StampGaps stored = Tables.STAMP_GAPS.getOrEmpty(tx, ByteString.EMPTY);
        if (stored.getStarts() == tx.starts()) {
            return stored;
        }
        if (tx.starts() == 1) {
            return none(tx);
        }
        // An earlier cluster version has not stored when its cold starts were.
        long after = stored.getStarts() == 0
                ? 0
                : Math.max(Backlogs.lastStamp(tx), Stamps.firstAt(stored.getSinceMillis() - CLOCK_ERROR.toMillis()));
        StampGaps.Builder gaps = stored.toBuilder().setStarts(tx.starts());
        gaps.addSpansBuilder().setAfter(after).setBefore(latestStamp(tx));
        if (gaps.getSpansCount() > MOST_GAPS) {
            StampGaps.Span oldest = gaps.getSpans(0);
            StampGaps.Span.Builder next = gaps.removeSpans(0).getSpansBuilder(0);
            next.setAfter(oldest.getAfter()).setBefore(Math.max(oldest.getBefore(), next.getBefore()));
        }
        return gaps.build();
    }

    private static StampGaps none(Transaction tx) {
        return StampGaps.newBuilder()
                .setStarts(tx.starts())
                .setSinceMillis(tx.wallMillis())
                .build();
    }

    /** Stamps stay ahead of the time after a clock has been set back. */
    private static long latestStamp(Transaction tx) {
        return Stamps.firstAt(
                Math.max(tx.wallMillis(), Stamps.millis(Backlogs.lastStamp(tx))) + CLOCK_ERROR.toMillis());
    }
}
