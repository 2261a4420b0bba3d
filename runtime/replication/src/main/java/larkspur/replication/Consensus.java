package larkspur.replication;

import com.google.protobuf.ByteString;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import larkspur.replication.Stores.Leadership;
import larkspur.replication.v1.Membership;
import larkspur.replication.v1.Raft;
import larkspur.storage.GroupLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One MicroRaft node, behind plain calls that are over when they return. MicroRaft decides elections, what a follower accepts
 * and what is committed. This class reaches past its public interface only to move a follower's indexes back, to send
 * sooner, to give a leader up or keep it, and to step down, none of which Raft's safety depends on, and to say who the members are,
 * how much of a leader's own log is durable, and what the pair of a joint change has said.
 */
final class Consensus {
    private static final Logger LOG = LoggerFactory.getLogger(Consensus.class);

    static final int MOST_IN_FLIGHT = 256;

    /**
     * MicroRaft keeps a tenth of this many entries behind its snapshot. With more than one, a snapshot soon after a restore
     * would claim entries from before the restore, which it does not have.
     */
    private static final int ENTRIES_PER_EMPTY_SNAPSHOT = 16;

    private static final long NO_REQUEST = -1;

    private static final int WINNER_PULSES = 3 * RaftClock.PER_SECOND / 4;

    private static final RaftConfig CONFIG = RaftExecutor.timeouts()
            .setCommitCountToTakeSnapshot(ENTRIES_PER_EMPTY_SNAPSHOT)
            .setMaxPendingLogEntryCount(2 * (MOST_IN_FLIGHT + Appender.MOST_ENTRIES))
            .setAppendEntriesRequestBatchSize(1)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .build();

    private record Outgoing(RaftEndpoint to, RaftMessage message) {}

    private final Group group;
    private final String store;
    private final GroupLog log;
    private final RaftClock pulse;
    private final BiConsumer<Integer, Raft.Builder> send;
    private final RaftExecutor executor;
    private final Appender appender;
    private final RaftPersistence persistence;
    private final List<Outgoing> outgoing = new ArrayList<>();
    private final Set<Integer> strangers = new HashSet<>();
    /** The latest term in which each node's vote has counted for this one. */
    private final Map<Integer, Integer> votedInTerm = new HashMap<>();

    private final RaftNodeImpl raft;
    private final RaftState state;
    private Membership members;
    private long awaitsWinnerUntil;

    /** @param committed an index in the log that is known to be committed */
    Consensus(
            Group group,
            GroupLog log,
            long committed,
            RaftClock pulse,
            RandomGenerator random,
            BiConsumer<Integer, Raft.Builder> send) {
        this.group = group;
        this.store = group.name();
        this.members = group.members();
        this.log = log;

        this.pulse = pulse;
        this.send = send;
        this.executor = new RaftExecutor(pulse, random);
        this.appender =
                new Appender(log, node -> group.members().getLearnersList().contains(node));
        this.persistence = new RaftPersistence(log, group.roster(), this::commitIndex, this::commitsOnceStored);
        this.raft = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(store)
                .setConfig(CONFIG)
                .setRestoredState(persistence.restore(group.self(), committed))
                .setStore(persistence)
                .setStateMachine(persistence)
                .setExecutor(executor)
                .setClock(executor.clock())
                .setRandom(Random.from(random))
                .setTransport(new Collector())
                .build();
        this.state = raft.state();
    }

    void start() {
        Future<?> _ = raft.start();
        executor.drain();
        show(members);
        run(false);
    }

    boolean leads() {
        return state.leaderState() != null;
    }

    boolean isTakingOver() {
        return state.candidateState() != null;
    }

    /** Whether the message is a vote that helps this candidate to win. */
    boolean countsVote(Raft message) {
        Raft.Vote vote = message.getVote();
        return isTakingOver() && message.getTerm() == term() && vote.getGranted() && !vote.getPreVote();
    }

    boolean seeksPreVotes() {
        return state.preCandidateState() != null;
    }

    int term() {
        return state.term();
    }

    Membership members() {
        return members;
    }

    long commitIndex() {
        return state.commitIndex();
    }

    @Nullable
    Leadership leadership() {
        RaftEndpoint leader = state.leader();
        return leader == null ? null : new Leadership(Member.nodeOf(leader), term());
    }

    long matchIndex(int node) {
        return isFollower(node) ? follower(node).matchIndex() : 0;
    }

    void onPulse() {
        persistence.learnStoredCommit();
        followRoster();
        executor.queueDueTimers();
        run(pulse.isHeartbeat());
    }

