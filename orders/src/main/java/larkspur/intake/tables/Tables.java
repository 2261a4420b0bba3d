package larkspur.intake.tables;

import com.google.protobuf.Empty;
import com.google.protobuf.UInt32Value;
import com.google.protobuf.UInt64Value;
import java.util.List;
import java.util.stream.Stream;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.AwaitedCheck;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.ClaimRow;
import larkspur.intake.v1.CopyNote;
import larkspur.intake.v1.Departures;
import larkspur.intake.v1.Erasure;
import larkspur.intake.v1.ErasureBounds;
import larkspur.intake.v1.ErasureStep;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedNote;
import larkspur.intake.v1.FenceBounds;
import larkspur.intake.v1.FileSummary;
import larkspur.intake.v1.IndexOrigin;
import larkspur.intake.v1.JobBook;
import larkspur.intake.v1.KeyEpoch;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.LateEvents;
import larkspur.intake.v1.LetterCounts;
import larkspur.intake.v1.LetterRow;
import larkspur.intake.v1.LoanBook;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.RecoveryNote;
import larkspur.intake.v1.RefundFailures;
import larkspur.intake.v1.Slice;
import larkspur.intake.v1.SliceEnds;
import larkspur.intake.v1.SoughtKey;
import larkspur.intake.v1.Totals;
import larkspur.intake.v1.UnnotedErasure;
import larkspur.intake.v1.UnpaidRefund;
import larkspur.spi.Cell;
import larkspur.spi.Table;
import larkspur.spi.v1.OutageClock;

/** All of intake's tables and cells. Each letter is stored in its rows' keys, so it never changes and no two may share one. */
public final class Tables {
    // Orders.

    /** By order. The row is empty or out of date while the order is in a slot. */
    public static final Table<OrderRow> ORDERS = new Table<>('o', OrderRow.getDefaultInstance());

    /** By step. */
    public static final List<Cell<OutageClock>> OUTAGE_CLOCKS = Stream.of('p', 'q', 'r')
            .map(name -> new Cell<>(name, OutageClock.getDefaultInstance()))
            .toList();

    /** The idempotency keys of the orders on the nodes, and of those that have left lately. */
    public static final Table<KeyRow> CLIENT_KEYS = new Table<>('k', KeyRow.getDefaultInstance());

    /** The idempotency keys of the orders that releases up to 0.5.0 archived, by epoch. */
    public static final Table<KeyRow> EXPIRING_KEYS = new Table<>('f', KeyRow.getDefaultInstance());

    public static final Cell<KeyEpoch> KEY_EPOCH = new Cell<>('e', KeyEpoch.getDefaultInstance());

    /** Only leaders of 0.5.0 write it: an empty row for each hour that an accepted key was dated in. */
    public static final Table<UInt64Value> KEY_HOURS =
            new Table<>('e', UInt64Value.getDefaultInstance()).inSection('h');

    /** Expiring keys whose orders may still be on the nodes, by bucket and stamp. */
    public static final Table<SoughtKey> SOUGHT_KEYS = new Table<>('v', SoughtKey.getDefaultInstance());

    /** By cause, then order. */
    public static final Table<LetterRow> DEAD_LETTERS = new Table<>('d', LetterRow.getDefaultInstance());

    public static final Cell<LetterCounts> LETTER_COUNTS = new Cell<>('n', LetterCounts.getDefaultInstance());

    /** See {@link larkspur.intake.recovery.UndecidedOrders}. Release 0.3.0 had a cell of this name, under the empty key. */
    public static final Table<RecoveryNote> RECOVERY = new Table<>('u', RecoveryNote.getDefaultInstance());

    /** The orders that wait for the warehouse's check, by stamp and then order. */
    public static final Table<AwaitedCheck> AWAITED_CHECKS =
            new Table<>('b', AwaitedCheck.getDefaultInstance()).inSection('c');

    // Release 0.5.0 has left a row in section 'g' of table 'b', which nothing reads.

    /** By customer and then name. From cluster version 6. */
    public static final Table<ClaimRow> CLAIMS = new Table<>('t', ClaimRow.getDefaultInstance()).inSection('c');

    /** A timer of their ends, on the time of day. */
    public static final Table<Empty> CLAIM_ENDS = new Table<>('t', Empty.getDefaultInstance()).inSection('e');
    // Waits. From cluster version 6.

    /** By when they are due on the store's elapsed time, and then order. */
    public static final Table<UInt32Value> WAIT_TIMEOUTS =
            new Table<>('b', UInt32Value.getDefaultInstance()).inSection('T');

    /** Likewise, by when to look at an answer that is awaited. From cluster version 7. */
    public static final Table<Empty> AWAITED_ANSWERS = new Table<>('b', Empty.getDefaultInstance()).inSection('A');

    /** Likewise, by when the order left its wait. From cluster version 7. */
    public static final Table<Empty> RESUMED_ORDERS = new Table<>('b', Empty.getDefaultInstance()).inSection('G');

    /** By bucket. */
    public static final Table<OrderRow> UNREAD_AT_SPLIT =
            new Table<>('b', OrderRow.getDefaultInstance()).inSection('U');

