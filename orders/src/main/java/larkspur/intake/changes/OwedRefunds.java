package larkspur.intake.changes;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import larkspur.events.PackedBasket;
import larkspur.events.v1.LineUnits;
import larkspur.events.v1.Refund;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.waits.Amendments;

/**
 * The most that an order's failed refunds can still owe its customer. A debt falls by a refund that names it as the one that it tries again,
 * or where the order has no room for both, in its units or in its total. A retry takes the debt over, and owes it in turn if it fails too.
 */
public final class OwedRefunds {
    private OwedRefunds() {}

    /** By the failed refund's id, without those that owe nothing. The basket is the amended one, and is read only if a refund has failed. */
    public static Map<String, Long> of(List<Refund> refunds, long total, Supplier<ByteString> basket) {
        if (refunds.stream().noneMatch(refund -> refund.getStatus() == Refund.Status.FAILED)) {
            return Map.of();
        }
        PackedBasket ordered = PackedBasket.of(basket.get());
        Map<Integer, Long> named = new HashMap<>();
        // A recovery adds refunds in the order in which the provider lists them.
        List<Refund> byTime = refunds.stream()
                .sorted(Comparator.comparingLong(Refund::getRequestedAt))
                .toList();
        Map<Refund, Long> debts = new LinkedHashMap<>();
        long refundable = total;
        for (Refund refund : byTime) {
            if (refund.getStatus() == Refund.Status.FAILED) {
                debts.put(refund, refund.getAmount());
            } else {
                refundable -= refund.getAmount();
            }
        }
        Set<Refund> earlier = new HashSet<>();
        for (Refund refund : byTime) {
            List<String> retried = refund.getRetryOf().getIdsList();
            if (retried.isEmpty()) {
                if (namesNoNewUnit(refund, named, ordered)) {
                    Predicate<Refund> possible = failed -> earlier.contains(failed) && shareALine(refund, failed);
                    // A refund that came back only later was not meant, if another was owed by then.
                    Predicate<Refund> likely = possible.and(
                            failed -> debts.getOrDefault(failed, 0L) > 0 && hadFailedBefore(failed, refund));
                    takeOver(debts, refund, debts.keySet().stream().anyMatch(likely) ? likely : possible);
                }
                refund.getLinesList()
                        .forEach(units -> named.merge(units.getLine(), (long) units.getQuantity(), Long::sum));
            } else {
                takeOver(debts, refund, failed -> retried.contains(failed.getId()));
            }
            earlier.add(refund);
        }
        Map<String, Long> owed = new LinkedHashMap<>();
        for (Map.Entry<Refund, Long> debt : debts.entrySet()) {
            long amount = Math.min(debt.getValue(), refundable);
            if (amount > 0) {
                owed.put(debt.getKey().getId(), amount);
                refundable -= amount;
            }
        }
        return owed;
    }

    static Map<String, Long> of(StoredOrder order, List<Refund> refunds) {
        return of(refunds, order.state().total, () -> Amendments.basketOf(order));
    }

    private static void takeOver(Map<Refund, Long> debts, Refund later, Predicate<Refund> isRetried) {
        long left = later.getAmount();
        List<Map.Entry<Refund, Long>> retried = debts.entrySet().stream()
                .filter(debt -> isRetried.test(debt.getKey()))
                .sorted(Comparator.comparing(debt -> debt.getValue() != later.getAmount()))
                .toList();
        for (Map.Entry<Refund, Long> debt : retried) {
            long taken = Math.min(left, debt.getValue());
            debt.setValue(debt.getValue() - taken);
            left -= taken;
        }
    }

    /** A restore may have lost the order's lines, and then nothing is known of its units. */
    private static boolean namesNoNewUnit(Refund refund, Map<Integer, Long> named, PackedBasket ordered) {
        return refund.getLinesList().stream()
                .map(LineUnits::getLine)
                .allMatch(line -> line < ordered.lines() && named.getOrDefault(line, 0L) >= ordered.quantity(line));
    }

    private static boolean hadFailedBefore(Refund failed, Refund later) {
        return failed.getSettledAt() != 0 && failed.getSettledAt() <= later.getRequestedAt();
    }

    private static boolean shareALine(Refund later, Refund failed) {
        List<Integer> lines =
                failed.getLinesList().stream().map(LineUnits::getLine).toList();
        return later.getLinesList().stream().anyMatch(units -> lines.contains(units.getLine()));
    }
}
