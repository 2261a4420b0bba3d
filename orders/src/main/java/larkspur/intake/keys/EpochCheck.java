package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.KeyEpoch;
import larkspur.intake.v1.KeyRow;
import larkspur.platform.Feature;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Makes sure, before an epoch is dropped, that it holds no key whose order left early and is not yet due, none that is dated in the future, and none whose order is
 * still on the nodes. Only {@link OldKeys} are of the last kind, but an epoch does not say which release filled it.
 */
final class EpochCheck {

    /** A step runs between two customers' requests, ten times a second. That reads keys faster than one shard takes orders. */
    static final int ROWS_A_STEP = 1024;

    private EpochCheck() {}

    /** Does one step, and returns the epoch's row with the place of the next. */
    static KeyEpoch.Builder advance(Transaction tx, KeyEpoch epoch) {
        return epoch.hasNextOrder() ? OldKeys.matchOrders(tx, epoch.toBuilder()) : listKeys(tx, epoch.toBuilder());
    }

    private static KeyEpoch.Builder listKeys(Transaction tx, KeyEpoch.Builder epoch) {
        if (epoch.getNextKey().isEmpty() && Feature.KEY_DATES.isOnAt(tx.clusterVersion())) {
            epoch.setDroppingDate(DatedKeys.NO_DATE);
        }
        List<Map.Entry<ByteString, KeyRow>> keys = new ArrayList<>();
        KeyEpochs.scanPrevious(
                tx, epoch.getNextKey(), (name, row) -> keys.add(Map.entry(name, row)) && keys.size() < ROWS_A_STEP);
        for (Map.Entry<ByteString, KeyRow> key : keys) {
            if (OldKeys.isOld(key.getValue())) {
                OldKeys.seekOrderOf(tx, key.getKey(), key.getValue(), epoch);
            } else if (key.getValue().getDueElapsedMillis() > epoch.getBeganElapsedMillis()
                    || DatedKeys.isAhead(tx, key.getValue(), epoch.hasDroppingDate())) {
                KeyEpochs.carry(tx, key.getKey(), key.getValue());
            } else {
                epoch.setDroppingStamp(
                        Math.max(epoch.getDroppingStamp(), key.getValue().getStamp()));
                if (epoch.hasDroppingDate()) {
                    epoch.setDroppingDate(Math.max(epoch.getDroppingDate(), DatedKeys.dateOf(key.getValue())));
                }
            }
        }
        if (keys.size() == ROWS_A_STEP) {
            return epoch.setNextKey(Bytes.next(keys.getLast().getKey()));
        }
        return epoch.getSeeking() ? epoch.setNextOrder(OrderKeys.startOf(0)) : epoch.setChecked(true);
    }
}
