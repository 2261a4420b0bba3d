package larkspur.intake.orders;

import com.google.protobuf.UInt64Value;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FenceBounds;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Keeps a try that was sent before its key was refused from making an order, refund or shipment afterwards, however long it was on its way.
 *
 * <p>Each try carries a fencing token. A refusal raises the token that its key needs above all that have been issued. A try with
 * less is told the token and makes nothing, so only a sender that is still there can come back with it.
 *
 * <p>Keys share a fixed number of rows, and a row is raised only if a token was issued since. So a shard that is out of disk
 * writes each row once at most, however many orders it refuses. For the same reason, only the leader's memory has the time of a
 * row's last refusal.
 */
public final class RefusalFence {
    /** More tokens than a shard ever issues. */
    private static final long LEAP = 1L << 40;

    /** Enough that a key's row is seldom raised by another key between two tries. */
    private static final int ROWS = 1024;

    private RefusalFence() {}

    /** In a shard that has just been split off. Callers may still bring it its parent's later tokens, which must not pass for its own. */
    public static void leapAhead(Transaction tx) {
        long token = Tables.FENCE_BOUNDS.get(tx).getNeeded() + LEAP;
        Tables.FENCE_BOUNDS.set(
                tx, FenceBounds.newBuilder().setIssued(token).setNeeded(token).build());
    }

    static void raise(Transaction tx, int row) {
        tx.restartStopwatch(row);
        FenceBounds bounds = Tables.FENCE_BOUNDS.get(tx);
        long needed = bounds.getIssued() + 1;
        if (neededBy(tx, row) < needed) {
            Tables.FENCES.put(tx, Bytes.of(row), UInt64Value.of(needed));
            Tables.FENCE_BOUNDS.set(tx, bounds.toBuilder().setNeeded(needed).build());
        }
    }

    /** The refusal for a try whose token won't do. */
    static Optional<Reply.Builder> refusalOf(Transaction tx, IntSupplier row, long token) {
        OptionalLong newer = challenge(tx, row, token);
        return newer.isEmpty()
                ? Optional.empty()
                : Optional.of(Storefront.refuse(Refusal.STALE_TOKEN)
                        .setFencingToken(newer.getAsLong())
                        .setUnrefusedMillis(unrefusedMillis(tx, row.getAsInt())));
    }

    static Reply.Builder refuse(Transaction tx, int row, Refusal refusal) {
        raise(tx, row);
        return Storefront.refuse(refusal);
    }

    /** The token to come back with, or nothing if this one will do. One that was never issued is from before a restore. */
    static OptionalLong challenge(Transaction tx, IntSupplier row, long token) {
        FenceBounds bounds = Tables.FENCE_BOUNDS.get(tx);
        if (token <= bounds.getIssued() && (token == bounds.getNeeded() || token >= neededBy(tx, row.getAsInt()))) {
            return OptionalLong.empty();
        }
        if (bounds.getIssued() != bounds.getNeeded()) {
            Tables.FENCE_BOUNDS.set(
                    tx, bounds.toBuilder().setIssued(bounds.getNeeded()).build());
        }
        return OptionalLong.of(bounds.getNeeded());
    }

    /** The key has not been refused for at least this long. */
    static long unrefusedMillis(Transaction tx, int row) {
        return tx.stopwatchMillis(row);
    }

    private static long neededBy(Transaction tx, int row) {
        return Tables.FENCES.getOrEmpty(tx, Bytes.of(row)).getValue();
    }

    static int rowOf(ClientKeys.Key key) {
        int digest = ClientKeys.digestOf(key.row()).asReadOnlyByteBuffer().getInt();
        return Math.floorMod(digest, ROWS);
    }

    /** Refunds and shipments are refused even in a healthy shop, so they have rows of their own, and cost new orders nothing. */
    static int rowOf(OrderName order, String key) {
        return ROWS + Math.floorMod((order.getId() + key).hashCode(), ROWS);
    }
}