    void receive(int from, Raft message) {
        followRoster();
        RaftMessages.Reader reader = new RaftMessages.Reader(store, new Member(from), message.getTerm());
        boolean fromFollower = isFollower(from) && message.getTerm() == term();
        if (fromFollower && claimsMoreThanTheLog(from, message)) {
            return;
        }
        switch (message.getBodyCase()) {
            case APPEND -> handle(reader.append(message.getAppend()));
            case APPENDED -> {
                handle(reader.appended(message.getAppended()));
                if (isPartner(from)) {
                    // It confirms reads and this leader's term. How far the pair's logs reach is counted apart.
                    handle(asPair(reader)
                            .appended(message.getAppended().toBuilder()
                                    .clearLastIndex()
                                    .build()));
                }
                if (fromFollower) {
                    sendWhatIsMissing(from);
                }
            }
            case REJECTED -> {
                handle(reader.rejected(message.getRejected()));
                if (fromFollower) {
                    goBack(from, message.getRejected());
                }
            }
            case VOTE_REQUEST -> {
                // A leader that seeks a later term has stepped down, so there is no heartbeat to wait for.
                if (message.getTerm() > term() && new Member(from).equals(state.leader())) {
                    executor.skipLeaderTimeout();
                }
                answerCandidate(reader, message.getVoteRequest());
            }
            case VOTE -> {
                if (countsVote(message)) {
                    votedInTerm.put(from, term());
                }
                // MicroRaft learns no term from a refused pre-vote, so the best log could stay behind for ever.
                if (message.getVote().getPreVote() && message.getTerm() > term() + 1) {
                    raft.toFollower(message.getTerm());
                }
                // It would also count a pre-vote for a term that has since begun, and depose whom it has just voted
                // for.
                if (!message.getVote().getPreVote() || message.getTerm() > term()) {
                    handle(reader.vote(message.getVote()));
                    if (isPartner(from)
                            && message.getVote().getGranted()
                            && (message.getVote().getPreVote() ? seeksPreVotes() : isTakingOver())) {
                        handle(asPair(reader).vote(message.getVote()));
                    }
                }
            }
            case TAKE_OVER -> handle(reader.takeOver(message.getTakeOver()));
            case BODY_NOT_SET -> {}
        }
        run(false);
    }

    /**
     * Between its vote and the winner's first append a follower has no leader, and MicroRaft begins a pre-vote. The other voter
     * would grant it, and the two would depose a winner that is merely slow.
     */
    private void answerCandidate(RaftMessages.Reader reader, Raft.VoteRequest request) {
        if (request.getPreVote() && state.leader() == null && pulse.now() < awaitsWinnerUntil) {
            return;
        }
        handle(reader.voteRequest(request));
        if (!request.getPreVote() && reader.term() == term() && reader.sender().equals(state.votedEndpoint())) {
            awaitsWinnerUntil = pulse.now() + WINNER_PULSES;
        }
    }

    /** A leader holds all that is committed and all that it sent, so such a reply comes from some other history. */
    private boolean claimsMoreThanTheLog(int from, Raft reply) {
        long claimed =
                Math.max(reply.getAppended().getLastIndex(), reply.getRejected().getCommitIndex());
        if (claimed <= log.lastIndex()) {
            return false;
        }
        if (strangers.add(from)) {
            LOG.error(
                    "Ignoring node {}, which reports entry {} of {} while the leader's log ends at {}. Stop it: its data folder may be another cluster's",
                    from,
                    claimed,
                    store,
                    log.lastIndex());
        }
        return true;
    }

    /** Whether this node and that one are the pair of a joint change. See {@link Member#PAIR}. */
    private boolean isPartner(int node) {
        return members.getPairCount() > 0 && members.getPairList().containsAll(List.of(group.self(), node));
    }

    private RaftMessages.Reader asPair(RaftMessages.Reader partners) {
        return new RaftMessages.Reader(store, Member.PAIR, partners.term());
    }

    /** The pair holds what both of its nodes have stored. Returns whether that is more than before. */
    private boolean matchPair() {
        if (members.getPairCount() == 0 || !isFollower(Member.PAIR.node())) {
            return false;
        }
        long both = members.getPairList().stream()
                .mapToLong(node -> node == group.self() ? log.syncedIndex() : matchIndex(node))
                .min()
                .orElseThrow();
        FollowerState pair = follower(Member.PAIR.node());
        long before = pair.matchIndex();
        pair.matchIndex(both);
        return both > before;
    }

    private void handle(RaftMessage message) {
        raft.handle(message);
        executor.drain();
    }

    /** Any reply may have made room for more. */
    private void sendWhatIsMissing(int node) {
        if (follower(node).nextIndex() <= log.lastIndex()) {
            raft.sendAppendEntriesRequest(new Member(node));
        }
    }

