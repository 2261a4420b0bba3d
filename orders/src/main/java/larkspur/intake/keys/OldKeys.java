package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.OrderLayout;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.KeyEpoch;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.SoughtKey;
import larkspur.platform.Buckets;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Migrates the keys of release 0.1.0, which put a key into an epoch as soon as its order was final, though the order was still on the nodes.
 *
 * <p>Such a key has its order's stamp but not its customer. So the {@link EpochCheck} first lists these keys by stamp. If there were any, it
 * then reads the shard's orders, and gives each the key that is listed for it.
 */
final class OldKeys {
    /** A scan also steps over the orders that have been deleted, so one step covers only a small part of a shard. */
    private static final int BUCKETS_A_STEP = 256;

    private OldKeys() {}

    static boolean isOld(KeyRow key) {
        return !key.getMayExpire();
    }

    /** Lists the key, and carries it into the current epoch. */
    static void seekOrderOf(Transaction tx, ByteString name, KeyRow key, KeyEpoch.Builder epoch) {
        Tables.SOUGHT_KEYS.put(
                tx,
                ClientKeys.bucketAndStamp(name, key.getStamp()),
                SoughtKey.newBuilder().setRow(name).build());
        KeyEpochs.carry(tx, name, key);
        epoch.setSeeking(true);
    }

    static KeyEpoch.Builder matchOrders(Transaction tx, KeyEpoch.Builder epoch) {
        int endBucket = new OrderRef(epoch.getNextOrder()).bucket() + BUCKETS_A_STEP;
        List<Map.Entry<OrderRef, ByteString>> orders = new ArrayList<>();
        tx.scan(
                OrderLayout.ROWS,
                epoch.getNextOrder(),
                OrderKeys.startOf(endBucket),
                (key, row) -> orders.add(Map.entry(new OrderRef(key), row)) && orders.size() < EpochCheck.ROWS_A_STEP);
        for (Map.Entry<OrderRef, ByteString> order : orders) {
            OrderRef ref = order.getKey();
            SoughtKey sought = Tables.SOUGHT_KEYS.get(tx, ClientKeys.bucketAndStamp(ref.key(), ref.stamp()));
            if (sought != null) {
                ClientKeys.reinstate(tx, ref, order.getValue(), sought.getRow());
            }
        }
        if (orders.size() == EpochCheck.ROWS_A_STEP) {
            return epoch.setNextOrder(Bytes.next(orders.getLast().getKey().key()));
        }
        if (endBucket < Buckets.COUNT) {
            return epoch.setNextOrder(OrderKeys.startOf(endBucket));
        }
        Tables.SOUGHT_KEYS.deleteAll(tx, ByteString.EMPTY);
        return epoch.clearSeeking().setChecked(true);
    }
}
