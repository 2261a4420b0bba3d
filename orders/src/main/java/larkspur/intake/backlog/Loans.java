package larkspur.intake.backlog;

import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.AuditAnswer;
import larkspur.intake.v1.AuditStep;
import larkspur.intake.v1.AuditWanted;
import larkspur.intake.v1.Borrow;
import larkspur.intake.v1.Loan;
import larkspur.intake.v1.LoanBook;
import larkspur.intake.v1.LoanRepair;
import larkspur.intake.v1.Shortage;
import larkspur.spi.Transaction;

/**
 * Moves unused backlog allowance from one shard to another. Each side keeps the total that has ever passed between them. The
 * lender commits a higher total first, and the borrower only ever copies it. So whatever is lost, repeated or late, the
 * allowances never add up to more than the limit. Nothing is paid back: a lender borrows in its turn, until it has its share again.
 *
 * <p>A restore brings shards back from different moments, so one side of a loan may have forgotten it. The higher total is then the true
 * one. A recovered shard lends nothing until every shard has been told what the others remember.
 */
public final class Loans {

    /** Between two that are short, a loan of less than this part of what the lender can spare is not worth its two commits. */
    private static final int SMALLEST_PART = 16;

    /** A shard with more shares than this has emptied its usual lenders. Few can have so many, so few loan books grow long. */
    private static final int HOT_SHARES = 4;

    private final Backlogs backlogs;

    public Loans(Backlogs backlogs) {
        this.backlogs = backlogs;
    }

    /** Nothing unless the shard should borrow, or wants an audit. */
    public Optional<Shortage> shortage(Transaction tx) {
        Optional<AuditWanted> audit = backlogs.audit.wanted(tx);
        if (!backlogs.isShort(tx) && !backlogs.lacksItsShare(tx) && audit.isEmpty()) {
            return Optional.empty();
        }
        Shortage.Builder shortage = Shortage.newBuilder()
                .setShard(tx.shard())
                .setSpare(backlogs.spare(tx))
                .setOwed(backlogs.owed(tx))
                .setShare(backlogs.share(tx))
                .setAsksAll(backlogs.allowance(tx) <= 0 || backlogs.allowance(tx) > HOT_SHARES * backlogs.share(tx))
                .putAllBorrowed(Tables.LOAN_BOOK.get(tx).getBorrowedMap());
        audit.ifPresent(shortage::setAudit);
        return Optional.of(shortage.build());
    }

    /** Evens out what the two can spare. A borrower that has missed the last loan only hears of that one. */
    public Loan lend(Transaction tx, Borrow request) {
        backlogs.audit.follow(tx);
        int borrower = request.getBorrower();
        if (request.getBorrowed() > lentTo(tx, borrower)) {
            rememberLent(tx, borrower, request.getBorrowed());
        } else if (request.getBorrowed() == lentTo(tx, borrower) && !LimitAudit.doubtsLoans(tx)) {
            raiseLent(tx, borrower, request.getBorrowed() + offer(tx, request));
        }
        return Loan.newBuilder()
                .setLender(tx.shard())
                .setTotal(lentTo(tx, borrower))
                .build();
    }

    /** A lender with nothing to spare gives up even its kept part to a debtor, or an audit could fail although the backlog fits the limit. */
    private long offer(Transaction tx, Borrow request) {
        // The borrower is judged as if its share were as large as the lender's.
        long share = backlogs.share(tx);
        boolean alike = Math.abs(share - request.getShare()) <= 1 || request.getShare() == 0;
        long offer = evenOut(tx, request.getSpare() + (alike ? 0 : share - request.getShare()));
        return offer > 0 ? offer : Math.min(request.getOwed(), backlogs.unused(tx));
    }

    /** A shard that is not short always gives to one that is, so that after an outage no shard is left short. */
    private long evenOut(Transaction tx, long borrowersSpare) {
        long spare = backlogs.spare(tx);
        long half = Math.min(spare, (spare - borrowersSpare) / 2);
        if (!backlogs.isShort(tx)) {
            return Math.min(spare, Math.max(backlogs.isLittle(tx, borrowersSpare) ? 1 : 0, half));
        }
        return half < spare / SMALLEST_PART ? 0 : half;
    }

