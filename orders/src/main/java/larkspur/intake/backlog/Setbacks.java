package larkspur.intake.backlog;

import java.util.List;
import java.util.stream.IntStream;
import larkspur.events.v1.Reason;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Totals;
import larkspur.spi.Transaction;

/** Counts for the metrics how often orders have been rejected, cancelled or stuck, in a list with a place for each status and reason. */
public final class Setbacks {
    private static final List<Status> STATUSES = List.of(Status.REJECTED, Status.CANCELLED, Status.STUCK);

    private Setbacks() {}

    /** Call it when an order has taken this status. */
    public static void count(Transaction tx, Status status, Reason reason) {
        int kind = STATUSES.indexOf(status);
        if (kind >= 0) {
            int place = reason.getNumber() * STATUSES.size() + kind;
            Totals.Builder totals = Tables.TOTALS.get(tx).toBuilder();
            while (totals.getUncountedSetbacksCount() <= place) {
                totals.addUncountedSetbacks(0);
            }
            Tables.TOTALS.set(
                    tx,
                    totals.setUncountedSetbacks(place, totals.getUncountedSetbacks(place) + 1)
                            .build());
        }
    }

    public static Status statusAt(int place) {
        return STATUSES.get(place % STATUSES.size());
    }

    public static Reason reasonAt(int place) {
        Reason reason = Reason.forNumber(place / STATUSES.size());
        return reason == null ? Reason.UNRECOGNIZED : reason;
    }

    public static long at(List<Long> counts, int place) {
        return place < counts.size() ? counts.get(place) : 0;
    }

    static List<Long> sum(List<Long> one, List<Long> other) {
        return IntStream.range(0, Math.max(one.size(), other.size()))
                .mapToObj(place -> at(one, place) + at(other, place))
                .toList();
    }
}
