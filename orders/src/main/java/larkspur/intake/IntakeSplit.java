package larkspur.intake;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.backlog.Loans;
import larkspur.intake.backlog.ResumedAges;
import larkspur.intake.backlog.UnreadAtSplit;
import larkspur.intake.feed.FeedDivider;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.keys.KeyEpochs;
import larkspur.intake.keys.RefusalFence;
import larkspur.intake.keys.RefusedKeys;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.operator.ActionLog;
import larkspur.intake.operator.BulkJobs;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Tally;
import larkspur.intake.recovery.UndecidedOrders;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.spi.Bytes;
import larkspur.spi.Divider;
import larkspur.spi.Half;
import larkspur.spi.RecoveryRow;
import larkspur.spi.Rows;
import larkspur.spi.Transaction;
import larkspur.spi.v1.StoredRecovery;
import org.jspecify.annotations.Nullable;

/**
 * Divides intake's rows between the halves of a split. Finished orders and their keys go by range, unread. Open work is read while the shard serves
 * nobody, so a split waits until there is little. The archive's slices stay whole in both halves, each of which looks up only its own keys.
 */
final class IntakeSplit implements Divider {
    /** Of each kind. Dividing so many takes a few hundredths of a second. */
    private static final int MOST_ROWS_READ = 10_000;

    private final Rows rows;
    private final Half half;
    private final Backlogs backlogs;
    private final FeedDivider feed;

    /**
     * The child's orders that may be open, with nothing for one that can't be read. An order that is not finished has a call or an event
     * outstanding, a dead letter, or a check that it waits for.
     */
    private final Map<ByteString, Optional<Tally>> tallies = new LinkedHashMap<>();

    /** Null once all have been read. */
    private @Nullable ByteString nextLetter = ByteString.EMPTY;

    private int bytesRead;

    IntakeSplit(Rows rows, Half half, Backlogs backlogs) {
        this.rows = rows;
        this.half = half;
        this.backlogs = backlogs;
        this.feed = new FeedDivider(rows, half);
    }

    /** One that can't be read may be. */
    @Override
    public boolean countsAsOpen(ByteString order) {
        Optional<Tally> tally = read(order);
        boolean isOpen = !tally.equals(Optional.of(Tally.FINISHED));
        if (isOpen) {
            tallies.put(order, tally);
        }
        return isOpen;
    }

    @Override
    public OptionalInt readAhead() {
        if (nextLetter == null) {
            return feed.readAhead();
        }
        Optional<DeadLetters.Filed> letter = DeadLetters.first(rows, nextLetter);
        nextLetter = letter.map(filed -> Bytes.next(filed.key())).orElse(null);
        bytesRead = 0;
        letter.map(filed -> filed.order().key())
                .filter(half::goesToChild)
                .ifPresent(order -> tallies.computeIfAbsent(order, this::read));
        return OptionalInt.of(bytesRead);
    }

    private Optional<Tally> read(ByteString order) {
        return StoredOrder.tallyOfRow(rows, order, bytes -> bytesRead = bytes);
    }

    static Optional<String> waitsFor(Transaction tx, Backlogs backlogs) {
        Backlog.Builder backlog = backlogs.report(tx);
        StoredRecovery recovery = RecoveryRow.read(tx);
        if (recovery.hasAsked() || recovery.getUpgrading() || UndecidedOrders.any(tx)) {
            return Optional.of("its recovery");
        }
        if (DeadLetters.count(tx, DeadLetterFilter.getDefaultInstance()) > MOST_ROWS_READ) {
            return Optional.of("its dead letters to be replayed or cancelled");
        }
        if (backlog.getMoving() + backlog.getFinishing() > MOST_ROWS_READ) {
            return Optional.of("its backlog to drain");
        }
        if (backlog.getConfiguredLimit() < 2) {
            return Optional.of("a --backlog-limit that leaves each half a share");
        }
        if (FeedOutbox.backlog(tx).getEvents() > 2 * MOST_ROWS_READ) {
            return Optional.of("its feed to catch up");
        }
        return Optional.of("its bulk jobs to end").filter(_ -> BulkJobs.isAnyAtWork(tx));
    }

    @Override
    public void divide(Transaction tx) {
        DeadLetters.divide(tx, half);
        Map<OrderRef, Tally> childs = new LinkedHashMap<>();
        List<ByteString> unread = new ArrayList<>();
        tallies.forEach((key, read) ->
                read.ifPresentOrElse(tally -> childs.put(new OrderRef(key), tally), () -> unread.add(key)));
        backlogs.divide(tx, half, childs);
        unread.forEach(key -> UnreadAtSplit.keep(tx, half, key));

        Stream.of(
                        Tables.ORDERS,
                        Tables.CLIENT_KEYS,
                        Tables.CLAIMS,
                        Tables.AWAITED_SHOPPERS,
                        Tables.SOUGHT_KEYS,
                        Tables.LATE_EVENTS,
                        Tables.WAITING_REFUNDS,
                        Tables.FAILED_REFUNDS,
                        Tables.ERASED_CUSTOMERS,
                        Tables.UNNOTED_ERASURES,
                        Tables.BEGUN_ERASURES,
                        Tables.COPY_NOTES,
                        Tables.DEPARTURES)
                .forEach(table -> half.dropByBucket(tx, table, ByteString.EMPTY));
        ResumedAges.divide(tx, half);
        KeyEpochs.divide(tx, half);
        RefusedKeys.divide(tx, half);
        feed.divide(tx);
        BulkJobs.divide(tx, half);
        if (half.isChild()) {
            RefusalFence.leapAhead(tx);
            Tables.REFUND_FAILURES.delete(tx, ByteString.EMPTY);
            ActionLog.leaveToParent(tx);
            Loans.leaveToParent(tx);
            RecoveryRow.change(tx, row -> row.getReportBuilder().clearFindings());
        }
    }
}
