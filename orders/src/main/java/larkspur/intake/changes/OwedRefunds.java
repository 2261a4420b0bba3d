package larkspur.intake.changes;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import larkspur.events.v1.LineUnits;
import larkspur.events.v1.Refund;

/**
 * What an order's failed refunds still owe its customer. A request doesn't say whether it tries a failed refund again, so that is read
 * from its time, its lines and its amount. A retry takes the debt over, and owes it in turn if it fails too.
 */
public final class OwedRefunds {
    private OwedRefunds() {}

    /** By the failed refund's id, without those that owe nothing. The refunds are in the order in which they were asked for. */
    public static Map<String, Long> of(List<Refund> refunds, long total) {
        Map<Refund, Long> debts = new LinkedHashMap<>();
        long refundable = total;
        for (Refund refund : refunds) {
            takeOver(debts, refund);
            if (refund.getStatus() == Refund.Status.FAILED) {
                debts.put(refund, refund.getAmount());
            } else {
                refundable -= refund.getAmount();
            }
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

    private static void takeOver(Map<Refund, Long> debts, Refund later) {
        long left = later.getAmount();
        List<Map.Entry<Refund, Long>> retried = debts.entrySet().stream()
                .filter(debt -> retries(later, debt.getKey(), debt.getValue()))
                .sorted(Comparator.comparing(debt -> debt.getValue() != later.getAmount()))
                .toList();
        for (Map.Entry<Refund, Long> debt : retried) {
            long taken = Math.min(left, debt.getValue());
            debt.setValue(debt.getValue() - taken);
            left -= taken;
        }
    }

    private static boolean retries(Refund later, Refund failed, long owed) {
        // A restore can lose either time, which is then 0.
        if (later.getRequestedAt() != 0 && later.getRequestedAt() < failed.getSettledAt()) {
            return false;
        }
        if (later.getLinesList().isEmpty() != failed.getLinesList().isEmpty()) {
            return later.getAmount() == owed;
        }
        List<Integer> lines =
                failed.getLinesList().stream().map(LineUnits::getLine).toList();
        return lines.isEmpty() || later.getLinesList().stream().anyMatch(units -> lines.contains(units.getLine()));
    }
}
