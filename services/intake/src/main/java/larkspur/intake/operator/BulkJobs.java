package larkspur.intake.operator;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.orders.DeadLetters;
import larkspur.intake.orders.Interventions;
import larkspur.intake.orders.LetterNumbers;
import larkspur.intake.orders.Reconciler;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Storefront;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.JobBook;
import larkspur.intake.v1.Jobs;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.StartJob;
import larkspur.intake.v1.Verb;
import larkspur.rules.Bytes;
import larkspur.rules.Transaction;
import larkspur.rules.Transactions;

/**
 * A shard's part of replaying or cancelling many orders. A job's cursor commits with the orders that it has passed, so any
 * leader carries on where the last one stopped, and no order is taken twice. It takes only the letters that had been filed by
 * its preview, or by its start if it had none. Their numbers say which those are, since the time of day can go back.
 */
public final class BulkJobs {
    private static final int KEPT = 100;
    /**
     * This sets the pace. Steps are 10 ms apart, and further on a busy loop, so a job slows down when new orders need the node.
     * With larger steps only the job's window holds it back, and that fills the node first.
     */
    private static final int ORDERS_AT_A_TIME = 16;

    private static final Comparator<ByteString> BY_KEY = ByteString.unsignedLexicographicalComparator();

    private final Backlogs backlogs;

    public BulkJobs(Backlogs backlogs) {
        this.backlogs = backlogs;
    }

    /** What a job does with a letter, and how it counts that. It returns false if the job must wait at this letter. */
    private interface Treatment {
        boolean apply(Transaction tx, JobBook.Entry.Builder entry, DeadLetters.Filed letter);
    }

    private enum Taking {
        DONE,
        REFUSED,
        AWAITS_LOOK_UP
    }

    public static Reply.Builder start(Transaction tx, Request request) {
        StartJob spec = request.getStartJob();
        JobBook.Builder book = book(tx).toBuilder();
        if (indexOf(book, spec.getId()).isEmpty()
                && ActionLog.displaced(tx, spec.getId()).isEmpty()) {
            boolean stopped = request.getJobStopped();
            Action.Builder action = Action.newBuilder()
                    .setVerb(stopped ? Verb.STOP : spec.getVerb())
                    .setJob(spec);
            if (book.getEntriesCount() >= KEPT) {
                ActionLog.keep(tx, removeOldest(book), action);
            }
            long matched = DeadLetters.count(tx, spec.getFilter());
            long lastNumber = LetterNumbers.last(tx);
            if (request.hasPreviewed()) {
                lastNumber = request.getPreviewed().getLastNumber();
                matched = LetterNumbers.wasIssued(tx, lastNumber)
                        ? Math.min(matched, request.getPreviewed().getMatched())
                        : 0;
            }
            long sequence = ActionLog.record(tx, action);
            book.addEntriesBuilder()
                    .setIncarnation(tx.incarnation())
                    .setLastNumber(lastNumber)
                    .setParkedBy(request.getJobStartedAt())
                    .setJob(Job.newBuilder()
                            .setSpec(spec)
                            // A shard that starts later still may hear of the job from this one alone.
                            .setStartedAt(request.getJobStartedAt() == 0 ? tx.wallMillis() : request.getJobStartedAt())
                            .setSequence(sequence)
                            .setMatched(stopped ? 0 : matched)
                            .setState(
                                    stopped
                                            ? Job.State.STOPPED
                                            : matched == 0 ? Job.State.FINISHED : Job.State.RUNNING));
            Tables.JOB_BOOK.set(tx, book.build());
            return read(tx, spec.getId());
        }
        return request.getJobStopped() ? stop(tx, spec.getId()) : read(tx, spec.getId());
    }

    /** Jobs pile up if a script starts them during an outage. If all are running, the oldest is stopped. */
    private static Job removeOldest(JobBook.Builder book) {
        int index = IntStream.range(0, book.getEntriesCount())
                .filter(each -> !isRunning(book.getEntries(each)))
                .findFirst()
                .orElse(0);
        JobBook.Entry oldest = book.getEntries(index);
        book.removeEntries(index);
        return isRunning(oldest)
                ? oldest.getJob().toBuilder().setState(Job.State.STOPPED).build()
                : oldest.getJob();
    }

