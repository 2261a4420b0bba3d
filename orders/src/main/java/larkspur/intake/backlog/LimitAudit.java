package larkspur.intake.backlog;

import java.util.Optional;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.AuditVerdict;
import larkspur.intake.v1.AuditWanted;
import larkspur.intake.v1.LimitReset;
import larkspur.intake.v1.LoanBook;
import larkspur.intake.v1.ShardLimit;
import larkspur.intake.v1.Totals;
import larkspur.spi.Transaction;

/**
 * Keeps the backlog limit that a shard goes by, and knows whether the shard may use its allowance.
 *
 * <p>The shards' allowances add up to the limit. That bounds the backlog only while every shard's orders fit into its allowance, which
 * two things can break: a lower limit shrinks the allowances, and a restore can make a lender forget a loan. After either, a shard takes no
 * new order until an audit has asked every shard and found none in debt. Meanwhile the debtors borrow what they lack. All of this is
 * stored, so a change of leader forgets nothing. See journal/auditing-the-backlog-limit.md.
 */
public final class LimitAudit {
    /** Stands for a limit that the shard may have missed. */
    private static final long ANY_LIMIT = Long.MAX_VALUE;

    private long nodesLimit;
    private int nodesRevision;

    LimitAudit(long nodesLimit) {
        this.nodesLimit = nodesLimit;
    }

    /** Takes the setting as this node has it, and how often that has changed. */
    public void setLimit(long limit, int revision) {
        nodesLimit = limit;
        nodesRevision = revision;
    }

    /** Stores a change of the setting. Call it before the shard uses or lends any allowance, and before it answers an audit. */
    public void follow(Transaction tx) {
        ShardLimit current = current(tx);
        if (!current.equals(Tables.LOAN_BOOK.get(tx).getLimit())) {
            store(tx, current);
        }
        Totals totals = Tables.TOTALS.get(tx);
        if (totals.hasShare()) {
            Tables.TOTALS.set(tx, totals.toBuilder().clearShare().build());
            if (totals.getShare() > tx.range().partOf(current.getLimit())) {
                demand(tx);
            }
        }
    }

    /** Whether the shard must take no new order. */
    public boolean isDue(Transaction tx) {
        return isDue(current(tx)) || doubtsLoans(tx);
    }

    /** What a restored shard remembers of an earlier audit says nothing of the present backlog. */
    boolean hasFoundBacklogFull(Transaction tx) {
        return current(tx).getBacklogFull() && !doubtsLoans(tx);
    }

    /** Holds a request back until the audit may have passed. */
    public static void awaitVerdict(Transaction tx) {
        int timeline = tx.timeline();
        Tables.LOAN_BOOK.awaitChange(
                tx,
                book -> book.getTimeline() == timeline
                        && (!isDue(book.getLimit()) || book.getLimit().getBacklogFull()));
    }

    /** The later of the stored setting and the node's, since a new leader's node may not have heard of the last change. */
    ShardLimit current(Transaction tx) {
        LoanBook book = Tables.LOAN_BOOK.get(tx);
        ShardLimit stored = book.getLimit();
        if (book.hasLimit()
                && (nodesRevision < stored.getRevision()
                        || (nodesRevision == stored.getRevision() && nodesLimit == stored.getLimit()))) {
            return stored;
        }
        // A change that the shard has missed may have been a raise, under which other shards took more orders.
        boolean missedAChange = book.hasLimit() && nodesRevision > stored.getRevision() + 1;
        return changed(
                stored,
                nodesLimit,
                nodesRevision,
                missedAChange ? ANY_LIMIT : Math.max(stored.getHighestLimit(), nodesLimit));
    }

    /** Whether the shard has been recovered since its loans were last compared with the other shards'. */
    static boolean doubtsLoans(Transaction tx) {
        LoanBook book = Tables.LOAN_BOOK.get(tx);
        return book.getTimeline() != tx.timeline() || book.getUncheckedCount() > 0;
    }

    /** Makes a new audit due, whatever the limit is or becomes. */
    void demand(Transaction tx) {
        ShardLimit now = current(tx);
        store(tx, changed(now, now.getLimit(), now.getRevision(), ANY_LIMIT));
    }

    Optional<AuditWanted> wanted(Transaction tx) {
        ShardLimit now = current(tx);
        boolean nodeIsBehind = nodesRevision < now.getRevision();
        return isDue(tx) || nodeIsBehind
                ? Optional.of(AuditWanted.newBuilder()
                        .setLimit(now)
                        .setTimeline(tx.timeline())
                        .setLoansInDoubt(doubtsLoans(tx))
                        .setNodeIsBehind(nodeIsBehind)
                        .build())
                : Optional.empty();
    }

    void take(Transaction tx, AuditVerdict verdict) {
        ShardLimit now = current(tx);
        ShardLimit audited = verdict.getWanted().getLimit();
        if (!isDue(now)
                || audited.getSerial() != now.getSerial()
                || audited.getRevision() != now.getRevision()
                || verdict.getWanted().getTimeline() != tx.timeline()) {
            return;
        }
        ShardLimit next = verdict.getPassed()
                ? now.toBuilder()
                        .setHighestLimit(now.getLimit())
                        .clearBacklogFull()
                        .build()
                : now.toBuilder().setBacklogFull(verdict.getBacklogFull()).build();
        if (!next.equals(now)) {
            store(tx, next);
        }
    }

    void take(Transaction tx, LimitReset reset) {
        ShardLimit now = current(tx);
        if (now.getRevision() == reset.getReplacedRevision()) {
            store(tx, changed(now, reset.getLimit(), reset.getRevision(), ANY_LIMIT));
        }
    }

    private static boolean isDue(ShardLimit limit) {
        return limit.getHighestLimit() > limit.getLimit();
    }

    private static ShardLimit changed(ShardLimit before, long limit, int revision, long highestLimit) {
        return ShardLimit.newBuilder()
                .setLimit(limit)
                .setRevision(revision)
                .setHighestLimit(highestLimit)
                .setSerial(before.getSerial() + 1)
                .build();
    }

    private static void store(Transaction tx, ShardLimit limit) {
        Tables.LOAN_BOOK.set(
                tx, Tables.LOAN_BOOK.get(tx).toBuilder().setLimit(limit).build());
    }
}
