package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import larkspur.events.OrderRef;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.KeyEpoch;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.SoughtKey;
import larkspur.platform.Buckets;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Makes sure, before an epoch is dropped, that it holds no key whose order left early and is not yet due, and none whose order is
 * still on the nodes. Release 0.1.0 put a key there as
 * soon as its order was final, and an epoch does not say which release filled it, so every epoch is read.
 *
 * <p>A key of the second kind has its order's stamp but not its customer. So the check first lists these keys by stamp and carries them into the
 * current epoch. If there were any, it then reads the shard's orders, and gives each the key that is listed for it.
 */
final class EpochCheck {

    /** A step runs between two customers' requests, ten times a second. That reads keys faster than one shard takes orders. */
    private static final int ROWS_A_STEP = 1024;

    /** A scan also steps over the orders that have been deleted, so one step covers only a small part of a shard. */
    private static final int BUCKETS_A_STEP = 256;

    private EpochCheck() {}

    /** Does one step, and returns the epoch's row with the place of the next. */
    static KeyEpoch.Builder advance(Transaction tx, KeyEpoch epoch) {
        return epoch.hasNextOrder() ? matchOrders(tx, epoch.toBuilder()) : listKeys(tx, epoch.toBuilder());
    }

    private static KeyEpoch.Builder listKeys(Transaction tx, KeyEpoch.Builder epoch) {
        List<Map.Entry<ByteString, KeyRow>> keys = new ArrayList<>();
        KeyEpochs.scanPrevious(
                tx, epoch.getNextKey(), (name, row) -> keys.add(Map.entry(name, row)) && keys.size() < ROWS_A_STEP);
        for (Map.Entry<ByteString, KeyRow> key : keys) {
            if (!key.getValue().getMayExpire()) {
                Tables.SOUGHT_KEYS.put(
                        tx,
                        bucketAndStamp(key.getKey(), key.getValue().getStamp()),
                        SoughtKey.newBuilder().setRow(key.getKey()).build());
                KeyEpochs.carry(tx, key.getKey(), key.getValue());
                epoch.setSeeking(true);
            } else if (key.getValue().getDueElapsedMillis() > epoch.getBeganElapsedMillis()) {
                KeyEpochs.carry(tx, key.getKey(), key.getValue());
            } else {
                epoch.setDroppingStamp(
                        Math.max(epoch.getDroppingStamp(), key.getValue().getStamp()));
            }
        }
        if (keys.size() == ROWS_A_STEP) {
            return epoch.setNextKey(Bytes.next(keys.getLast().getKey()));
        }
        return epoch.getSeeking() ? epoch.setNextOrder(OrderKeys.startOf(0)) : epoch.setChecked(true);
    }

    private static KeyEpoch.Builder matchOrders(Transaction tx, KeyEpoch.Builder epoch) {
        int endBucket = new OrderRef(epoch.getNextOrder()).bucket() + BUCKETS_A_STEP;
        List<Map.Entry<OrderRef, ByteString>> orders = new ArrayList<>();
        tx.scan(
                OrderLayout.ROWS,
                epoch.getNextOrder(),
                OrderKeys.startOf(endBucket),
                (key, row) -> orders.add(Map.entry(new OrderRef(key), row)) && orders.size() < ROWS_A_STEP);
        for (Map.Entry<OrderRef, ByteString> order : orders) {
            OrderRef ref = order.getKey();
            SoughtKey sought = Tables.SOUGHT_KEYS.get(tx, bucketAndStamp(ref.key(), ref.stamp()));
            if (sought != null) {
                ClientKeys.reinstate(tx, ref, order.getValue(), sought.getRow());
            }
        }
        if (orders.size() == ROWS_A_STEP) {
            return epoch.setNextOrder(Bytes.next(orders.getLast().getKey().key()));
        }
        if (endBucket < Buckets.COUNT) {
            return epoch.setNextOrder(OrderKeys.startOf(endBucket));
        }
        Tables.SOUGHT_KEYS.deleteAll(tx, ByteString.EMPTY);
        return epoch.clearSeeking().setChecked(true);
    }

    /** Both a key's name and an order's begin with the bucket, in which a stamp is unique. */
    private static ByteString bucketAndStamp(ByteString name, long stamp) {
        return name.substring(0, Short.BYTES).concat(Bytes.of(stamp));
    }
}
