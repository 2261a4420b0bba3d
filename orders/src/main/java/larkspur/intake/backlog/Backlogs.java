package larkspur.intake.backlog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import larkspur.events.OrderRef;
import larkspur.events.v1.Step;
import larkspur.intake.orders.Tally;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.OrderCounts;
import larkspur.intake.v1.Totals;
import larkspur.intake.v1.Verb;
import larkspur.spi.Half;
import larkspur.spi.Transaction;

/**
 * Counts a shard's unfinished orders, and holds them to its allowance: its even share of the limit, after {@link Loans}. The {@link
 * LimitAudit} says which limit that is, and whether the allowance may be used.
 */
public final class Backlogs {
    /** A job has at most this many orders on their way in a shard, so that new orders never queue behind a million. */
    private static final int JOB_WINDOW = 4096;
    /** A shard keeps the last part of its share, so it can take orders while those that borrowed are out of reach. */
    private static final int KEPT_PART = 20;
    /** One that has filled fast will go on so, and keeps this part of its backlog again for the orders that come between loans. */
    private static final int HEADROOM_PART = 32;

    /** Loans even out only roughly, so a shard stops asking when it lacks no more than this part of its share. */
    private static final int FORGONE_PART = 64;

    /** Timeouts set only so many of a shard's orders going at once, so that they form no queue at a slow provider. */
    private static final int TIMEOUT_WINDOW = 1024;

    /** In a round while the window is full, which passes alone can do. A shard then has ten rounds a second. */
    private static final int FEWEST_TIMEOUTS = 10;

    /** A round of timeouts can make up for so many, which is over 4,000 a second on a node. */
    private static final int MOST_NEWLY_WAITING = 50;

    /** Every commit of an order writes these, so it keeps only as many as a shard has replicas. */
    private static final int EARLIER_TAKERS = 3;

    /** It allows for a kilobyte for each waiting order on each of its three nodes. */
    public static final long DEFAULT_WAITING_LIMIT = 20_000_000;

    public final LimitAudit audit;
    private long waitingLimit = DEFAULT_WAITING_LIMIT;

    public Backlogs(long clusterLimit) {
        this.audit = new LimitAudit(clusterLimit);
    }

    /** Whether new orders are refused. While an audit is due, only the audit can tell whether the cluster's backlog is at its limit. */
    public boolean isFull(Transaction tx) {
        return audit.isDue(tx) ? audit.hasFoundBacklogFull(tx) : unused(tx) <= 0;
    }

    /** The allowance that the shard must borrow before an audit can pass. */
    long owed(Transaction tx) {
        return audit.isDue(tx) ? Math.max(0, -unused(tx)) : 0;
    }

    /** The allowance that no order takes up, the kept part included. */
    long unused(Transaction tx) {
        return allowance(tx) - used(tx);
    }

    private long kept(Transaction tx) {
        return Math.ceilDiv(share(tx), KEPT_PART);
    }

    /** The allowance that it could lend. */
    long spare(Transaction tx) {
        long used = used(tx);
        return allowance(tx) - Math.max(used + used / HEADROOM_PART, kept(tx));
    }

    /** Whether the shard should borrow more of the backlog limit, which it does long before it is full. */
    boolean isShort(Transaction tx) {
        return isLittle(tx, spare(tx));
    }

    /** Whether a shard that can spare so much is short. */
    boolean isLittle(Transaction tx, long spare) {
        return spare < share(tx) * 3 / 4;
    }

    /** Then it borrows although it is not short: what an idle borrower keeps would be out of reach if that one went down. */
    boolean lacksItsShare(Transaction tx) {
        return allowance(tx) < share(tx) - share(tx) / FORGONE_PART;
    }

    static void changeAllowance(Transaction tx, long change) {
        Totals totals = totals(tx);
        Tables.TOTALS.set(
                tx,
                totals.toBuilder()
                        .setNetBorrowed(totals.getNetBorrowed() + change)
                        .build());
    }

    /** Stuck orders count only while their provider is down. Captures and releases that are owed have a bound of their own. */
    static long used(Transaction tx) {
        Totals totals = totals(tx);
        long unsettled = moving(totals)
                + whileDown(tx, Step.PAYMENT, totals.getStuckAtPayment())
                + whileDown(tx, Step.STOCK, totals.getStuckAtStock())
                + whileDown(tx, Step.SHIPPING, totals.getStuckAtShipping());
        return Math.max(unsettled, totals.getFinishing());
    }

    /** How many more orders a job may set moving now. It leaves half of the limit to new orders. */
    public long roomForJob(Transaction tx, Verb verb) {
        Totals totals = totals(tx);
        long half = Math.ceilDiv(Math.min(share(tx), allowance(tx)), 2);
        return verb == Verb.REPLAY
                ? Math.min(JOB_WINDOW - totals.getReplaying(), half - Math.max(moving(totals), totals.getFinishing()))
                : Math.min(JOB_WINDOW * 4L, half) - totals.getFinishing();
    }

