package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FenceBounds;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.PlaceOrder;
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

    static void raise(Transaction tx, ClientKeys.Key key) {
        tx.restartStopwatch(numberOf(key));
        FenceBounds bounds = Tables.FENCE_BOUNDS.get(tx);
        long needed = bounds.getIssued() + 1;
        if (neededBy(tx, key) < needed) {
            Tables.FENCES.put(tx, rowOf(key), UInt64Value.of(needed));
            Tables.FENCE_BOUNDS.set(tx, bounds.toBuilder().setNeeded(needed).build());
        }
    }

    /** The refusal for a try whose token won't do. */
    static Optional<Reply.Builder> refusalOf(Transaction tx, ClientKeys.Key key, long token) {
        OptionalLong newer = challenge(tx, key, token);
        return newer.isEmpty()
                ? Optional.empty()
                : Optional.of(Storefront.refuse(Refusal.STALE_TOKEN)
                        .setFencingToken(newer.getAsLong())
                        .setUnrefusedMillis(unrefusedMillis(tx, key)));
    }

    /** What stands for the key of one of an order's refunds or shipments. */
    static ClientKeys.Key keyOf(OrderName order, String key) {
        return ClientKeys.keyOf(PlaceOrder.newBuilder()
                .setCustomer(order.getCustomer())
                .setIdempotencyKey(order.getId() + key)
                .build());
    }

    static Reply.Builder refuse(Transaction tx, ClientKeys.Key key, Refusal refusal) {
        raise(tx, key);
        return Storefront.refuse(refusal);
    }

    /** The token to come back with, or nothing if this one will do. One that was never issued is from before a restore. */
    static OptionalLong challenge(Transaction tx, ClientKeys.Key key, long token) {
        FenceBounds bounds = Tables.FENCE_BOUNDS.get(tx);
        if (token <= bounds.getIssued() && (token == bounds.getNeeded() || token >= neededBy(tx, key))) {
            return OptionalLong.empty();
        }
        if (bounds.getIssued() != bounds.getNeeded()) {
            Tables.FENCE_BOUNDS.set(
                    tx, bounds.toBuilder().setIssued(bounds.getNeeded()).build());
        }
        return OptionalLong.of(bounds.getNeeded());
    }

    /** The key has not been refused for at least this long. */
    static long unrefusedMillis(Transaction tx, ClientKeys.Key key) {
        return tx.stopwatchMillis(numberOf(key));
    }

    private static long neededBy(Transaction tx, ClientKeys.Key key) {
        return Tables.FENCES.getOrEmpty(tx, rowOf(key)).getValue();
    }

    private static ByteString rowOf(ClientKeys.Key key) {
        return Bytes.of(numberOf(key));
    }

    private static int numberOf(ClientKeys.Key key) {
        int digest = ClientKeys.digestOf(key.row()).asReadOnlyByteBuffer().getInt();
        return Math.floorMod(digest, ROWS);
    }
}
