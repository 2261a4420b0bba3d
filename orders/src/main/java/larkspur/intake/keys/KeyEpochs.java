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
 * Divides the store's elapsed time, which a stepped clock can't hurry, into epochs of a key window. Each begins with a {@linkplain KeySweeps
 * sweep}, so a key outlasts its order by one to two windows. Releases up to 0.5.0 moved an archived order's key into a table of the
 * current epoch instead. Such keys are still found, and are dropped with their epoch, or carried into the next until they are due.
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
        Tables.EXPIRING_KEYS.put(
                tx, current(tx).concat(name), row.toBuilder().setMayExpire(true).build());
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

    /**
     * Takes this epoch's sweep or the check of the previous one a step further. Once both have ended, it begins the next epoch in time.
     *
     * @param hasTimeToSpare if not, a sweep goes slowly until it is late
     */
    public static void expire(Transaction tx, Duration window, boolean hasTimeToSpare) {
        KeyEpoch epoch = Tables.KEY_EPOCH.get(tx);
        boolean isOver = tx.elapsedMillis() - epoch.getBeganElapsedMillis() >= window.toMillis();
        if (epoch.hasSweep()) {
            Tables.KEY_EPOCH.set(
                    tx, KeySweeps.advance(tx, epoch, hasTimeToSpare || isOver).build());
        } else if (epoch.getNumber() > 0 && !epoch.getChecked()) {
            Tables.KEY_EPOCH.set(tx, EpochCheck.advance(tx, epoch).build());
        } else if (isOver) {
            if (epoch.getNumber() > 0) {
                Tables.EXPIRING_KEYS.deleteAll(tx, previous(tx));
            }
            KeyEpoch.Builder next = KeyEpoch.newBuilder()
                    .setNumber(epoch.getNumber() + 1)
                    .setBeganElapsedMillis(tx.elapsedMillis())
                    .setDroppedStamp(Math.max(droppedStamp(tx), epoch.getDroppingStamp()))
                    .setNotesHours(epoch.getNotesHours())
                    .setDroppedDate(Math.max(
                            droppedDate(tx),
                            epoch.hasDroppingDate()
                                    ? epoch.getDroppingDate()
                                    : DatedKeys.latestDateAt(epoch.getDroppingStamp())))
                    .setDroppedAgeMillis(window.toMillis());
            Tables.KEY_EPOCH.set(tx, KeySweeps.begin(tx, epoch, next).build());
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