    /** How many waiting orders' timeouts may be handled now. New orders come first, and keep half of the limit. */
    public int roomForTimeouts(Transaction tx) {
        Totals totals = totals(tx);
        long busy = moving(totals) + totals.getFinishing();
        long room =
                Math.ceilDiv(Math.min(share(tx), allowance(tx)), 2) - Math.max(moving(totals), totals.getFinishing());
        // A sale has fewer orders finishing than pending, so the rest have come out of waits.
        long woken =
                totals.getResumed() + totals.getReplaying() + Math.max(0, totals.getFinishing() - totals.getPending());
        // A shard that has lent all of its allowance still takes them one at a time.
        return Math.clamp(room, busy == 0 ? 1 : 0, Math.clamp(TIMEOUT_WINDOW - woken, FEWEST_TIMEOUTS, TIMEOUT_WINDOW));
    }

    /** Each order that begins to wait lets one time out, however busy the node is. A shop whose orders all wait would otherwise fall ever further behind. */
    public static int timeoutsOwed(Transaction tx) {
        return totals(tx).getNewlyWaiting();
    }

    public void setWaitingLimit(long clusterLimit) {
        waitingLimit = clusterLimit;
    }

    /** The limit only guards the disks, so each shard keeps to its even share, and none borrows. */
    public boolean areWaitsFull(Transaction tx) {
        return waiting(tx) >= Math.max(Math.min(1, waitingLimit), tx.range().partOf(waitingLimit));
    }

    /** Whether any order is in a wait, or may be about to leave one. */
    public static boolean mayHaveTimers(Transaction tx) {
        Totals totals = totals(tx);
        return totals.getWaiting() + totals.getResumed() + totals.getReplaying() > 0;
    }

    public static long waiting(Transaction tx) {
        return totals(tx).getWaiting();
    }

    public Backlog.Builder report(Transaction tx) {
        Totals totals = totals(tx);
        long stuck = totals.getStuckAtPayment() + totals.getStuckAtStock() + totals.getStuckAtShipping();
        return Backlog.newBuilder()
                .setMoving(moving(totals))
                .setReplaying(totals.getReplaying())
                .setStuck(stuck)
                .setFinishing(totals.getFinishing())
                .setLimit(share(tx) + owed(tx))
                .setConfiguredLimit(share(tx))
                .setAccepted(totals.getAccepted())
                .setWaiting(totals.getWaiting())
                .setSettled(totals.getAccepted() - moving(totals) - stuck - totals.getWaiting());
    }

    /** The stamp of the order that was accepted last. */
    public static long lastStamp(Transaction tx) {
        return totals(tx).getLastStamp();
    }

    /** Counts a new pending order. */
    public static void countAccepted(Transaction tx, long stamp) {
        Totals totals = totals(tx);
        Totals.Builder next = totals.toBuilder()
                .setLastStamp(Math.max(totals.getLastStamp(), stamp))
                .setAccepted(totals.getAccepted() + 1)
                .setUncountedAccepted(totals.getUncountedAccepted() + 1);
        Tables.TOTALS.set(tx, add(next, Tally.PENDING, 1).build());
    }

    public static long accepted(Transaction tx) {
        return totals(tx).getAccepted();
    }

    public static void recount(Transaction tx, long stamp, Tally from, Tally to) {
        if (from != to) {
            Totals.Builder next = add(add(totals(tx).toBuilder(), from, -1), to, 1);
            if (from == Tally.PENDING) {
                PendingAges.leave(next, stamp);
            }
            if (isSettled(to) && !isSettled(from)) {
                next.setUncountedSettled(next.getUncountedSettled() + 1);
            }
            Tables.TOTALS.set(tx, next.build());
        }
    }

    /**
     * Each order is handed to one process's metrics, whichever leads by then. A process that has not counted all that it was
     * handed is told that again and gets no more, so no answer that is lost takes a count with it.
     */
    public static OrderCounts takeUncounted(Transaction tx, OrderCounts counted) {
        Totals totals = totals(tx);
        Map<Boolean, List<OrderCounts>> isOwn = totals.getHandedList().stream()
                .collect(Collectors.partitioningBy(each -> each.getProcess() == counted.getProcess()));
        OrderCounts before =
                isOwn.getOrDefault(true, List.of()).stream().findFirst().orElse(counted);
        if (!before.equals(counted)
                || totals.getUncountedAccepted() + totals.getUncountedSettled() + totals.getUncountedSetbacksCount()
                        == 0) {
            return before;
        }
        OrderCounts handed = before.toBuilder()
                .setAccepted(before.getAccepted() + totals.getUncountedAccepted())
                .setSettled(before.getSettled() + totals.getUncountedSettled())
                .clearSetbacks()
                .addAllSetbacks(Setbacks.sum(before.getSetbacksList(), totals.getUncountedSetbacksList()))
                .build();
        Totals.Builder next = totals.toBuilder()
                .clearUncountedAccepted()
                .clearUncountedSettled()
                .clearUncountedSetbacks()
                .clearHanded()
                .addHanded(handed);
        isOwn.getOrDefault(false, List.of()).stream().limit(EARLIER_TAKERS).forEach(next::addHanded);
        Tables.TOTALS.set(tx, next.build());
        return handed;
    }

