package larkspur.intake.operator;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.letters.LetterNumbers;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.saga.OperatorCommands;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.JobBook;
import larkspur.intake.v1.Jobs;
import larkspur.intake.v1.Previewed;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.StartJob;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;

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

    /** What a job does with a letter, and how it counts that. */
    private interface Treatment {
        void apply(Transaction tx, JobBook.Entry.Builder entry, DeadLetters.Filed letter);
    }

    /** The shard may miss the job's start, and must then leave what has been parked since. */
    public static void keepCount(Transaction tx, Request request) {
        if (request.getCountId() == 0
                || indexOf(book(tx).toBuilder(), request.getReadJobs()).isPresent()) {
            return;
        }
        JobBook.Builder book = book(tx).toBuilder();
        if (book.getCountedCount() >= KEPT) {
            book.removeCounted(0);
        }
        book.addCountedBuilder()
                .setId(request.getCountId())
                .setFilter(request.getCountForJob())
                .getPreviewedBuilder()
                .setMatched(DeadLetters.count(tx, request.getCountForJob()))
                .setLastNumber(LetterNumbers.last(tx));
        Tables.JOB_BOOK.set(tx, book.build());
    }

    /** What bounds the job, unless it takes what matches now. A shard that starts late and has lost its count takes nothing. */
    private static Optional<Previewed> takeBound(JobBook.Builder book, Request request) {
        int place = book.getCountedList().stream()
                .map(JobBook.Counted::getId)
                .toList()
                .indexOf(request.getCountId());
        Previewed kept = Previewed.getDefaultInstance();
        if (place >= 0) {
            kept = book.getCounted(place).getPreviewed();
            book.removeCounted(place);
        }
        if (request.hasPreviewed()) {
            return Optional.of(request.getPreviewed());
        }
        return request.getCountId() == 0 ? Optional.empty() : Optional.of(kept);
    }

    public static Reply.Builder start(Transaction tx, Request request) {
        StartJob spec = request.getStartJob();
        JobBook.Builder book = book(tx).toBuilder();
        if (indexOf(book, spec.getId()).isEmpty()
                && ActionLog.displaced(tx, spec.getId()).isEmpty()) {
            boolean stopped = request.getJobStopped();
            Action.Builder action = Action.newBuilder()
                    .setVerb(stopped ? Verb.STOP : spec.getVerb())
                    .setJob(spec)
                    .setBy(request.getBy());
            if (book.getEntriesCount() >= KEPT) {
                Job oldest = removeOldest(book);
                AwaitedNotes.forget(tx, oldest);
                ActionLog.keep(tx, oldest, action);
            }
            long matched = DeadLetters.count(tx, spec.getFilter());
            long lastNumber = LetterNumbers.last(tx);
            Optional<Previewed> bound = takeBound(book, request);
            if (bound.isPresent()) {
                lastNumber = bound.get().getLastNumber();
                matched = LetterNumbers.wasIssued(tx, lastNumber)
                        ? Math.min(matched, bound.get().getMatched())
                        : 0;
            }
            long sequence = ActionLog.record(tx, action);
            book.addEntriesBuilder()
                    .setLastNumber(lastNumber)
                    .setParkedBy(bound.isPresent() ? 0 : request.getJobStartedAt())
                    .setJob(Job.newBuilder()
                            .setSpec(spec)
                            .setBy(request.getBy())
                            // A shard that starts later still may hear of the job from this one alone.
                            .setStartedAt(request.getJobStartedAt() == 0 ? tx.wallMillis() : request.getJobStartedAt())
                            .setSequence(sequence)
                            .setCountId(request.getCountId())
                            .setMatched(stopped ? 0 : matched)
                            .setMostMatchedInAll(request.getPreviewed().getMatchedInAll())
                            .setState(
                                    stopped
                                            ? Job.State.STOPPED
                                            : matched == 0 ? Job.State.FINISHED : Job.State.RUNNING));
            Tables.JOB_BOOK.set(tx, book.build());
            return read(tx, spec.getId());
        }
        return request.getJobStopped() ? stop(tx, spec.getId(), request.getBy()) : read(tx, spec.getId());
    }

    /** Jobs pile up if a script starts them during an outage. One that awaits notes goes late, since its counts would stop. If all are running, the oldest is stopped. */
    private static Job removeOldest(JobBook.Builder book) {
        int index = IntStream.range(0, book.getEntriesCount())
                .filter(each -> !isRunning(book.getEntries(each)))
                .boxed()
                .min(Comparator.comparing(
                                (Integer each) -> book.getEntries(each).getAwaiting() > 0)
                        .thenComparing(each -> each))
                .orElse(0);
        JobBook.Entry oldest = book.getEntries(index);
        book.removeEntries(index);
        return isRunning(oldest)
                ? oldest.getJob().toBuilder().setState(Job.State.STOPPED).build()
                : oldest.getJob();
    }

    public static Reply.Builder stop(Transaction tx, String id, String by) {
        JobBook.Builder book = book(tx).toBuilder();
        OptionalInt index = indexOf(book, id);
        if (index.isPresent() && isRunning(book.getEntries(index.getAsInt()))) {
            Job.Builder job =
                    book.getEntriesBuilder(index.getAsInt()).getJobBuilder().setState(Job.State.STOPPED);
            Tables.JOB_BOOK.set(tx, book.build());
            ActionLog.record(
                    tx,
                    Action.newBuilder().setVerb(Verb.STOP).setJob(job.getSpec()).setBy(by));
        }
        return read(tx, id);
    }

    public static void stopAll(Transaction tx) {
        book(tx).getEntriesList().stream()
                .filter(BulkJobs::isRunning)
                .forEach(entry -> stop(tx, entry.getJob().getSpec().getId(), ""));
    }

    private static Reply.Builder read(Transaction tx, String id) {
        return read(tx, id, List.of());
    }

    /** One job, or for an empty id the latest hundred and those of the older ones that the shard still has. */
    public static Reply.Builder read(Transaction tx, String id, List<String> olderIds) {
        List<Job> jobs = Stream.concat(
                        book(tx).getEntriesList().reversed().stream()
                                .map(entry -> entry.getJob().toBuilder()
                                        .setAwaiting(entry.getAwaiting())
                                        .build()),
                        (id.isEmpty() ? olderIds : List.of(id))
                                .stream().flatMap(each -> ActionLog.displaced(tx, each).stream()))
                .filter(job -> id.isEmpty() || job.getSpec().getId().equals(id))
                .toList();
        return jobs.isEmpty() && !id.isEmpty()
                ? Refusals.of(Refusal.NOT_FOUND)
                : Reply.newBuilder().setJobs(Jobs.newBuilder().addAllJobs(jobs));
    }

    /**
     * Takes the oldest job that has room a little further. Returns whether there was one. An order whose rule throws undoes its
     * whole step, so the job then goes one at a time, and refuses that order without reading it.
     */
    public boolean advance(Transactions store) {
        boolean counted = store.attempt(BulkJobs::countNoted).orElse(false);
        return advanceInOrder(store) || counted;
    }

    public static boolean isAnyAtWork(Transaction tx) {
        return book(tx).getEntriesList().stream().anyMatch(entry -> isRunning(entry) || entry.getAwaiting() > 0);
    }

    /**
     * Both halves know every job, so that none is started again, and the parent keeps the counts. A split waits for running jobs, unless a cold start
     * interrupts it. A job that was started meanwhile has done nothing yet, and is stopped.
     */
    public static void divide(Transaction tx, Half half) {
        JobBook.Builder book = book(tx).toBuilder();
        for (JobBook.Entry.Builder entry : book.getEntriesBuilderList()) {
            if (isRunning(entry)) {
                entry.getJobBuilder().setState(Job.State.STOPPED);
            }
            if (half.isChild()) {
                entry.setJob(withoutCounts(entry.getJob()));
            }
        }
        if (book.getCountedCount() > 0) {
            countAgain(tx, half, book.getCountedBuilderList());
        }
        Tables.JOB_BOOK.set(tx, book.build());
    }

    private static void countAgain(Transaction tx, Half half, List<JobBook.Counted.Builder> counts) {
        counts.forEach(count -> count.getPreviewedBuilder().clearMatched());
        DeadLetters.forEach(tx, letter -> {
            if (half.owns(letter.order().key())) {
                for (JobBook.Counted.Builder count : counts) {
                    Previewed.Builder kept = count.getPreviewedBuilder();
                    if (letter.row().getNumber() <= kept.getLastNumber() && letter.matches(count.getFilter())) {
                        kept.setMatched(kept.getMatched() + 1);
                    }
                }
            }
        });
    }

    static Job withoutCounts(Job job) {
        return job.toBuilder().clearMatched().clearDone().clearRefused().build();
    }

    private boolean advanceInOrder(Transactions store) {
        return store.attempt(tx -> advance(tx, ORDERS_AT_A_TIME, BulkJobs::take))
                .or(() -> store.attempt(tx -> advance(tx, 1, BulkJobs::take)))
                .or(() -> store.attempt(tx -> advance(tx, 1, (_, entry, _) -> refuse(entry.getJobBuilder()))))
                .orElse(false);
    }

    /** Returns whether any job has counted an order. One that was stopped counts too, since its wishes stand. */
    private static boolean countNoted(Transaction tx) {
        JobBook before = book(tx);
        if (before.getEntriesList().stream().allMatch(entry -> entry.getAwaiting() == 0)) {
            return false;
        }
        JobBook.Builder book = before.toBuilder();
        boolean counted = false;
        for (JobBook.Entry.Builder entry : book.getEntriesBuilderList()) {
            if (entry.getAwaiting() > 0) {
                counted |= AwaitedNotes.count(tx, entry);
                finishIfDone(entry);
            }
        }
        if (!book.build().equals(before)) {
            Tables.JOB_BOOK.set(tx, book.build());
        }
        return counted;
    }

    private static void finishIfDone(JobBook.Entry.Builder entry) {
        if (isRunning(entry) && entry.getPassedAll() && entry.getAwaiting() == 0) {
            entry.getJobBuilder().setState(Job.State.FINISHED);
        }
    }

    private long roomFor(Transaction tx, JobBook.Entry entry) {
        return isRunning(entry) && !entry.getPassedAll()
                ? backlogs.roomForJob(tx, entry.getJob().getSpec().getVerb()) - entry.getAwaiting()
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
            if (letter.row().getNumber() <= entry.getLastNumber() && !hasTakenAll(next)) {
                if (cameTooLate(entry, letter)) {
                    job.setMatched(job.getMatched() - 1);
                } else {
                    treatment.apply(tx, next, letter);
                }
            }
            next.setCursor(Bytes.next(letter.key()));
        }
        finishIfDone(next.setPassedAll(letters.size() <= limit || hasTakenAll(next)));
        return next.build();
    }

    /** A job counts letters. All of an order's go at once, so they count as done then, and not when the job comes to them. */
    private static void take(Transaction tx, JobBook.Entry.Builder entry, DeadLetters.Filed letter) {
        Job.Builder job = entry.getJobBuilder();
        Verb verb = job.getSpec().getVerb();
        StoredOrder order = StoredOrder.get(tx, letter.order());
        // The letters behind the cursor have been counted as refused.
        List<DeadLetters.Filed> taken = DeadLetters.of(order, job.getSpec().getFilter()).stream()
                .filter(each -> isFor(entry, each))
                .filter(each -> BY_KEY.compare(each.key(), entry.getCursor()) >= 0)
                .toList();
        long letters = taken.size();
        if (letters == 0 || AwaitedNotes.has(tx, job.build(), letter.order())) {
            return;
        }
        // A dismissal gives up all that an order is owed, so the operator must have seen each of its letters.
        boolean dropsUnseen = verb == Verb.DISMISS && letters < order.letterCount();
        boolean isNotStuck = verb == Verb.CANCEL && order.status() != Status.STUCK;
        // A replay takes up all that an order has parked, and a failed capture may have been settled by other means.
        boolean chargesUnseen = verb == Verb.REPLAY
                && order.hasParkedCapture()
                && taken.stream().noneMatch(DeadLetters.Filed::isPayments);
        if (dropsUnseen
                || chargesUnseen
                || isNotStuck
                || OperatorCommands.apply(verb, order, "", job.getBy()).isPresent()) {
            refuse(job);
        } else if (order.awaitsNote()) {
            AwaitedNotes.add(tx, entry, letter.order(), letters);
        } else {
            job.setDone(job.getDone() + letters);
        }
    }

    private static boolean isFor(JobBook.EntryOrBuilder entry, DeadLetters.Filed letter) {
        return letter.row().getNumber() <= entry.getLastNumber() && !cameTooLate(entry, letter);
    }

    /** Before cluster version 5, a shard that missed the job's start has no number from that moment, and goes by the time. */
    private static boolean cameTooLate(JobBook.EntryOrBuilder entry, DeadLetters.Filed letter) {
        return entry.getParkedBy() != 0 && letter.row().getParkedAt() > entry.getParkedBy();
    }

    private static boolean hasTakenAll(JobBook.Entry.Builder entry) {
        Job.Builder job = entry.getJobBuilder();
        return job.getDone() + job.getRefused() + entry.getAwaiting() >= job.getMatched();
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
