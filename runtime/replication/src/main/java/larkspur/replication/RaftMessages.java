package larkspur.replication;

import com.google.protobuf.ByteString;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import larkspur.replication.v1.LogPosition;
import larkspur.replication.v1.Raft;

/** MicroRaft's messages to and from the wire. Outgoing appends are not here: {@link Appender} builds them. */
final class RaftMessages {
    static final RaftModelFactory MODEL = new DefaultRaftModelFactory();

    private RaftMessages() {}

    static LogEntry entry(int term, long index, ByteString effects) {
        return MODEL.createLogEntryBuilder()
                .setTerm(term)
                .setIndex(index)
                .setOperation(effects)
                .build();
    }

    static Raft.Echo echo(long query, long flow) {
        return Raft.Echo.newBuilder().setQuery(query).setFlow(flow).build();
    }

    static Raft.Builder write(RaftMessage message, long commitIndex) {
        Raft.Builder raft = Raft.newBuilder().setTerm(message.getTerm());
        return switch (message) {
            case AppendEntriesSuccessResponse m ->
                raft.setAppended(Raft.Appended.newBuilder()
                        .setEcho(echo(m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber()))
                        .setLastIndex(m.getLastLogIndex()));
            case AppendEntriesFailureResponse m ->
                raft.setRejected(Raft.Rejected.newBuilder()
                        .setEcho(echo(m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber()))
                        .setPreviousIndex(m.getExpectedNextIndex() - 1)
                        .setCommitIndex(commitIndex));
            case PreVoteRequest m ->
                raft.setVoteRequest(Raft.VoteRequest.newBuilder()
                        .setPreVote(true)
                        .setLast(Positions.write(m.getLastLogTerm(), m.getLastLogIndex())));
            case VoteRequest m ->
                raft.setVoteRequest(Raft.VoteRequest.newBuilder()
                        .setSticky(m.isSticky())
                        .setLast(Positions.write(m.getLastLogTerm(), m.getLastLogIndex())));
            case PreVoteResponse m ->
                raft.setVote(Raft.Vote.newBuilder().setPreVote(true).setGranted(m.isGranted()));
            case VoteResponse m -> raft.setVote(Raft.Vote.newBuilder().setGranted(m.isGranted()));
            default -> throw new IllegalStateException("MicroRaft was not expected to send " + message);
        };
    }

    /** Reads the messages of one peer in one term. */
    record Reader(String store, Member sender, int term) {
        RaftMessage append(Raft.Append append) {
            LogPosition previous = append.getPrevious();
            List<LogEntry> entries = new ArrayList<>(append.getEntriesCount());
            for (Raft.Entry entry : append.getEntriesList()) {
                entries.add(entry(entry.getTerm(), previous.getIndex() + entries.size() + 1, entry.getEffects()));
            }
            return MODEL.createAppendEntriesRequestBuilder()
                    .setGroupId(store)
                    .setSender(sender)
                    .setTerm(term)
                    .setPreviousLogTerm(previous.getTerm())
                    .setPreviousLogIndex(previous.getIndex())
                    .setLogEntries(entries)
                    .setCommitIndex(append.getCommitIndex())
                    .setQuerySequenceNumber(append.getEcho().getQuery())
                    .setFlowControlSequenceNumber(append.getEcho().getFlow())
                    .build();
        }

        RaftMessage appended(Raft.Appended appended) {
            return MODEL.createAppendEntriesSuccessResponseBuilder()
                    .setGroupId(store)
                    .setSender(sender)
                    .setTerm(term)
                    .setLastLogIndex(appended.getLastIndex())
                    .setQuerySequenceNumber(appended.getEcho().getQuery())
                    .setFlowControlSequenceNumber(appended.getEcho().getFlow())
                    .build();
        }

        /** Leaves out the rejected index, or MicroRaft would walk back from it one entry a round trip. */
        RaftMessage rejected(Raft.Rejected rejected) {
            return MODEL.createAppendEntriesFailureResponseBuilder()
                    .setGroupId(store)
                    .setSender(sender)
                    .setTerm(term)
                    .setQuerySequenceNumber(rejected.getEcho().getQuery())
                    .setFlowControlSequenceNumber(rejected.getEcho().getFlow())
                    .build();
        }

        RaftMessage voteRequest(Raft.VoteRequest request) {
            LogPosition last = request.getLast();
            return request.getPreVote()
                    ? MODEL.createPreVoteRequestBuilder()
                            .setGroupId(store)
                            .setSender(sender)
                            .setTerm(term)
                            .setLastLogTerm(last.getTerm())
                            .setLastLogIndex(last.getIndex())
                            .build()
                    : MODEL.createVoteRequestBuilder()
                            .setGroupId(store)
                            .setSender(sender)
                            .setTerm(term)
                            .setLastLogTerm(last.getTerm())
                            .setLastLogIndex(last.getIndex())
                            .setSticky(request.getSticky())
                            .build();
        }

        RaftMessage vote(Raft.Vote vote) {
            return vote.getPreVote()
                    ? MODEL.createPreVoteResponseBuilder()
                            .setGroupId(store)
                            .setSender(sender)
                            .setTerm(term)
                            .setGranted(vote.getGranted())
                            .build()
                    : MODEL.createVoteResponseBuilder()
                            .setGroupId(store)
                            .setSender(sender)
                            .setTerm(term)
                            .setGranted(vote.getGranted())
                            .build();
        }

        RaftMessage takeOver(Raft.TakeOver takeOver) {
            return MODEL.createTriggerLeaderElectionRequestBuilder()
                    .setGroupId(store)
                    .setSender(sender)
                    .setTerm(term)
                    .setLastLogTerm(takeOver.getLast().getTerm())
                    .setLastLogIndex(takeOver.getLast().getIndex())
                    .build();
        }
    }
}
