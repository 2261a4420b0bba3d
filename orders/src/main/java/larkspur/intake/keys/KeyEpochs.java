package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.KeyEpoch;
import larkspur.intake.v1.KeyRow;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of archived orders. A key joins the current epoch, and a whole epoch is dropped at once, so a key lasts
 * between one and two windows more. The key of an order that left early is carried from epoch to epoch until the order is due. Epochs follow the store's elapsed time, which a stepped clock can't hurry.
 */
public final class KeyEpochs {
    /** Bounds one transaction's work. Only an order that was archived before 0.3.0, with no hint of its key, needs a long search. */
    private static final int MOST_SEARCHED = 65_536;

    private KeyEpochs() {}

    static @Nullable KeyRow find(Transaction tx, ByteString name) {
        KeyRow row = Tables.EXPIRING_KEYS.get(tx, current(tx).concat(name));
        return row != null || Tables.KEY_EPOCH.get(tx).getNumber() == 0
                ? row
                : Tables.EXPIRING_KEYS.get(tx, previous(tx).concat(name));
    }

    static void add(Transaction tx, ByteString name, KeyRow row) {
        Tables.EXPIRING_KEYS.put(
                tx, current(tx).concat(name), row.toBuilder().setMayExpire(true).build());
    }

    /** Removes a key, and returns it if it was there. */
    static @Nullable KeyRow take(Transaction tx, ByteString name) {
        KeyRow row = find(tx, name);
        Tables.EXPIRING_KEYS.delete(tx, current(tx).concat(name));
        Tables.EXPIRING_KEYS.delete(tx, previous(tx).concat(name));
        return row;
    }

    /** Moves a key from the epoch that is dropped next into the current one. */
    static void carry(Transaction tx, ByteString name, KeyRow row) {
        Tables.EXPIRING_KEYS.delete(tx, previous(tx).concat(name));
        add(tx, name, row);
    }

    /** Of the key with this stamp, among those whose names begin like this. */
    static @Nullable ByteString nameOf(Transaction tx, ByteString start, long stamp) {
        var search = new Object() {
            @Nullable
            ByteString name;

            int rows;
        };
        for (ByteString epoch : List.of(current(tx), previous(tx))) {
            ByteString prefix = epoch.concat(start);
            Tables.EXPIRING_KEYS.scan(tx, prefix, prefix, (key, row) -> {
                if (row.getStamp() == stamp) {
                    search.name = key.substring(epoch.size());
                }
                return search.name == null && ++search.rows < MOST_SEARCHED;
            });
        }
        return search.name;
    }

    /** Visits the keys of the epoch that is dropped next, by name, until the visitor returns false. */
    static void scanPrevious(Transaction tx, ByteString from, BiPredicate<ByteString, KeyRow> visitor) {
        ByteString epoch = previous(tx);
        Tables.EXPIRING_KEYS.scan(
                tx, epoch, epoch.concat(from), (key, row) -> visitor.test(key.substring(epoch.size()), row));
    }

    /** Takes the check of the previous epoch a step further, or drops that epoch if it is checked and its time has come. */
    public static void expire(Transaction tx, Duration window) {
        KeyEpoch epoch = Tables.KEY_EPOCH.get(tx);
        if (epoch.getNumber() > 0 && !epoch.getChecked()) {
            Tables.KEY_EPOCH.set(tx, EpochCheck.advance(tx, epoch).build());
        } else if (tx.elapsedMillis() - epoch.getBeganElapsedMillis() >= window.toMillis()) {
            if (epoch.getNumber() > 0) {
                Tables.EXPIRING_KEYS.deleteAll(tx, previous(tx));
            }
            Tables.KEY_EPOCH.set(
                    tx,
                    KeyEpoch.newBuilder()
                            .setNumber(epoch.getNumber() + 1)
                            .setBeganElapsedMillis(tx.elapsedMillis())
                            .setDroppedStamp(Math.max(droppedStamp(tx), epoch.getDroppingStamp()))
                            .setNotesHours(epoch.getNotesHours())
                            .setDroppedDate(Math.max(
                                    droppedDate(tx),
                                    epoch.hasDroppingDate()
                                            ? epoch.getDroppingDate()
                                            : DatedKeys.latestDateAt(epoch.getDroppingStamp())))
                            .setDroppedAgeMillis(window.toMillis())
                            .build());
        }
    }

    /** No order whose key has been dropped has a later stamp. Where an earlier release kept no record, any archived order's may be. */
    public static long droppedStamp(Transaction tx) {
        KeyEpoch epoch = Tables.KEY_EPOCH.get(tx);
        return epoch.hasDroppedStamp() || epoch.getNumber() == 0
                ? epoch.getDroppedStamp()
                : Tables.CATALOG.get(tx).getNewestStamp();
    }

    /** No key that has been dropped is dated later. */
    static long droppedDate(Transaction tx) {
        KeyEpoch epoch = Tables.KEY_EPOCH.get(tx);
        return epoch.hasDroppedDate() ? epoch.getDroppedDate() : DatedKeys.latestDateAt(droppedStamp(tx));
    }

    public static void divide(Transaction tx, Half half) {
        half.dropByBucket(tx, Tables.EXPIRING_KEYS, current(tx));
        if (Tables.KEY_EPOCH.get(tx).getNumber() > 0) {
            half.dropByBucket(tx, Tables.EXPIRING_KEYS, previous(tx));
        }
    }

    private static ByteString current(Transaction tx) {
        return Bytes.of(Tables.KEY_EPOCH.get(tx).getNumber());
    }

    private static ByteString previous(Transaction tx) {
        return Bytes.of(Tables.KEY_EPOCH.get(tx).getNumber() - 1);
    }
}
