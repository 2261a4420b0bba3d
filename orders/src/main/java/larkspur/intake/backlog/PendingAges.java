package larkspur.intake.backlog;

import java.util.List;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Cohort;
import larkspur.intake.v1.Totals;
import larkspur.spi.Transaction;

/**
 * Tells how long a shard's oldest pending order has waited, with no index of orders by age. Every few seconds the orders that are
 * pending form a cohort, which is only a count. An order that settles sooner is in none, and costs nothing.
 */
public final class PendingAges {
    private static final long LEAST_PERIOD_MILLIS = 5000;

    /** The period is this part of the oldest age, so that an outage of a day makes only about 70 cohorts. */
    private static final int PERIODS_IN_AN_AGE = 8;

    private PendingAges() {}

    /** The result is short of the true age by one period at most. */
    public static long oldestMillis(Transaction tx) {
        Totals totals = Tables.TOTALS.get(tx);
        return totals.getCohortsCount() == 0 ? 0 : ageOf(tx, totals.getCohorts(0));
    }

    public static void formCohort(Transaction tx) {
        Totals totals = Tables.TOTALS.get(tx);
        long uncounted = totals.getPending()
                - totals.getCohortsList().stream().mapToLong(Cohort::getPending).sum();
        long period = Math.max(LEAST_PERIOD_MILLIS, oldestMillis(tx) / PERIODS_IN_AN_AGE);
        if (uncounted > 0 && tx.elapsedMillis() - totals.getLastCohortMillis() >= period) {
            Cohort.Builder cohort = Cohort.newBuilder()
                    .setLastStamp(totals.getLastStamp())
                    .setPending(uncounted)
                    .setSinceMillis(tx.elapsedMillis());
            Tables.TOTALS.set(
                    tx,
                    totals.toBuilder()
                            .addCohorts(cohort)
                            .setLastCohortMillis(tx.elapsedMillis())
                            .build());
        }
    }

    /** The order with this stamp is no longer pending. */
    static void leave(Totals.Builder totals, long stamp) {
        for (int place = 0; place < totals.getCohortsCount(); place++) {
            Cohort cohort = totals.getCohorts(place);
            if (stamp <= cohort.getLastStamp()) {
                if (cohort.getPending() == 1) {
                    totals.removeCohorts(place);
                } else {
                    totals.setCohorts(place, cohort.toBuilder().setPending(cohort.getPending() - 1));
                }
                return;
            }
        }
    }

    /** Hands the pending orders with these stamps to a shard that has no cohorts yet. They keep their ages. */
    static void move(Totals.Builder from, Totals.Builder to, List<Long> stamps) {
        long earlier = 0;
        for (Cohort cohort : from.getCohortsList()) {
            long through = stamps.stream()
                    .filter(stamp -> stamp <= cohort.getLastStamp())
                    .count();
            if (through > earlier) {
                to.addCohorts(cohort.toBuilder().setPending(through - earlier));
            }
            earlier = through;
        }
        stamps.forEach(stamp -> leave(from, stamp));
    }

    /** The clock slips back a little when the leader changes. */
    private static long ageOf(Transaction tx, Cohort cohort) {
        return Math.max(0, tx.elapsedMillis() - cohort.getSinceMillis());
    }
}
