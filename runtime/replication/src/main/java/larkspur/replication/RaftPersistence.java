package larkspur.replication;

import static larkspur.replication.RaftMessages.MODEL;

import com.google.protobuf.ByteString;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import larkspur.replication.v1.Membership;
import larkspur.storage.GroupLog;
import larkspur.storage.Position;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's store and state machine, both nearly empty. It logs and swallows what they throw, so they do no I/O: they only
 * buffer records in the log. Syncing, applying, checkpoints and trimming all happen outside it, and its snapshots are empty.
 */
final class RaftPersistence implements RaftStore, StateMachine {
    private final GroupLog log;
    private final MembershipLog roster;
    private final LongSupplier commitIndex;
    private final Predicate<Membership> commitsOnceStored;
    private @Nullable Membership committedOnceSynced;

    RaftPersistence(
            GroupLog log, MembershipLog roster, LongSupplier commitIndex, Predicate<Membership> commitsOnceStored) {
        this.commitsOnceStored = commitsOnceStored;
        this.log = log;
        this.roster = roster;
        this.commitIndex = commitIndex;
    }

    /** Shows MicroRaft a snapshot at the commit index, and the terms of the entries after it. */
    RestoredRaftState restore(int self, long committed) {
        RaftGroupMembersView view = Member.view(roster.effective(), self, 0);
        Position snapshot = log.positionOf(committed);
        return new RestoredRaftState(
                MODEL.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Member(self))
                        .setVoting(roster.effective().getVotersList().contains(self))
                        .build(),
                view,
                MODEL.createRaftTermPersistentStateBuilder()
                        .setTerm(log.term())
                        .setVotedFor(log.votedFor() == GroupLog.NO_VOTE ? null : new Member(log.votedFor()))
                        .build(),
                MODEL.createSnapshotEntryBuilder()
                        .setTerm(snapshot.term())
                        .setIndex(snapshot.index())
                        .setSnapshotChunks(List.of())
                        .setGroupMembersView(view)
                        .build(),
                LongStream.rangeClosed(committed + 1, log.lastIndex())
                        .mapToObj(index ->
                                RaftMessages.entry(log.positionOf(index).term(), index, ByteString.EMPTY))
                        .toList());
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        RaftEndpoint vote = state.getVotedFor();
        log.vote(state.getTerm(), vote == null ? GroupLog.NO_VOTE : Member.nodeOf(vote));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            Position position = new Position(entry.getTerm(), entry.getIndex());
            ByteString bytes = (ByteString) entry.getOperation();
            log.append(position, bytes, commitIndex.getAsLong());
            if (roster.appended(position.index(), bytes)) {
                // Start gates find each other through the memberships on their disks, so a leader must not lose one
                // that it has sent.
                log.barrier();
                Membership members = roster.effective();
                if (Positions.read(members.getPosition()).equals(position) && commitsOnceStored.test(members)) {
                    log.recordCommittedOnceStored();
                    committedOnceSynced = members;
                }
            }
        }
    }

    /** Tells the roster of a membership that this disk has committed by storing it. Its leader may not live to say so. */
    void learnStoredCommit() {
        if (committedOnceSynced != null && committedOnceSynced.getPosition().getIndex() <= log.syncedIndex()) {
            roster.learn(committedOnceSynced);
            committedOnceSynced = null;
        }
    }

    /** An append always follows, and replaces them. */
    @Override
    public void truncateLogEntriesFrom(long index) {}

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int count) {}

    @Override
    public void flush() {}

    @Override
    public Object getNewTermOperation() {
        return ByteString.EMPTY;
    }

    @Override
    public Object runOperation(long index, Object operation) {
        return ByteString.EMPTY;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {}

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}
}
