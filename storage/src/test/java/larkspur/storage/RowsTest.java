package larkspur.storage;

import static larkspur.storage.Fixtures.IMMEDIATE;
import static larkspur.storage.Fixtures.effect;
import static larkspur.storage.Fixtures.key;
import static larkspur.storage.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import larkspur.platform.Disk;
import larkspur.storage.Effect.Kind;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;

/** Rows on real RocksDB. */
class RowsTest {
    private static final String ROWS = "stores/s/rows";

    @TempDir
    private Path root;

    private FileDisk disk;
    private RocksEngine engine;
    private StoreFolder folder;
    private Rows rows;
    private long index;

    @BeforeEach
    void open() {
        disk = new FileDisk(root);
        engine = new RocksEngine(disk);
        folder = new StoreFolder(disk, engine, "s");
        rows = folder.recover(true);
    }

    @AfterEach
    void close() {
        rows.database().close();
        engine.close();
        disk.close();
    }

    private void restart() {
        rows.database().close();
        rows = folder.recover(true);
    }

    private void apply(Effect... effects) {
        rows.apply(List.of(effects), new Position(1, ++index));
    }

    private void checkpoint() {
        rows.freeze();
        rows.write(IMMEDIATE, () -> {});
    }

    private static List<String> scan(Draft draft, String from, String to, int limit) {
        List<String> found = new ArrayList<>();
        draft.scan(
                key(from),
                key(to),
                (key, value) -> found.add(key.toStringUtf8() + "=" + value.toStringUtf8()) && found.size() < limit);
        return found;
    }

    @Test
    void layersReadLikeOneSortedMap() {
        Random random = new Random(1);
        NavigableMap<String, String> model = new TreeMap<>();
        Draft draft = new Draft(rows);
        int uncommitted = 0;
        for (int step = 0; step < 60_000; step++) {
            String table = random.nextBoolean() ? "a" : "b";
            int number = random.nextInt(100, 180);
            String key = table + number;
            String to = table + (number + random.nextInt(30));
            int choice = random.nextInt(1000);
            if (choice < 300) {
                boolean absent = model.put(key, "v" + step) == null;
                draft.write(effect(absent && choice < 250 ? Kind.INSERT : Kind.PUT, key, "v" + step));
            } else if (choice < 600) {
                model.remove(key);
                draft.write(effect(Kind.DELETE, key, ""));
            } else if (choice < 605) {
                model.subMap(key, to).clear();
                draft.write(effect(Kind.DELETE_RANGE, key, to));
            } else if (choice < 700) {
                uncommitted += draft.seal() == null ? 0 : 1;
            } else if (choice < 850 && uncommitted > 0) {
                uncommitted--;
                draft.commit(new Position(1, ++index));
            } else if (choice >= 995 && rows.stage() == Rows.Stage.IDLE) {
                rows.freeze();
            } else if (choice >= 995) {
                rows.write(IMMEDIATE, () -> {});
            }
            assertThat(draft.get(key(key))).isEqualTo(model.containsKey(key) ? text(model.get(key)) : null);
            if (random.nextInt(10) == 0) {
                assertThat(scan(draft, key, to, 5))
                        .isEqualTo(model.subMap(key, to).entrySet().stream()
                                .map(Object::toString)
                                .limit(5)
                                .toList());
            }
        }
    }

    @Test
    void shortLivedRowsNeverReachRocksDbEvenAcrossAFreeze() throws RocksDBException {
        apply(effect(Kind.INSERT, "a-gone", "1"), effect(Kind.INSERT, "a-late", "1"), effect(Kind.INSERT, "kept", "1"));
        apply(effect(Kind.PUT, "a-gone", "2"), effect(Kind.DELETE, "a-gone", ""));
        rows.freeze();
        apply(effect(Kind.PUT, "a-late", "2"), effect(Kind.DELETE, "a-late", ""));
        rows.write(IMMEDIATE, () -> {});
        checkpoint();

        try (RocksDB raw = RocksDB.openReadOnly(root.resolve(ROWS).toString())) {
            // One row, and each checkpoint's position. Tombstones would count too.
            assertThat(raw.getPropertiesOfAllTables().values().stream()
                            .mapToLong(TableProperties::getNumEntries)
                            .sum())
                    .isEqualTo(3);
            assertThat(HexFormat.of().formatHex(raw.get(new byte[0])))
                    .isEqualTo("01" + "00000001" + "0000000000000003");
        }
    }

