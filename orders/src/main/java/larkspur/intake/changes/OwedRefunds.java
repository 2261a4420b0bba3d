package larkspur.intake.changes;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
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
        Debts debts = new Debts();
        long refundable = total;
        for (Refund refund : byTime) {
            if (refund.getStatus() == Refund.Status.FAILED) {
                debts.add(refund.getId(), refund.getAmount());
            } else {
                refundable -= refund.getAmount();
            }
        }
        RefundedUnits families = new RefundedUnits(refunds);
        Map<Integer, List<Refund>> failedByLine = new HashMap<>();
        Map<Integer, Map<String, Long>> partsByLine = new HashMap<>();
        for (Refund refund : byTime) {
            List<String> retried = refund.getRetryOf().getIdsList();
            if (retried.isEmpty()) {
                // Only the units that earlier refunds must have named too can pay a debt.
                IntToLongFunction unnamed = line -> Math.max(0, ordered.quantity(line) - named.getOrDefault(line, 0L));
                sharesOf(refund, unnamed, ordered)
                        .forEach((line, share) -> pay(
                                debts,
                                refund,
                                share,
                                failedByLine.getOrDefault(line, List.of()),
                                partsByLine.getOrDefault(line, Map.of())));
                refund.getLinesList()
                        .forEach(units -> named.merge(units.getLine(), (long) units.getQuantity(), Long::sum));
            } else {
                debts.payNamed(
                        refund.getAmount(),
                        debts.open().keySet().stream().filter(retried::contains).toList());
            }
            if (refund.getStatus() == Refund.Status.FAILED) {
                Map<Integer, Long> parts = sharesOf(refund, _ -> 0, ordered);
                for (int line : families.linesOf(refund)) {
                    failedByLine.computeIfAbsent(line, _ -> new ArrayList<>()).add(refund);
                    partsByLine
                            .computeIfAbsent(line, _ -> new HashMap<>())
                            .put(refund.getId(), parts.getOrDefault(line, parts.isEmpty() ? refund.getAmount() : 0));
                }
            }
        }
        Map<String, Long> owed = new LinkedHashMap<>();
        for (Map.Entry<String, Long> debt : debts.open().entrySet()) {
            long amount = Math.min(debt.getValue(), refundable);
            if (amount > 0) {
                owed.put(debt.getKey(), amount);
                refundable -= amount;
            }
        }
        return owed;
    }

    static Map<String, Long> of(StoredOrder order, List<Refund> refunds) {
        return of(refunds, order.state().total, () -> Amendments.basketOf(order));
    }

    private static void pay(Debts debts, Refund later, long amount, List<Refund> failed, Map<String, Long> parts) {
        List<String> possible = failed.stream().map(Refund::getId).toList();
        // A refund that came back only later was not meant, if another was owed by then.
        List<String> likely = failed.stream()
                .filter(each -> debts.open().getOrDefault(each.getId(), 0L) > 0 && hadFailedBefore(each, later))
                .map(Refund::getId)
                .toList();
        debts.payLikely(amount, likely.isEmpty() ? possible : likely, possible, parts);
    }

    /**
     * By line, the part of a refund's amount that falls on its units, without so many of each line. The units share the amount by their
     * prices. Of lines that a restore has lost, nothing is known.
     */
    private static Map<Integer, Long> sharesOf(Refund refund, IntToLongFunction without, PackedBasket ordered) {
        if (refund.getLinesList().stream().anyMatch(units -> units.getLine() >= ordered.lines())) {
            return Map.of();
        }
        double whole = refund.getLinesList().stream()
                .mapToDouble(units -> worthOf(units.getLine(), units.getQuantity(), ordered))
                .sum();
        Map<Integer, Long> shares = new TreeMap<>();
        double worth = 0;
        long shared = 0;
        for (LineUnits units : refund.getLinesList()) {
            int line = units.getLine();
            long counted = units.getQuantity() - without.applyAsLong(line);
            if (counted > 0) {
                // Only the running sum is rounded, so that no cent is lost between the lines.
                worth += worthOf(line, counted, ordered);
                long share = Math.round(refund.getAmount() * (worth / whole)) - shared;
                shares.put(line, share);
                shared += share;
            }
        }
        return shares;
    }

    /** Free units count a little, so that a refund of nothing else has a worth. */
    private static double worthOf(int line, long units, PackedBasket ordered) {
        return (double) units * Math.max(1, ordered.unitPrice(line));
    }

    private static boolean hadFailedBefore(Refund failed, Refund later) {
        return failed.getSettledAt() != 0 && failed.getSettledAt() <= later.getRequestedAt();
    }
}