    /** Goes back to where the logs surely agree, in one step, and below the match index if the follower has lost entries. */
    private void goBack(int node, Raft.Rejected rejected) {
        if (!appender.rewind(node, rejected.getEcho())) {
            return;
        }
        FollowerState follower = follower(node);
        follower.matchIndex(Math.min(follower.matchIndex(), rejected.getCommitIndex()));
        follower.nextIndex(rejected.getCommitIndex() + 1);
        // A follower that lacks even the oldest entry is fetching a snapshot, and needs only heartbeats.
        if (rejected.getPreviousIndex() > appender.oldestFor(node, follower.nextIndex())) {
            sendWhatIsMissing(node);
        }
    }

    /** Stops counting what a peer has acknowledged or voted for, since it may have come back without it. */
    void forgetAcknowledgements(int node) {
        if (isFollower(node)) {
            follower(node).matchIndex(0);
            matchPair();
        } else if (isTakingOver() && votedInTerm.remove(node, term())) {
            raft.toFollower(term());
        }
    }

    /** Sends to a follower now, whatever is thought to be on its way. */
    void greet(int node) {
        if (isFollower(node)) {
            raft.sendAppendEntriesRequest(new Member(node));
            run(true);
        }
    }

    /** Appends an entry to this leader's log and returns its index. A refusal halts, since later entries build on it. */
    long append(ByteString effects) {
        long index = log.lastIndex() + 1;
        Future<?> result = raft.replicate(effects);
        run(false);
        if (log.lastIndex() != index) {
            throw new IllegalStateException("MicroRaft refused an entry of " + store, result.exceptionNow());
        }
        return index;
    }

    /** Appends a change of members, which holds at once, and returns the entry. */
    ByteString change(Membership next) {
        LOG.info("Changing {} to voters {} and learners {}", store, next.getVotersList(), next.getLearnersList());
        Membership placed = next.toBuilder()
                .setPosition(Positions.write(term(), log.lastIndex() + 1))
                .build();
        next.getLearnersList().stream().filter(node -> !isFollower(node)).forEach(appender::forget);
        // First, so that a node never holds its own removal: it could then have the best log and yet not stand.
        show(placed);
        ByteString entry = MembershipLog.entryOf(placed);
        append(entry);
        return entry;
    }

    /** Takes up members that came with an append, or from outside the log. The second means that this node's term is long over. */
    private void followRoster() {
        if (!group.members().equals(members)) {
            if (leads() || state.candidateState() != null) {
                raft.toFollower(term());
            }
            show(group.members());
        }
    }

    /**
     * MicroRaft lets four voters commit on two, except while a change is pending. So each membership is shown to it twice,
     * and the second is left pending.
     */
    private void show(Membership next) {
        members = next;
        long number = state.effectiveGroupMembers().getLogIndex() + 1;
        RaftGroupMembersView view = Member.view(next, group.self(), number);
        if (leads()) {
            state.installGroupMembers(
                    state.effectiveGroupMembers().populate(RaftMessages.MODEL.createRaftGroupMembersViewBuilder()));
            raft.updateGroupMembers(number, view.getMembers(), view.getVotingMembers());
            state.commitGroupMembers();
        } else {
            state.installGroupMembers(view);
        }
        raft.updateGroupMembers(number + 1, view.getMembers(), view.getVotingMembers());
    }

    /** Succeeds once a majority has acknowledged this leader, after this call. */
    Future<?> confirm() {
        Future<?> result = raft.query(ByteString.EMPTY, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty());
        run(false);
        return result;
    }

    /** Has a follower that holds the whole log stand at once. */
    void askToTakeOver(int node) {
        Raft.TakeOver.Builder takeOver = Raft.TakeOver.newBuilder().setLast(Positions.write(log.last()));
        send.accept(node, Raft.newBuilder().setTerm(term()).setTakeOver(takeOver));
    }

    /**
     * Acts as if that node had been silent for a whole timeout, if it leads. That only begins a pre-vote, which fails while
     * the other follower hears the leader, and ends at the leader's next append.
     */
    void giveUpLeader(int node) {
        if (leads() || !new Member(node).equals(state.leader())) {
            return;
        }
        executor.skipLeaderTimeout();
        awaitsWinnerUntil = 0;
        raft.leader(null);
        standIfLeaderless();
    }

    /** Begins a pre-vote without waiting for a timer. */
    void standIfLeaderless() {
        if (state.leader() == null
                && pulse.now() >= awaitsWinnerUntil
                && state.role() == RaftRole.FOLLOWER
                && state.leaderElectionQuorumSize() > 1) {
            raft.runPreVote();
        }
        run(false);
    }

