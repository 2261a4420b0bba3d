package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.time.Duration;
import java.util.function.IntPredicate;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.RefusedKeyList;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Transaction;

/** The keys that a shard has refused within the last day or two. They are filed by generation, so that one range deletion drops the old ones. */
public final class RefusedKeys {
    /** They take about 300 KB. */
    public static final int MOST_ON_A_SHORT_DISK = 10_000;

    private static final Duration GENERATION = Duration.ofDays(1);

    private RefusedKeys() {}

    static boolean has(Transaction tx, KeyedTry attempt) {
        RefusedKeyList list = list(tx);
        if (list.getGenerationsLeft() == 0) {
            return false;
        }
        ByteString name = attempt.name();
        return Tables.REFUSED_KEYS.get(tx, current(list).concat(name)) != null
                || Tables.REFUSED_KEYS.get(tx, previous(list).concat(name)) != null;
    }

    /** Returns whether the key is now kept for a whole generation. */
    static boolean add(Transaction tx, KeyedTry attempt, boolean shortOfDisk) {
        RefusedKeyList list = list(tx);
        if (list.getGeneration() == 0) {
            list = list.toBuilder().setGeneration(1).build();
        }
        ByteString row = current(list).concat(attempt.name());
        if (Tables.REFUSED_KEYS.get(tx, row) != null) {
            return true;
        }
        if (shortOfDisk && list.getAddedOnAShortDisk() >= MOST_ON_A_SHORT_DISK) {
            return false;
        }
        Tables.REFUSED_KEYS.insert(tx, row, Empty.getDefaultInstance());
        set(
                tx,
                list.toBuilder()
                        .setGenerationsLeft(2)
                        .setAddedOnAShortDisk(shortOfDisk ? list.getAddedOnAShortDisk() + 1 : 0));
        return true;
    }

    public static void expire(Transaction tx, IntPredicate shortOfDisk) {
        if (list(tx).getAddedOnAShortDisk() > 0 && !shortOfDisk.test(tx.shard())) {
            set(tx, list(tx).toBuilder().clearAddedOnAShortDisk());
        }
        RefusedKeyList list = list(tx);
        if (list.getGenerationsLeft() > 0
                && tx.elapsedMillis() - list.getBeganElapsedMillis() >= GENERATION.toMillis()) {
            Tables.REFUSED_KEYS.deleteAll(tx, previous(list));
            set(
                    tx,
                    list.toBuilder()
                            .setGeneration(list.getGeneration() + 1)
                            .setBeganElapsedMillis(tx.elapsedMillis())
                            .setGenerationsLeft(list.getGenerationsLeft() - 1));
        }
    }

    public static void divide(Transaction tx, Half half) {
        RefusedKeyList list = list(tx);
        if (list.getGenerationsLeft() > 0) {
            half.dropByBucket(tx, Tables.REFUSED_KEYS, current(list));
            half.dropByBucket(tx, Tables.REFUSED_KEYS, previous(list));
        }
    }

    private static RefusedKeyList list(Transaction tx) {
        return Tables.FENCE_BOUNDS.get(tx).getList();
    }

    private static void set(Transaction tx, RefusedKeyList.Builder list) {
        Tables.FENCE_BOUNDS.set(
                tx, Tables.FENCE_BOUNDS.get(tx).toBuilder().setList(list).build());
    }

    private static ByteString current(RefusedKeyList list) {
        return Bytes.of(list.getGeneration());
    }

    private static ByteString previous(RefusedKeyList list) {
        return Bytes.of(list.getGeneration() - 1);
    }
}
