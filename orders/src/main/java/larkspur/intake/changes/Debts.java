package larkspur.intake.changes;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What failed refunds owe, by their ids, and which later refund has paid how much of each. */
final class Debts {
    /** An amount that may be for any of these debts. */
    private record Payment(int number, List<String> possible) {}

    private final Map<String, Long> open = new LinkedHashMap<>();
    private final Map<String, Map<Payment, Long>> paid = new HashMap<>();
    private int payments;

    void add(String id, long amount) {
        open.put(id, amount);
    }

    /** In the order in which they were added. */
    Map<String, Long> open() {
        return open;
    }

    /** For a refund that is only inferred to be a retry. It pays the likely debts, unless a later one shows that it was for others. */
    void payLikely(long amount, List<String> likely, List<String> possible, Map<String, Long> partsForItsLine) {
        Payment payment = new Payment(payments++, possible);
        long left = amount;
        // A debt may be for other lines too, whose refunds are still to come. So each first gets only its part for this
        // line.
        for (String debt : exactFirst(likely, amount)) {
            long taken = take(payment, Math.min(left, partsForItsLine.getOrDefault(debt, 0L)), List.of(debt));
            partsForItsLine.merge(debt, -taken, Long::sum);
            left -= taken;
        }
        take(payment, left, likely);
    }

    /** For a retry, which was taken only since its debts were owed. So if they look paid, an earlier refund was for other debts. */
    void payNamed(long amount, List<String> named) {
        place(new Payment(payments++, named), amount, new HashSet<>());
    }

    /** Returns how much has found a debt. */
    private long place(Payment payment, long amount, Set<String> searched) {
        long placed = take(payment, amount, payment.possible);
        for (String debt : payment.possible) {
            if (placed < amount && searched.add(debt)) {
                placed += displace(payment, amount - placed, debt, searched);
            }
        }
        return placed;
    }

    private long displace(Payment payment, long amount, String debt, Set<String> searched) {
        Map<Payment, Long> payers = payersOf(debt);
        long freed = 0;
        for (Payment other : List.copyOf(payers.keySet())) {
            long moved = place(other, Math.min(amount - freed, payers.getOrDefault(other, 0L)), searched);
            payers.merge(other, -moved, Long::sum);
            freed += moved;
        }
        payers.merge(payment, freed, Long::sum);
        return freed;
    }

    private List<String> exactFirst(List<String> debts, long amount) {
        return debts.stream()
                .sorted(Comparator.comparing(id -> open.getOrDefault(id, 0L) != amount))
                .toList();
    }

    private long take(Payment payment, long amount, List<String> debts) {
        long left = amount;
        for (String debt : exactFirst(debts, amount)) {
            long taken = Math.min(left, open.getOrDefault(debt, 0L));
            if (taken > 0) {
                open.merge(debt, -taken, Long::sum);
                payersOf(debt).merge(payment, taken, Long::sum);
                left -= taken;
            }
        }
        return amount - left;
    }

    private Map<Payment, Long> payersOf(String debt) {
        return paid.computeIfAbsent(debt, _ -> new LinkedHashMap<>());
    }
}