    public static final Table<UInt64Value> WAITING_COUNTS =
            new Table<>('b', UInt64Value.getDefaultInstance()).inSection('N');

    /** The orders whose payments wait for their shoppers, by order. */
    public static final Table<Empty> AWAITED_SHOPPERS = new Table<>('t', Empty.getDefaultInstance()).inSection('s');

    // Operators.

    /** Newest first. */
    public static final Table<Action> ACTIONS = new Table<>('a', Action.getDefaultInstance());

    public static final Cell<UInt64Value> ACTION_COUNT = new Cell<>('b', UInt64Value.getDefaultInstance());

    public static final Cell<JobBook> JOB_BOOK = new Cell<>('j', JobBook.getDefaultInstance());

    /** By job and order: how many of its letters the job counts once the order's wish has been noted. */
    public static final Table<UInt64Value> AWAITED_NOTES = new Table<>('s', UInt64Value.getDefaultInstance());

    // Refunds that have not been paid. From cluster version 6.

    /** These two are by order and then refund. */
    public static final Table<UnpaidRefund> WAITING_REFUNDS =
            new Table<>('b', UnpaidRefund.getDefaultInstance()).inSection('W');

    public static final Table<UnpaidRefund> FAILED_REFUNDS =
            new Table<>('b', UnpaidRefund.getDefaultInstance()).inSection('F');

    /** One row, under the empty key. */
    public static final Table<RefundFailures> REFUND_FAILURES =
            new Table<>('b', RefundFailures.getDefaultInstance()).inSection('R');

    // The backlog.

    public static final Cell<Totals> TOTALS = new Cell<>('t', Totals.getDefaultInstance());

    public static final Cell<LoanBook> LOAN_BOOK = new Cell<>('w', LoanBook.getDefaultInstance());

    // Refusals.

    /** The fencing token that a key needs, by a few bits of its digest. */
    public static final Table<UInt64Value> FENCES = new Table<>('h', UInt64Value.getDefaultInstance());

    /** By generation, then name. */
    public static final Table<Empty> REFUSED_KEYS = new Table<>('z', Empty.getDefaultInstance()).inSection('k');

    public static final Cell<FenceBounds> FENCE_BOUNDS = new Cell<>('z', FenceBounds.getDefaultInstance());

    // The archive.

    public static final Cell<Catalog> CATALOG = new Cell<>('c', Catalog.getDefaultInstance());

    /** By the key at which a slice ends. */
    public static final Table<Slice> SLICES = new Table<>('x', Slice.getDefaultInstance());

    /** Every list finds its slice here, in memory, since a scan for it would cost more than the rest of the list. */
    public static final Cell<SliceEnds> SLICE_ENDS = new Cell<>('y', SliceEnds.getDefaultInstance());

    /** By the name of an index file. */
    public static final Table<IndexOrigin> INDEX_ORIGINS =
            new Table<>('y', IndexOrigin.getDefaultInstance()).inSection('o');

    /** By the name of a file of orders. From cluster version 6. */
    public static final Table<FileSummary> FILE_SUMMARIES =
            new Table<>('y', FileSummary.getDefaultInstance()).inSection('s');

    /** By order. */
    public static final Table<CopyNote> COPY_NOTES = new Table<>('y', CopyNote.getDefaultInstance()).inSection('c');

    /** By the first bytes of a customer's keys. */
    public static final Table<Departures> DEPARTURES = new Table<>('y', Departures.getDefaultInstance()).inSection('d');

    /** Events that wait for their order to be brought back, by order. */
    public static final Table<LateEvents> LATE_EVENTS = new Table<>('l', LateEvents.getDefaultInstance());

    /** The erasures that have yet to reach the archive's files, by number. */
    public static final Table<Erasure> ERASURES = new Table<>('b', Erasure.getDefaultInstance()).inSection('e');
    /** One row, under the empty key. */
    public static final Table<ErasureBounds> ERASURE_BOUNDS =
            new Table<>('b', ErasureBounds.getDefaultInstance()).inSection('f');

    /** Each customer's latest erasure, for good, since a file that is put back may have the data again. From cluster version 5. */
    public static final Table<Erasure> ERASED_CUSTOMERS = new Table<>('b', Erasure.getDefaultInstance()).inSection('p');
    /** By customer, how far an unfinished erasure has got in the archive. From cluster version 5. */
    public static final Table<ErasureStep> BEGUN_ERASURES =
            new Table<>('b', ErasureStep.getDefaultInstance()).inSection('w');
    /** By order. */
    public static final Table<UnnotedErasure> UNNOTED_ERASURES =
            new Table<>('b', UnnotedErasure.getDefaultInstance()).inSection('n');

    // The feed.

    public static final Cell<FeedBounds> FEED_BOUNDS = new Cell<>('g', FeedBounds.getDefaultInstance());

    /** By number. */
    public static final Table<FeedEvent> FEED_EVENTS = new Table<>('m', FeedEvent.getDefaultInstance());

    /** The events that are set aside, by the letter {@code a} and then their order, and former topics, by {@code f} and their id. */
    public static final Table<FeedNote> FEED_NOTES = new Table<>('i', FeedNote.getDefaultInstance());

    private Tables() {}
}