    public static Reply.Builder stop(Transaction tx, String id) {
        JobBook.Builder book = book(tx).toBuilder();
        OptionalInt index = indexOf(book, id);
        if (index.isPresent() && isRunning(book.getEntries(index.getAsInt()))) {
            Job.Builder job =
                    book.getEntriesBuilder(index.getAsInt()).getJobBuilder().setState(Job.State.STOPPED);
            Tables.JOB_BOOK.set(tx, book.build());
            ActionLog.record(tx, Action.newBuilder().setVerb(Verb.STOP).setJob(job.getSpec()));
        }
        return read(tx, id);
    }

    private static Reply.Builder read(Transaction tx, String id) {
        return read(tx, id, List.of());
    }

    /** One job, or for an empty id the latest hundred and those of the older ones that the shard still has. */
    public static Reply.Builder read(Transaction tx, String id, List<String> olderIds) {
        List<Job> jobs = Stream.concat(
                        book(tx).getEntriesList().reversed().stream().map(JobBook.Entry::getJob),
                        (id.isEmpty() ? olderIds : List.of(id))
                                .stream().flatMap(each -> ActionLog.displaced(tx, each).stream()))
                .filter(job -> id.isEmpty() || job.getSpec().getId().equals(id))
                .toList();
        return jobs.isEmpty() && !id.isEmpty()
                ? Storefront.refuse(Refusal.NOT_FOUND)
                : Reply.newBuilder().setJobs(Jobs.newBuilder().addAllJobs(jobs));
    }

    /**
     * Takes the oldest job that has room a little further. Returns whether there was one. An order whose rule throws undoes its
     * whole step, so the job then goes one at a time, and refuses that order without reading it.
     */
    public boolean advance(Transactions store) {
        return advanceInOrder(store) || advanceAhead(store);
    }

    private boolean advanceInOrder(Transactions store) {
        return store.attempt(tx -> advance(tx, ORDERS_AT_A_TIME, BulkJobs::take))
                .or(() -> store.attempt(tx -> advance(tx, 1, BulkJobs::take)))
                .or(() -> store.attempt(tx -> advance(tx, 1, (_, entry, _) -> {
                    refuse(entry.getJobBuilder());
                    return true;
                })))
                .orElse(false);
    }

    /**
     * One order whose look-up never ends must not hold up those after it. So a job that waits at such an order goes round and round
     * the later letters, and takes those that it can. The rest are counted when the cursor gets to them.
     */
    private boolean advanceAhead(Transactions store) {
        return store.attempt(tx -> advanceAhead(tx, ORDERS_AT_A_TIME, true))
                .or(() -> store.attempt(tx -> advanceAhead(tx, 1, true)))
                .or(() -> store.attempt(tx -> advanceAhead(tx, 1, false)))
                .orElse(false);
    }

    private boolean advanceAhead(Transaction tx, int most, boolean taking) {
        JobBook before = book(tx);
        if (before.getEntriesList().stream().noneMatch(BulkJobs::isRunning)) {
            return false;
        }
        JobBook.Builder book = before.toBuilder();
        boolean tookAny = false;
        for (JobBook.Entry.Builder entry : book.getEntriesBuilderList()) {
            Job.Builder job = entry.getJobBuilder();
            int limit = (int) Math.min(most, roomFor(tx, entry));
            if (limit <= 0 || tookAny) {
                continue;
            }
            long done = job.getDone();
            ByteString from = Collections.max(List.of(entry.getCursor(), entry.getAhead()), BY_KEY);
            List<DeadLetters.Filed> letters = DeadLetters.find(tx, job.getSpec().getFilter(), from, limit);
            for (DeadLetters.Filed letter : letters) {
                if (taking && !hasTakenAll(job) && isFor(entry, letter)) {
                    var _ = tryTake(tx, entry, letter);
                }
            }
            entry.setAhead(
                    letters.size() < limit
                            ? ByteString.EMPTY
                            : Bytes.next(letters.getLast().key()));
            tookAny = job.getDone() > done;
        }
        if (!book.build().equals(before)) {
            Tables.JOB_BOOK.set(tx, book.build());
        }
        return tookAny;
    }

    private long roomFor(Transaction tx, JobBook.EntryOrBuilder entry) {
        return isRunning(entry)
                ? backlogs.roomForJob(tx, entry.getJob().getSpec().getVerb())
                : 0;
    }