    @Test
    void aRestartFindsTheCheckpointAndNothingLater() {
        apply(effect(Kind.PUT, "a", "1"));
        rows.freeze();
        apply(effect(Kind.PUT, "a", "2"), effect(Kind.PUT, "b", "2"));
        rows.write(IMMEDIATE, () -> {});
        restart();
        assertThat(rows.applied()).isEqualTo(new Position(1, 1));
        assertThat(rows.get(key("a"))).isEqualTo(text("1"));
        assertThat(rows.get(key("b"))).isNull();
    }

    /** If each scan walked the tombstones before it, this would take some 5 billion steps. */
    @Test
    void aSpilledQueueIsTakenFromItsFront() {
        int size = 100_000;
        for (int row = 0; row < size; row++) {
            apply(effect(Kind.INSERT, "q" + (size + row), "v"));
        }
        checkpoint();
        Draft draft = new Draft(rows);
        for (int row = 0; row < size; row++) {
            assertThat(scan(draft, "q", "r", 1)).containsExactly("q" + (size + row) + "=v");
            draft.write(effect(Kind.DELETE, "q" + (size + row), ""));
            draft.seal();
            draft.commit(new Position(1, ++index));
            if (row % 30_000 == 0) {
                checkpoint();
            }
        }
        assertThat(scan(draft, "q", "r", 1)).isEmpty();
    }

    @Test
    void aRangeMustLieInOneTable() {
        assertThatThrownBy(() -> scan(new Draft(rows), "a", "b1", 1)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void anInstallThatWasInterruptedIsFinishedAtTheNextStart() throws IOException {
        apply(effect(Kind.PUT, "a", "snapshot"));
        checkpoint();
        rows.database().export("stores/s/complete");
        apply(effect(Kind.PUT, "a", "old rows"));
        checkpoint();
        rows.database().close();
        Files.delete(root.resolve(ROWS).resolve("CURRENT"));
        restart();
        assertThat(rows.get(key("a"))).isEqualTo(text("snapshot"));
        assertThat(disk.list("stores/s")).containsExactly("rows");
    }

    @Test
    void aBadChecksumHaltsAndTheNextStartDiscardsTheRows() {
        spoilTheOnlyTable();
        assertThatThrownBy(() -> rows.get(key("a1000"))).isInstanceOf(Corruption.class);
        rows.database().close();
        assertThatThrownBy(() -> folder.recover(false)).isInstanceOf(Corruption.class);
        restart();
        assertThat(rows.applied()).isEqualTo(Position.START);
    }

    @Test
    void damageIsNotOfferedToAPeer() {
        spoilTheOnlyTable();
        rows.database().export(folder.outgoing(1));
        assertThatThrownBy(() -> folder.verify(1)).isInstanceOf(Corruption.class);
    }

    @Test
    void aMissingTableCountsAsDamage() {
        apply(effect(Kind.PUT, "a", "1"));
        checkpoint();
        disk.delete(onlyTable());
        restart();
        assertThat(rows.applied()).isEqualTo(Position.START);
    }

    /** Spoils a block in the middle, which opening the database does not read. */
    private void spoilTheOnlyTable() {
        Random random = new Random(1);
        for (int row = 1000; row < 2000; row++) {
            byte[] value = new byte[row == 1000 ? 20_000 : 100];
            random.nextBytes(value);
            apply(new Effect(Kind.PUT, key("a" + row), ByteString.copyFrom(value)));
        }
        apply(effect(Kind.PUT, "a0", "x".repeat(5000)));
        checkpoint();
        try (Disk.File file = disk.open(onlyTable())) {
            file.write(10_000, ByteBuffer.wrap(new byte[16]));
        }
    }

    private String onlyTable() {
        return ROWS + "/"
                + disk.list(ROWS).stream()
                        .filter(name -> name.endsWith(Database.IMMUTABLE_SUFFIX))
                        .findFirst()
                        .orElseThrow();
    }
}
