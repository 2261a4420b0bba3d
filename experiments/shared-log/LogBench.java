import com.google.protobuf.ByteString;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import larkspur.storage.FileDisk;
import larkspur.storage.GroupLog;
import larkspur.storage.Position;
import larkspur.storage.SharedLog;
import larkspur.storage.Worker;
import org.rocksdb.CompactionOptionsFIFO;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Ticks of twelve entries and one fsync, into the project's log or into RocksDB. Usage: file|rocksdb FOLDER ENTRY_BYTES */
public class LogBench {
    static final int GROUPS = 12;
    static final int TICKS = 5_000;
    static final int SEGMENT_BYTES = 32 << 20;
    static final int KEPT_SEGMENTS = 4;

    interface Log {
        void tick(long index, byte[] entry) throws Exception;
    }

    public static void main(String[] args) throws Exception {
        byte[] entry = new byte[Integer.parseInt(args[2])];
        new Random(1).nextBytes(entry);
        Log log = args[0].equals("file") ? file(Path.of(args[1])) : rocks(args[1]);
        // Both recycle their files only once they have filled a few.
        long index = 0;
        for (long bytes = 0; bytes < 2L * KEPT_SEGMENTS * SEGMENT_BYTES; bytes += GROUPS * entry.length) {
            log.tick(++index, entry);
        }
        var os = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long[] nanos = new long[TICKS];
        long cpu = os.getProcessCpuTime();
        for (int tick = 0; tick < TICKS; tick++) {
            long start = System.nanoTime();
            log.tick(++index, entry);
            nanos[tick] = System.nanoTime() - start;
            LockSupport.parkNanos(start + 2_000_000 - System.nanoTime());
        }
        cpu = os.getProcessCpuTime() - cpu;
        Arrays.sort(nanos);
        System.out.printf(
                "| %s | %d | %d | %d | %d | %d |%n",
                args[0], entry.length, cpu / TICKS / 1000,
                nanos[TICKS / 2] / 1000, nanos[TICKS * 99 / 100] / 1000, nanos[TICKS - 1] / 1000);
        Runtime.getRuntime().halt(0);
    }

    /** The loop only carries the worker's results, which this thread takes between ticks. */
    static Log file(Path folder) {
        var results = new java.util.concurrent.ConcurrentLinkedQueue<Runnable>();
        var loop = new larkspur.platform.Loop() {
            public long nanoTime() { return System.nanoTime(); }
            public void execute(Runnable task) { results.add(task); }
            public Timer schedule(java.time.Duration delay, Runnable task) { throw new UnsupportedOperationException(); }
        };
        Worker worker = new Worker(loop, Executors.newSingleThreadExecutor());
        SharedLog log = new SharedLog(new FileDisk(folder), worker, SEGMENT_BYTES, KEPT_SEGMENTS);
        return (index, entry) -> {
            for (Runnable task; (task = results.poll()) != null; ) task.run();
            for (int group = 0; group < GROUPS; group++) {
                GroupLog one = log.group("store-" + group);
                one.append(new Position(1, index), ByteString.copyFrom(entry), index - 1);
                one.release(index - 8);
                one.checkpointed(index - 1);
            }
            log.sync();
        };
    }

    /** RocksDB at its cheapest: recycled write-ahead logs, no compression, and old files dropped without compaction. */
    static Log rocks(String folder) throws Exception {
        RocksDB.loadLibrary();
        RocksDB db = RocksDB.open(
                new Options()
                        .setCreateIfMissing(true)
                        .setCompressionType(CompressionType.NO_COMPRESSION)
                        .setWriteBufferSize(SEGMENT_BYTES)
                        .setRecycleLogFileNum(KEPT_SEGMENTS)
                        .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                        .setCompactionStyle(CompactionStyle.FIFO)
                        .setCompactionOptionsFIFO(
                                new CompactionOptionsFIFO().setMaxTableFilesSize((long) KEPT_SEGMENTS * SEGMENT_BYTES)),
                folder);
        WriteOptions synced = new WriteOptions().setSync(true);
        return (index, entry) -> {
            try (WriteBatch batch = new WriteBatch()) {
                for (int group = 0; group < GROUPS; group++) {
                    batch.put(ByteBuffer.allocate(12).putInt(group).putLong(index).array(), entry);
                }
                db.write(synced, batch);
            }
        };
    }
}
