package larkspur.testkit;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import larkspur.replication.GroupId;
import larkspur.replication.LogTail;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import larkspur.replication.Stores.Leadership;
import larkspur.replication.Stores.ReplicaStatus;
import larkspur.replication.v1.Endorsement;
import larkspur.replication.v1.LogPosition;
import larkspur.storage.AbsentFiles;
import larkspur.storage.Worker;
import org.jspecify.annotations.Nullable;

/** Passes every call on but {@link #place}, where a test can get between a store and its leader. */
public abstract class TappedStores implements Stores {
    private final Stores real;

    protected TappedStores(Stores real) {
        this.real = real;
    }

    @Override
    public void declareGone(int node) {
        real.declareGone(node);
    }

    @Override
    public void setWarmingUp(boolean cold) {
        real.setWarmingUp(cold);
    }

    @Override
    public void holdGates(boolean held) {
        real.holdGates(held);
    }

    @Override
    public List<Integer> soleWitnesses() {
        return real.soleWitnesses();
    }

    @Override
    public void trustSoleWitnesses() {
        real.trustSoleWitnesses();
    }

    @Override
    public void serveOnlyIf(GroupId id, BooleanSupplier condition) {
        real.serveOnlyIf(id, condition);
    }

    @Override
    public void noteRestored() {
        real.noteRestored();
    }

    @Override
    public List<Integer> nodesOnOldFolders() {
        return real.nodesOnOldFolders();
    }

    @Override
    public List<Integer> forgetfulPeers(IntPredicate remembers) {
        return real.forgetfulPeers(remembers);
    }

    @Override
    public List<Integer> peersThatStoreMembers(GroupId id) {
        return real.peersThatStoreMembers(id);
    }

    @Override
    public void screenGates(Supplier<ByteString> stamp, Screen screen) {
        real.screenGates(stamp, screen);
    }

    @Override
    public @Nullable Leadership leadership(GroupId id) {
        return real.leadership(id);
    }

    @Override
    public LogPosition committed(GroupId id) {
        return real.committed(id);
    }

    @Override
    public Start lastStart(GroupId id) {
        return real.lastStart(id);
    }

    @Override
    public boolean hasWriteFrom(GroupId id, long index) {
        return real.hasWriteFrom(id, index);
    }

    @Override
    public void rebuildIfContradicted(Predicate<GroupId> expendable) {
        real.rebuildIfContradicted(expendable);
    }

    @Override
    public LogTail tail(GroupId id) {
        return real.tail(id);
    }

    @Override
    public List<ReplicaStatus> status() {
        return real.status();
    }

    @Override
    public boolean isSlight(GroupId id) {
        return real.isSlight(id);
    }

    @Override
    public long loggedBytesPerSecond(GroupId id) {
        return real.loggedBytesPerSecond(id);
    }

    @Override
    public @Nullable Endorsement endorse(GroupId id, int leader) {
        return real.endorse(id, leader);
    }

    @Override
    public boolean isConfirmedBy(GroupId id, int follower, Endorsement endorsement) {
        return real.isConfirmedBy(id, follower, endorsement);
    }

    @Override
    public boolean isRemote() {
        return real.isRemote();
    }

    @Override
    public boolean refusesNewStores() {
        return real.refusesNewStores();
    }

    @Override
    public void handOver(Runnable done) {
        real.handOver(done);
    }

    @Override
    public Worker newWorker(String name) {
        return real.newWorker(name);
    }

    @Override
    public boolean holds(GroupId id) {
        return real.holds(id);
    }

    @Override
    public void expectFork(GroupId parent, GroupId child) {
        real.expectFork(parent, child);
    }

    @Override
    public void leadForksWith(BiFunction<GroupId, Store, Store.Leader> onLeading) {
        real.leadForksWith(onLeading);
    }

    @Override
    public DoubleSupplier purgeWithin(Supplier<Duration> time, InstantSource wallClock) {
        return real.purgeWithin(time, wallClock);
    }

    @Override
    public void openIfLeftBehind(GroupId parent, GroupId child) {
        real.openIfLeftBehind(parent, child);
    }

    @Override
    public boolean hasForkCommitted(GroupId child) {
        return real.hasForkCommitted(child);
    }

    @Override
    public AbsentFiles absentFiles() {
        return real.absentFiles();
    }

    @Override
    public boolean hasRoomToFork() {
        return real.hasRoomToFork();
    }
}
