package larkspur.node;

import java.util.Map;
import java.util.TreeMap;
import larkspur.intake.v1.AuditAnswer;
import larkspur.intake.v1.LoanRepair;
import larkspur.intake.v1.Reply;

/** Compares all shards' books of backlog allowance. A loan's total only ever rises, so the side with the lower one has forgotten a part. */
final class LoanRepairs {
    private final Map<Integer, Reply> replies;
    private final Map<Integer, LoanRepair.Builder> byShard = new TreeMap<>();

    private LoanRepairs(Map<Integer, Reply> replies) {
        this.replies = replies;
    }

    /** Takes every shard's reply with its loans, and returns what each shard that needs a repair must be told. */
    static Map<Integer, LoanRepair.Builder> of(Map<Integer, Reply> replies) {
        LoanRepairs repairs = new LoanRepairs(replies);
        replies.forEach((shard, reply) -> repairs.compare(shard, reply.getAudit()));
        return repairs.byShard;
    }

    private void compare(int shard, AuditAnswer book) {
        book.getBorrowedMap().forEach((lender, total) -> {
            if (!replies.containsKey(lender)) {
                repairOf(shard);
            } else if (total > bookOf(lender).getLentOrDefault(shard, 0)) {
                repairOf(lender).putLent(shard, total);
            }
        });
        book.getLentMap().forEach((borrower, total) -> {
            if (replies.containsKey(borrower) && total > bookOf(borrower).getBorrowedOrDefault(shard, 0)) {
                repairOf(borrower).putBorrowed(shard, total);
            }
        });
    }

    private AuditAnswer bookOf(int shard) {
        return replies.getOrDefault(shard, Reply.getDefaultInstance()).getAudit();
    }

    private LoanRepair.Builder repairOf(int shard) {
        return byShard.computeIfAbsent(shard, _ -> LoanRepair.newBuilder().setShards(replies.size()));
    }
}
