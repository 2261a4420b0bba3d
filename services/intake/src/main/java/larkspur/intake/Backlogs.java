package larkspur.intake;

import larkspur.events.v1.Step;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Totals;
import larkspur.intake.v1.Verb;
import larkspur.rules.Cell;
import larkspur.rules.Transaction;

/** Counts a shard's unfinished orders, and holds them to its allowance: its even share of the limit, after {@link Loans}. */
final class Backlogs {
    private static final Cell<Totals> TOTALS = new Cell<>('t', Totals.getDefaultInstance());
    /** A job has at most this many orders on their way in a shard, so that new orders never queue behind a million. */
    private static final int JOB_WINDOW = 4096;
    /** A shard never lends the last part of its share, so it can take orders while those that borrowed are out of reach. */
    private static final int KEPT_PART = 20;
    /** One that has filled fast will go on so, and keeps this part of its backlog again for the orders that come between loans. */
    private static final int HEADROOM_PART = 32;

    enum Tally {
        PENDING,
        REPLAYING,
        STUCK_AT_PAYMENT,
        STUCK_AT_STOCK,
        STUCK_AT_SHIPPING,
        FINISHING,
        FINISHED
    }

    private final long clusterLimit;
    private final int shards;

    Backlogs(long clusterLimit, int shards) {
        this.clusterLimit = clusterLimit;
        this.shards = shards;
    }

    boolean isFull(Transaction tx) {
        return used(tx) >= allowance(tx);
    }

    /** The allowance that it could lend. */
    long spare(Transaction tx) {
        long used = used(tx);
        return allowance(tx) - Math.max(used + used / HEADROOM_PART, Math.ceilDiv(share(tx), KEPT_PART));
    }

    /** It borrows long before it is full, and after an outage until it has most of its share back. */
    boolean isShort(Transaction tx) {
        return spare(tx) < share(tx) * 3 / 4;
    }

    static void changeAllowance(Transaction tx, long change) {
        Totals totals = totals(tx);
        TOTALS.set(
                tx,
                totals.toBuilder()
                        .setNetBorrowed(totals.getNetBorrowed() + change)
                        .build());
    }

    /** Stuck orders count only while their provider is down. Captures and releases that are owed have a bound of their own. */
    private static long used(Transaction tx) {
        Totals totals = totals(tx);
        long unsettled = moving(totals)
                + whileDown(tx, Step.PAYMENT, totals.getStuckAtPayment())
                + whileDown(tx, Step.STOCK, totals.getStuckAtStock())
                + whileDown(tx, Step.SHIPPING, totals.getStuckAtShipping());
        return Math.max(unsettled, totals.getFinishing());
    }

    /** How many more orders a job may set moving now. It leaves half of the limit to new orders. */
    long roomForJob(Transaction tx, Verb verb) {
        Totals totals = totals(tx);
        long half = Math.ceilDiv(Math.min(share(tx), allowance(tx)), 2);
        return verb == Verb.REPLAY
                ? Math.min(JOB_WINDOW - totals.getReplaying(), half - Math.max(moving(totals), totals.getFinishing()))
                : Math.min(JOB_WINDOW * 4L, half) - totals.getFinishing();
    }

    Backlog.Builder report(Transaction tx) {
        Totals totals = totals(tx);
        long stuck = totals.getStuckAtPayment() + totals.getStuckAtStock() + totals.getStuckAtShipping();
        return Backlog.newBuilder()
                .setMoving(moving(totals))
                .setStuck(stuck)
                .setFinishing(totals.getFinishing())
                .setLimit(share(tx))
                .setAccepted(totals.getAccepted())
                .setSettled(totals.getAccepted() - moving(totals) - stuck)
                .setDeadLetters(DeadLetters.count(tx, DeadLetterFilter.getDefaultInstance()));
    }

    /** Counts a new pending order, and returns its stamp. */
    static long countAccepted(Transaction tx) {
        Totals totals = totals(tx);
        long stamp = Stamps.next(totals.getLastStamp(), tx.wallMillis(), tx.random());
        Totals.Builder next = totals.toBuilder().setLastStamp(stamp).setAccepted(totals.getAccepted() + 1);
        TOTALS.set(tx, add(next, Tally.PENDING, 1).build());
        return stamp;
    }

    static long accepted(Transaction tx) {
        return totals(tx).getAccepted();
    }

    /** It is final, nothing is owed on it, and no operator is needed. */
    static boolean isFinished(OrderState order) {
        return tally(order) == Tally.FINISHED && order.letters.isEmpty() && order.holdExpiresAt == 0;
    }

    static void recount(Transaction tx, Tally from, Tally to) {
        if (from != to) {
            TOTALS.set(tx, add(add(totals(tx).toBuilder(), from, -1), to, 1).build());
        }
    }

    private long allowance(Transaction tx) {
        return share(tx) + totals(tx).getNetBorrowed();
    }

    /** The first shards take one more each, so that the shares add up to the cluster's limit. */
    private long share(Transaction tx) {
        return clusterLimit / shards + (tx.shard() < clusterLimit % shards ? 1 : 0);
    }

    static Tally tally(OrderState order) {
        return switch (order.status) {
            case PENDING -> Tally.PENDING;
            case REPLAYING -> Tally.REPLAYING;
            case STUCK ->
                switch (order.step) {
                    case PAYMENT -> Tally.STUCK_AT_PAYMENT;
                    case STOCK -> Tally.STUCK_AT_STOCK;
                    case SHIPPING, DONE, UNRECOGNIZED -> Tally.STUCK_AT_SHIPPING;
                };
            case CONFIRMED -> finishing(order, order.charge == Charge.CHARGING);
            case REJECTED, CANCELLED, UNRECOGNIZED -> finishing(order, order.hold != Hold.NONE);
        };
    }

    /** What waits for an operator, or was dismissed by one, is not on its way. */
    private static Tally finishing(OrderState order, boolean owed) {
        return owed && order.letters.isEmpty() && !order.dismissed ? Tally.FINISHING : Tally.FINISHED;
    }

    private static Totals.Builder add(Totals.Builder totals, Tally tally, int delta) {
        return switch (tally) {
            case PENDING -> totals.setPending(totals.getPending() + delta);
            case REPLAYING -> totals.setReplaying(totals.getReplaying() + delta);
            case STUCK_AT_PAYMENT -> totals.setStuckAtPayment(totals.getStuckAtPayment() + delta);
            case STUCK_AT_STOCK -> totals.setStuckAtStock(totals.getStuckAtStock() + delta);
            case STUCK_AT_SHIPPING -> totals.setStuckAtShipping(totals.getStuckAtShipping() + delta);
            case FINISHING -> totals.setFinishing(totals.getFinishing() + delta);
            case FINISHED -> totals;
        };
    }

    private static long whileDown(Transaction tx, Step step, long stuck) {
        return stuck > 0 && Attempts.isDown(tx, step) ? stuck : 0;
    }

    private static long moving(Totals totals) {
        return totals.getPending() + totals.getReplaying();
    }

    private static Totals totals(Transaction tx) {
        return TOTALS.get(tx);
    }
}
