package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import larkspur.intake.orders.Stamps;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.KeyEpoch;
import larkspur.intake.v1.KeyRow;
import larkspur.spi.Transaction;

/**
 * Idempotency keys that hold the time of their making, as a UUIDv7 does. A shard remembers the latest date of any key that it has dropped.
 * An unknown key with a later date is certainly new, and any other needs a {@linkplain KeySearches search of the archive}. No clock takes
 * part in that, so a wrong one can't make a forgotten key look new. See journal/searching-for-a-dropped-key.md.
 */
public final class DatedKeys {
    /** Below every date. */
    static final long NO_DATE = -1;

    private static final Pattern UUID_V7 =
            Pattern.compile("\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}");

    /** Where a key's date is not known: how far the clock that made it may have been ahead of its order's stamp. */
    private static final Duration CLOCK_LEAD = Duration.ofHours(1);

    /** A key is kept until its date. Nearly all hashes that look dated lie further ahead than this, and so count as undated. */
    private static final Duration FURTHEST_AHEAD = Duration.ofDays(366);

    private DatedKeys() {}

    /** Whether a key that the shard doesn't know is dated no later than one that it has dropped. */
    static boolean mayBeDropped(Transaction tx, String key) {
        long droppedDate = KeyEpochs.droppedDate(tx);
        return droppedDate != NO_DATE && isDated(key) && millisOf(key) <= droppedDate;
    }

    /** Adds the key's date to its new row, which has its stamp. */
    static KeyRow.Builder withDate(KeyRow.Builder row, String key) {
        if (!isDated(key)) {
            return row.setUndated(true);
        }
        long aheadMillis = millisOf(key) - Stamps.millis(row.getStamp());
        return aheadMillis > FURTHEST_AHEAD.toMillis()
                ? row.setDatedFarAhead(true)
                : row.setDateFromStampMillis(aheadMillis);
    }

    /** Runs a look-up of this key's row. If the key is dated, that skips the sealed files whose keys all have other dates. */
    static Optional<KeyRow> lookUp(Transaction tx, String key, Supplier<Optional<KeyRow>> lookUp) {
        return isDated(key) ? tx.readingBetween(millisOf(key), millisOf(key), lookUp) : lookUp.get();
    }

    /** The same for a key of which only some version of its row is at hand. All have the same date, or none that is known. */
    static Optional<KeyRow> lookUp(Transaction tx, KeyRow version, Supplier<Optional<KeyRow>> lookUp) {
        return version.hasDateFromStampMillis()
                ? tx.readingBetween(dateOf(version), dateOf(version), lookUp)
                : lookUp.get();
    }

    /** The latest date that the key can have. */
    static long dateOf(KeyRow row) {
        return switch (row.getDateCase()) {
            case UNDATED, DATED_FAR_AHEAD -> NO_DATE;
            case DATE_FROM_STAMP_MILLIS -> Stamps.millis(row.getStamp()) + row.getDateFromStampMillis();
            case DATE_NOT_SET -> latestDateAt(row.getStamp());
        };
    }

    /** The latest date that the keys of orders up to this stamp are taken to have, where that is not stored. Stamp 0 stands for no order. */
    static long latestDateAt(long stamp) {
        return stamp == 0 ? NO_DATE : Stamps.millis(stamp) + CLOCK_LEAD.toMillis();
    }

    /**
     * Whether the key is dated in the future. Dropping it would have every new key searched for until then.
     *
     * @param byItsDate whether the drop goes by keys' dates, and not by their orders' stamps
     */
    static boolean isAhead(Transaction tx, KeyRow row, boolean byItsDate) {
        boolean known = row.getDateCase() != KeyRow.DateCase.DATE_NOT_SET;
        return (known && dateOf(row) > tx.wallMillis())
                || (!(known && byItsDate) && Stamps.millis(row.getStamp()) > tx.wallMillis());
    }

    /** A leader of 0.5.0 would take its list of hours for complete, and so accept a dropped key that this leader has not added to it. */
    public static void dropListOfHours(Transaction tx) {
        KeyEpoch epoch = Tables.KEY_EPOCH.get(tx);
        if (epoch.getNotesHours()) {
            Tables.KEY_EPOCH.set(tx, epoch.toBuilder().clearNotesHours().build());
            Tables.KEY_HOURS.deleteAll(tx, ByteString.EMPTY);
        }
    }

    /** Every order passes here, and the version's digit spares most other keys the pattern. */
    private static boolean isDated(String key) {
        return key.startsWith("-7", 13) && UUID_V7.matcher(key).matches();
    }

    /** The first twelve hexadecimal digits, which a hyphen divides after the eighth. */
    private static long millisOf(String uuid) {
        return Long.parseLong(uuid, 0, 8, 16) << 16 | Long.parseLong(uuid, 9, 13, 16);
    }
}
