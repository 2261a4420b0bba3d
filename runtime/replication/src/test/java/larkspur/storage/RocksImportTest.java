package larkspur.storage;

import static larkspur.storage.Fixtures.key;
import static larkspur.storage.Fixtures.scan;
import static larkspur.storage.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Folders as the first release left them. */
class RocksImportTest {
    private static final String ROWS = "stores/s/rows";

    @TempDir
    private Path root;

    @BeforeEach
    void writeWithRocksDb() throws IOException, RocksDBException {
        try (Options options = new Options();
                FlushOptions flush = new FlushOptions();
                RocksDB db = RocksDB.open(
                        options.setCreateIfMissing(true),
                        Files.createDirectories(root.resolve(ROWS)).toString())) {
            db.put(new byte[0], HexFormat.of().parseHex("01" + "00000002" + "0000000000000007"));
            for (String key : List.of("a1", "a2", "a3", "b")) {
                db.put(key(key).bytes(), key(key + "'s").bytes());
            }
            db.deleteRange(key("a2").bytes(), key("a3").bytes());
            db.flush(flush);
        }
    }

    @Test
    void theRowsAreConvertedOnceEvenAfterAnInterruptedTry() throws IOException {
        Files.writeString(root.resolve(ROWS).resolve("imported.sst"), "half a file".repeat(1000));
        for (int start = 0; start < 2; start++) {
            try (FileDisk disk = new FileDisk(root)) {
                Rows rows = folder(disk).recover(false);
                assertThat(rows.applied()).isEqualTo(new Position(2, 7));
                assertThat(scan(new Draft(rows), "a", "b", 5)).containsExactly("a1=a1's", "a3=a3's");
                assertThat(rows.database().get(key("b"))).isEqualTo(text("b's"));
                assertThat(disk.list(ROWS)).containsExactly("000000000000.manifest", "imported.sst");
                rows.database().close();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
    void aMissingFileCountsAsDamage(String part) {
        try (FileDisk disk = new FileDisk(root)) {
            disk.list(ROWS).stream()
                    .filter(name -> name.contains(part))
                    .forEach(name -> disk.delete(ROWS + "/" + name));
            assertThatThrownBy(() -> folder(disk).recover(false)).isInstanceOf(Corruption.class);
        }
    }

    private static StoreFolder folder(FileDisk disk) {
        return new StoreFolder(disk, new SortedEngine(disk, Runnable::run), "s");
    }
}
