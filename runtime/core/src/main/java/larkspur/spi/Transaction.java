package larkspur.spi;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import larkspur.platform.ShardRange;
import larkspur.spi.v1.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * One local transaction on a service's store. Its rows, events and calls commit together with the inbox mark or not at all,
 * and nothing leaves the node before they have. Scans don't see its own writes, and ranges are deleted last.
 */
public interface Transaction extends Rows {
    /** The shard that the store belongs to. */
    int shard();

    /** The buckets that it owns. They stay the same throughout a leader's term. */
    ShardRange range();

    /**
     * Runs reads that need only the rows of these times, both included. They may then miss other rows of a {@link SealedTable}, and so
     * spare the disk and the CPU.
     */
    default <T> T readingBetween(long firstMillis, long lastMillis, Supplier<T> reads) {
        return reads.get();
    }

    /**
     * The times at which this replica's runs of a {@link SealedTable.Listed} table end. Deleting the rows up to one of them empties whole
     * files, while any other bound has files rewritten. It is only advice, and may differ between replicas.
     */
    default NavigableSet<Long> endsOfRuns(Table<?> table) {
        return Collections.emptyNavigableSet();
    }

    /** The subject with this key. Those that come with an event or an answer need no such look-up. */
    Subject subject(ByteString key);

    /** A subject that no service has heard of, so that none need look for its row. */
    Subject newSubject(ByteString key);

    /** This service's state of the subject, or null. It is a copy, and a change counts only once it is {@linkplain #set set}. */
    <S> @Nullable S get(Layout<S> layout, Subject subject);

    /** The same, but null unless the state is in a slot. Then the subject's row, which a scan may have found, is out of date. */
    <S> @Nullable S getIfInSlot(Layout<S> layout, Subject subject);

    /** Replaces the state that was read, or removes it. The object must not be changed afterwards. */
    <S> void set(Layout<S> layout, Subject subject, @Nullable S state);

    /** Has the draft finished at the end of this transaction. A subject has one at most. */
    void keep(Draft draft);

    @Nullable
    Draft draftOf(Subject subject);

    void publish(Message event);

    /** Records the intent to call the service's provider. */
    void call(Subject subject, Call call);

    /** Says that the subject's forward call {@linkplain Caller#hasWithdrawn has been withdrawn}, so that it need not wait for its turn. */
    void withdrawCall(Subject subject);

    /** Closes the shard until it is recovered, since its data has turned out to lack part of its history. */
    void closeShard(String reason);

    /** 1 in a new store, and one more after each cold start or recovery. Numbers that were handed out before one may have been forgotten. */
    int starts();

    /** From 0, and higher after each recovery of the shard. What was written in an earlier timeline may have been lost since. */
    int timeline();

    /** Whether some of the shard's earlier calls may have gone to another adapter than their customers have now. */
    boolean hasChangedRegions();

    /**
     * The cluster's version as this node knows it, or 0. Write a newer format only from its version on, and read every format always:
     * the next leader may not have heard of a raise yet.
     */
    int clusterVersion();

    /** Whether the disks have no room just now for writes that can wait. A read that changes a subject then gets no answer. */
    default boolean isStalled() {
        return false;
    }

    /** The subject's parked events, oldest first. */
    List<Envelope> parked(ByteString subject);

    /** Removes and returns them. */
    List<Envelope> takeParked(ByteString subject);

    /** Whether an event of one of these types about the subject has failed or been deferred, and waits for its next try. While very many wait, it may briefly say yes in error. */
    boolean isRetrying(ByteString subject, Set<Integer> types);

    /** Hands an event to this service again, in a transaction of its own that commits with this one. */
    void redeliver(Envelope event);

    /** Sets the event that is being handled aside, to be handled again within a second, or later if it has waited long. That does not count as a failure. */
    void defer(Message event);

    /** Keeps the event that is being handled for an operator's replay. */
    void park(Message event);

    /** Holds back the reply to a request that may wait, and asks again when this service's state of the subject is set. */
    void awaitChange(Subject subject);

    /** The same for a row. */
    default void awaitChange(Table<?> table, ByteString key) {
        awaitChange(table, key, _ -> true);
    }

    /** The same, but a new row that fails the test is let pass. It runs at each write for each request, so keep it trivial. */
    <M> void awaitChange(Table<M> table, ByteString key, Predicate<M> matters);

    /** The time of day in milliseconds since 1970, for people to read. It can jump either way. */
    long wallMillis();

    /** The time by the clock of the provider that sets the subject's expiries, which are compared with this alone. It may be a second behind. */
    long providerMillis(Subject subject);

    /** False until that provider has answered this node. Its time is then an estimate, on which nothing may be decided. */
    boolean knowsProviderTime(Subject subject);

    /** False until any provider has answered this node. The estimate is then the node's own time of day, which may be far off. */
    boolean hasHeardTime(Subject subject);

    /** How long the store has had a leader. It never runs fast, and slips back a few seconds at most when the leader changes. */
    long elapsedMillis();

    RandomGenerator random();
}