    private boolean advance(Transaction tx, int most, Treatment treatment) {
        JobBook book = book(tx);
        for (int index = 0; index < book.getEntriesCount(); index++) {
            JobBook.Entry entry = book.getEntries(index);
            long room = roomFor(tx, entry);
            if (room > 0) {
                JobBook.Entry next = advance(tx, entry, (int) Math.min(room, most), treatment);
                if (!next.equals(entry)) {
                    Tables.JOB_BOOK.set(
                            tx, book.toBuilder().setEntries(index, next).build());
                    return true;
                }
            }
        }
        return false;
    }

    private static JobBook.Entry advance(Transaction tx, JobBook.Entry entry, int limit, Treatment treatment) {
        JobBook.Entry.Builder next = entry.toBuilder();
        Job.Builder job = next.getJobBuilder();
        // One more than it may take, so that a job which takes its last order needs no further room to find that out.
        List<DeadLetters.Filed> letters = DeadLetters.find(tx, job.getSpec().getFilter(), entry.getCursor(), limit + 1);
        for (DeadLetters.Filed letter : letters.subList(0, Math.min(limit, letters.size()))) {
            if (letter.row().getNumber() <= entry.getLastNumber() && !hasTakenAll(job)) {
                if (cameTooLate(entry, letter)) {
                    job.setMatched(job.getMatched() - 1);
                } else if (!treatment.apply(tx, next, letter)) {
                    return next.build();
                }
            }
            next.setCursor(Bytes.next(letter.key()));
        }
        if (letters.size() <= limit || hasTakenAll(job)) {
            job.setState(Job.State.FINISHED);
        }
        return next.build();
    }

    private static boolean take(Transaction tx, JobBook.Entry.Builder entry, DeadLetters.Filed letter) {
        Taking taking = tryTake(tx, entry, letter);
        if (taking == Taking.REFUSED) {
            refuse(entry.getJobBuilder());
        }
        return taking != Taking.AWAITS_LOOK_UP;
    }

    /** A job counts letters. All of an order's go at once, so they count as done then, and not when the job comes to them. */
    private static Taking tryTake(Transaction tx, JobBook.Entry.Builder entry, DeadLetters.Filed letter) {
        Job.Builder job = entry.getJobBuilder();
        Verb verb = job.getSpec().getVerb();
        StoredOrder order = StoredOrder.get(tx, letter.order());
        // Those behind the cursor have been counted as refused.
        long letters = DeadLetters.of(order, job.getSpec().getFilter()).stream()
                .filter(each -> isFor(entry, each))
                .filter(each -> BY_KEY.compare(each.key(), entry.getCursor()) >= 0)
                .count();
        if (letters == 0) {
            return Taking.DONE;
        }
        if (Reconciler.holdsUp(verb, order)) {
            return Taking.AWAITS_LOOK_UP;
        }
        // A dismissal gives up all that an order is owed, so the operator must have seen each of its letters.
        boolean dropsUnseen = verb == Verb.DISMISS && letters < order.letterCount();
        if (dropsUnseen
                || Interventions.apply(verb, order, Math.max(1, entry.getIncarnation()))
                        .isPresent()) {
            return Taking.REFUSED;
        }
        job.setDone(job.getDone() + letters);
        return Taking.DONE;
    }

    private static boolean isFor(JobBook.EntryOrBuilder entry, DeadLetters.Filed letter) {
        return letter.row().getNumber() <= entry.getLastNumber() && !cameTooLate(entry, letter);
    }

    /** A shard that missed the job's start has no number from that moment, and goes by the time. */
    private static boolean cameTooLate(JobBook.EntryOrBuilder entry, DeadLetters.Filed letter) {
        return entry.getParkedBy() != 0 && letter.row().getParkedAt() > entry.getParkedBy();
    }

    private static boolean hasTakenAll(Job.Builder job) {
        return job.getDone() + job.getRefused() >= job.getMatched();
    }

    private static void refuse(Job.Builder job) {
        job.setRefused(job.getRefused() + 1);
    }

    private static boolean isRunning(JobBook.EntryOrBuilder entry) {
        return entry.getJob().getState() == Job.State.RUNNING;
    }

    private static OptionalInt indexOf(JobBook.Builder book, String id) {
        return IntStream.range(0, book.getEntriesCount())
                .filter(index ->
                        book.getEntries(index).getJob().getSpec().getId().equals(id))
                .findFirst();
    }

    private static JobBook book(Transaction tx) {
        return Tables.JOB_BOOK.get(tx);
    }
}
