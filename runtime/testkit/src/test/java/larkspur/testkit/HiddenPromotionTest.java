package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import larkspur.platform.Network;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Machine;
import larkspur.replication.Stores;
import larkspur.replication.v1.Envelope;
import larkspur.replication.v1.Raft;
import org.junit.jupiter.api.Test;

/** A learner is promoted, and gets a vote, from a node that then loses its disk. That node starts again without an answer of the learner's. */
class HiddenPromotionTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;
    private static final int LEARNER = 3;
    private static final GroupId GROUP = new GroupId("test", 0);
    private static final Assignment MOVE = new Assignment(
            List.of(A, B, LEARNER), 1, Assignment.founding(List.of(A, B, C)).recorded());

    private enum Act {
        ADDITION,
        PROMOTION,
        LEARNER_STANDS,
        DISK_IS_LOST
    }

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, Office.TINY, this::tapped, this::boot);
    private final Map<Integer, Set<Integer>> leadersByTerm = new HashMap<>();
    private Act act = Act.ADDITION;
    private Envelope heldRequest = Envelope.getDefaultInstance();
    private long learnersTicket;
    private boolean learnerHasAVote;

    @Test
    void theForgottenVoteMakesNoSecondLeader() {
        List.of(A, B, C, LEARNER).forEach(cluster::start);
        simulation.runUntil(() -> learnerHasAVote, Duration.ofMinutes(1));
        simulation.runFor(Duration.ofMillis(20));
        cluster.process(LEARNER).pause();
        int term = heldRequest.getRaft().getTerm();

        act = Act.DISK_IS_LOST;
        cluster.kill(A);
        cluster.disk(A).wipe();
        cluster.start(A);
        simulation.runUntil(() -> leadersByTerm.size() > 1, Duration.ofMinutes(1));
        cluster.process(LEARNER).resume();
        askCForItsVote();
        askCForItsVote();

        assertThat(leadersByTerm).containsEntry(term, Set.of(B));
    }

    /** With the latest ticket that the learner has been given. */
    private void askCForItsVote() {
        Envelope.Builder request = heldRequest.toBuilder();
        request.getRaftBuilder().setTicket(learnersTicket);
        cluster.process(LEARNER).network().send(C, Network.Topic.REPLICATION, request.build());
        simulation.runFor(Duration.ofMillis(30));
    }

    private void boot(SimulatedProcess process, Stores stores) {
        stores.place(GROUP, MOVE, store -> {
            // Without a write no peer would count as having stayed up, and the next start would leap past the learner's
            // term.
            store.put(ByteString.copyFromUtf8("row"), ByteString.EMPTY);
            return new Idler();
        });
    }

    private Machine tapped(Machine machine) {
        return machine.with(
                new Tap(
                        machine.network(),
                        (to, _, message) ->
                                message instanceof Envelope envelope && !arrives(machine.node(), to, envelope)
                                        ? null
                                        : message),
                machine.disk());
    }

    private boolean arrives(int from, int to, Envelope message) {
        Raft raft = message.getRaft();
        if (raft.hasAppend()) {
            leadersByTerm.computeIfAbsent(raft.getTerm(), _ -> new HashSet<>()).add(from);
            if (act == Act.ADDITION && status(A).members().getLearnersCount() > 0) {
                act = Act.PROMOTION;
            } else if (act == Act.PROMOTION && status(LEARNER).ready()) {
                act = Act.LEARNER_STANDS;
            }
        }
        if (from == C && to == LEARNER && message.hasAnswer()) {
            learnersTicket = message.getAnswer().getTicket();
        }
        if (from == LEARNER
                && to != A
                && raft.hasVoteRequest()
                && !raft.getVoteRequest().getPreVote()) {
            heldRequest = message;
            return false;
        }
        learnerHasAVote |=
                to == LEARNER && raft.getVote().getGranted() && !raft.getVote().getPreVote();
        List<Integer> ends = List.of(from, to);
        return switch (act) {
            case ADDITION -> true;
            case PROMOTION -> to == LEARNER || raft.getAppend().getEntriesCount() == 0;
            case LEARNER_STANDS ->
                !raft.hasAppend()
                        && (!raft.hasVoteRequest()
                                || (from == LEARNER && status(A).leadership() == null));
            case DISK_IS_LOST -> ends.contains(LEARNER) ? ends.contains(C) : !(message.hasRaft() && ends.contains(C));
        };
    }

    private Stores.ReplicaStatus status(int node) {
        return cluster.stores(node).status().getFirst();
    }
}
