package larkspur.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import larkspur.replication.v1.Endorsement;
import larkspur.replication.v1.LogPosition;
import larkspur.replication.v1.Membership;
import larkspur.storage.AbsentFiles;
import larkspur.storage.Worker;
import org.jspecify.annotations.Nullable;

/** The replicas on one node. They share one log, one fsync a tick and one connection to each peer. Use it on the loop. */
public interface Stores {
    /**
     * Says where a group is and should be, at a start and whenever that changes. If it names this node, a replica is opened,
     * from disk if it is there. Its leader moves the group toward the target, and a replica that is left behind is deleted.
     *
     * @param onLeading called each time this replica becomes the leader
     */
    void place(GroupId id, Assignment assignment, Function<Store, Store.Leader> onLeading);

    /** Sets what leads a group that has been {@linkplain Store#fork forked} on this node, which nobody may have placed yet. */
    void leadForksWith(BiFunction<GroupId, Store, Store.Leader> onLeading);

    /** Call it before a forked group is placed. If the parent's replica here has yet to reach the fork, the child's is then made from that. */
    void expectFork(GroupId parent, GroupId child);

    /** Opens a forked group that is not placed, if the node has its rows and no longer has its parent. Call it again from time to time. */
    void openIfLeftBehind(GroupId parent, GroupId child);

    /** Whether a forked group that is not placed yet is known to have its rows on a majority. Its parent shows that again after a restart. */
    boolean hasForkCommitted(GroupId child);

    /** Takes an operator's word that a node's disk is gone for good. No replica waits for that node, or hears it, again. */
    void declareGone(int node);

    /** While the node warms up its replicas vote, but lead only if no warm peer can. */
    void setWarmingUp(boolean cold);

    /** While they are held, replicas that have just started answer their peers, but take no part. */
    void holdGates(boolean held);

    /** An operator has marked this folder as a copy, so it does not count among {@link #nodesOnOldFolders}. Call it before any replica opens. */
    void noteRestored();

    /** The nodes whose folders are known to have gone back, where they are a majority of a group that therefore does not start. */
    List<Integer> nodesOnOldFolders();

    /** The peers that alone can say what replicas on this node have lost. Those replicas take no part until {@link #trustSoleWitnesses}. */
    List<Integer> soleWitnesses();

    /** Takes an operator's word that no later process has run as any of those peers. It counts for the replicas that are starting now. */
    void trustSoleWitnesses();

    /** A replica of that group that is elected begins to serve only once the condition holds. */
    void serveOnlyIf(GroupId id, BooleanSupplier condition);

    /**
     * For a node that has lost its disk: the peers with which it may have gone on in a group and left a third node behind, and
     * that may have forgotten so too. It goes by what the start gates have heard, which may be later than any map.
     *
     * @param remembers whether a node is known to have its disk
     */
    List<Integer> forgetfulPeers(IntPredicate remembers);

    /** The other voters whose disks are known to hold the {@link ReplicaStatus#members} of this node's replica. */
    List<Integer> peersThatStoreMembers(GroupId id);

    /** From now on the start gates' questions and answers carry the sender's stamp, and are heard only if the screen admits it. */
    void screenGates(Supplier<ByteString> stamp, Screen screen);

    /** Who this node's replica believes leads, or null if it knows of none or this node has no such replica. */
    @Nullable
    Leadership leadership(GroupId id);

    /** The last entry that this node's replica holds and knows to be committed. Its index is 0 if there is none, or no replica. */
    LogPosition committed(GroupId id);

    Start lastStart(GroupId id);

    /** Whether this node's replica may hold a checked write at this index or a later one. */
    boolean hasWriteFrom(GroupId id, long index);

    /** Says which replicas hold nothing that would be missed. One of those is rebuilt if its leader contradicts what it has committed. */
    void rebuildIfContradicted(Predicate<GroupId> expendable);

    /** Begins to follow the log of a group that this node leads. It replaces any earlier tail, and must not be used after the term. */
    LogTail tail(GroupId id);

    List<ReplicaStatus> status();

    /** Whether this node has a replica of the group. */
    boolean holds(GroupId id);

    /** How fast the group's log has grown over the last few minutes, or 0 if this node has no such replica. */
    long loggedBytesPerSecond(GroupId id);

    /** Whether the group holds and logs so little that a copy of it costs next to nothing, as in a new cluster. */
    boolean isSlight(GroupId id);

    /** Whether the disk could take the largest store once more. The halves of a fork share files only until each has merged its own. */
    boolean hasRoomToFork();

    /** The sealed files that this node's replicas have yet to get. */
    AbsentFiles absentFiles();

    /** Whether a store that it was last given would leave the node short of disk, and so has not been fetched. */
    boolean refusesNewStores();

    /** Makes a thread of that name, for work that would hold the loop up. */
    Worker newWorker(String name);
    /** This replica's word that it follows that node now. Null if it doesn't. */
    @Nullable
    Endorsement endorse(GroupId id, int leader);

    /**
     * Whether this node leads, and it and that follower are a majority. No other node had then been elected when the follower gave its
     * word, so for a request that began before that, {@link Store#whenCommitted} does what {@link Store#whenConfirmed} would.
     */
    boolean isConfirmedBy(GroupId id, int follower, Endorsement endorsement);

    /** Whether this node's links to all its peers are gravely slow, while theirs to each other are fast. */
    boolean isRemote();

    /**
     * From now on, what has been replaced or deleted in any store leaves this node's log and files within this time.
     *
     * @return how much of the time has passed for the oldest that may be left
     */
    DoubleSupplier purgeWithin(Supplier<Duration> time, InstantSource wallClock);

    /** Hands on every leadership that it can within a few seconds, takes no more, and then runs the task. */
    void handOver(Runnable done);

    /** How far a replica has got since it or its group last started. */
    enum Start {
        UNDER_WAY,
        /** Its last write was made before the group had {@linkplain Store.Standing passed its check}. */
        UNCHECKED,
        PASSED
    }

    /** Judges another node by its stamp. */
    interface Screen {
        boolean admits(int node, ByteString stamp) throws InvalidProtocolBufferException;
    }

    /** A leader and its term. Of two, the one with the higher term is newer. */
    record Leadership(int node, int term) {}

    /**
     * One replica, for operators.
     *
     * @param ready it has caught up and votes
     * @param damaged its rows can't be used, and it has not fetched sound ones yet
     * @param waitingFor the nodes that must answer before it can take part
     * @param members the latest that it knows to be committed
     */
    record ReplicaStatus(
            GroupId id,
            @Nullable Leadership leadership,
            boolean ready,
            boolean damaged,
            List<Integer> waitingFor,
            Membership members,
            long commitIndex,
            long checkpointIndex) {}
}
