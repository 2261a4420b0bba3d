package larkspur.intake.recovery;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.RecoveryNote;
import larkspur.spi.Bytes;
import larkspur.spi.RecoveryRow;
import larkspur.spi.Transaction;
import larkspur.spi.v1.StoredRecovery;
import org.jspecify.annotations.Nullable;

/** The orders that recovery has taken and not yet decided. What the shard has of them may be out of date. */
public final class UndecidedOrders {
    private static final ByteString ORDERS = Bytes.ofByte('o');
    /** Those of them that a request has asked for. */
    private static final ByteString AWAITED = Bytes.ofByte('w');
    /** By the name of a key that two of them have. */
    private static final ByteString CLAIMS = Bytes.ofByte('k');

    /** By the name of a key that could not be looked up yet, and then the order that a provider has listed with it. */
    private static final ByteString UNCHECKED_KEYS = Bytes.ofByte('u');

    private UndecidedOrders() {}

    /** Nearly always false, and answered from memory. */
    public static boolean any(Transaction tx) {
        StoredRecovery row = RecoveryRow.read(tx);
        return row.getCollectingThrough() != 0 || row.getReport().getUndecided() > 0;
    }

    /** Whether the order must be neither shown nor changed yet. If so, it is decided before others. */
    public static boolean holdsUp(Transaction tx, OrderRef order) {
        if (!any(tx)) {
            return false;
        }
        if (find(tx, order) == null) {
            return order.stamp() <= RecoveryRow.read(tx).getCollectingThrough();
        }
        if (Tables.RECOVERY.get(tx, AWAITED.concat(order.key())) == null) {
            Tables.RECOVERY.put(tx, AWAITED.concat(order.key()), RecoveryNote.getDefaultInstance());
        }
        return true;
    }

    /** Whether an order of the customer is undecided. If so, that one is decided before others. */
    static boolean holdUpCustomer(Transaction tx, String customer) {
        return any(tx)
                && scan(tx, ORDERS.concat(OrderRef.prefixOf(customer)), ByteString.EMPTY, 1).stream()
                        .anyMatch(order -> holdsUp(tx, new OrderRef(order)));
    }

    /** Whether an order between these keys has yet to be taken in full, since its file was absent. Its archived copy may be out of date. */
    static boolean awaitFile(Transaction tx, ByteString from, ByteString to) {
        boolean[] found = {false};
        if (any(tx)) {
            tx.scan(Tables.RECOVERY, ORDERS.concat(from), ORDERS.concat(to), (_, note) -> {
                found[0] = note.getPostponedCallsCount() > 0;
                return !found[0];
            });
        }
        return found[0];
    }

    public static boolean has(Transaction tx, OrderRef order) {
        return any(tx) && find(tx, order) != null;
    }

    public static @Nullable RecoveryNote find(Transaction tx, OrderRef order) {
        return Tables.RECOVERY.get(tx, ORDERS.concat(order.key()));
    }

    public static void take(Transaction tx, OrderRef order, UnaryOperator<RecoveryNote.Builder> change) {
        RecoveryNote before = find(tx, order);
        RecoveryNote note = change.apply(before == null ? RecoveryNote.newBuilder() : before.toBuilder())
                .build();
        if (before == null) {
            Tables.RECOVERY.insert(tx, ORDERS.concat(order.key()), note);
            count(tx, 1);
        } else if (!note.equals(before)) {
            Tables.RECOVERY.put(tx, ORDERS.concat(order.key()), note);
        }
    }

    /** Has the providers asked for the refunds and shipments of an order that has no call under way. */
    public static void takeForChanges(Transaction tx, OrderRef order) {
        take(tx, order, note -> note.setMayLackChanges(true));
    }

    public static void remove(Transaction tx, OrderRef order) {
        Tables.RECOVERY.delete(tx, ORDERS.concat(order.key()));
        count(tx, -1);
        if (!any(tx)) {
            Tables.RECOVERY.deleteAll(tx, ByteString.EMPTY);
        }
    }

    public static List<ByteString> from(Transaction tx, ByteString from, int most) {
        return scan(tx, ORDERS, from, most);
    }

    public static List<ByteString> takeAwaited(Transaction tx, int most) {
        List<ByteString> orders = scan(tx, AWAITED, ByteString.EMPTY, most);
        orders.forEach(order -> Tables.RECOVERY.delete(tx, AWAITED.concat(order)));
        return orders.stream()
                .filter(order -> find(tx, new OrderRef(order)) != null)
                .toList();
    }

    /** Whether two orders have this key, and one that is still undecided may yet take it from the other. */
    public static boolean mayChangeHands(Transaction tx, ByteString key) {
        return any(tx) && Tables.RECOVERY.get(tx, CLAIMS.concat(key)) != null;
    }

    /** Whether an undecided order has this key, of which the shard can't tell yet whether another has it too. */
    public static boolean isUnchecked(Transaction tx, ByteString key) {
        return any(tx)
                && !scan(tx, UNCHECKED_KEYS.concat(key), ByteString.EMPTY, 1).isEmpty();
    }

    static boolean hasUncheckedKeys(Transaction tx) {
        return isUnchecked(tx, ByteString.EMPTY);
    }

    static void setUnchecked(Transaction tx, OrderRef order, ByteString digest) {
        take(tx, order, note -> note.setUncheckedKey(digest));
        Tables.RECOVERY.put(tx, rowOfUnchecked(order, digest), RecoveryNote.getDefaultInstance());
    }

    static void setChecked(Transaction tx, OrderRef order, ByteString digest) {
        take(tx, order, RecoveryNote.Builder::clearUncheckedKey);
        Tables.RECOVERY.delete(tx, rowOfUnchecked(order, digest));
    }

    private static ByteString rowOfUnchecked(OrderRef order, ByteString digest) {
        return UNCHECKED_KEYS.concat(OrderKeys.keyNameOf(order.key(), digest)).concat(order.key());
    }

    /** Returns whether no order has made a better claim to the key. */
    public static boolean claim(Transaction tx, ByteString key, int claim) {
        boolean best =
                claim >= Tables.RECOVERY.getOrEmpty(tx, CLAIMS.concat(key)).getClaim();
        if (best) {
            Tables.RECOVERY.put(
                    tx,
                    CLAIMS.concat(key),
                    RecoveryNote.newBuilder().setClaim(claim).build());
        }
        return best;
    }

    private static List<ByteString> scan(Transaction tx, ByteString prefix, ByteString from, int most) {
        List<ByteString> orders = new ArrayList<>();
        Tables.RECOVERY.scan(
                tx, prefix, prefix.concat(from), (key, _) -> orders.add(key.substring(1)) && orders.size() < most);
        return orders;
    }

    private static void count(Transaction tx, int change) {
        RecoveryRow.change(
                tx, row -> row.getReportBuilder().setUndecided(row.getReport().getUndecided() + change));
    }
}
