package larkspur.replication;

import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import larkspur.platform.Disk;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Ticker;
import larkspur.storage.Database;

/**
 * All that a node's stores use of the world, whether real or simulated.
 *
 * @param random must not repeat itself after a restart, since it tells one life of a replica from another
 * @param threads gives a named executor that runs tasks off the loop, one after another
 */
public record Machine(
        int node,
        Loop loop,
        Ticker ticker,
        Network network,
        RandomGenerator random,
        Disk disk,
        Database.Engine engine,
        Function<String, Executor> threads) {

    /** The name of the thread that writes and syncs the log. Commits wait for it. */
    public static final String SYNC_THREAD = "syncs";

    /** For a test that puts something between the stores and these. */
    public Machine with(Network otherNetwork, Disk otherDisk) {
        return new Machine(node, loop, ticker, otherNetwork, random, otherDisk, engine, threads);
    }

    public Machine with(Database.Engine otherEngine) {
        return new Machine(node, loop, ticker, network, random, disk, otherEngine, threads);
    }
}
