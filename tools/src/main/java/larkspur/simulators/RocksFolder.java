package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import larkspur.simulators.Store.Table;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.StringAppendOperator;

/** The folder of a simulator of release 0.3.0 or earlier, which kept its tables in RocksDB. */
final class RocksFolder {
    /** The files that RocksDB keeps in its folder. */
    static final String NAMES =
            "\\d+\\.(log|sst)|(MANIFEST|OPTIONS)-\\d+|LOG(\\.old\\.\\d+)?|CURRENT|IDENTITY|LOCK|librocksdbjni.*";

    private static final int ROWS_AT_A_TIME = 1_000;

    private RocksFolder() {}

    /** Moves the folder's database, if it has one, into the file. After a crash it starts over, or deletes what is left. */
    static void convert(Path folder, Path target) throws IOException {
        Path mark = folder.resolve("CURRENT");
        if (!Files.exists(mark)) {
            return;
        }
        if (!Files.exists(target)) {
            Path draft = Path.of(target + ".new");
            Files.deleteIfExists(draft);
            try (BlockFile file = new BlockFile(draft)) {
                copyTables(folder.toString(), file);
                file.sync();
            } catch (RocksDBException failure) {
                throw new IOException(failure.getMessage(), failure);
            }
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        }
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                if (file.getFileName().toString().matches(NAMES) && !file.equals(mark)) {
                    Files.delete(file);
                }
            }
        }
        Files.delete(mark);
    }

    private static void copyTables(String folder, BlockFile file) throws RocksDBException, IOException {
        loadRocksDb(folder);
        List<ColumnFamilyHandle> families = new ArrayList<>();
        try (Options listing = new Options();
                DBOptions options = new DBOptions();
                StringAppendOperator append = new StringAppendOperator("");
                ColumnFamilyOptions tables = new ColumnFamilyOptions().setMergeOperator(append);
                RocksDB db = RocksDB.open(
                        options,
                        folder,
                        RocksDB.listColumnFamilies(listing, folder).stream()
                                .map(name -> new ColumnFamilyDescriptor(name, tables))
                                .toList(),
                        families)) {
            for (ColumnFamilyHandle family : families) {
                if (!Arrays.equals(family.getName(), RocksDB.DEFAULT_COLUMN_FAMILY)) {
                    try (RocksIterator rows = db.newIterator(family)) {
                        copyRows(Table.valueOf(new String(family.getName(), UTF_8)), rows, file);
                    }
                }
            }
        }
    }

    /** By default RocksDB unpacks its library into /tmp, which may be full or noexec. */
    private static void loadRocksDb(String folder) throws IOException {
        try {
            NativeLibraryLoader.getInstance().loadLibrary(folder);
        } catch (UnsatisfiedLinkError e) {
            throw new IOException(
                    e.getMessage()
                            + ". On a noexec disk, unzip the build's lib/org.rocksdb.rocksdbjni.jar into its lib/native",
                    e);
        }
    }

    private static void copyRows(Table table, RocksIterator rows, BlockFile file) throws RocksDBException, IOException {
        for (rows.seekToFirst(); rows.isValid(); ) {
            file.append(RowBlock.of(sink -> {
                for (int count = 0; count < ROWS_AT_A_TIME && rows.isValid(); count++, rows.next()) {
                    sink.put(table, rows.key(), rows.value());
                }
            }));
        }
        rows.status();
    }
}
