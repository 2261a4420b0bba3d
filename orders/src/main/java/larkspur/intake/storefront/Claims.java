package larkspur.intake.storefront;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import larkspur.events.ClaimMemos;
import larkspur.events.OrderRef;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Claim;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.ClaimRow;
import larkspur.intake.v1.ClaimRow.Use;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.spi.Timer;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;

/**
 * Keeps limits such as "two for each customer". All of a customer's orders are in one shard, so the count and the new order share a
 * transaction. The count has rows of its own, since the orders may be archived before the sale ends.
 */
public final class Claims {
    /** It bounds the uses of a row that are in force, and those that have ended are kept only up to the same number. */
    public static final int HIGHEST_LIMIT = 1000;

    private static final Timer<Empty> ENDS = new Timer<>(Tables.CLAIM_ENDS);

    /** Rows outlast their claims, so that a clock which runs ahead for a while deletes none that counts. */
    private static final long KEPT_MILLIS = Duration.ofDays(7).toMillis();

    private static final int AT_A_TIME = 200;

    private Claims() {}

    /** The answer to an order that would pass a limit. */
    static Optional<Reply.Builder> refusal(Transaction tx, String customer, List<Claim> claims) {
        for (int index = 0; index < claims.size(); index++) {
            Claim claim = ClaimMemos.digested(claims.get(index));
            long left = claim.getLimit()
                    - Tables.CLAIMS.getOrEmpty(tx, keyOf(customer, claim)).getUsesList().stream()
                            .filter(use -> tx.wallMillis() < use.getUntil())
                            .mapToLong(Use::getQuantity)
                            .sum();
            if (claim.getQuantity() > left) {
                return Optional.of(Refusals.of(Refusal.LIMIT_REACHED)
                        .setRefusedEntry(index)
                        .setUnitsLeft(Math.max(0, left)));
            }
        }
        return Optional.empty();
    }

    /** It may be repeated for an order. */
    public static void take(Transaction tx, OrderRef order, List<Claim> claims) {
        takeDigested(tx, order, ClaimMemos.digested(claims));
    }

    private static void takeDigested(Transaction tx, OrderRef order, List<Claim> claims) {
        for (Claim claim : claims) {
            if (tx.wallMillis() < claim.getUntil()) {
                ByteString key = keyOf(order.customer(), claim);
                ClaimRow.Builder row = without(
                        Tables.CLAIMS.getOrEmpty(tx, key),
                        use -> use.getOrderStamp() == order.stamp() || isOver(tx, use));
                row.addUsesBuilder()
                        .setOrderStamp(order.stamp())
                        .setQuantity(claim.getQuantity())
                        .setUntil(claim.getUntil());
                Tables.CLAIMS.put(tx, key, bounded(tx, row));
                ENDS.set(tx, claim.getUntil() + KEPT_MILLIS, key, Empty.getDefaultInstance());
            }
        }
    }

    /** An order gives its units back when it is rejected or cancelled, and takes them again if a recovery reopens it. */
    public static void follow(StoredOrder order) {
        follow(
                order,
                ClaimMemos.digested(PackedBasket.of(order.subject().body()).claims()));
    }

    /** The same by the memo of its booking, for an order that a restore may have lost with its basket. */
    public static void recover(StoredOrder order, ByteString memo) {
        follow(order, ClaimMemos.in(memo));
    }

    private static void follow(StoredOrder order, List<Claim> claims) {
        OrderRef ref = order.ref();
        if (order.state().isCalledOff()) {
            claims.forEach(
                    claim -> drop(order.tx(), keyOf(ref.customer(), claim), use -> use.getOrderStamp() == ref.stamp()));
        } else {
            takeDigested(order.tx(), ref, claims);
        }
    }

    /** Returns whether there may be more to delete. */
    public static boolean expire(Transactions store) {
        return ENDS.fire(
                store, Transaction::wallMillis, AT_A_TIME, (tx, key, _) -> drop(tx, key, use -> isOver(tx, use)));
    }

    private static boolean isOver(Transaction tx, Use use) {
        return use.getUntil() + KEPT_MILLIS <= tx.wallMillis();
    }

    private static void drop(Transaction tx, ByteString key, Predicate<Use> gone) {
        ClaimRow row = Tables.CLAIMS.getOrEmpty(tx, key);
        ClaimRow rest = bounded(tx, without(row, gone));
        if (rest.getUsesCount() == row.getUsesCount()) {
            return;
        }
        if (rest.getUsesCount() == 0) {
            Tables.CLAIMS.delete(tx, key);
        } else {
            Tables.CLAIMS.put(tx, key, rest);
        }
    }

    /**
     * Drops the uses that ended first. If the clock is ahead and one of those is really in force, then so are all that stay, and they use
     * up any limit.
     */
    private static ClaimRow bounded(Transaction tx, ClaimRow.Builder row) {
        int excess = row.getUsesCount() - HIGHEST_LIMIT;
        if (excess <= 0) {
            return row.build();
        }
        List<Use> uses = row.getUsesList().stream()
                .sorted(Comparator.comparingLong(Use::getUntil))
                .toList();
        int ended = (int) uses.stream()
                .limit(excess)
                .filter(use -> use.getUntil() <= tx.wallMillis())
                .count();
        return ClaimRow.newBuilder()
                .addAllUses(uses.subList(ended, uses.size()))
                .build();
    }

    private static ClaimRow.Builder without(ClaimRow row, Predicate<Use> gone) {
        return ClaimRow.newBuilder()
                .addAllUses(row.getUsesList().stream().filter(gone.negate()).toList());
    }

    private static ByteString keyOf(String customer, Claim claim) {
        return OrderRef.prefixOf(customer).concat(claim.getNameBytes());
    }
}
