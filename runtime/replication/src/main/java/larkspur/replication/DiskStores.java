package larkspur.replication;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import larkspur.platform.Disk;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Ticker;
import larkspur.storage.FileDisk;
import larkspur.storage.HungDiskGuard;
import larkspur.storage.IndexCache;
import larkspur.storage.Merges;
import larkspur.storage.Sealing;
import larkspur.storage.SortedEngine;

/** A node's stores on real files and threads. */
public final class DiskStores implements AutoCloseable {
    private final List<ExecutorService> threads = new ArrayList<>();
    /** Closing a store ends its merges, so these are closed after the stores. */
    private final ExecutorService usualMerges = newThread("merges");

    private final ExecutorService reliefMerges = newThread("relief-merges");
    private final ScheduledExecutorService guardThread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("disk-guard").daemon().factory());

    private final Merges merges;
    private final FileDisk disk;

    /** Only for its lock. The log may be a link or a mount, and so be the same for two data folders. */
    private final FileDisk logFolder;

    private final RaftStores stores;

    /**
     * Locks the folder and recovers its log. Call it on the loop.
     *
     * @param random must not repeat itself after a restart
     */
    public DiskStores(Loop loop, Ticker ticker, Network network, int node, Path folder, RandomGenerator random) {
        this(loop, ticker, network, node, folder, random, Limits.PRODUCTION);
    }

    public DiskStores(
            Loop loop, Ticker ticker, Network network, int node, Path folder, RandomGenerator random, Limits limits) {
        this(
                loop,
                ticker,
                network,
                node,
                folder,
                random,
                limits,
                Sealing.NONE,
                new IndexCache(IndexCache.USUAL_BYTES),
                _ -> false);
    }

    /** @param shortWith whether orders would be refused for want of room, with so many more bytes on the disk. Any thread may ask */
    public DiskStores(
            Loop loop,
            Ticker ticker,
            Network network,
            int node,
            Path folder,
            RandomGenerator random,
            Limits limits,
            Sealing sealing,
            IndexCache indexes,
            LongPredicate shortWith) {
        disk = new FileDisk(folder);
        logFolder = new FileDisk(folder.resolve("log"));
        merges = new Merges(usualMerges, reliefMerges, shortWith);
        SortedEngine engine = new SortedEngine(disk, merges, sealing, indexes);
        stores = new RaftStores(new Machine(node, loop, ticker, network, random, disk, engine, this::thread), limits);
        var _ = guardThread.scheduleWithFixedDelay(
                new HungDiskGuard(disk, loop::execute, stores::leaderWaitsForRows)::look,
                0,
                HungDiskGuard.PAUSE.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    public Stores stores() {
        return stores;
    }

    /** The node's folder, for what else it keeps there. */
    public Disk disk() {
        return disk;
    }

    /** See {@link Merges#reservedBytes}. */
    public long reservedBytes() {
        return merges.reservedBytes();
    }

    private Executor thread(String name) {
        ExecutorService thread = newThread(name);
        threads.add(thread);
        return thread;
    }

    private static ExecutorService newThread(String name) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }

    /** Frees the folder, once the loop has stopped. A process that is about to exit need not: nothing is written here. */
    @Override
    public void close() {
        guardThread.close();
        threads.forEach(ExecutorService::close);
        stores.closeFiles();
        usualMerges.close();
        reliefMerges.close();
        logFolder.close();
        disk.close();
    }
}
