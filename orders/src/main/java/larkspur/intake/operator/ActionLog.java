package larkspur.intake.operator;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import java.util.Optional;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Actions;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
import larkspur.spi.Bytes;
import larkspur.spi.RecoveryRow;
import larkspur.spi.Transaction;

/** The latest things that operators did in a shard, each committed with its effect. It also keeps the jobs that have left the job book, since another shard may still be running them. */
public final class ActionLog {
    static final long KEPT = 100_000;

    /** Displaced jobs, whose ids start with a letter, and {@link ActionKeys} lie under this byte. Actions lie after it. */
    static final ByteString UNLISTED = Bytes.ofByte(0);

    private ActionLog() {}

    /** Returns the action's sequence number, which is above any that it came with. */
    static long record(Transaction tx, Action.Builder action) {
        long before = latestBefore(tx, Long.MAX_VALUE, 1).getActionsList().stream()
                .mapToLong(Action::getSequence)
                .reduce(action.getSequence(), Math::max);
        action.setSequence(Math.max(before + 1, tx.wallMillis()));
        long number = Tables.ACTION_COUNT.get(tx).getValue() + 1;
        Tables.ACTION_COUNT.set(tx, UInt64Value.of(number));
        Tables.ACTIONS.insert(
                tx, newestFirst(number), action.setAt(tx.wallMillis()).build());
        if (number > KEPT) {
            ByteString oldest = newestFirst(number - KEPT);
            String displaced = Tables.ACTIONS.getOrEmpty(tx, oldest).getDisplacedJob();
            if (!displaced.isEmpty()) {
                Tables.ACTIONS.delete(tx, keyOfDisplaced(displaced));
            }
            Tables.ACTIONS.delete(tx, oldest);
        }
        return action.getSequence();
    }

    /** Records a refund, a shipment or a pass that an operator has just asked for. Returns the reply to it. */
    public static Reply.Builder recording(
            Transaction tx, Request request, Verb verb, OrderName order, Reply.Builder reply) {
        // One that is accepted always begins by waiting for its note.
        boolean isNew = !request.getWished() && !reply.getRepeated() && reply.getRefusal() == Refusal.NOT_NOTED;
        if (isNew && request.getByOperator()) {
            record(tx, Action.newBuilder().setVerb(verb).setOrder(order).setBy(request.getBy()));
        }
        return reply;
    }

    /** Only a shard that needed the recovery records it. */
    public static void recordRecovery(Transaction tx) {
        record(
                tx,
                Action.newBuilder()
                        .setVerb(Verb.RECOVER)
                        .setTimeline(tx.timeline())
                        .setBy(RecoveryRow.read(tx).getAsked().getBy()));
    }

    /** Keeps a job for as long as the action that displaces it. */
    static void keep(Transaction tx, Job job, Action.Builder displacing) {
        displacing.setDisplacedJob(job.getSpec().getId());
        Tables.ACTIONS.put(
                tx,
                keyOfDisplaced(job.getSpec().getId()),
                Action.newBuilder().setDisplacedPart(job).build());
    }

    /** In a shard that has just been split off. The list of all shards' actions would otherwise show each twice. */
    public static void leaveToParent(Transaction tx) {
        tx.deleteRange(Tables.ACTIONS, Bytes.after(UNLISTED), Bytes.of(-1));
        tx.scan(Tables.ACTIONS, keyOfDisplaced("a"), Bytes.after(UNLISTED), (key, row) -> {
            Tables.ACTIONS.put(
                    tx,
                    key,
                    row.toBuilder()
                            .setDisplacedPart(BulkJobs.withoutCounts(row.getDisplacedPart()))
                            .build());
            return true;
        });
    }

    static Optional<Job> displaced(Transaction tx, String id) {
        return Optional.ofNullable(Tables.ACTIONS.get(tx, keyOfDisplaced(id))).map(Action::getDisplacedPart);
    }

    /** The latest of those whose sequence numbers are below the bound. */
    public static Actions.Builder latestBefore(Transaction tx, long bound, int limit) {
        Actions.Builder actions = Actions.newBuilder();
        ByteString from = bound == Long.MAX_VALUE ? Bytes.after(UNLISTED) : newestFirst(lastNumberBefore(tx, bound));
        Tables.ACTIONS.scan(tx, ByteString.EMPTY, from, (_, stored) -> {
            Action action = withSequence(stored);
            // The times that earlier releases stored may be out of order.
            if (action.getSequence() < bound) {
                actions.addActions(action);
            }
            return actions.getActionsCount() < limit;
        });
        return actions;
    }

    /** A binary search, since sequence numbers rise with the shard's own. An action that is no longer kept reads as sequence 0. */
    private static long lastNumberBefore(Transaction tx, long bound) {
        long low = 0;
        for (long high = Tables.ACTION_COUNT.get(tx).getValue(); low < high; ) {
            long middle = Math.ceilDiv(low + high, 2);
            if (withSequence(Tables.ACTIONS.getOrEmpty(tx, newestFirst(middle))).getSequence() < bound) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Earlier releases stored only the time. */
    private static Action withSequence(Action action) {
        return action.getSequence() != 0
                ? action
                : action.toBuilder().setSequence(action.getAt()).build();
    }

    private static ByteString keyOfDisplaced(String id) {
        return UNLISTED.concat(ByteString.copyFromUtf8(id));
    }

    static ByteString newestFirst(long number) {
        return Bytes.of(Long.MAX_VALUE - number);
    }
}
