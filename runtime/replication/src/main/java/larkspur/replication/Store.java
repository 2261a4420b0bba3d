package larkspur.replication;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import larkspur.platform.RequestCounts;
import larkspur.replication.v1.Fork;
import larkspur.replication.v1.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * A replicated map of sorted keys, as its leader sees it during one term. It is handed over once every entry of earlier
 * terms has been applied. Reads see this leader's writes at once, committed or not, so nothing that was read or written may
 * leave the node before {@link #whenCommitted} or {@link #whenConfirmed} says so.
 *
 * <p>All writes made between two ticks share one Raft entry, and so commit together or not at all. Entries commit in order,
 * and none commits without those before it. Keys sort as unsigned bytes, and their first byte names a table. It copies what
 * it is given, so a caller may use the same buffer again. Use it only on the loop, and never after {@link Leader#deposed}.
 */
public interface Store {
    @Nullable
    ByteString get(ByteString key);

    /**
     * Visits the rows from {@code from} up to but excluding {@code to}, in order, until the visitor returns false. Both
     * bounds are in one table. The visitor must not write.
     */
    void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor);

    /**
     * Runs code that reads this store, unless a row is not in the page cache. It is then cut short by an exception, which it must let
     * pass, and the row is fetched off the loop. The retry runs afterwards, unless the term has ended.
     *
     * @return whether the code ran to its end
     */
    boolean tryReading(Runnable reads, Runnable retry);

    /** See {@link larkspur.spi.Transaction#readingBetween}. */
    default <T> T readingBetween(long firstMillis, long lastMillis, Supplier<T> reads) {
        return reads.get();
    }

    /** See {@link larkspur.spi.Transaction#endsOfRuns}. A table is named by the first byte of its keys. */
    default NavigableSet<Long> endsOfRuns(int table) {
        return Collections.emptyNavigableSet();
    }

    /**
     * If enough has been written since the last time, has every replica seal its finished rows into files, as of one of the next entries.
     * That is a write, though it changes no row that anybody reads. Call it often, but only once all nodes can read sealed files.
     */
    default void cutIfDue() {}

    /** Writes a row that the caller knows to be absent. If it is deleted before a checkpoint, it never reaches a file. */
    void insert(ByteString key, ByteString value);

    void put(ByteString key, ByteString value);

    void delete(ByteString key);

    /** Deletes a range of one table, as {@link #scan} bounds it, without a write for each row. Meant to be rare. */
    void deleteRange(ByteString from, ByteString to);

    /**
     * Runs the task once every write made so far, and the rest of this tick's entry, is synced on a majority and committed.
     * Never runs it within this call, or after {@link Leader#deposed}. Tasks run in the order given, and may use the store.
     * Makes this tick seal, so that {@link Leader#sealing} is called even if nothing has been written.
     */
    void whenCommitted(Runnable task);

    /**
     * Like {@link #whenCommitted}, and also waits until a majority has acknowledged this leader after this call. What was read
     * before the call is then linearizable. Costs nothing more in a tick that writes.
     */
    void whenConfirmed(Runnable task);

    /**
     * Seals without waiting for the tick, since the latest task has waited for one on another node. If that takes a round of messages, it is
     * done at most once between two ticks, and only while the loop has time to spare.
     */
    void hurry();

    /** Where the group's requests are to be counted. They are part of the work by which its lead is placed. */
    RequestCounts requestCounts();

    /**
     * Whether a majority of the replicas has started anew together since the group last committed a write. Their disks may then be
     * old copies, which nothing on them can show. The next leader is told the same, unless this one's first write commits.
     */
    boolean isColdStart();

    /** Whether the cold start is only the group's birth: no replica that elected this leader may have forgotten anything since it forked the group. */
    default boolean isBirth() {
        return false;
    }

    /** Says how the writes from now on stand. They are {@link Standing#CHECKED} until it is called. */
    void setStanding(Standing standing);

    /** The last committed entry that holds a write, which a term's first entry and a change of members don't. Its index is 0 if there is none. */
    LogPosition lastWrite();

    /**
     * Ends this term after the entry that is being sealed, and begins a new group with the rows and members as they then are. It has this
     * group's name, and the given shard. Call it only from {@link Leader#sealing}. The next leaders learn from {@link #lastFork} whether it happened.
     */
    void fork(int shard);

    /** Whether a change of members is half done. A learner may never get the rows, so a group that is forked now could wait for it at each start. */
    default boolean hasLearner() {
        return false;
    }

    /** The shard that was last forked from these rows. In a new group that is its own. */
    Optional<Fork> lastFork();

    /** The size of the writes that have not committed, for back-pressure. */
    long uncommittedBytes();

    /** How much room the replicas' disks have just now for writes that can wait, which may be none. Others are still taken. */
    long roomBytes();

    /** Whether this node's disk is so short that work which frees room should go before other work. */
    boolean isShortOfDisk();

    /** Whether a follower's node is {@linkplain larkspur.platform.LoadMonitor#isStrained strained}. It pays for a part of each write. */
    boolean strainsAFollower();

    /** The same for one that {@linkplain larkspur.platform.LoadMonitor#hasSlowAccepts has slow accepts}. */
    boolean slowsAFollower();

    /**
     * Whether the group is known to go on from its latest data. Until it is, its members don't change, and its writes are undone if disks with later
     * data turn up.
     */
    enum Standing {
        CHECKED,
        /** It has started cold, and has told nobody of what it has written since. */
        UNCHECKED,
        /** The same, and only an operator can change that. */
        REFUSED
    }

    /** Whoever works on a store while this node leads it. */
    interface Leader {
        /** Called just before a tick's entry is sealed. What it writes joins that entry. */
        void sealing();

        /**
         * The term is over, or is being handed on. Writes that had not committed may or may not commit, and waiting tasks
         * are dropped.
         */
        void deposed();
    }
}
