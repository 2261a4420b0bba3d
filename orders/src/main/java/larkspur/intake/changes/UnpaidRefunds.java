package larkspur.intake.changes;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import larkspur.events.OrderRef;
import larkspur.events.v1.Refund;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.RefundLists;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.ListUnpaidRefunds;
import larkspur.intake.v1.RefundFailures;
import larkspur.intake.v1.UnpaidRefund;
import larkspur.intake.v1.UnpaidRefundPage;
import larkspur.platform.Feature;
import larkspur.platform.FileAbsent;
import larkspur.spi.Table;
import larkspur.spi.Transaction;

/** Lists the refunds that wait and those that have failed and are still owed, so that an operator can find a customer who has not been paid. */
public final class UnpaidRefunds {
    private static final Duration FAILURE_LISTED_FOR = Duration.ofDays(30);

    /** Larkspur can't know when the customer has been paid by other means, so the health report names a failure only for this long. */
    private static final Duration FAILURE_REPORTED_FOR = Duration.ofHours(1);

    private static final long MINUTE_MILLIS = 60_000;

    /** Each failure looks at so many rows for ones that are too old, so the table is bounded without any upkeep. */
    private static final int SWEPT_BY_A_FAILURE = 4;

    /** Of rows that a page passes over. */
    private static final int MOST_ROWS = 2048;

    private UnpaidRefunds() {}

    /** Hears of every change to an order's refunds. */
    public static void follow(StoredOrder order, List<Refund> before, List<Refund> after) {
        Transaction tx = order.tx();
        if (!Feature.REFUND_LISTS.isOnAt(tx.clusterVersion())) {
            return;
        }
        for (Refund earlier : before) {
            if (RefundLists.isOpen(earlier)
                    && RefundLists.find(after, earlier.getId())
                            .filter(RefundLists::isOpen)
                            .isEmpty()) {
                Tables.WAITING_REFUNDS.delete(tx, keyOf(order, earlier));
            }
        }
        Map<String, Long> owedBefore = OwedRefunds.of(order, before);
        Map<String, Long> owed = OwedRefunds.of(order, after);
        for (Refund refund : after) {
            String id = refund.getId();
            if (RefundLists.isOpen(refund) && Tables.WAITING_REFUNDS.get(tx, keyOf(order, refund)) == null) {
                add(Tables.WAITING_REFUNDS, order, refund, refund.getAmount());
            } else if (hasFailed(refund)) {
                if (!owed.containsKey(id)) {
                    // An open refund may yet fail under a leader of release 0.6.0, which would not put the row back.
                    if (after.stream().noneMatch(RefundLists::isOpen)) {
                        Tables.FAILED_REFUNDS.delete(tx, keyOf(order, refund));
                    }
                } else if (!owed.get(id).equals(owedBefore.get(id))) {
                    add(Tables.FAILED_REFUNDS, order, refund, owed.get(id));
                }
                if (RefundLists.find(before, id)
                        .filter(UnpaidRefunds::hasFailed)
                        .isEmpty()) {
                    countFailure(tx);
                }
            }
        }
    }

    public static UnpaidRefundPage.Builder page(Transaction tx, ListUnpaidRefunds request) {
        UnpaidRefundPage.Builder page = UnpaidRefundPage.newBuilder()
                .setNext(OrderKeys.startOf(tx.range().end()));
        int[] rows = {0};
        (request.getFailed() ? Tables.FAILED_REFUNDS : Tables.WAITING_REFUNDS)
                .scan(tx, ByteString.EMPTY, request.getFrom(), (key, refund) -> {
                    if (page.getRefundsCount() == request.getLimit() || ++rows[0] > MOST_ROWS) {
                        page.setNext(key);
                        return false;
                    }
                    if (!request.getFailed() || !isTooOld(tx, refund)) {
                        page.addRefunds(refund);
                    }
                    return true;
                });
        if (request.getFailed()) {
            List<UnpaidRefund> owing = page.getRefundsList().stream()
                    .map(row -> row.toBuilder().setAmount(owedNow(tx, row)).build())
                    .filter(row -> row.getAmount() > 0)
                    .toList();
            page.clearRefunds().addAllRefunds(owing);
        }
        return page;
    }

    /** Release 0.6.0 leaves a row as it is when its refund is made again, so the order decides wherever it is at hand. */
    private static long owedNow(Transaction tx, UnpaidRefund row) {
        try {
            return StoredOrder.find(tx, new OrderRef(row.getOrder()))
                    .map(order -> OwedRefunds.of(order, order.state().refunds).getOrDefault(row.getId(), 0L))
                    .orElse(row.getAmount());
        } catch (FileAbsent _) {
            return row.getAmount();
        }
    }

    public static long recentFailures(Transaction tx) {
        return sumOf(recentIn(tx, Tables.REFUND_FAILURES.getOrEmpty(tx, ByteString.EMPTY)));
    }

    private static Map<Long, Long> recentIn(Transaction tx, RefundFailures failures) {
        Map<Long, Long> recent = new TreeMap<>(
                failures.getRecentCount() > 0
                        ? failures.getRecentMap()
                        : Map.of(failures.getLastMillis(), failures.getInARow()));
        recent.keySet().removeIf(millis -> tx.elapsedMillis() - millis >= FAILURE_REPORTED_FOR.toMillis());
        return recent;
    }

    private static long sumOf(Map<Long, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    private static void add(Table<UnpaidRefund> table, StoredOrder order, Refund refund, long amount) {
        long failedAt = hasFailed(refund) ? refund.getSettledAt() : 0;
        table.put(
                order.tx(),
                keyOf(order, refund),
                UnpaidRefund.newBuilder()
                        .setOrder(order.subject().key())
                        .setId(refund.getId())
                        .setAmount(amount)
                        .setCurrency(order.currency())
                        .setSince(failedAt == 0 ? order.tx().wallMillis() : failedAt)
                        .build());
    }

    private static void countFailure(Transaction tx) {
        RefundFailures before = Tables.REFUND_FAILURES.getOrEmpty(tx, ByteString.EMPTY);
        Map<Long, Long> recent = recentIn(tx, before);
        recent.merge(Math.ceilDiv(tx.elapsedMillis(), MINUTE_MILLIS) * MINUTE_MILLIS, 1L, Long::sum);
        RefundFailures.Builder after = RefundFailures.newBuilder()
                .putAllRecent(recent)
                .setInARow(sumOf(recent))
                .setLastMillis(tx.elapsedMillis());
        List<ByteString> old = new ArrayList<>();
        int[] rows = {0};
        Tables.FAILED_REFUNDS.scan(tx, ByteString.EMPTY, before.getSweptTo(), (key, refund) -> {
            if (++rows[0] > SWEPT_BY_A_FAILURE) {
                after.setSweptTo(key);
            } else if (isTooOld(tx, refund)) {
                old.add(key);
            }
            return rows[0] <= SWEPT_BY_A_FAILURE;
        });
        old.forEach(key -> Tables.FAILED_REFUNDS.delete(tx, key));
        Tables.REFUND_FAILURES.put(tx, ByteString.EMPTY, after.build());
    }

    private static boolean isTooOld(Transaction tx, UnpaidRefund refund) {
        return tx.wallMillis() - refund.getSince() > FAILURE_LISTED_FOR.toMillis();
    }

    private static boolean hasFailed(Refund refund) {
        return refund.getStatus() == Refund.Status.FAILED;
    }

    private static ByteString keyOf(StoredOrder order, Refund refund) {
        return order.subject().key().concat(refund.getIdBytes());
    }
}
