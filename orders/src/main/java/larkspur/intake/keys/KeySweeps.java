package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.ScanSteps;
import larkspur.intake.orders.Stamps;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Catalog;
import larkspur.intake.v1.KeyEpoch;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.KeySweep;
import larkspur.platform.Feature;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Deletes the keys of archived orders where they were first written. Each epoch notes up to which stamp orders have left, and the next
 * goes through the keys up to that stamp, which lie in the oldest sealed files. See journal/keeping-keys.md.
 */
final class KeySweeps {
    /** Ten steps a second still read keys ten times as fast as a shard takes orders at the normal load. */
    private static final int ROWS_A_SLOW_STEP = 128;

    private KeySweeps() {}

    /** Adds to an epoch that is beginning its sweep, and the bound of the next. */
    static KeyEpoch.Builder begin(Transaction tx, KeyEpoch last, KeyEpoch.Builder next) {
        Catalog catalog = Tables.CATALOG.get(tx);
        if (!catalog.hasUsualAgeMillis()) {
            return next;
        }
        if (last.getLeftThroughStamp() > 0) {
            next.setSweep(KeySweep.newBuilder()
                    .setThroughStamp(last.getLeftThroughStamp())
                    .setDueByElapsedMillis(last.getBeganElapsedMillis()));
        }
        // Each order that the archive's sweep has yet to reach would have to rewrite its key. One that never ends must
        // not keep all keys.
        boolean sparesTheRest =
                !catalog.getSweepFrom().isEmpty() && catalog.getSweptThroughStamp() > last.getLeftThroughStamp();
        return next.setLeftThroughStamp(Math.max(
                last.getLeftThroughStamp(), sparesTheRest ? catalog.getSweptThroughStamp() : catalog.getNewestStamp()));
    }

    /** Does one step, and returns the epoch's row with the place of the next. */
    static KeyEpoch.Builder advance(Transaction tx, KeyEpoch epoch, boolean hurries) {
        KeySweep sweep = epoch.getSweep();
        // After a split the stored place may be the other half's.
        ByteString from = Collections.max(
                List.of(sweep.getNext(), OrderKeys.startOf(tx.range().first())), Bytes::compare);
        KeyEpoch.Builder next = epoch.toBuilder();
        if (Bytes.compare(from, OrderKeys.startOf(tx.range().end())) >= 0) {
            return next.clearSweep();
        }
        ByteString to = ScanSteps.endOf(tx, from);
        int mostRows = hurries ? EpochCheck.ROWS_A_STEP : ROWS_A_SLOW_STEP;
        List<Map.Entry<ByteString, KeyRow>> seen = new ArrayList<>();
        tx.readingBetween(Long.MIN_VALUE, Stamps.millis(sweep.getThroughStamp()), () -> {
            tx.scan(
                    Tables.CLIENT_KEYS,
                    from,
                    to,
                    (name, row) -> seen.add(Map.entry(name, row)) && seen.size() < mostRows);
            return seen;
        });

        SequencedMap<ByteString, KeyRow> due = new LinkedHashMap<>();
        for (Map.Entry<ByteString, KeyRow> key : seen) {
            // The scan has skipped the newer files, where the key may belong to another order by now.
            Optional.of(key.getValue())
                    .filter(row -> isDue(tx, sweep, row))
                    .flatMap(row -> DatedKeys.lookUp(
                            tx, row, () -> Optional.ofNullable(Tables.CLIENT_KEYS.get(tx, key.getKey()))))
                    .filter(row -> isDue(tx, sweep, row))
                    .ifPresent(row -> due.put(key.getKey(), row));
        }
        KeysOfStoredOrders.removeFrom(tx, due);
        due.forEach((name, row) -> drop(tx, name, row, next));

        ByteString place = seen.size() == mostRows ? Bytes.next(seen.getLast().getKey()) : to;
        return next.setSweep(sweep.toBuilder().setNext(place));
    }

    /** An order that a filling disk has sent off early keeps its key for as long as any other. */
    private static boolean isDue(Transaction tx, KeySweep sweep, KeyRow row) {
        long ofUsualAge =
                row.getAcceptedElapsedMillis() + Tables.CATALOG.get(tx).getUsualAgeMillis();
        return row.getStamp() <= sweep.getThroughStamp()
                && Math.max(ofUsualAge, row.getDueElapsedMillis()) <= sweep.getDueByElapsedMillis()
                && !DatedKeys.isAhead(tx, row, goesByDates(tx));
    }

    private static void drop(Transaction tx, ByteString name, KeyRow row, KeyEpoch.Builder epoch) {
        // Releases before 0.3.0 did not store a key's age, so it counts from the latest time at which its order can
        // have left.
        if (row.getAcceptedElapsedMillis() == 0) {
            KeyRow aged = row.toBuilder()
                    .setAcceptedElapsedMillis(epoch.getSweep().getDueByElapsedMillis())
                    .build();
            if (!isDue(tx, epoch.getSweep(), aged)) {
                Tables.CLIENT_KEYS.put(tx, name, aged);
                return;
            }
        }
        Tables.CLIENT_KEYS.delete(tx, name);
        long date = goesByDates(tx)
                ? DatedKeys.dateOf(row)
                : Math.max(DatedKeys.dateOf(row), DatedKeys.latestDateAt(row.getStamp()));
        epoch.setDroppedStamp(Math.max(epoch.getDroppedStamp(), row.getStamp()))
                .setDroppedDate(Math.max(epoch.getDroppedDate(), date));
    }

    private static boolean goesByDates(Transaction tx) {
        return Feature.KEY_DATES.isOnAt(tx.clusterVersion());
    }
}