    /**
     * Divides the counts so that the halves add up to the whole. Which of them has how many finished orders is not known, so each takes half.
     *
     * @param childs the open orders of the upper half
     */
    public void divide(Transaction tx, Half half, Map<OrderRef, Tally> childs) {
        Totals whole = totals(tx);
        Totals.Builder parent = whole.toBuilder();
        Totals.Builder child = Totals.newBuilder()
                .setLastStamp(whole.getLastStamp())
                .setRetryBudgetMillis(whole.getRetryBudgetMillis())
                .setHoldsLapsedThrough(whole.getHoldsLapsedThrough())
                .setHoldsUntimedThrough(whole.getHoldsUntimedThrough())
                .setAccepted(report(tx).getSettled() / 2);
        List<Long> pendingStamps = new ArrayList<>();
        childs.forEach((order, tally) -> {
            if (tally == Tally.WAITING) {
                return;
            }
            add(parent, tally, -1);
            add(child, tally, 1).setAccepted(child.getAccepted() + (isSettled(tally) ? 0 : 1));
            if (tally == Tally.PENDING) {
                pendingStamps.add(order.stamp());
            }
        });
        long waiting = whole.getWaiting() == 0 ? 0 : WaitingCounts.divide(tx, half);
        parent.setWaiting(whole.getWaiting() - waiting);
        child.setWaiting(waiting).setAccepted(child.getAccepted() + waiting);
        parent.setAccepted(whole.getAccepted() - child.getAccepted());
        PendingAges.move(parent, child, pendingStamps);

        long limit = audit.current(tx).getLimit();
        long parentsShare = half.whole().lowerHalf().partOf(limit);
        long childsShare = half.whole().upperHalf().partOf(limit);
        // The half that has more pending orders than its share borrows from the other. No other orders count here,
        // since they may be past the allowance, and would get one half more than the whole had.
        long parentsSpare = parentsShare + whole.getNetBorrowed() - parent.getPending();
        child.setNetBorrowed(Math.max(child.getPending() - childsShare, Math.min(0, parentsSpare)));
        parent.setNetBorrowed(whole.getNetBorrowed() - child.getNetBorrowed());
        parent.clearShare();
        Tables.TOTALS.set(tx, (half.isChild() ? child : parent).build());
    }

    /** Does for one order what {@link #divide} could not. The change is 1 in the child, and -1 in the parent. */
    static void countLate(Transaction tx, OrderRef order, Tally tally, int change) {
        if (tally != Tally.WAITING) {
            Totals.Builder next = add(totals(tx).toBuilder(), tally, change);
            if (tally == Tally.PENDING && change < 0) {
                PendingAges.leave(next, order.stamp());
            }
            Tables.TOTALS.set(
                    tx,
                    next.setAccepted(next.getAccepted() + (isSettled(tally) ? 0 : change))
                            .build());
        }
    }

    private static boolean isSettled(Tally tally) {
        return tally == Tally.FINISHING || tally == Tally.FINISHED;
    }

    long allowance(Transaction tx) {
        return share(tx) + totals(tx).getNetBorrowed();
    }

    long share(Transaction tx) {
        return tx.range().partOf(audit.current(tx).getLimit());
    }

    private static Totals.Builder add(Totals.Builder totals, Tally tally, int delta) {
        return switch (tally) {
            case PENDING -> totals.setPending(totals.getPending() + delta);
            case REPLAYING -> totals.setReplaying(totals.getReplaying() + delta);
            case WAITING ->
                totals.setWaiting(totals.getWaiting() + delta)
                        .setNewlyWaiting(Math.clamp(totals.getNewlyWaiting() + delta, 0, MOST_NEWLY_WAITING));
            case RESUMED -> totals.setResumed(totals.getResumed() + delta);
            case STUCK_AT_PAYMENT -> totals.setStuckAtPayment(totals.getStuckAtPayment() + delta);
            case STUCK_AT_STOCK -> totals.setStuckAtStock(totals.getStuckAtStock() + delta);
            case STUCK_AT_SHIPPING -> totals.setStuckAtShipping(totals.getStuckAtShipping() + delta);
            case FINISHING -> totals.setFinishing(totals.getFinishing() + delta);
            case FINISHED -> totals;
        };
    }

    private static long whileDown(Transaction tx, Step step, long stuck) {
        return stuck > 0 && Tables.OUTAGE_CLOCKS.get(step.getNumber()).get(tx).getDown() ? stuck : 0;
    }

    private static long moving(Totals totals) {
        return totals.getPending() + totals.getReplaying() + totals.getResumed();
    }

    private static Totals totals(Transaction tx) {
        return Tables.TOTALS.get(tx);
    }
}