    public void take(Transaction tx, Loan loan) {
        raiseBorrowed(tx, loan.getLender(), loan.getTotal());
    }

    public AuditAnswer answer(Transaction tx, AuditStep step) {
        backlogs.audit.follow(tx);
        switch (step.getKindCase()) {
            case REPAIR -> repair(tx, step.getRepair());
            case VERDICT -> backlogs.audit.take(tx, step.getVerdict());
            case RESET -> backlogs.audit.take(tx, step.getReset());
            case READ_LOANS, KIND_NOT_SET -> {}
        }
        AuditAnswer.Builder answer =
                AuditAnswer.newBuilder().setLimit(backlogs.audit.current(tx)).setUsed(Backlogs.used(tx));
        if (step.hasReadLoans()) {
            LoanBook book = Tables.LOAN_BOOK.get(tx);
            answer.putAllLent(book.getLentMap()).putAllBorrowed(book.getBorrowedMap());
        }
        return answer.build();
    }

    /** The child of a split begins without loans, and with its parent's limit and any audit that is due. */
    public static void leaveToParent(Transaction tx) {
        Tables.LOAN_BOOK.set(
                tx,
                Tables.LOAN_BOOK.get(tx).toBuilder().clearLent().clearBorrowed().build());
    }

    private void repair(Transaction tx, LoanRepair repair) {
        repair.getLentMap().forEach((borrower, total) -> rememberLent(tx, borrower, total));
        repair.getBorrowedMap().forEach((lender, total) -> raiseBorrowed(tx, lender, total));

        boolean endsDoubt =
                repair.hasEndsDoubtIn() && repair.getEndsDoubtIn() == tx.timeline() && LimitAudit.doubtsLoans(tx);
        LoanBook before = Tables.LOAN_BOOK.get(tx);
        LoanBook.Builder book = before.toBuilder();
        long change = -removeGone(before.getBorrowedMap(), repair.getShards(), book::removeBorrowed);
        if (endsDoubt) {
            // Any other shard may have lent to one that split off after the auditor counted, and must not take that
            // loan back.
            change += removeGone(before.getLentMap(), repair.getShards(), book::removeLent);
            book.setTimeline(tx.timeline()).clearUnchecked();
        }
        if (!book.build().equals(before)) {
            Tables.LOAN_BOOK.set(tx, book.build());
            Backlogs.changeAllowance(tx, change);
            backlogs.audit.demand(tx);
        }
    }

    /** Returns the sum of the totals with shards that don't exist. */
    private static long removeGone(Map<Integer, Long> totals, int shards, IntConsumer remove) {
        long sum = 0;
        for (Map.Entry<Integer, Long> total : totals.entrySet()) {
            if (total.getKey() >= shards) {
                remove.accept(total.getKey());
                sum += total.getValue();
            }
        }
        return sum;
    }

    /** The shard may have used a loan that it had forgotten, and so be in debt now. */
    private void rememberLent(Transaction tx, int borrower, long total) {
        if (total > lentTo(tx, borrower)) {
            raiseLent(tx, borrower, total);
            backlogs.audit.demand(tx);
        }
    }

    private static long lentTo(Transaction tx, int borrower) {
        return Tables.LOAN_BOOK.get(tx).getLentOrDefault(borrower, 0);
    }

    private static void raiseLent(Transaction tx, int borrower, long total) {
        long more = total - lentTo(tx, borrower);
        if (more > 0) {
            Tables.LOAN_BOOK.set(
                    tx,
                    Tables.LOAN_BOOK.get(tx).toBuilder()
                            .putLent(borrower, total)
                            .build());
            Backlogs.changeAllowance(tx, -more);
        }
    }

    private static void raiseBorrowed(Transaction tx, int lender, long total) {
        LoanBook book = Tables.LOAN_BOOK.get(tx);
        long more = total - book.getBorrowedOrDefault(lender, 0);
        if (more > 0) {
            Tables.LOAN_BOOK.set(tx, book.toBuilder().putBorrowed(lender, total).build());
            Backlogs.changeAllowance(tx, more);
        }
    }
}
