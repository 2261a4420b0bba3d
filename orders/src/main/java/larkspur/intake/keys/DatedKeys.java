package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Supplier;
import larkspur.intake.orders.Stamps;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.KeyEpoch;
import larkspur.intake.v1.KeyRow;
import larkspur.spi.Transaction;

/**
 * Idempotency keys that hold the time of their making, as a UUIDv7 does. A shard remembers the latest date of any key that it has dropped.
 * An unknown key with a later date is certainly new, and any other needs a search of the archive. No clock takes
 * part in that, so a wrong one can't make a forgotten key look new. See journal/searching-for-a-dropped-key.md.
 */
public final class DatedKeys {
    /** Below every date. */
    static final long NO_DATE = -1;

    /** A UUIDv7, where {@code x} is any hexadecimal digit, and {@code y} one from 8 to b. */
    private static final String UUID_V7 = "xxxxxxxx-xxxx-7xxx-yxxx-xxxxxxxxxxxx";

    /** Where a key's date is not known: how far the clock that made it may have been ahead of its order's stamp. */
    private static final Duration CLOCK_LEAD = Duration.ofHours(1);

    /** A key is kept until its date. Nearly all hashes that look dated lie further ahead than this, and so count as undated. */
    private static final Duration FURTHEST_AHEAD = Duration.ofDays(366);

    private DatedKeys() {}

    /** Whether a key that the shard doesn't know is dated no later than one that it has dropped. */
    public static boolean mayBeDropped(Transaction tx, String key) {
        long droppedDate = KeyEpochs.droppedDate(tx);
        long millis = droppedDate == NO_DATE ? NO_DATE : dateIn(key);
        return millis != NO_DATE && millis <= droppedDate;
    }

    /** Whether the key's date could not show that it has been dropped. */
    public static boolean isUndated(Transaction tx, String key) {
        long millis = dateIn(key);
        return millis == NO_DATE || millis - tx.wallMillis() > FURTHEST_AHEAD.toMillis();
    }

    public static boolean isDatedAfter(String key, long stamp) {
        return dateIn(key) > Stamps.millis(stamp);
    }

    /** Adds the key's date to its new row, which has its stamp. */
    static KeyRow.Builder withDate(KeyRow.Builder row, String key) {
        long millis = dateIn(key);
        if (millis == NO_DATE) {
            return row.setUndated(true);
        }
        long aheadMillis = millis - Stamps.millis(row.getStamp());
        return aheadMillis > FURTHEST_AHEAD.toMillis()
                ? row.setDatedFarAhead(true)
                : row.setDateFromStampMillis(aheadMillis);
    }

    /** Runs a look-up of this key's row. If the key is dated, that skips the sealed files whose keys all have other dates. */
    static Optional<KeyRow> lookUp(Transaction tx, String key, Supplier<Optional<KeyRow>> lookUp) {
        long millis = dateIn(key);
        return millis == NO_DATE ? lookUp.get() : tx.readingBetween(millis, millis, lookUp);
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

    /** A UUIDv7's first twelve digits, or {@link #NO_DATE} for any other key. Every order passes here, so it uses no pattern. */
    private static long dateIn(String key) {
        if (key.length() != UUID_V7.length()) {
            return NO_DATE;
        }
        for (int at = 0; at < key.length(); at++) {
            char wanted = UUID_V7.charAt(at);
            char found = key.charAt(at);
            boolean fits = wanted == 'x'
                    ? HexFormat.isHexDigit(found)
                    : wanted == 'y' ? "89abAB".indexOf(found) >= 0 : found == wanted;
            if (!fits) {
                return NO_DATE;
            }
        }
        return HexFormat.fromHexDigitsToLong(key, 0, 8) << 16 | HexFormat.fromHexDigits(key, 9, 13);
    }
}
