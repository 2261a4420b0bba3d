package larkspur.intake;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.backlog.Loans;
import larkspur.intake.backlog.ResumedAges;
import larkspur.intake.backlog.UnreadAtSplit;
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
import larkspur.spi.Half;
import larkspur.spi.RecoveryRow;
import larkspur.spi.Rows;
import larkspur.spi.Transaction;
import larkspur.spi.v1.StoredRecovery;

/**
 * Divides intake's rows between the halves of a split. Finished orders and their keys go by range, unread. Open work is read in one transaction,
 * so a split waits until there is little. The archive's slices stay whole in both halves, each of which looks up only its own keys.
 */
final class IntakeSplit {
    /** Of each kind. Dividing so many takes a few hundredths of a second. */
    private static final int MOST_ROWS_READ = 10_000;

    private IntakeSplit() {}

    /** One that can't be read may be. */
    static boolean isOpen(Rows rows, ByteString order) {
        return StoredOrder.tallyOfRow(rows, order)
                .map(tally -> tally != Tally.FINISHED)
                .orElse(true);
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

    static void divide(Transaction tx, Half half, Set<ByteString> openInChild, Backlogs backlogs) {
        // An order that is not finished has a call or an event outstanding, a dead letter, or a check that it waits
        // for.
        Set<ByteString> open = new LinkedHashSet<>(openInChild);
        open.addAll(DeadLetters.divide(tx, half));
        Map<OrderRef, Tally> childs = new LinkedHashMap<>();
        List<ByteString> unread = new ArrayList<>();
        open.stream()
                .filter(half::goesToChild)
                .forEach(key -> StoredOrder.tallyOfRow(tx, key)
                        .ifPresentOrElse(tally -> childs.put(new OrderRef(key), tally), () -> unread.add(key)));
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
        FeedOutbox.divide(tx, half);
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
