package larkspur.storage;

import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TablePropertiesCollectorFactory;

/**
 * A node's RocksDB instances, which share one block cache and RocksDB's two background threads. They need no shared budget
 * for write buffers: a node writes one checkpoint at a time and flushes it at once, so all other buffers are empty.
 */
public final class RocksEngine implements Database.Engine, AutoCloseable {
    private static final long MIB = 1 << 20;
    private static final int BLOOM_BITS_PER_KEY = 10;

    static {
        RocksDB.loadLibrary();
    }

    private final FileDisk disk;
    private final Cache cache = new LRUCache(128 * MIB);
    private final Filter bloom = new BloomFilter(BLOOM_BITS_PER_KEY);
    private final Options options;

    public RocksEngine(FileDisk disk) {
        this.disk = disk;
        options = new Options()
                .setCreateIfMissing(true)
                .setTableFormatConfig(
                        new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(bloom))
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setMaxBackgroundJobs(2)
                .setMaxFileOpeningThreads(1)
                // Small files make short compactions, and leave little for a snapshot's later rounds to fetch.
                .setTargetFileSizeBase(16 * MIB)
                .setMaxBytesForLevelBase(32 * MIB)
                // Otherwise the log's fsync waits behind a whole file that is written out at once.
                .setBytesPerSync(MIB)
                // Otherwise each instance reserves some 70 MiB of disk for a write-ahead log that it never uses.
                .setAllowFAllocate(false)
                .setMaxManifestFileSize(4 * MIB)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(MIB)
                .setKeepLogFileNum(2);
        // A drained backlog leaves long runs of tombstones, which would otherwise wait for new writes to push them
        // down.
        options.setTablePropertiesCollectorFactory(
                List.of(TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(20_000, 18_000, 0)));
    }

    @Override
    public Database open(String folder, Runnable onDamage) {
        try {
            return new RocksDatabase(
                    RocksDB.open(options, disk.makeFolder(folder).toString()), disk, onDamage);
        } catch (RocksDBException e) {
            throw RocksDatabase.failure(folder, e, onDamage);
        }
    }

    @Override
    public void verify(String folder, Runnable onDamage) {
        try (RocksDB copy = RocksDB.openReadOnly(options, disk.locate(folder).toString())) {
            copy.verifyChecksum();
        } catch (RocksDBException e) {
            throw RocksDatabase.failure(folder, e, onDamage);
        }
    }

    @Override
    public void close() {
        options.close();
        bloom.close();
        cache.close();
    }
}
