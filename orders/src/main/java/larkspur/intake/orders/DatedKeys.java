package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import java.time.Duration;
import java.util.regex.Pattern;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.tables.Tables;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/** Idempotency keys that hold the time of their making, as a UUIDv7 does. That time tells a forgotten key from a new one. */
final class DatedKeys {
    private static final Pattern UUID_V7 =
            Pattern.compile("\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}");
    /** How far the clock that dated a key may have been ahead of the leader's that accepted it. */
    private static final Duration CLOCK_LEAD = Duration.ofHours(1);

    /** Nearly all hashes that look dated lie beyond this, and would each take a row. */
    private static final Duration FURTHEST_NOTED = Duration.ofDays(366);

    private DatedKeys() {}

    /**
     * Whether a key that the shard doesn't know is no younger than one that it has dropped. It must also be older than the window of
     * that drop, or stamps from a clock that was once far ahead would make every new key look forgotten.
     */
    static boolean mayBeForgotten(Transaction tx, String key) {
        long droppedStamp = KeyEpochs.droppedStamp(tx);
        if (droppedStamp == 0) {
            return false;
        }
        long newestMillis = Math.min(
                Stamps.millis(droppedStamp) + CLOCK_LEAD.toMillis(), tx.wallMillis() - KeyEpochs.droppedAgeMillis(tx));
        return isDated(key)
                && millisOf(key) <= newestMillis
                && (!notesHours(tx) || Tables.KEY_HOURS.get(tx, hourOf(millisOf(key))) != null);
    }

    /** A hash can look like a dated key, and only the hours of the keys that were accepted show that it is none of them. */
    static void noteAccepted(Transaction tx, String key) {
        if (Backlogs.lastStamp(tx) == 0) {
            Tables.KEY_EPOCH.set(
                    tx, Tables.KEY_EPOCH.get(tx).toBuilder().setNotesHours(true).build());
        }
        if (isDated(key) && millisOf(key) - tx.wallMillis() < FURTHEST_NOTED.toMillis()) {
            noteHour(tx, millisOf(key));
        }
    }

    /** Only the digest of a lost order's key is known, so it may be dated in any hour of the day before that order. */
    static void noteTakenBack(Transaction tx, long stamp) {
        for (long hours = -24; hours <= CLOCK_LEAD.toHours(); hours++) {
            noteHour(tx, Stamps.millis(stamp) + Duration.ofHours(hours).toMillis());
        }
    }

    private static void noteHour(Transaction tx, long millis) {
        if (notesHours(tx) && Tables.KEY_HOURS.get(tx, hourOf(millis)) == null) {
            Tables.KEY_HOURS.put(tx, hourOf(millis), UInt64Value.getDefaultInstance());
        }
    }

    private static boolean notesHours(Transaction tx) {
        return Tables.KEY_EPOCH.get(tx).getNotesHours();
    }

    private static ByteString hourOf(long millis) {
        return Bytes.of(Duration.ofMillis(millis).toHours());
    }

    /** How far the key is dated ahead of this leader's clock, up to the allowed lead. */
    static long leadMillis(Transaction tx, String key) {
        return isDated(key) ? Math.clamp(millisOf(key) - tx.wallMillis(), 0, CLOCK_LEAD.toMillis()) : 0;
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
