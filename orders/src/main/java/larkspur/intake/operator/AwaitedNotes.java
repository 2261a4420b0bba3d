package larkspur.intake.operator;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.events.OrderRef;
import larkspur.intake.changes.Wishes;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.JobBook;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * The orders that a job has wished to cancel or dismiss. A job's count is its answer, so it counts an order as done only once a provider
 * has the note. It goes round and round them, so that one whose note is never taken holds up no other.
 */
final class AwaitedNotes {
    /** Several times what a job takes in one step, so that counting keeps up while most notes are still on their way. */
    private static final int ORDERS_AT_A_TIME = 64;

    private record Awaited(ByteString key, long letters) {}

    private AwaitedNotes() {}

    static boolean has(Transaction tx, Job job, OrderRef order) {
        return Tables.AWAITED_NOTES.get(tx, prefixOf(job).concat(order.key())) != null;
    }

    static void add(Transaction tx, JobBook.Entry.Builder entry, OrderRef order, long letters) {
        Tables.AWAITED_NOTES.insert(tx, prefixOf(entry.getJob()).concat(order.key()), UInt64Value.of(letters));
        entry.setAwaiting(entry.getAwaiting() + letters);
    }

    /** Looks at the job's next few orders, and returns whether it has counted any. */
    static boolean count(Transaction tx, JobBook.Entry.Builder entry) {
        ByteString prefix = prefixOf(entry.getJob());
        List<Awaited> page = new ArrayList<>();
        Tables.AWAITED_NOTES.scan(
                tx,
                prefix,
                entry.getNextAwaited(),
                (key, letters) -> page.add(new Awaited(key, letters.getValue())) && page.size() < ORDERS_AT_A_TIME);
        entry.setNextAwaited(
                page.size() < ORDERS_AT_A_TIME
                        ? ByteString.EMPTY
                        : Bytes.next(page.getLast().key()));
        long before = entry.getAwaiting();
        for (Awaited awaited : page) {
            // An order that is not found has finished, and has been archived.
            Optional<StoredOrder> order =
                    StoredOrder.find(tx, tx.subject(awaited.key().substring(prefix.size())));
            if (order.filter(StoredOrder::awaitsNote).isEmpty()) {
                Tables.AWAITED_NOTES.delete(tx, awaited.key());
                entry.setAwaiting(entry.getAwaiting() - awaited.letters());
                count(entry.getJobBuilder(), order, awaited.letters());
            }
        }
        return entry.getAwaiting() < before;
    }

    /** Recovery may have found that an order was charged, and so have overruled the wish to cancel or dismiss it. */
    private static void count(Job.Builder job, Optional<StoredOrder> order, long letters) {
        if (order.filter(found -> !Wishes.tookEffect(job.getSpec().getVerb(), found.show()))
                .isPresent()) {
            job.setRefused(job.getRefused() + letters);
        } else {
            job.setDone(job.getDone() + letters);
        }
    }

    static void forget(Transaction tx, Job job) {
        tx.deleteRange(Tables.AWAITED_NOTES, prefixOf(job), Bytes.after(prefixOf(job)));
    }

    private static ByteString prefixOf(Job job) {
        return ByteString.copyFromUtf8(job.getSpec().getId()).concat(Bytes.ofByte(0));
    }
}
