package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import larkspur.simulators.Store.Table;
import larkspur.transport.NettyLoop;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.StringAppendOperator;

class FileStoreTest {
    private static final int NAMES = 20_000;
    private static final int CALLS_IN_A_BATCH = 50;

    @AutoClose
    private final NettyLoop loop = new NettyLoop("store");

    @TempDir
    Path folder;

    @Test
    void aScanOfLongLinesEndsAfterAFewMegabytes() throws Exception {
        try (var options = new ColumnFamilyOptions();
                RocksDB db = RocksDB.open(folder.toString())) {
            ColumnFamilyHandle ledger = db.createColumnFamily(new ColumnFamilyDescriptor(text("LEDGER"), options));
            for (int seq = 1; seq <= 100; seq++) {
                db.put(ledger, number(seq), new byte[256 << 10]);
            }
        }
        try (FileStore store = new FileStore(folder, loop)) {
            assertThat(store.scan(Table.LEDGER, number(1), 1_000)).hasSize(16);
        }
    }

    @Test
    void aFileStoreReadsAsAStoreInMemoryDoesAcrossRestarts() throws IOException {
        Store expected = new MemoryStore();
        int lines = 0;
        for (int start = 0; start < 12; start++) {
            try (FileStore store = new FileStore(folder, loop)) {
                for (int batch = 0; batch < 50; batch++, lines += CALLS_IN_A_BATCH) {
                    write(store, callsAfter(lines));
                    write(expected, callsAfter(lines));
                }
                assertSameRows(store, expected, lines);
            }
        }
    }

    @Test
    void aBatchThatWasCutShortIsDroppedWholeAndTheNextTakesItsPlace() throws IOException {
        writeAndClose(callsAfter(0));
        int firstEnd = (int) Files.size(file());
        writeAndClose(callsAfter(CALLS_IN_A_BATCH));
        byte[] whole = Files.readAllBytes(file());
        for (int cut = firstEnd; cut < whole.length - Long.BYTES; cut += 97) {
            // Every other cut is followed by zeros, as a power cut may leave.
            Files.write(file(), Arrays.copyOf(Arrays.copyOf(whole, cut), cut % 2 == 0 ? cut : whole.length));
            try (FileStore store = new FileStore(folder, loop)) {
                assertThat(store.scan(Table.LEDGER, number(0), 1_000)).hasSize(CALLS_IN_A_BATCH);
                write(store, callsAfter(CALLS_IN_A_BATCH));
            }
            assertThat(file()).hasBinaryContent(whole);
        }
    }

    @Test
    void aDamagedFileIsRefusedAndLeftAsItIs() throws IOException {
        writeAndClose(callsAfter(0));
        byte[] sound = Files.readAllBytes(file());
        for (int at = 0; at < 40; at++) {
            byte[] damaged = sound.clone();
            damaged[at] ^= 1;
            Files.write(file(), damaged);
            assertThatThrownBy(() -> new FileStore(folder, loop)).hasMessageContaining("damaged at byte 0");
            assertThat(file()).hasBinaryContent(damaged);
        }
    }

    @Test
    void anEarlierReleasesFolderIsConverted() throws IOException, RocksDBException {
        RocksDB.loadLibrary();
        try (StringAppendOperator append = new StringAppendOperator("");
                ColumnFamilyOptions options = new ColumnFamilyOptions().setMergeOperator(append);
                RocksDB db = RocksDB.open(folder.toString())) {
            ColumnFamilyHandle orders = db.createColumnFamily(new ColumnFamilyDescriptor(text("ORDERS"), options));
            ColumnFamilyHandle ledger = db.createColumnFamily(new ColumnFamilyDescriptor(text("LEDGER"), options));
            for (int seq = 1; seq <= 2_500; seq++) {
                db.put(ledger, number(seq), text("line " + seq));
                db.merge(orders, text("order " + seq / 2), text(seq + ";"));
            }
        }
        try (FileStore store = new FileStore(folder, loop)) {
            assertThat(store.scan(Table.LEDGER, number(1), 5_000)).hasSize(2_500);
            assertThat(store.get(Table.LEDGER, number(2_500))).isEqualTo(text("line 2500"));
            assertThat(store.get(Table.ORDERS, text("order 7"))).isEqualTo(text("14;15;"));
        }
        assertThat(folder.toFile().list()).containsExactly(FileStore.FILE);
    }

    /** Keys and orders recur, and some calls come long after later positions. */
    private static Store.Batch callsAfter(int lines) {
        return sink -> {
            SplittableRandom random = new SplittableRandom(lines);
            for (int seq = lines + 1; seq <= lines + CALLS_IN_A_BATCH; seq++) {
                byte[] line = new byte[random.nextInt(100) == 0 ? 20_000 : 300];
                random.nextBytes(line);
                int position = random.nextInt(500) == 0 ? random.nextInt(seq) : seq + random.nextInt(2_000);
                sink.put(Table.LEDGER, number(seq), line);
                sink.put(Table.ORDERS, name(random), number(seq));
                sink.put(Table.POSITIONS, text(place(random, position) + " " + seq), number(seq));
                sink.put(Table.STOCK, name(random), number(seq));
            }
            // Blocks with keys stay in memory, so the keys come last, and the other rows are read from the file.
            for (int seq = lines + 1; seq <= lines + CALLS_IN_A_BATCH; seq++) {
                sink.put(Table.KEYS, name(random), number(seq));
            }
        };
    }

    private static void assertSameRows(Store store, Store expected, int lines) {
        SplittableRandom random = new SplittableRandom(lines);
        for (int look = 0; look < 1_000; look++) {
            for (Table table : List.of(Table.KEYS, Table.ORDERS, Table.STOCK, Table.LEDGER)) {
                byte[] key = table == Table.LEDGER ? number(random.nextInt(lines + 100)) : name(random);
                assertThat(store.get(table, key)).isEqualTo(expected.get(table, key));
            }
        }
        for (int look = 0; look < 10; look++) {
            int from = random.nextInt(lines + 3_000);
            int limit = random.nextInt(1, 3_000);
            for (Table table : List.of(Table.POSITIONS, Table.LEDGER)) {
                byte[] key = table == Table.LEDGER ? number(from) : text(place(random, from));
                assertThat(shown(store.scan(table, key, limit))).isEqualTo(shown(expected.scan(table, key, limit)));
            }
        }
    }

    private static List<String> shown(List<Store.Row> rows) {
        return rows.stream()
                .map(row -> HexFormat.of().formatHex(row.key()) + " " + Arrays.hashCode(row.value()))
                .toList();
    }

    private void writeAndClose(Store.Batch batch) throws IOException {
        try (FileStore store = new FileStore(folder, loop)) {
            write(store, batch);
        }
    }

    private static void write(Store store, Store.Batch batch) {
        CompletableFuture<Void> written = new CompletableFuture<>();
        store.write(batch, () -> written.complete(null));
        written.join();
    }

    private Path file() {
        return folder.resolve(FileStore.FILE);
    }

    private static String place(SplittableRandom random, int position) {
        return "caller-%d %08d".formatted(random.nextInt(3), position);
    }

    private static byte[] name(SplittableRandom random) {
        return text("name-" + random.nextInt(NAMES));
    }

    private static byte[] text(String text) {
        return text.getBytes(UTF_8);
    }

    private static byte[] number(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }
}
