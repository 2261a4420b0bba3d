package larkspur.backup;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import larkspur.archive.StoreWorker;
import larkspur.backup.v1.ClusterShape;
import larkspur.directory.v1.Settings;
import larkspur.platform.Loop;
import larkspur.replication.GroupId;

/**
 * What a node's shippers share while the cluster's backup goes to one store.
 *
 * @param name tells the store from any other
 * @param revision of the setting that names the store
 * @param settings those that a restored cluster begins with
 * @param segments for the work that a 202 may be waiting for
 * @param bulk for bases, checks and deletions
 * @param restorable see {@link OtherGroups}
 * @param copying the groups of which this node is writing a base, in this term or for an earlier one
 */
record Destination(
        Loop loop,
        BackupClock clock,
        RandomGenerator random,
        BackupFiles files,
        String name,
        int revision,
        Supplier<ClusterShape> shape,
        Supplier<Settings> settings,
        Supplier<Duration> keep,
        StoreWorker segments,
        StoreWorker bulk,
        AtomicInteger chains,
        Set<GroupId> restorable,
        Set<GroupId> copying) {
    /** Rises for as long as the node runs, since the settings may come back to a store within one term. */
    int nextChainNumber() {
        return chains.getAndIncrement();
    }
}
