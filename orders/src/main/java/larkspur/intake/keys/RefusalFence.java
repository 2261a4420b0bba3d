package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import java.util.EnumSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import larkspur.intake.orders.Refusals;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FenceBounds;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.platform.Buckets;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Keeps a try that was sent before its key was refused from taking effect afterwards. Such a try is told a new fencing token and changes
 * nothing, so only a sender that is still there can go on.
 *
 * <p>A refusal raises the token that its key needs above all that have been issued. Keys share a fixed number of rows for that, which
 * last for good, and a row is written only if a token was issued since. A caller that sends no token may not know what to do with one, so
 * it must not pay for another key's refusal. Its tries are judged by the {@link RefusedKeys}.
 */
public final class RefusalFence {
    /** More tokens than a shard ever issues. */
    private static final long LEAP = 1L << 40;

    /** More than the leaps of all the splits that can lead to one shard. */
    private static final long TOKENS_PER_TIMELINE = 32 * LEAP;

    /** Each shard counts in a block of its own within a leap, since a caller that has missed a split brings it other shards' tokens. */
    private static final long BLOCK = LEAP / Buckets.COUNT;

    /** The refusals whose cause can pass. Any other would meet a late try too. */
    private static final Set<Refusal> PASSING = EnumSet.of(
            Refusal.BACKLOG_FULL,
            Refusal.STORAGE_FULL,
            Refusal.WAITING_FULL,
            Refusal.LIMIT_REACHED,
            Refusal.NO_CARD_NEEDED,
            Refusal.NOT_AMENDABLE,
            Refusal.NO_SHORTAGE,
            Refusal.NO_SUCH_LINE,
            Refusal.TOO_MANY_UNITS,
            Refusal.NOT_CHARGED,
            Refusal.REFUND_TOO_LARGE,
            Refusal.TOO_MANY_REFUNDS,
            Refusal.NOT_OWED,
            Refusal.NOT_CONFIRMED,
            Refusal.TOO_MANY_SHIPMENTS,
            Refusal.NOT_DISMISSIBLE,
            Refusal.UNSEEN_LETTER,
            Refusal.CAPTURE_NOT_FAILED);

    private RefusalFence() {}

    /** In a shard that has just been split off. Callers may still bring it its parent's later tokens, which must not pass for its own. */
    public static void leapAhead(Transaction tx) {
        issue(tx, nextToken(tx) + LEAP);
    }

    /** Records the reply if it is a refusal. One that could not be made to stand is not given, and the caller hears that nothing is decided. */
    public static Reply.Builder record(
            Transaction tx, Supplier<KeyedTry> asked, Reply.Builder reply, IntPredicate shortOfDisk) {
        boolean refused = PASSING.contains(reply.getRefusal());
        if (!refused && !reply.getKeyWasRefused()) {
            return reply;
        }
        KeyedTry attempt = asked.get();
        if (!attempt.hasKey()) {
            return reply;
        }
        boolean listed = RefusedKeys.add(tx, attempt, shortOfDisk.test(tx.shard()));
        if (!listed && attempt.token().isEmpty()) {
            return Refusals.of(Refusal.NOT_RECORDED);
        }
        if (refused) {
            raise(tx, attempt.sharedRow());
        }
        return reply;
    }

    /** The answer to a try that may have been sent before its key was refused. Ask just before the try would take effect. */
    public static Optional<Reply.Builder> challenge(Transaction tx, KeyedTry attempt) {
        OptionalLong given = attempt.token();
        boolean keyWasRefused = given.isEmpty() && RefusedKeys.has(tx, attempt);
        if (!keyWasRefused && (given.isEmpty() || !isStale(tx, attempt, given.getAsLong()))) {
            return Optional.empty();
        }
        long token = nextToken(tx);
        issue(tx, token);
        return Optional.of(
                Refusals.of(Refusal.STALE_TOKEN).setFencingToken(token).setKeyWasRefused(keyWasRefused));
    }

    private static boolean isStale(Transaction tx, KeyedTry attempt, long token) {
        FenceBounds bounds = Tables.FENCE_BOUNDS.get(tx);
        // Like 0, a token from another block overrides no refusal, nor one that a restore may have forgotten.
        long worth = token / BLOCK == bounds.getIssued() / BLOCK ? token : 0;
        return token > bounds.getIssued()
                || worth < firstOfTimeline(tx)
                || (token != bounds.getNeeded() && worth < neededBy(tx, Bytes.of(attempt.sharedRow())));
    }

    private static void raise(Transaction tx, int row) {
        FenceBounds bounds = Tables.FENCE_BOUNDS.get(tx);
        long needed = bounds.getIssued() + 1;
        if (neededBy(tx, Bytes.of(row)) < needed) {
            Tables.FENCES.put(tx, Bytes.of(row), UInt64Value.of(needed));
            Tables.FENCE_BOUNDS.set(tx, bounds.toBuilder().setNeeded(needed).build());
        }
    }

    private static void issue(Transaction tx, long token) {
        FenceBounds bounds = Tables.FENCE_BOUNDS.get(tx);
        if (bounds.getIssued() != token) {
            Tables.FENCE_BOUNDS.set(
                    tx, bounds.toBuilder().setIssued(token).setNeeded(token).build());
        }
    }

    private static long nextToken(Transaction tx) {
        long least = Math.max(Tables.FENCE_BOUNDS.get(tx).getNeeded(), firstOfTimeline(tx));
        return Math.max(least, least / LEAP * LEAP + tx.shard() * BLOCK);
    }

    /** A restore may have forgotten any key's refusal, and any token that was issued. So no token of an earlier timeline will do. */
    private static long firstOfTimeline(Transaction tx) {
        return tx.timeline() * TOKENS_PER_TIMELINE;
    }

    private static long neededBy(Transaction tx, ByteString row) {
        return Tables.FENCES.getOrEmpty(tx, row).getValue();
    }
}
