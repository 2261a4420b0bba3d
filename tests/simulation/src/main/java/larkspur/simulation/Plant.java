package larkspur.simulation;

import larkspur.archive.ObjectStore;
import larkspur.backup.BackupSettings;
import larkspur.feed.FeedSettings;
import larkspur.feed.Sink;
import larkspur.platform.Disk;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Releases;
import larkspur.platform.v1.Release;
import larkspur.replication.Machine;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import larkspur.storage.Database;
import larkspur.testkit.MemoryEngine;
import larkspur.transport.HttpClient;

/** Wraps what a node is given: to plant a bug, which shows that the simulation would catch it, or to measure. */
interface Plant {
    Plant NONE = new Plant() {};

    default Disk disk(Disk disk, Loop loop) {
        return disk;
    }

    default Machine machine(Machine machine) {
        return machine;
    }

    /** Called for the stores, and again for the rest of the node. */
    default Network network(int node, Network network, Loop loop) {
        return network;
    }

    /** As all but the stores see it. */
    default Loop loop(int node, Loop loop) {
        return loop;
    }

    default Stores stores(Stores stores) {
        return stores;
    }

    default Store store(Store store, Loop loop) {
        return store;
    }

    default ObjectStore objectStore(ObjectStore objectStore) {
        return objectStore;
    }

    /** It must be of the kind that {@link #machine} gives. */
    default Database.Engine engineOfARestore(Disk disk) {
        return new MemoryEngine(disk);
    }

    default BackupSettings firstBackup() {
        return BackupSettings.OFF;
    }

    default Release firstRelease() {
        return Releases.CURRENT;
    }

    /** Asked at each start of a node. */
    default FeedSettings feed(int node) {
        return FeedSettings.NONE;
    }

    default Sink sink(int node, Loop loop, FeedSettings settings) {
        throw new IllegalStateException("there are no brokers");
    }

    default HttpClient providerClient(HttpClient client, Loop loop) {
        return client;
    }

    /** Whether a recovery would stop for the calls that the bug hides. The operator then lets it go on, so that the judges see the harm. */
    default boolean hidesCalls() {
        return false;
    }
}
