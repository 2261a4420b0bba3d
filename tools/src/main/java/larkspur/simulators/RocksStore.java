package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import larkspur.platform.Loop;
import larkspur.platform.PrivateFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.HashLinkedListMemTableConfig;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** A store in RocksDB. A thread of its own encodes and writes the batches, so that the loop only reads. */
final class RocksStore implements Store, AutoCloseable {
    /** The files that RocksDB keeps in its folder. */
    private static final String OWN_NAMES =
            "\\d+\\.(log|sst)|(MANIFEST|OPTIONS)-\\d+|LOG(\\.old\\.\\d+)?|CURRENT|IDENTITY|LOCK";

    private static final long MIB = 1 << 20;

    private final Loop loop;
    private final Deque<AbstractNativeReference> natives = new ArrayDeque<>();
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("ledger-writer").factory());
    private final Cache cache;
    private final RocksDB db;
    private final WriteOptions unsynced;
    private final ReadOptions uncached;
    /** The writer's alone. */
    private final WriteBatch rows;

    RocksStore(Path directory, Loop loop) throws IOException {
        this.loop = loop;
        RocksDB.loadLibrary();
        if (!directory.toFile().mkdirs() && !Files.isDirectory(directory)) {
            throw new IOException("it is not a folder, and can't be made one");
        }
        PrivateFiles.restrictContents(directory, OWN_NAMES);
        cache = own(new LRUCache(512 * MIB));
        List<ColumnFamilyDescriptor> tables = new ArrayList<>();
        for (Table table : Table.values()) {
            tables.add(new ColumnFamilyDescriptor(table.name().getBytes(UTF_8), options(table)));
        }
        tables.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, own(new ColumnFamilyOptions())));
        DBOptions options = own(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAllowConcurrentMemtableWrite(false)
                .setMaxBackgroundJobs(8)
                // The small tables never fill a memtable, and would pin the log. Its length is also the time that a
                // start takes.
                .setMaxTotalWalSize(256 * MIB)
                .setKeepLogFileNum(2);
        try {
            db = own(RocksDB.open(options, directory.toString(), tables, families));
        } catch (RocksDBException failure) {
            close();
            throw new IOException(failure.getMessage(), failure);
        }
        families.forEach(natives::push);
        rows = own(new WriteBatch());
        unsynced = own(new WriteOptions());
        uncached = own(new ReadOptions()).setFillCache(false);
    }

    private ColumnFamilyOptions options(Table table) {
        ColumnFamilyOptions options = own(new ColumnFamilyOptions())
                .setMaxWriteBufferNumber(4)
                .setCompressionType(CompressionType.LZ4_COMPRESSION);
        return switch (table) {
            case LEDGER, STOCK_LEDGER ->
                options.setCompressionType(CompressionType.ZSTD_COMPRESSION)
                        .setTableFormatConfig(cached().setBlockSize(32 * 1024));
            case KEYS -> forPointReads(options);
            case ORDERS -> forPointReads(options).setMergeOperator(own(new StringAppendOperator("")));
            case POSITIONS -> options.setTableFormatConfig(cached());
            case STOCK, COUNTERS, TOTALS, CALLERS -> options;
        };
    }

    /** Filters and indexes grow with the ledger, so they too live in the cache, in pieces that are cheap to read again. */
    private BlockBasedTableConfig cached() {
        return new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setCacheIndexAndFilterBlocks(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
    }

    /** Random keys miss the CPU's cache at every step of a skip list, so these memtables hash, and sort only to flush. */
    private ColumnFamilyOptions forPointReads(ColumnFamilyOptions options) {
        return options.useCappedPrefixExtractor(256)
                .setMemTableConfig(new HashLinkedListMemTableConfig().setBucketCount(1 << 19))
                .setTableFormatConfig(
                        cached().setFilterPolicy(own(new BloomFilter(12))).setPartitionFilters(true));
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        // Nearly every call brings a new key. The filters rule it out, and this way of asking them is the cheaper one.
        // Only its "no" is certain: with a file's index out of the cache it hands back an empty value for a row that
        // has one.
        if (!db.keyMayExist(family(table), key, null)) {
            return null;
        }
        try {
            return db.get(family(table), key);
        } catch (RocksDBException failure) {
            throw broken(failure);
        }
    }

    @Override
    public List<Row> scan(Table table, byte[] from, int limit) {
        try (RocksIterator cursor = db.newIterator(family(table), uncached)) {
            List<Row> found = new ArrayList<>();
            for (cursor.seek(from); found.size() < limit && cursor.isValid(); cursor.next()) {
                found.add(new Row(cursor.key(), cursor.value()));
            }
            cursor.status();
            return found;
        } catch (RocksDBException failure) {
            throw broken(failure);
        }
    }

    @Override
    public void write(Batch batch, Runnable done) {
        writer.execute(() -> {
            try {
                rows.clear();
                batch.writeTo(this::add);
                db.write(unsynced, rows);
                loop.execute(done);
            } catch (RocksDBException | RuntimeException failure) {
                // The loop halts on it: a provider that can't keep its ledger must not answer.
                loop.execute(() -> {
                    throw broken(failure);
                });
            }
        });
    }

    /** Call it once the loop has ended. */
    @Override
    public void close() {
        writer.close();
        natives.forEach(AbstractNativeReference::close);
    }

    private void add(Table table, byte[] key, byte[] value) {
        try {
            if (table == Table.ORDERS) {
                rows.merge(family(table), key, value);
            } else {
                rows.put(family(table), key, value);
            }
        } catch (RocksDBException failure) {
            throw broken(failure);
        }
    }

    @SuppressWarnings("EnumOrdinal") // The families were opened in the enum's order.
    private ColumnFamilyHandle family(Table table) {
        return families.get(table.ordinal());
    }

    private <T extends AbstractNativeReference> T own(T resource) {
        natives.push(resource);
        return resource;
    }

    private static IllegalStateException broken(Exception cause) {
        return new IllegalStateException("The simulator's store failed", cause);
    }
}