    /** Acts as if the leader's heartbeat, or a follower's answer to it, had come from that node so many pulses ago. No read is confirmed by that. */
    void heardNode(int node, long pulsesAgo) {
        executor.backdate(pulsesAgo, () -> {
            if (isFollower(node)) {
                follower(node).responseReceived(NO_REQUEST, raft.getClock().millis());
            } else if (new Member(node).equals(state.leader())) {
                raft.leaderHeartbeatReceived();
            }
        });
    }

    /** Repeats the request of the pre-vote that is under way. */
    void askForPreVote(int node) {
        Raft.VoteRequest.Builder request =
                Raft.VoteRequest.newBuilder().setPreVote(true).setLast(Positions.write(log.last()));
        send.accept(node, Raft.newBuilder().setTerm(term() + 1).setVoteRequest(request));
    }

    /** Counts this leader's own copy of what its log has synced. */
    void onSynced() {
        run(false);
    }

    /** Tells the followers what has committed, and stands for a new term at once. */
    void renewTerm() {
        members.getVotersList().forEach(this::greet);
        stepDown();
        if (state.leaderElectionQuorumSize() > 1) {
            raft.runPreVote();
            run(false);
        }
    }

    void stepDown() {
        raft.toFollower(term());
        run(false);
    }

    private void run(boolean heartbeat) {
        executor.drain();
        LeaderState leader = state.leaderState();
        if (leader != null && (matchPair() || leader.flushedLogIndex() < log.syncedIndex())) {
            leader.flushedLogIndex(Math.max(leader.flushedLogIndex(), log.syncedIndex()));
            raft.tryAdvanceCommitIndex();
            executor.drain();
        }
        // MicroRaft swallows exceptions, so look for their traces.
        if (raft.getStatus() != RaftNodeStatus.ACTIVE
                || state.log().lastLogOrSnapshotIndex() != log.lastIndex()
                || state.term() != log.term()) {
            throw new IllegalStateException("MicroRaft has failed in " + store + ". See the errors logged before this");
        }
        recordCommitOfMembers();

        for (Outgoing next : outgoing) {
            if (next.to.equals(Member.PAIR)) {
                continue;
            }
            int to = Member.nodeOf(next.to);
            switch (next.message) {
                case AppendEntriesRequest m -> sendAppend(to, m.getQuerySequenceNumber(), heartbeat);
                case InstallSnapshotRequest m -> sendAppend(to, m.getQuerySequenceNumber(), heartbeat);
                default -> send.accept(to, RaftMessages.write(next.message, commitIndex()));
            }
        }
        outgoing.clear();
    }

    /**
     * Whether a membership that is being appended is committed as soon as it is on this disk. Its leader stored it before sending it, and may lose its disk
     * before it can say that the two of them have.
     */
    private boolean commitsOnceStored(Membership next) {
        return !leads()
                && next.getPosition().getTerm() == term()
                && next.getVotersCount() == 2
                && next.getVotersList().contains(group.self());
    }

    /** A leader's log ends before that entry only if the group's folders have gone back. */
    long indexOfMembers() {
        return Math.min(group.members().getPosition().getIndex(), log.lastIndex());
    }

    /** A removed node is waited for until its removal is known to be committed, and this replica may be the last that knows. */
    private void recordCommitOfMembers() {
        long index = group.members().getPosition().getIndex();
        if (log.knownCommitted() < index && index <= commitIndex()) {
            log.recordCommitted(commitIndex());
        }
    }

    private void sendAppend(int to, long query, boolean heartbeat) {
        if (!isFollower(to)) {
            return;
        }
        // The appender does the flow control, so MicroRaft need not wait for a reply.
        follower(to).resetRequestBackoff();
        if (!group.isToHoldData(to)) {
            if (heartbeat) {
                send.accept(to, Raft.newBuilder().setTerm(term()).setAppend(appender.withoutEntries(to, query)));
            }
            return;
        }
        Raft.Append.Builder append = appender.append(to, follower(to).nextIndex(), query, heartbeat);
        if (append != null) {
            send.accept(to, Raft.newBuilder().setTerm(term()).setAppend(append.setCommitIndex(commitIndex())));
        }
    }

    private boolean isFollower(int node) {
        return leads() && state.leaderState().getFollowerStateOrNull(new Member(node)) != null;
    }

    private FollowerState follower(int node) {
        return state.leaderState().getFollowerState(new Member(node));
    }

    private final class Collector implements Transport {
        @Override
        public void send(RaftEndpoint to, RaftMessage message) {
            outgoing.add(new Outgoing(to, message));
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }
    }
}
