package larkspur.intake.backlog;

import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Borrow;
import larkspur.intake.v1.Loan;
import larkspur.intake.v1.LoanBook;
import larkspur.intake.v1.Shortage;
import larkspur.spi.Transaction;

/**
 * Moves unused backlog allowance from one shard to another. Each side keeps the total that has ever passed between them. The
 * lender commits a higher total first, and the borrower only ever copies it. So whatever is lost, repeated or late, the
 * allowances never add up to more than the limit. Nothing is paid back: a lender borrows in its turn, until it has its share again.
 *
 * <p>A restore brings shards back from different moments. So a recovered shard asks each shard in its book once, and a lender that has
 * forgotten a loan takes the borrower's word for it.
 */
public final class Loans {

    /** Between two that are short, a loan of less than this part of what the lender can spare is not worth its two commits. */
    private static final int SMALLEST_PART = 16;

    private final Backlogs backlogs;

    public Loans(Backlogs backlogs) {
        this.backlogs = backlogs;
    }

    /** Call it several times a second. */
    public void noteRecovery(Transaction tx) {
        LoanBook book = Tables.LOAN_BOOK.get(tx);
        if (book.getTimeline() != tx.timeline()) {
            Set<Integer> others = new TreeSet<>(book.getLentMap().keySet());
            others.addAll(book.getBorrowedMap().keySet());
            Tables.LOAN_BOOK.set(
                    tx,
                    book.toBuilder()
                            .setTimeline(tx.timeline())
                            .clearUnchecked()
                            .addAllUnchecked(others)
                            .build());
        }
    }

    /** Nothing unless the shard should borrow, or check its loans. */
    public Optional<Shortage> shortage(Transaction tx) {
        LoanBook book = Tables.LOAN_BOOK.get(tx);
        return backlogs.isShort(tx)
                        || backlogs.lacksItsShare(tx)
                        || backlogs.owed(tx) > 0
                        || book.getUncheckedCount() > 0
                ? Optional.of(Shortage.newBuilder()
                        .setShard(tx.shard())
                        .setSpare(backlogs.spare(tx))
                        .setOwed(backlogs.owed(tx))
                        .setShare(backlogs.share(tx))
                        .setWithoutAllowance(backlogs.allowance(tx) <= 0)
                        .putAllBorrowed(book.getBorrowedMap())
                        .addAllUnchecked(book.getUncheckedList())
                        .build())
                : Optional.empty();
    }

    /** Evens out what the two can spare. A borrower that has missed the last loan only hears of that one. */
    public Loan lend(Transaction tx, Borrow request) {
        LoanBook book = Tables.LOAN_BOOK.get(tx);
        long total = book.getLentOrDefault(request.getBorrower(), 0);
        long more = total == request.getBorrowed() ? offer(tx, request) : request.getBorrowed() - total;
        if (more > 0) {
            total += more;
            Tables.LOAN_BOOK.set(
                    tx, book.toBuilder().putLent(request.getBorrower(), total).build());
            Backlogs.changeAllowance(tx, -more);
        }
        if (request.getOwed() > Math.max(0, more)) {
            backlogs.othersDebts.noteUnpaid(tx, request.getBorrower());
        }
        return Loan.newBuilder().setLender(tx.shard()).setTotal(total).build();
    }

    /** A lender with nothing to spare gives up even its kept part for a lowered limit, or the backlog could grow past that. */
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

    /** A shard that owes a part of a lowered limit hands the loan back, and gains no room by it. */
    public void take(Transaction tx, Loan loan) {
        if (loan.getNoShardHasAny()) {
            backlogs.handBack(tx, 0);
            return;
        }
        LoanBook before = Tables.LOAN_BOOK.get(tx);
        LoanBook.Builder book = before.toBuilder();
        int lender = loan.getLender();
        long more = loan.getTotal() - before.getBorrowedOrDefault(lender, 0);
        if (loan.getLenderIsGone()) {
            more += before.getLentOrDefault(lender, 0);
            book.removeBorrowed(lender).removeLent(lender);
        } else if (more > 0) {
            book.putBorrowed(lender, loan.getTotal());
        } else if (more < 0) {
            return;
        }
        book.clearUnchecked()
                .addAllUnchecked(before.getUncheckedList().stream()
                        .filter(shard -> shard != lender)
                        .toList());
        if (!book.build().equals(before)) {
            Tables.LOAN_BOOK.set(tx, book.build());
            long kept = backlogs.stillKept(tx);
            Backlogs.changeAllowance(tx, more);
            backlogs.handBack(tx, kept);
        }
    }
}
