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
import java.util.stream.Stream;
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
        // These are certain, so they go first. What they leave shows which debt another refund has paid, even if a
        // restore has lost the times.
        for (Refund refund : byTime) {
            if (refund.getRetryOf().getIdsCount() == 1) {
                takeOver(
                        debts,
                        refund.getAmount(),
                        failed -> failed.getId().equals(refund.getRetryOf().getIds(0)));
            }
        }
        Set<Refund> earlier = new HashSet<>();
        for (Refund refund : byTime) {
            List<String> retried = refund.getRetryOf().getIdsList();
            if (retried.isEmpty()) {
                Map<Integer, Long> again = namedAgain(refund, named, ordered);
                if (!again.isEmpty()) {
                    Predicate<Refund> possible = failed -> earlier.contains(failed)
                            && failed.getLinesList().stream().anyMatch(units -> again.containsKey(units.getLine()));
                    // A refund that came back only later was not meant, if another was owed by then.
                    Predicate<Refund> likely = possible.and(
                            failed -> debts.getOrDefault(failed, 0L) > 0 && hadFailedBefore(failed, refund));
                    takeOver(
                            debts,
                            shareOf(again, refund, ordered),
                            debts.keySet().stream().anyMatch(likely) ? likely : possible);
                }
                refund.getLinesList()
                        .forEach(units -> named.merge(units.getLine(), (long) units.getQuantity(), Long::sum));
            } else if (retried.size() > 1) {
                takeOver(debts, refund.getAmount(), failed -> retried.contains(failed.getId()));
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

    private static void takeOver(Map<Refund, Long> debts, long amount, Predicate<Refund> isRetried) {
        long left = amount;
        List<Map.Entry<Refund, Long>> retried = debts.entrySet().stream()
                .filter(debt -> isRetried.test(debt.getKey()))
                .sorted(Comparator.comparing(debt -> debt.getValue() != amount))
                .toList();
        for (Map.Entry<Refund, Long> debt : retried) {
            long taken = Math.min(left, debt.getValue());
            debt.setValue(debt.getValue() - taken);
            left -= taken;
        }
    }

    /** The refund's units that can only be some which earlier refunds have named, by line. Of lines that a restore has lost, nothing is known. */
    private static Map<Integer, Long> namedAgain(Refund refund, Map<Integer, Long> named, PackedBasket ordered) {
        Map<Integer, Long> again = new HashMap<>();
        for (LineUnits units : refund.getLinesList()) {
            if (units.getLine() >= ordered.lines()) {
                return Map.of();
            }
            long unnamed = Math.max(0, ordered.quantity(units.getLine()) - named.getOrDefault(units.getLine(), 0L));
            if (units.getQuantity() > unnamed) {
                again.put(units.getLine(), units.getQuantity() - unnamed);
            }
        }
        return again;
    }

    /** The part of a refund's amount that falls on some of its units, by their prices. Free units share it evenly. */
    private static long shareOf(Map<Integer, Long> some, Refund refund, PackedBasket ordered) {
        Map<Integer, Long> all = LineCounts.byLine(Stream.of(refund.getLinesList()));
        return Math.round(refund.getAmount() * (worthOf(some, ordered) / worthOf(all, ordered)));
    }

    private static double worthOf(Map<Integer, Long> units, PackedBasket ordered) {
        return units.entrySet().stream()
                .mapToDouble(line -> (double) line.getValue() * Math.max(1, ordered.unitPrice(line.getKey())))
                .sum();
    }

    private static boolean hadFailedBefore(Refund failed, Refund later) {
        return failed.getSettledAt() != 0 && failed.getSettledAt() <= later.getRequestedAt();
    }
}
