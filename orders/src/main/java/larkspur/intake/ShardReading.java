package larkspur.intake;

import com.google.protobuf.ByteString;
import larkspur.intake.backlog.PendingAges;
import larkspur.intake.backlog.ResumedAges;
import larkspur.intake.changes.UnpaidRefunds;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Reply;
import larkspur.spi.Transaction;

/** A shard's answer about its backlog, with all that the health report needs to know of intake. */
final class ShardReading {
    private ShardReading() {}

    static Reply.Builder of(Transaction tx, Backlog.Builder backlog, boolean hasArchive) {
        Reply.Builder reply = Reply.newBuilder()
                .setBacklog(backlog.setDeadLetters(DeadLetters.count(tx, DeadLetterFilter.getDefaultInstance())))
                .setLetterCauses(DeadLetters.causes(tx, DeadLetterFilter.getDefaultInstance()))
                .setOldestPendingMillis(Math.max(PendingAges.oldestMillis(tx), ResumedAges.oldestMillis(tx)))
                .setLacksArchive(!hasArchive && Tables.CATALOG.get(tx).getEdition() > 0)
                .setRecentlyFailedRefunds(UnpaidRefunds.recentFailures(tx))
                .setFeedBacklog(FeedOutbox.backlog(tx));
        if (hasArchive) {
            Tables.ERASURES.scan(tx, ByteString.EMPTY, ByteString.EMPTY, (_, oldest) -> {
                reply.setOldestErasureMillis(Math.max(0, tx.elapsedMillis() - oldest.getElapsedMillis()));
                return false;
            });
        }
        return reply;
    }
}
